package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.RosterPlan.Kind;
import org.blindrelay.client.RosterPlan.Step;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Compares a roster with the directory's facts and with each space's members. It writes nothing.
 */
final class RosterDiff {
  /**
   * What one space needs. {@code unnamed} are the devices whose person it lacks, and {@code
   * approvers} those to appoint or withdraw.
   */
  record SpaceWork(
      SpaceState space,
      List<PublicKey> removals,
      List<Grantee> grants,
      List<PublicKey> unnamed,
      Map<PublicKey, Boolean> approvers) {}

  final WantedPosition wanted;
  final Map<Fact, String> changedFacts = new TreeMap<>();
  final List<SpaceWork> work = new ArrayList<>();

  private final AuthContext auth;
  private final Personnel personnel;
  private final Entitlements entitlements;
  private final Map<String, String> spaceNames = new HashMap<>();
  private final List<Step> steps = new ArrayList<>();

  /** So does any after one that did, since a rival of that may have appointed someone. */
  private final boolean statesApprovers;

  private Hash digest = Hash.ZERO;

  RosterDiff(AuthContext auth, Roster roster, Personnel personnel) {
    this.auth = auth;
    this.personnel = personnel;
    Map<Fact, String> present = personnel.facts;
    List<SpaceState> spaces = auth.spaces.all();
    wanted =
        new WantedPosition(roster, present, auth.directory, new RosterSpaces(auth, spaces, roster));
    wanted.warnings.addAll(auth.administration.spacesOutOfReach());
    entitlements = new Entitlements(wanted.facts);
    if (entitlements.nameApprovers()) {
      auth.level().require(FormatFeature.APPROVER_IN_ROSTER);
    }
    statesApprovers = entitlements.nameApprovers() || personnel.stored.everNamedApprovers();
    new SpaceList(auth).lacked().forEach((space, name) -> spaceNames.put(space.toString(), name));
    spaces.forEach(space -> spaceNames.put(space.id().toString(), space.label()));
    for (EnrolmentRequest request : wanted.requests.values()) {
      if (auth.administration.isNew(request)) {
        add(Kind.ENROL, request.keys().id(), "", null, null);
      }
    }
    for (String name : wanted.newSpaces) {
      spaceNames.put(WantedPosition.unfounded(name), name);
      add(new Step(Kind.CREATE_SPACE, "", "", "", name, null, null), "");
    }
    compareFacts(present);
    spaces.stream().filter(Administration::isAdministered).forEach(this::compareMembers);
    wanted.newSpaces.forEach(this::fill);
  }

  RosterPlan plan() {
    List<String> warnings = new ArrayList<>(wanted.warnings);
    RosterPlan plan = new RosterPlan(steps, warnings, digest.toString().substring(0, 16));
    if (plan.devicesRemoved() > RosterPlan.USUAL_MOST_REMOVED) {
      warnings.add(
          ("it removes " + plan.devicesRemoved() + " devices from spaces. Check that the roster is")
              + " whole. Applying it takes a confirmation of that number.");
    }
    return plan;
  }

  private void compareFacts(Map<Fact, String> present) {
    present.keySet().stream()
        .filter(fact -> !wanted.facts.containsKey(fact))
        .forEach(fact -> changedFacts.put(fact, ""));
    wanted.facts.forEach(
        (fact, value) -> {
          if (!value.equals(present.get(fact)) || personnel.isInClash(fact)) {
            changedFacts.put(fact, value);
          }
        });
    changedFacts.forEach(
        (fact, value) -> {
          String before = present.getOrDefault(fact, "");
          describe(fact, before.equals(value) ? "" : before, value);
        });
  }

  private void describe(Fact fact, String before, String after) {
    String who = fact.subject();
    String space = spaceNames.getOrDefault(fact.object(), fact.object());
    switch (fact.kind()) {
      case OWNER -> add(Kind.ASSIGN, fact.device(), "", null, null);
      case UNLISTED ->
          add(after.isEmpty() ? Kind.ASSIGN : Kind.UNLIST, fact.device(), "", null, null);
      case AWAITED -> describeAwaited(who, before, after);
      case NAME, DISMISSED, INVITATION, USE, WITHDRAWN, FORM, FORM_PIECE, SPACE, HEIR, GENERATION ->
          throw new IllegalArgumentException("no roster states " + fact.kind());
      case MEMBER ->
          add(
              new Step(
                  after.isEmpty() ? Kind.LEAVE : Kind.JOIN, who, "", fact.object(), "", null, null),
              "");
      case PERSON_ROLE, TEAM_ROLE -> describeRole(fact, space, before, after);
    }
  }

