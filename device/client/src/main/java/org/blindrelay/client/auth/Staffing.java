package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.People.Applied;
import org.blindrelay.client.People.Person;
import org.blindrelay.client.People.Team;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * People and teams, which are {@link Facts} of the directory. They give no right by themselves: an
 * administrator expands them into ordinary grants and removals.
 */
public final class Staffing {

  private final AuthContext auth;
  private final Hash directory;
  private final RosterNotices notices;
  private Facts facts;
  private @Nullable Personnel personnel;

  public Staffing(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.organization.directory();
    this.notices = new RosterNotices(auth);
    this.facts = new Facts(auth.keys);
  }

  public void reload() {
    facts = new Facts(auth.keys);
  }

  /** All that counts in the directory. */
  Facts facts() {
    auth.spaces.current(directory);
    SpaceAccess access = auth.verifiedStore.access(directory);
    NoteJudge judge = auth.directory.judge(access);
    return facts.catchUp(access, judge.grounds(), judge::isTrusted);
  }

  Personnel known() {
    Facts now = facts();
    if (personnel == null || !personnel.isOf(now)) {
      personnel = new Personnel(now, auth.verifiedStore.access(directory));
    }
    return personnel;
  }

  Personnel whole() {
    auth.directory.requireAdministrator();
    Personnel now = known();
    if (auth.verifiedStore.isAccessDamaged(directory) || !facts.isWhole()) {
      throw new BlindrelayException(
          "This device cannot read all of the directory. Sync, let another administrator sync, and sync again.");
    }
    return now;
  }

  public List<Person> people() {
    Map<String, Person> people = new TreeMap<>();
    Function<String, Person> named =
        name ->
            people.computeIfAbsent(
                name,
                unused ->
                    new Person(
                        name, new TreeSet<>(), new TreeSet<>(), new TreeMap<>(), new TreeSet<>()));
    Map<Fact, String> all = whole().facts;
    Function<PublicKey, @Nullable DirectoryEntry> entries = auth.directory.evenIfShutOut();
    all.forEach(
        (fact, value) -> {
          if (fact.kind() == Fact.Kind.OWNER) {
            DirectoryEntry entry = entries.apply(fact.device());
            if (entry != null && !entry.revoked()) {
              named.apply(value).devices().add(entry.name());
            }
          } else if (fact.kind() == Fact.Kind.AWAITED) {
            Person unused = named.apply(value);
          } else if (fact.kind() == Fact.Kind.MEMBER) {
            named.apply(fact.subject()).teams().add(fact.object());
          } else if (fact.kind() == Fact.Kind.PERSON_ROLE) {
            Person person = named.apply(fact.subject());
            putRole(fact, value, person.roles(), person.approves());
          }
        });
    return new ArrayList<>(people.values());
  }

  public List<Team> teams() {
    Map<String, Team> teams = new TreeMap<>();
    Function<String, Team> named =
        name ->
            teams.computeIfAbsent(
                name, unused -> new Team(name, new TreeSet<>(), new TreeMap<>(), new TreeSet<>()));
    whole()
        .facts
        .forEach(
            (fact, value) -> {
              if (fact.kind() == Fact.Kind.MEMBER) {
                named.apply(fact.object()).people().add(fact.subject());
              } else if (fact.kind() == Fact.Kind.TEAM_ROLE) {
                Team team = named.apply(fact.subject());
                putRole(fact, value, team.roles(), team.approves());
              }
            });
    return new ArrayList<>(teams.values());
  }

  private void putRole(Fact fact, String value, Map<String, Role> roles, Set<String> approves) {
    String space = fact.object();
    SpaceState state =
        space.equals(Roster.EVERY_SPACE) ? null : auth.spaces.stored(Hash.fromHex(space));
    String listed = facts.get(new Fact(Fact.Kind.SPACE, space, ""));
    String label = state != null ? state.label() : listed.isEmpty() ? space : listed;
    roles.put(label, requireNonNull(Fact.role(value)));
    if (value.equals(Fact.APPROVER)) {
      approves.add(label);
    }
  }

  /** Tells whose each device is. */
  Function<PublicKey, String> owners() {
    return known()::ownerOf;
  }

