package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;

/**
 * The directory's list of every space, by which an administrator knows of those that it lacks.
 * Whichever administrator holds a space enters it, once there is another to tell. A revoked one's
 * entries do not count, since nobody else may ever have had its space.
 */
final class SpaceList {
  private static final int MAX_NOTICES = 10;

  private final AuthContext auth;
  private final Hash directory;

  SpaceList(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.organization.directory();
  }

  /** Enters the spaces that are here, or strikes out those in doubt. */
  void update() {
    if (!auth.directory.hasOtherAdministrator() || !auth.directory.mayStartEpoch()) {
      return;
    }
    Facts facts = auth.staffing.facts();
    Map<Fact, String> changes = new HashMap<>();
    for (SpaceState space : auth.spaces.all()) {
      Fact entry = Fact.space(space.id());
      String name = auth.trust.doubts(space.id()) ? "" : Names.base(space.name());
      if (Administration.isAdministered(space) && !name.equals(nameIn(facts, entry))) {
        changes.put(entry, name);
      }
    }
    if (!changes.isEmpty()) {
      Facts.record(auth, directory, auth.keyring.writeContext(directory).epoch(), changes);
    }
  }

  private String nameIn(Facts facts, Fact entry) {
    return facts.rivals(entry).stream()
            .map(each -> auth.verifiedStore.access(directory).record(each.note()).author())
            .allMatch(auth.revocations.list()::isRevoked)
        ? ""
        : facts.get(entry);
  }

  /** The listed spaces of which this device has nothing, with their names. */
  Map<Hash, String> lacked() {
    Map<Hash, String> lacked = new TreeMap<>();
    if (!auth.verifiedStore.isAccessDamaged(directory)) {
      Facts facts = auth.staffing.facts();
      for (Fact entry : facts.holding(Fact.Kind.SPACE)) {
        Hash space = Hash.fromHex(entry.subject());
        if (auth.spaces.current(space) == null && !nameIn(facts, entry).isEmpty()) {
          lacked.put(space, facts.get(entry));
        }
      }
    }
    return lacked;
  }

  /** Whether this device can give a role in every space, but for those in doubt. */
  boolean isAllInReach() {
    return lacked().isEmpty()
        && auth.spaces.all().stream()
            .allMatch(
                space -> Administration.isAdministered(space) || auth.trust.doubts(space.id()));
  }

  /** One sentence for each space that this device lacks. */
  List<String> gaps() {
    return lacked().values().stream().sorted().map(this::why).collect(toList());
  }

  List<String> notices() {
    return gaps().stream().limit(MAX_NOTICES).collect(toList());
  }

  private String why(String name) {
    return ("This device lacks the space " + name + ", so nobody is added or removed there from")
        + " here. If a sync does not bring it, have an administrator who has it run 'org promote "
        + (auth.identity.name() + "' again.");
  }
}
