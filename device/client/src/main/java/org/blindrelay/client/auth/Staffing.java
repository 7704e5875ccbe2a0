package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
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
  private record Expanded(Object version, Entitlements entitlements) {}

  private final AuthContext auth;
  private final Hash directory;
  private Facts facts;
  private @Nullable Expanded expanded;

  public Staffing(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.organization.directory();
    this.facts = new Facts(auth.keys);
  }

  public void reload() {
    facts = new Facts(auth.keys);
  }

  private Facts known() {
    auth.spaces.current(directory);
    SpaceAccess access = auth.verifiedStore.access(directory);
    NoteJudge judge = auth.directory.judge(access);
    return facts.catchUp(access, judge.grounds(), judge::isTrusted);
  }

  private Map<Fact, String> whole() {
    auth.directory.requireAdministrator();
    if (auth.verifiedStore.isAccessDamaged(directory) || !known().isWhole()) {
      throw new BlindrelayException(
          "This device cannot read all of the directory. Sync, let another administrator sync, and sync again.");
    }
    return facts.all();
  }

  public List<Person> people() {
    Map<String, Person> people = new TreeMap<>();
    Function<String, Person> named =
        name ->
            people.computeIfAbsent(
                name,
                unused -> new Person(name, new TreeSet<>(), new TreeSet<>(), new TreeMap<>()));
    whole()
        .forEach(
            (fact, value) -> {
              if (fact.kind() == Fact.Kind.OWNER) {
                DirectoryEntry entry = auth.directory.get(fact.device());
                if (entry != null && !entry.revoked()) {
                  named.apply(value).devices().add(entry.name());
                }
              } else if (fact.kind() == Fact.Kind.MEMBER) {
                named.apply(fact.subject()).teams().add(fact.object());
              } else if (fact.kind() == Fact.Kind.PERSON_ROLE) {
                putRole(fact, value, named.apply(fact.subject()).roles());
              }
            });
    return new ArrayList<>(people.values());
  }

  public List<Team> teams() {
    Map<String, Team> teams = new TreeMap<>();
    Function<String, Team> named =
        name ->
            teams.computeIfAbsent(name, unused -> new Team(name, new TreeSet<>(), new TreeMap<>()));
    whole()
        .forEach(
            (fact, value) -> {
              if (fact.kind() == Fact.Kind.MEMBER) {
                named.apply(fact.object()).people().add(fact.subject());
              } else if (fact.kind() == Fact.Kind.TEAM_ROLE) {
                putRole(fact, value, named.apply(fact.subject()).roles());
              }
            });
    return new ArrayList<>(teams.values());
  }

  private void putRole(Fact fact, String value, Map<String, Role> roles) {
    String space = fact.object();
    SpaceState state =
        space.equals(Roster.EVERY_SPACE) ? null : auth.spaces.stored(Hash.fromHex(space));
    roles.put(state == null ? space : state.label(), requireNonNull(Fact.role(value)));
  }

  /** Tells whose each device is. */
  Function<PublicKey, String> owners() {
    Facts now = known();
    return device -> now.get(Fact.owner(device));
  }

  public RosterPlan plan(Roster roster) {
    return new RosterDiff(auth, roster, whole()).plan();
  }

  public Applied apply(Roster roster, String code) {
    RosterDiff diff = new RosterDiff(auth, roster, whole());
    RosterPlan plan = diff.plan();
    if (!plan.code().equals(code) && !plan.steps().isEmpty()) {
      throw new BlindrelayException(
          "That is not the code of what this roster would do now. Nothing was changed. Plan it again, and read the difference.");
    }
    List<EnrolmentRequest> requests = new ArrayList<>(diff.wanted.requests.values());
    Iterator<String> made = auth.administration.enroll(requests).iterator();
    Map<String, String> invites = new LinkedHashMap<>();
    requests.forEach(request -> invites.put(request.name(), made.next()));
    if (!diff.wanted.newSpaces.isEmpty()) {
      diff.wanted.newSpaces.forEach(auth.spaces::found);
      diff = new RosterDiff(auth, roster, whole()); // They have ids now.
    }
    state(diff.changedFacts);
    diff.work.forEach(this::carryOut);
    return new Applied(plan, invites);
  }

  private void carryOut(RosterDiff.SpaceWork work) {
    Hash space = work.space().id();
    try {
      auth.membership(space).removeDevices(work.removals(), false);
      auth.membership(space).grant(work.grants());
      name(space, work.unnamed());
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      throw new BlindrelayException(
          "In " + work.space().label() + ": " + e.getMessage() + " Nothing was changed.", e);
    }
  }

  public List<EnrolledDevice> revoke(String name, Erase erase) {
    Map<Fact, String> changes = new HashMap<>();
    List<EnrolledDevice> revoked = new ArrayList<>();
    for (Fact fact : requireFactsOf(name).keySet()) {
      if (fact.kind() != Fact.Kind.OWNER) {
        changes.put(fact, "");
        continue;
      }
      changes.put(fact.unlisted(), Fact.YES);
      DirectoryEntry entry = auth.directory.get(fact.device());
      if (entry != null) {
        auth.revoker().revoke(entry.name() + "~" + fact.subject(), erase);
        revoked.add(entry.under(auth.revocations.list()).view(Names.normalized(name)));
      }
    }
    state(changes);
    revoked.sort(Comparator.comparing(EnrolledDevice::name));
    return revoked;
  }

  public void rename(String name, String proposed) {
    String newName = Names.checked("person", proposed);
    if (!factsOf(newName).isEmpty()) {
      throw new BlindrelayException(
          "Another person is or was called " + newName + ". Choose another name.");
    }
    Map<Fact, String> changes = new HashMap<>();
    List<PublicKey> devices = new ArrayList<>();
    requireFactsOf(name)
        .forEach(
            (fact, value) -> {
              if (fact.kind() == Fact.Kind.OWNER) {
                changes.put(fact, newName);
                devices.add(fact.device());
              } else {
                changes.put(fact, "");
                changes.put(new Fact(fact.kind(), newName, fact.object()), value);
              }
            });
    state(changes);
    for (Hash space : auth.administration.administeredSpaces()) {
      List<PublicKey> granted = new ArrayList<>(devices);
      granted.removeIf(
          device -> auth.verifiedStore.access(space).rights().allGrants(device).isEmpty());
      name(space, granted);
    }
  }

  private Map<Fact, String> factsOf(String person) {
    Map<Fact, String> all = whole();
    all.entrySet()
        .removeIf(
            each ->
                each.getKey().kind() == Fact.Kind.OWNER
                    ? !each.getValue().equals(person)
                    : !each.getKey().isAbout(person));
    return new TreeMap<>(all);
  }

  private Map<Fact, String> requireFactsOf(String name) {
    Map<Fact, String> theirs = factsOf(Names.normalized(name));
    if (theirs.isEmpty()) {
      throw new BlindrelayException(
          "Nobody is called " + Names.shown(name) + ". 'people list' shows who is.");
    }
    return theirs;
  }

  private void state(Map<Fact, String> changes) {
    if (!changes.isEmpty()) {
      Facts.record(auth, directory, auth.keyring.writeContext(directory).epoch(), changes);
    }
  }

  /** Grants a new space to those who have a role in every space. */
  void addDefaultMembers(Hash space) {
    Facts now = known();
    if (expanded == null || !expanded.version.equals(now.version())) {
      expanded = new Expanded(now.version(), new Entitlements(now.all()));
    }
    List<Grantee> grantees = new ArrayList<>();
    expanded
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
  }

  /** Tells a space whose these devices are, since its members cannot read the directory. */
  void name(Hash space, List<PublicKey> devices) {
    if (devices.isEmpty() || space.equals(directory) || !auth.directory.isAdministrator()) {
      return;
    }
    Facts now = known();
    Facts there = auth.keyring.people(space);
    Map<Fact, String> news = new HashMap<>();
    for (PublicKey device : devices) {
      Fact owner = Fact.owner(device);
      String person = now.get(owner);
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
