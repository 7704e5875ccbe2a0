package org.blindrelay.simulation;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;

/** Compares what a device calls saved with the servers' disks. Call it in a transaction. */
final class SavedClaims {
  private final Tablet.Run run;
  private final World world;

  SavedClaims(Tablet.Run run) {
    this.run = run;
    this.world = run.tablet().world;
  }

  /** P1: two replicas of its partition must have fsynced whatever counts as saved. */
  void checkSaved() {
    boolean hasMoved = run.core.revocations().list().relocations().latest() != null;
    if (!world.scenario.host().keepsAcks() && !hasMoved) {
      return;
    }
    for (Hash space : world.spaces) {
      BitSet unsaved = unsaved(space);
      List<Server> replicas = everReplicasOf(space);
      for (LogEntry each : stored(space).log(0, Integer.MAX_VALUE)) {
        Ledger.Entry entry = world.ledger.get(each.id());
        if (entry == null) {
          throw new Violation("P2: " + run.tablet() + " holds " + each.id().brief() + " unseen");
        } else if (!unsaved.get(Math.toIntExact(each.position()))
            && !(hasMoved && run.core.outbox().attachments().lacksParts(entry.item()))
            && replicas.stream().filter(one -> one.everFsynced(entry.body())).count() < 2) {
          throw new Violation("P1: " + run.tablet() + " calls " + entry.name() + " saved too soon");
        }
      }
    }
  }

  private List<Server> everReplicasOf(Hash space) {
    Set<Integer> nodes = new HashSet<>();
    world.maps.forEach(map -> nodes.addAll(map.partitionOf(space).members()));
    return world.servers.stream().filter(server -> nodes.contains(server.node())).toList();
  }

  /** The length of each space's log. */
  Map<Hash, Long> held() {
    Map<Hash, Long> lengths = new HashMap<>();
    world.spaces.forEach(space -> lengths.put(space, stored(space).end().position()));
    return lengths;
  }

  /** A device that is up to date must call saved all that it held when it was asked to sync. */
  void checkAllSaved(Map<Hash, Long> held, Set<Hash> completedLater) {
    for (Hash space : world.spaces) {
      SpaceStore stored = stored(space);
      BitSet unsaved = unsaved(space).get(0, Math.toIntExact(held.getOrDefault(space, 0L) + 1));
      for (int position : unsaved.stream().toArray()) {
        Hash id = stored.entry(position).id();
        if (stored.holds(id)
            && !stored.isCache(id)
            && hasHadCopy(id)
            && !completedLater.contains(id)) {
          throw new Violation(run.tablet() + " is up to date, but " + id.brief() + " is not saved");
        }
      }
    }
  }

  /** The attachments of which it has so far had at most the header. */
  Set<Hash> attachmentsWithoutCopy() {
    Set<Hash> ids = new HashSet<>();
    world.ledger.entries().forEach(entry -> ids.add(entry.item().id()));
    ids.removeIf(this::hasHadCopy);
    return ids;
  }

  /** So an attachment that was evicted before it was saved counts, unless the host may lose it. */
  private boolean hasHadCopy(Hash item) {
    Disk disk = run.image.disk();
    Ledger.Entry entry = world.ledger.get(item);
    return entry == null
        || !(entry.item() instanceof AttachmentHeader)
        || entry.hasCopyAmong(
            world.scenario.host().keepsAcks() ? disk.everFsynced() : disk.bodies());
  }

  boolean isStored(Hash space, Hash item) {
    return stored(space).position(item) != 0;
  }

  boolean isSaved(Item item) {
    long position = stored(item.space()).position(item.id());
    return position != 0 && !unsaved(item.space()).get(Math.toIntExact(position));
  }

  private BitSet unsaved(Hash space) {
    return run.core.outbox().saved().unsavedPositions(space);
  }

  private SpaceStore stored(Hash space) {
    return run.core.verifiedStore().store().space(space);
  }
}