  /** Tells which devices the roster has dropped, and so are to get no key of a space from here. */
  Predicate<PublicKey> leavers(Hash space) {
    if (space.equals(directory) || !auth.directory.isAdministrator()) {
      return device -> false;
    }
    Personnel now = known();
    return device -> {
      boolean isUnlisted = now.facts.containsKey(Fact.owner(device).unlisted());
      DirectoryEntry entry = isUnlisted ? auth.directory.get(device) : null;
      return entry != null && entry.followsRoster() && !device.equals(auth.identity.id());
    };
  }

  /** What an administrator is to be told until rights and roster agree. */
  public List<String> notices() {
    if (!auth.directory.isAdministrator() || auth.verifiedStore.isAccessDamaged(directory)) {
      return List.of();
    }
    List<String> all = new ArrayList<>(new SpaceList(auth).notices());
    if (!known().facts.isEmpty()) {
      all.addAll(unfinishedRevocations());
      all.addAll(auth.inviter.notices());
      all.addAll(notices.of(known()));
    }
    return all;
  }

  private List<String> unfinishedRevocations() {
    List<String> all = new ArrayList<>();
    known()
        .missed
        .forEach(
            (device, person) -> {
              DirectoryEntry entry = auth.directory.get(device);
              if (entry != null && !entry.revoked()) {
                all.add(
                    person
                        + " was revoked by an administrator who did not know of their device "
                        + entry.name()
                        + ". Run 'people revoke' again.");
              }
            });
    return all;
  }

  private RosterDiff diff(Roster roster) {
    Personnel present = whole();
    List<String> unfinished = unfinishedRevocations();
    if (!unfinished.isEmpty()) {
      throw new BlindrelayException(unfinished.get(0));
    }
    return new RosterDiff(auth, roster, present);
  }

  public RosterPlan plan(Roster roster) {
    return diff(roster).plan();
  }

  public Applied apply(Roster roster, String code) {
    return apply(roster, code, RosterPlan.USUAL_MOST_REMOVED);
  }

  public Applied apply(Roster roster, String code, long mostRemoved) {
    RosterDiff diff = diff(roster);
    RosterPlan plan = diff.plan();
    if (!plan.code().equals(code) && !plan.steps().isEmpty()) {
      throw new BlindrelayException(
          "That is not the code of what this roster would do now. Nothing was changed. Plan it again, and read the difference.");
    } else if (plan.devicesRemoved() > mostRemoved) {
      throw new BlindrelayException(
          ("That roster removes " + plan.devicesRemoved() + " devices from spaces, so nothing was")
              + " changed. If it is whole, confirm that number with --remove-up-to, remove_up_to or"
              + " removingUpTo.");
    }
    List<EnrolmentRequest> requests = new ArrayList<>(diff.wanted.requests.values());
    Iterator<String> made = auth.administration.enroll(requests).iterator();
    Map<String, String> invites = new LinkedHashMap<>();
    requests.forEach(request -> invites.put(request.name(), made.next()));
    if (!diff.wanted.newSpaces.isEmpty()) {
      auth.spaces.found(diff.wanted.newSpaces);
      new SpaceList(auth).update();
      diff = diff(roster); // They have ids now.
    }
    state(auth.inviter.withWithdrawals(diff.changedFacts));
    diff.work.forEach(this::carryOut);
    if (diff.changedFacts.entrySet().stream()
        .anyMatch(
            each -> each.getKey().kind() == Fact.Kind.UNLISTED && each.getValue().isEmpty())) {
      // A device that is listed again may have asked for keys that were withheld.
      auth.administration
          .administeredSpaces()
          .forEach(space -> new KeyRepairs(auth, auth.verifiedStore.access(space)).run());
    }
    return new Applied(plan, invites);
  }

  private void carryOut(RosterDiff.SpaceWork work) {
    Hash space = work.space().id();
    try {
      auth.membership(space).requireNotLeftToSync(work.removals());
      auth.membership(space).removeDevices(work.removals(), false);
      auth.membership(space).grant(work.grants());
      name(space, work.unnamed());
      work.approvers()
          .forEach(
              (device, isDue) -> {
                if (isDue) {
                  Approvals.appoint(auth, space, device);
                } else {
                  Approvals.set(auth, space, device, false);
                }
              });
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      throw new BlindrelayException(
          "In " + work.space().label() + ": " + e.getMessage() + " Nothing was changed.", e);
    }
  }

