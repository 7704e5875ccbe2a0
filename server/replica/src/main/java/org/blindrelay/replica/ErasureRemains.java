package org.blindrelay.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;

/**
 * Edits and photos of erased documents that no erasure lists, and that only a mirror may have, as
 * after a restore. No store can drop an item until the recovery key has listed it. So the mirror
 * hands such a space to the replicas, as a tablet would, and an admin's plan then shows the rest.
 */
final class ErasureRemains {
  private static final int PAGE_ENTRIES = 256;

  /** How far a space's log has been searched, under so many erasures. */
  private record Search(int erasures, long position, boolean hasFound) {}

  private final BlindMirror mirror;
  private final Map<Hash, Search> searches = new HashMap<>();
  private final Map<MirrorLink, Set<Hash>> due = new LinkedHashMap<>();
  private final Map<MirrorLink, MirrorDelivery> deliveries = new LinkedHashMap<>();

  ErasureRemains(BlindMirror mirror) {
    this.mirror = mirror;
  }

  /** Call it when a replica has shown a shorter log of a space than the mirror's. */
  void isShortAt(MirrorLink link, MirrorPartition partition, Hash space) {
    if (link.cluster.equals(mirror.followed)
        && hasAny(partition, space)
        && due.computeIfAbsent(link, unused -> new HashSet<>()).add(space)) {
      stopDelivery(link); // The next offers this space too.
    }
  }

  private boolean hasAny(MirrorPartition partition, Hash id) {
    ErasureIndex erasures = partition.verifiedStore.access(id).erasures();
    if (erasures.isEmpty()) {
      return false;
    }
    SpaceStore space = partition.store.space(id);
    int count = erasures.records().size();
    Search search = searches.get(id);
    if (search == null || search.erasures != count) {
      search = new Search(count, 0, false);
    }
    boolean hasEdits = false;
    for (Topic document : erasures.documents()) {
      hasEdits = hasEdits || hasEdits(space, erasures, document, search.position);
    }
    boolean hasFound = search.hasFound || hasEdits || hasPhotos(space, erasures, search.position);
    searches.put(id, new Search(count, space.end().position(), hasFound));
    return hasFound;
  }

  private static boolean hasEdits(
      SpaceStore space, ErasureIndex erasures, Topic document, long after) {
    return space.positions(document, after, Integer.MAX_VALUE).stream()
        .anyMatch(position -> !erasures.lists(space.entry(position).id(), document));
  }

  /** No index leads from a document to its attachments' headers. */
  private static boolean hasPhotos(SpaceStore space, ErasureIndex erasures, long after) {
    for (long at = after; at < space.end().position(); at += PAGE_ENTRIES) {
      for (LogEntry entry : space.log(at, PAGE_ENTRIES)) {
        Item item =
            AttachmentHeader.hasSize(entry.bytes(), entry.partCount())
                ? space.item(entry.position())
                : null;
        if (item instanceof AttachmentHeader header
            && erasures.isErased(header.document())
            && !erasures.lists(header.id())) {
          return true;
        }
      }
    }
    return false;
  }

  /** While a move's own delivery runs, which offers every space, it waits. */
  void tick() {
    new LinkedHashMap<>(due)
        .forEach(
            (link, spaces) -> {
              MirrorDelivery delivery =
                  deliveries.computeIfAbsent(
                      link, unused -> new MirrorDelivery(mirror, link, spaces::contains));
              if (delivery.isDone()
                  || mirror.followed.isLeft()
                  || !mirror.followed.links().contains(link)) {
                stopDelivery(link);
                due.remove(link);
              } else if (mirror.owesHandoverTo(link.node)) {
                stopDelivery(link);
              } else {
                delivery.tick();
              }
            });
  }

  private void stopDelivery(MirrorLink link) {
    MirrorDelivery delivery = deliveries.remove(link);
    if (delivery != null) {
      delivery.stop();
    }
  }
}
