package org.blindrelay.client.auth;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;

/**
 * Decides which of several spaces with one name has it, alike on every device. A space loses its
 * name only by the word of one of its own admins, which is a {@link Fact} that its members can
 * read.
 */
final class Namesakes {
  private final AuthContext auth;

  Namesakes(AuthContext auth) {
    this.auth = auth;
  }

  /** Follows the spaces' words from one of them on. If those go round, the lowest id wins. */
  Hash heirOf(Hash space, Predicate<Hash> isNamesake) {
    List<Hash> path = new ArrayList<>();
    Hash at = space;
    while (!path.contains(at)) {
      path.add(at);
      Hash next = yieldsTo(at);
      at = isNamesake.test(next) && !auth.trust.doubts(next) ? next : at;
    }
    return Collections.min(path.subList(path.indexOf(at), path.size()));
  }

  /** Itself, unless it has said otherwise. */
  private Hash yieldsTo(Hash space) {
    String heir =
        auth.verifiedStore.isAccessDamaged(space) ? "" : auth.keyring.people(space).get(Fact.HEIR);
    return heir.isEmpty() ? space : Hash.fromHex(heir);
  }

  /** Has namesakes yield to the one with the most work. Every space must have just been read. */
  void settle() {
    auth.spaces.all().stream()
        .filter(space -> !space.name().isEmpty())
        .collect(groupingBy(space -> Names.base(space.name()), TreeMap::new, toList()))
        .values()
        .stream()
        .filter(rivals -> rivals.size() > 1)
        .forEach(this::settle);
  }

  private void settle(List<SpaceState> namesakes) {
    List<SpaceState> rivals = new ArrayList<>(namesakes);
    rivals.removeIf(each -> auth.trust.doubts(each.id()));
    if (rivals.size() < 2 || !rivals.stream().allMatch(this::isReadAndAdministered)) {
      return;
    }
    List<Hash> ids = rivals.stream().map(SpaceState::id).collect(toList());
    Hash heir =
        Collections.min(
            ids.stream().map(each -> heirOf(each, ids::contains)).collect(toList()),
            Comparator.comparingLong((Hash each) -> -lengthOf(each))
                .thenComparing(Comparator.naturalOrder()));
    ids.removeIf(each -> each.equals(heir) || yieldsTo(each).equals(heir) || !mayYield(each, heir));
    for (Hash each : ids) {
      Hash epoch = auth.recorder.epochsToHandOn(auth.verifiedStore.access(each)).get(0);
      Facts.record(auth, each, epoch, Map.of(Fact.HEIR, heir.toString()));
    }
  }

  private boolean isReadAndAdministered(SpaceState space) {
    return space.role() == Role.ADMIN
        && !space.lacksKeys()
        && auth.coverage.isAlwaysRead(space.id())
        && !auth.verifiedStore.isAccessDamaged(space.id());
  }

  private long lengthOf(Hash space) {
    return auth.verifiedStore.store().space(space).end().position();
  }

  /** Or whoever can found a space could draw to it the edits that are meant for any other. */
  private boolean mayYield(Hash space, Hash heir) {
    SpaceAccess other = auth.verifiedStore.access(heir);
    return auth.verifiedStore.access(space).rights().role(other.record(heir).author())
        == Role.ADMIN;
  }
}