  private void describeAwaited(String device, String before, String after) {
    if (after.isEmpty()) {
      add(new Step(Kind.STOP_AWAITING, before, device, "", "", null, null), device);
      return;
    }
    add(new Step(Kind.AWAIT, after, device, "", "", null, null), device);
    if (!personnel.dismissalsOf(after).isEmpty()) {
      wanted.warnings.add(Inviter.whyUninvited(after, device));
    }
  }

  private void describeRole(Fact fact, String space, String before, String after) {
    String person = fact.kind() == Fact.Kind.PERSON_ROLE ? fact.subject() : "";
    String team = person.isEmpty() ? fact.subject() : "";
    if (Fact.role(before) != Fact.role(after)) {
      add(
          new Step(Kind.SET_ROLE, person, "", team, space, Fact.role(before), Fact.role(after)),
          fact.object());
    }
    if (before.equals(Fact.APPROVER) || after.equals(Fact.APPROVER)) {
      Kind kind = after.equals(Fact.APPROVER) ? Kind.MAKE_APPROVER : Kind.UNMAKE_APPROVER;
      add(new Step(kind, person, "", team, space, null, null), fact.object());
    }
  }

  private void compareMembers(SpaceState space) {
    if (auth.trust.doubts(space.id())) {
      wanted.warnings.add(
          space.label() + " was founded by a revoked administrator, and is left as it is.");
      return;
    } else if (auth.verifiedStore.isAccessDamaged(space.id())) {
      throw new BlindrelayException(
          "An access record of "
              + space.label()
              + " is damaged on this device. Sync to fetch it again.");
    }
    SpaceAccess access = auth.verifiedStore.access(space.id());
    Facts named = auth.keyring.people(space.id());
    SpaceWork due =
        new SpaceWork(
            space, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    entitlements.gaps(access).forEach(gap -> close(gap, due));
    due.approvers.putAll(
        entitlements.approverGaps(access, auth.keyring.approvals(), statesApprovers));
    due.approvers.keySet().removeIf(device -> !followsRoster(device));
    due.approvers.forEach(
        (device, is) -> add(is ? Kind.APPOINT : Kind.WITHDRAW, device, space.label(), null, null));
    for (PublicKey device : access.rights().everGranted()) {
      String person = wanted.facts.get(Fact.owner(device));
      if (person != null && !person.equals(named.get(Fact.owner(device)))) {
        due.unnamed.add(device);
      }
    }
    if (!due.removals.isEmpty()
        || !due.grants.isEmpty()
        || !due.unnamed.isEmpty()
        || !due.approvers.isEmpty()) {
      work.add(due);
    }
  }

  private void close(Entitlements.Gap gap, SpaceWork due) {
    PublicKey device = gap.device();
    DirectoryEntry entry = gap.due() == null ? entryOf(device) : wanted.devices.get(device);
    if (entry == null || !entry.followsRoster()) {
      return;
    }
    Role before = gap.has();
    Role after = gap.due();
    String space = due.space.label();
    if (after == null) {
      due.removals.add(device);
      add(Kind.REMOVE, device, space, before, null);
    } else if (gap.suspended()) {
      wanted.warnings.add(
          entry.name() + " is suspended in " + space + ", and stays so. See 'status'.");
    } else {
      due.grants.add(entry.as(after));
      add(Kind.GRANT, device, space, before, after);
    }
  }

  private void fill(String newSpace) {
    entitlements
        .in(WantedPosition.unfounded(newSpace))
        .forEach(
            (device, role) -> {
              if (followsRoster(device)) {
                add(Kind.GRANT, device, newSpace, null, role);
              }
            });
    entitlements.approversIn(WantedPosition.unfounded(newSpace)).stream()
        .filter(this::followsRoster)
        .forEach(device -> add(Kind.APPOINT, device, newSpace, null, null));
  }

  private @Nullable DirectoryEntry entryOf(PublicKey device) {
    return wanted.devices.getOrDefault(device, wanted.shutOut.get(device));
  }

  private boolean followsRoster(PublicKey device) {
    DirectoryEntry entry = wanted.devices.get(device);
    return entry != null && entry.followsRoster();
  }

  private void add(
      Kind kind, PublicKey device, String space, @Nullable Role before, @Nullable Role after) {
    DirectoryEntry entry = entryOf(device);
    Fact owner = Fact.owner(device);
    String name = entry == null ? device.brief() : entry.name();
    add(
        new Step(kind, wanted.facts.getOrDefault(owner, ""), name, "", space, before, after),
        owner.subject());
  }

  /** The code covers the id too, since a name may come to mean another device or space. */
  private void add(Step step, String id) {
    steps.add(step);
    Encoder out = new Encoder().id(digest).string(id).string(step.kind().name());
    out.string(step.person()).string(step.team()).string(step.space());
    digest = out.string(String.valueOf(step.before())).string(String.valueOf(step.after())).hash();
  }
}
