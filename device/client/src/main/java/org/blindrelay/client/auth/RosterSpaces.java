package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/**
 * The spaces that a roster's names mean, whether this device has them or not. A plain name means
 * every space of that name, but for those that the roster names as {@code name~id}.
 */
final class RosterSpaces {
  private final Map<String, SpaceState> here = new HashMap<>();
  private final Map<String, List<Hash>> meant = new HashMap<>();
  private final Set<String> used;

  RosterSpaces(AuthContext auth, List<SpaceState> spaces, Roster roster) {
    used = roster.rows().stream().map(row -> Names.normalized(row.space())).collect(toSet());
    for (SpaceState space : spaces) {
      here.put(space.name(), space);
      String name = Names.base(space.name());
      boolean isImpostor = !name.equals(space.name()) && auth.trust.doubts(space.id());
      enter(space.id(), isImpostor ? "" : name, Names.qualified(name, space.id()));
    }
    new SpaceList(auth)
        .lacked()
        .forEach((space, name) -> enter(space, name, Names.qualified(name, space)));
  }

  private void enter(Hash space, String plain, String qualified) {
    meant
        .computeIfAbsent(used.contains(qualified) ? qualified : plain, name -> new ArrayList<>(1))
        .add(space);
    if (used.contains(qualified)) {
      meant.putIfAbsent(plain, new ArrayList<>());
    }
  }

  Set<String> names() {
    return meant.keySet();
  }

  /** Throws if the name is that of a space which this device has and does not administer. */
  List<Hash> idsOf(String name) {
    SpaceState state = here.get(name);
    List<Hash> ids = meant.getOrDefault(name, List.of());
    if (state != null && state.role() != Role.ADMIN) {
      throw new BlindrelayException("This device does not administer " + name + ".");
    } else if (ids.isEmpty()) {
      throw new BlindrelayException(
          "The roster names " + name + " both with and without its id. Keep one.");
    }
    return ids;
  }
}
