package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LooseItems;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.RightsCache;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.StoreMemory;
import org.jspecify.annotations.Nullable;

/**
 * Fills a mirror's store from the bare bodies of a damaged one, which may hold what no host has.
 * Each is checked as if a node had sent it. Their order is that of their arrival, so an item mostly
 * follows its parts and its needs. Doing it again changes nothing.
 */
public final class MirrorSalvage {
  private static final int BODIES_PER_TIDY = 1024;

  private record Stored(Hash space, Hash item) {}

  private final ClusterMap map;
  private final Engine engine;
  private final Random random;
  private final Verifier verifier = new Verifier();
  private final List<VerifiedStore> partitions = new ArrayList<>();
  private final List<MirrorDates> dates = new ArrayList<>();
  private final Map<Hash, Hash> spacesOfRecords = new HashMap<>();

  /** By the id that each has as a part. It may be an item that came before what it needs. */
  private final Map<Hash, Deque<Supplier<byte[]>>> unplaced = new LinkedHashMap<>();

  private final List<Stored> lackingParts = new ArrayList<>();
  private long bodies;
  private long items;

  /** {@code revocations} is null if they are lost too. The mirror then waits for a host's. */
  public MirrorSalvage(
      Organization organization,
      @Nullable List<RevocationEntry> revocations,
      ClusterMap map,
      Engine engine,
      Random random) {
    this.map = map;
    this.engine = engine;
    this.random = random;
    engine.write(
        revocations == null
            ? new Batch().put(Engine.Table.PRIVATE, BlindMirror.LIST_LOST, new byte[] {1})
            : RevocationRows.put(new Batch(), revocations));
    RevocationList list = RevocationRows.load(engine, organization);
    StoreMemory memory = BlindMirror.newMemory();
    RightsCache rights = RightsCache.ofHeap();
    for (int number = 0; number < map.partitions().size(); number++) {
      VerifiedStore partition =
          new VerifiedStore(new Store(engine, number, memory), organization, verifier, rights);
      MirrorDates ofPartition = new MirrorDates(partition, () -> list, space -> {});
      partition.observe(ofPartition::added);
      dates.add(ofPartition);
      partitions.add(partition);
    }
  }

  /** Takes any bytes, with what reads them again. */
  public void take(byte[] body, Supplier<byte[]> again) {
    if (!takeAsItem(body)) {
      unplaced.computeIfAbsent(Part.idOf(body), unused -> new ArrayDeque<>(1)).add(again);
    }
    if (++bodies % BODIES_PER_TIDY == 0) {
      partitions.forEach(one -> one.store().tidy());
    }
  }

  /**
   * Places what came out of order, marks the parts that never came, holds what revoked devices
   * wrote, and counts the items.
   */
  public long finish(Consumer<String> warn) {
    List<Supplier<byte[]>> rest = new ArrayList<>();
    unplaced.values().forEach(copies -> rest.add(copies.element()));
    for (int before = -1; before != rest.size(); ) {
      before = rest.size();
      rest.removeIf(again -> takeAsItem(again.get()));
    }
    for (Stored one : lackingParts) {
      VerifiedStore partition = partitionOf(one.space);
      SpaceStore space = partition.store().space(one.space);
      Item item = space.item(one.item);
      if (item != null && !takeParts(partition, item) && item.isContent()) {
        List<Hash> wanted = new ArrayList<>(item.parts());
        wanted.removeAll(partition.access(one.space).erasures().lostParts(one.item));
        partition.missingParts(one.space, wanted).forEach(space::markPartDamaged);
      }
    }
    dates.forEach(one -> one.holdUndated(device -> true, warn));
    return items;
  }

  private VerifiedStore partitionOf(Hash space) {
    return partitions.get(map.partitionNumber(space));
  }

  private boolean takeAsItem(byte[] body) {
    try {
      Hash clue =
          LooseItems.clues(body).stream()
              .max(Comparator.comparing(spacesOfRecords::containsKey))
              .orElseThrow();
      return admit(verifier.verify(spacesOfRecords.getOrDefault(clue, clue), body));
    } catch (FormatException noItemOrTooEarly) {
      return false;
    }
  }

  /** Only a lost bundle leaves a hole, as one whose author had the right vouches for it. */
  private boolean admit(Verified verified) {
    Item item = verified.item();
    VerifiedStore partition = partitionOf(item.space());
    SpaceStore space = partition.store().space(item.space());
    List<Hash> holes = partition.missingNeeds(item);
    List<Hash> mayLack =
        item instanceof Bundle bundle ? bundle.header().earlierBundles() : List.of();
    if (!mayLack.containsAll(holes)) {
      return false;
    } else if (!engine.hasRoom()) {
      throw new StoreException("the disk has no room to rebuild the mirror's store");
    }
    if (!space.holds(item.id()) && !(holes.isEmpty() && item.parts().isEmpty())) {
      partition.access(item.space()).check(item, verifier);
      holes.forEach(space::markDamaged);
    }
    if (!takeParts(partition, item)) {
      lackingParts.add(new Stored(item.space(), item.id()));
    }
    partition.admit(verified, AuditSamples.add(new Batch(), partition, item, random));
    if (item.topics().contains(Topic.ACCESS)) {
      spacesOfRecords.put(item.id(), item.space());
    }
    items++;
    return true;
  }

  /** Returns whether the item now has them all. */
  private boolean takeParts(VerifiedStore partition, Item item) {
    SpaceStore space = partition.store().space(item.space());
    for (boolean gained = true; gained; ) {
      gained = false;
      for (Hash id : partition.missingParts(item)) {
        Deque<Supplier<byte[]>> copies = unplaced.get(id);
        byte[] body = copies == null ? new byte[0] : copies.remove().get();
        unplaced.computeIfPresent(id, (unused, left) -> left.isEmpty() ? null : left);
        if (body.length > 0 && Part.isEncodingOf(id, body)) {
          space.addPart(Part.decode(body));
          gained = true;
        }
      }
    }
    return partition.missingParts(item).isEmpty();
  }
}
