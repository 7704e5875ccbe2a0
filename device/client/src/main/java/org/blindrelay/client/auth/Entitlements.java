package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Roster;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** Expands the roles of people and teams into those of devices. The highest one counts. */
final class Entitlements {
  /** That a device's role in a space is not the one that is due. Null is no role. */
  record Gap(PublicKey device, @Nullable Role has, @Nullable Role due, boolean suspended) {
    boolean isExcess() {
      return due == null || (has != null && has.includes(due));
    }
  }

  private final Set<PublicKey> owned = new HashSet<>();
  private final Map<String, List<PublicKey>> devicesByPerson = new HashMap<>();
  private final Map<String, List<String>> peopleByTeam = new HashMap<>();
  private final Map<String, Map<Fact, Role>> rolesBySpace = new HashMap<>();
  private final Map<String, List<Fact>> approving = new HashMap<>();

  Entitlements(Map<Fact, String> facts) {
    facts.forEach(
        (fact, value) -> {
          switch (fact.kind()) {
            case OWNER -> {
              owned.add(fact.device());
              if (!facts.containsKey(fact.unlisted())) {
                devicesByPerson
                    .computeIfAbsent(value, person -> new ArrayList<>(2))
                    .add(fact.device());
              }
            }
            case MEMBER ->
                peopleByTeam
                    .computeIfAbsent(fact.object(), team -> new ArrayList<>())
                    .add(fact.subject());
            case PERSON_ROLE, TEAM_ROLE -> {
              rolesBySpace
                  .computeIfAbsent(fact.object(), space -> new HashMap<>())
                  .put(fact, requireNonNull(Fact.role(value)));
              if (value.equals(Fact.APPROVER)) {
                approving.computeIfAbsent(fact.object(), space -> new ArrayList<>()).add(fact);
              }
            }
            case UNLISTED,
                NAME,
                DISMISSED,
                AWAITED,
                INVITATION,
                USE,
                WITHDRAWN,
                FORM,
                FORM_PIECE,
                SPACE,
                HEIR,
                GENERATION -> {}
          }
        });
  }

  /** Takes the space as facts name it. */
  Map<PublicKey, Role> in(String space) {
    Map<PublicKey, Role> roles = new TreeMap<>();
    for (String named : List.of(space, Roster.EVERY_SPACE)) {
      rolesBySpace.getOrDefault(named, Map.of()).forEach((fact, role) -> give(fact, role, roles));
    }
    return roles;
  }

  /** Whether they say who may sign off. */
  boolean nameApprovers() {
    return !approving.isEmpty();
  }

  /** The writers who are to sign off. An admin needs no appointment. */
  Set<PublicKey> approversIn(String space) {
    Map<PublicKey, Role> due = new TreeMap<>();
    for (String named : List.of(space, Roster.EVERY_SPACE)) {
      approving.getOrDefault(named, List.of()).forEach(fact -> give(fact, Role.WRITER, due));
    }
    Map<PublicKey, Role> roles = due.isEmpty() ? Map.of() : in(space);
    due.keySet().removeIf(device -> roles.get(device) != Role.WRITER);
    return due.keySet();
  }

  /**
   * The devices that are to be writers, with whether each is to sign off, where it is not so.
   *
   * @param areStated whether the roster says who signs. If not, only a change of role withdraws.
   */
  Map<PublicKey, Boolean> approverGaps(SpaceAccess space, Approvals approvals, boolean areStated) {
    Set<PublicKey> due = approversIn(space.space().toString());
    Set<PublicKey> appointed = approvals.surelyAppointed(space);
    Set<PublicKey> mayYetSign = approvals.possiblyAppointed(space);
    Map<PublicKey, Boolean> gaps = new TreeMap<>();
    if (!due.isEmpty() || !mayYetSign.isEmpty()) {
      in(space.space().toString())
          .forEach(
              (device, role) -> {
                // A change of role may end an appointment, or may not.
                boolean keepsRole = space.rights().role(device) == role;
                boolean isRight =
                    due.contains(device)
                        ? appointed.contains(device) && keepsRole
                        : !mayYetSign.contains(device) || (keepsRole && !areStated);
                if (role == Role.WRITER && space.rights().suspension(device) == null && !isRight) {
                  gaps.put(device, due.contains(device));
                }
              });
    }
    return gaps;
  }

  /** Compares a space's members with what is due, for the devices that are somebody's. */
  List<Gap> gaps(SpaceAccess space) {
    Rights rights = space.rights();
    Map<PublicKey, Role> roles = in(space.space().toString());
    Set<PublicKey> concerned = new TreeSet<>(roles.keySet());
    rights.everGranted().stream().filter(owned::contains).forEach(concerned::add);
    List<Gap> gaps = new ArrayList<>();
    for (PublicKey device : concerned) {
      Role has = rights.role(device);
      boolean suspended = rights.suspension(device) != null;
      if (suspended || has != roles.get(device)) {
        gaps.add(new Gap(device, has, roles.get(device), suspended));
      }
    }
    return gaps;
  }

  /**
   * Those who have a role in some space, by its id, that is not among these.
   *
   * @param areAll whether those are all the spaces that there are
   */
  Set<String> peopleBeyond(Set<String> spaces, boolean areAll) {
    Set<String> people = new HashSet<>();
    rolesBySpace.forEach(
        (space, roles) -> {
          if (space.equals(Roster.EVERY_SPACE) ? !areAll : !spaces.contains(space)) {
            roles.keySet().forEach(fact -> people.addAll(holdersOf(fact)));
          }
        });
    return people;
  }

  private List<String> holdersOf(Fact role) {
    return role.kind() == Fact.Kind.TEAM_ROLE
        ? peopleByTeam.getOrDefault(role.subject(), List.of())
        : List.of(role.subject());
  }

  private void give(Fact fact, Role role, Map<PublicKey, Role> roles) {
    for (String person : holdersOf(fact)) {
      for (PublicKey device : devicesByPerson.getOrDefault(person, List.of())) {
        roles.merge(device, role, (one, other) -> one.includes(other) ? one : other);
      }
    }
  }
}
