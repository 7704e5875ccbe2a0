package org.blindrelay.sync.download;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;

/**
 * Offers again what this device holds, and no replica of a quorum can read. Each item is offered
 * once in a sync, and the replies to the offer decide whether it was lost.
 */
public final class Rescue {
  private static final int PAGE_ENTRIES = 1024;

  /**
   * What one replica has of a space.
   *
   * @param listed positions in this device's log
   * @param moreDamaged whether it has left some damage unnamed, so that anything may be damaged
   */
  record Copy(PositionSet listed, Set<Hash> damaged, boolean moreDamaged) {
    boolean mayLack(long position, Hash object) {
      return moreDamaged || damaged.contains(object) || !listed.contains(position);
    }
  }

  private final SyncHost host;
  private final Set<Hash> offered = new HashSet<>();

  public Rescue(SyncHost host) {
    this.host = host;
  }

  public void queue(Hash space, List<Copy> quorum) {
    if (quorum.isEmpty()) {
      return;
    }
    SpaceStore stored = host.verifiedStore().store().space(space);
    Set<Hash> named = new LinkedHashSet<>();
    quorum.forEach(copy -> named.addAll(copy.damaged));
    for (Hash id : named) {
      long position = stored.heldPosition(id);
      if (position != 0 && noneHas(quorum, position, id)) {
        offer(space, id);
      }
    }
    boolean unnamed = quorum.stream().anyMatch(Copy::moreDamaged);
    if (unnamed || named.stream().anyMatch(stored::holdsPart)) {
      for (long after = 0; after < stored.end().position(); after += PAGE_ENTRIES) {
        for (LogEntry entry : stored.log(after, PAGE_ENTRIES)) {
          if ((unnamed && noneHas(quorum, entry.position(), entry.id()))
              || holdsLostPart(stored, entry, quorum)) {
            offer(space, entry.id());
          }
        }
      }
    }
  }

  private boolean holdsLostPart(SpaceStore stored, LogEntry entry, List<Copy> quorum) {
    VerifiedStore verifiedStore = host.verifiedStore();
    Item item = entry.partCount() == 0 ? null : verifiedStore.item(stored.id(), entry.position());
    return item != null
        && verifiedStore.reachableParts(item).stream()
            .anyMatch(part -> noneHas(quorum, entry.position(), part) && stored.holdsPart(part));
  }

  private static boolean noneHas(List<Copy> quorum, long position, Hash object) {
    return quorum.stream().allMatch(copy -> copy.mayLack(position, object));
  }

  private void offer(Hash space, Hash item) {
    if (offered.add(item)) {
      host.outbox().unlisted(space, item);
    }
  }
}
