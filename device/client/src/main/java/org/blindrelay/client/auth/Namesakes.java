package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.SnapshotIndex;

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

  /** Has namesakes yield to the one with the most documents. All must have just been read. */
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
    Hash heir = choose(ids);
    if (!heirOf(heir, ids::contains).equals(heir)) {
      recordHeir(heir, heir);
    }
    ids.removeIf(each -> each.equals(heir) || yieldsTo(each).equals(heir) || !mayYield(each, heir));
    ids.forEach(each -> recordHeir(each, heir));
  }

  /**
   * A space that has yielded is weighed again, since its work may have been at sea. It needs over
   * twice the holder's documents, or the name would go to and fro between two that are in use.
   */
  private Hash choose(List<Hash> ids) {
    Map<Hash, Long> weights = new HashMap<>();
    Set<Hash> holders = new HashSet<>();
    for (Hash each : ids) {
      Hash holder = heirOf(each, ids::contains);
      holders.add(holder);
      if (holder.equals(each)) {
        weights.put(each, 2 * documentsIn(each));
      } else if (mayYield(holder, each)) {
        weights.put(each, documentsIn(each));
      }
    }
    return Collections.min(
        weights.keySet(),
        Comparator.comparingLong((Hash each) -> -requireNonNull(weights.get(each)))
            .thenComparing(each -> !holders.contains(each))
            .thenComparingInt(each -> membersOf(each).size())
            .thenComparing(Comparator.naturalOrder()));
  }

  private void recordHeir(Hash space, Hash heir) {
    Hash epoch = auth.recorder.epochsToHandOn(auth.verifiedStore.access(space)).get(0);
    Facts.record(auth, space, epoch, Map.of(Fact.HEIR, heir.toString()));
  }

  private boolean isReadAndAdministered(SpaceState space) {
    return space.role() == Role.ADMIN
        && !space.lacksKeys()
        && auth.coverage.isAlwaysRead(space.id())
        && !auth.verifiedStore.isAccessDamaged(space.id());
  }

  private long documentsIn(Hash space) {
    Topic forms = auth.keyring.topic(space, Keyring.FORMS_DOCUMENT);
    return auth.verifiedStore.store().space(space).topics().stream()
        .filter(topic -> !topic.equals(Topic.ACCESS) && !topic.equals(forms))
        .filter(topic -> !SnapshotIndex.isSnapshotTopic(topic))
        .count();
  }

  private Set<PublicKey> membersOf(Hash space) {
    SpaceAccess access = auth.verifiedStore.access(space);
    return access.rights().everGranted().stream().filter(access::isMember).collect(toSet());
  }

  /**
   * Or whoever can found a space could draw to it the edits that are meant for any other, and the
   * next edit of a space in use would reach readers whom nobody gave that space.
   */
  private boolean mayYield(Hash space, Hash heir) {
    PublicKey founder = auth.verifiedStore.access(heir).record(heir).author();
    return auth.verifiedStore.access(space).rights().role(founder) == Role.ADMIN
        && (membersOf(space).containsAll(membersOf(heir)) || documentsIn(space) == 0);
  }
}