  public List<EnrolledDevice> revoke(String given, Erase erase) {
    String name = existing(given);
    Personnel now = whole();
    Map<Fact, String> changes = new HashMap<>();
    now.teamsAndRolesOf(name).forEach(fact -> changes.put(fact, ""));
    now.awaitedOf(name).forEach(fact -> changes.put(fact, ""));
    now.keysOf(name).forEach(key -> changes.put(Fact.dismissed(key), Fact.YES));
    changes.putAll(auth.inviter.withWithdrawals(changes));
    List<EnrolledDevice> revoked = new ArrayList<>();
    Function<PublicKey, @Nullable DirectoryEntry> entries = auth.directory.evenIfShutOut();
    for (PublicKey device : now.devicesOf(name)) {
      changes.put(Fact.owner(device).unlisted(), Fact.YES);
      DirectoryEntry entry = entries.apply(device);
      auth.revoker().revoke(device, erase);
      revoked.add(
          new EnrolledDevice(
              entry == null ? device.brief() : entry.name(), device, false, true, false, name));
    }
    state(changes);
    revoked.sort(Comparator.comparing(EnrolledDevice::name));
    return revoked;
  }

  public void rename(String given, String proposed) {
    String newName = Names.checked("person", Names.ofPerson(proposed));
    Personnel now = whole();
    if (now.has(newName)) {
      throw new BlindrelayException(
          "Another person is or was called " + newName + ". Choose another name.");
    }
    String name = existing(given);
    Map<Fact, String> changes = new HashMap<>();
    now.keysOf(name).forEach(key -> changes.put(Fact.name(key), newName));
    state(changes);
    for (Hash space : auth.administration.administeredSpaces()) {
      List<PublicKey> granted = new ArrayList<>(now.devicesOf(name));
      granted.removeIf(
          device -> auth.verifiedStore.access(space).rights().allGrants(device).isEmpty());
      name(space, granted);
      granted.forEach(device -> Approvals.rename(auth, space, device));
    }
  }

  private String existing(String name) {
    if (!whole().has(Names.ofPerson(name))) {
      throw new BlindrelayException(
          "Nobody is called " + Names.shown(name) + ". 'people list' shows who is.");
    }
    return Names.ofPerson(name);
  }

  void state(Map<Fact, String> changes) {
    if (!changes.isEmpty()) {
      Hash epoch = auth.keyring.writeContext(directory).epoch();
      Facts.record(auth, directory, epoch, known().toStore(changes));
    }
  }

  /** Whether another administrator may have changed what a new space gets, or founded it. */
  public boolean mayBeOutdated() {
    return auth.directory.isAdministrator()
        && !auth.identity.clusterJson().isEmpty()
        && (auth.directory.hasOtherAdministrator()
            || !known().entitlements.in(Roster.EVERY_SPACE).isEmpty());
  }

  /** Grants a new space to those who have a role in every space. */
  void addDefaultMembers(Hash space) {
    List<Grantee> grantees = new ArrayList<>();
    known()
        .entitlements
        .in(Roster.EVERY_SPACE)
        .forEach(
            (device, role) -> {
              DirectoryEntry entry = auth.directory.get(device);
              if (entry != null && entry.followsRoster()) {
                grantees.add(entry.as(role));
              }
            });
    auth.membership(space).grant(grantees);
    name(space, new ArrayList<>(auth.verifiedStore.access(space).rights().everGranted()));
    appointAmong(space, grantees);
  }

  /** Appoints those new members of a space whom the roster makes approvers. */
  void appointAmong(Hash space, List<Grantee> members) {
    Set<PublicKey> due = known().entitlements.approversIn(space.toString());
    List<PublicKey> devices =
        members.stream().map(each -> each.keys().id()).filter(due::contains).collect(toList());
    name(space, devices);
    devices.forEach(device -> Approvals.appoint(auth, space, device));
  }

  /** Tells a space whose these devices are, since its members cannot read the directory. */
  void name(Hash space, List<PublicKey> devices) {
    if (devices.isEmpty() || space.equals(directory) || !auth.directory.isAdministrator()) {
      return;
    }
    Personnel now = known();
    Facts there = auth.keyring.people(space);
    Map<Fact, String> news = new HashMap<>();
    for (PublicKey device : devices) {
      Fact owner = Fact.owner(device);
      String person = now.ownerOf(device);
      if (!person.isEmpty() && !person.equals(there.get(owner))) {
        news.put(owner, person);
      }
    }
    if (!news.isEmpty()) {
      Hash epoch = auth.recorder.epochsToHandOn(auth.verifiedStore.access(space)).get(0);
      Facts.record(auth, space, epoch, news);
    }
  }
}
