package org.blindrelay.replica.cold;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.PartsElsewhere;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cold parts of one Get. A replica with the same buckets is told only their packs. Anyone else
 * gets their bytes, or hears that they are on their way or cannot be read.
 */
public final class ColdGet implements PartsElsewhere {
  /** A request that waits holds a place at its gateway, and makes this node seem slow. */
  private static final int DEVICE_WAIT_MILLIS = 25;

  /** Half of what a replica's pull puts up with. */
  private static final int REPLICA_WAIT_MILLIS = 2000;

  private static final int MAX_PARTS = 512;

  private final Store store;
  private final Hash space;
  private final @Nullable ColdTier tier;
  private final boolean isReplicas;

  /** An audit must not take an outage for a loss. Others do better to turn to another copy. */
  private final boolean waitsOutOutages;

  private final Map<Hash, PackKey> toRead = new LinkedHashMap<>();
  private final Map<Hash, PackKey> toName = new HashMap<>();
  private Map<PackKey, Copy> copies = Map.of();

  /** {@code tier} is null on a node whose buckets have been taken out of its settings. */
  public ColdGet(Store store, Get get, boolean isReplicas, @Nullable ColdTier tier) {
    this.store = store;
    this.space = Wire.hash(get.getSpace());
    this.tier = tier;
    this.isReplicas = isReplicas;
    this.waitsOutOutages = isReplicas && get.getRecheck();
    boolean sharesBuckets = isReplicas && tier != null && tier.id().equals(get.getColdTier());
    ColdParts cold = new ColdParts(store, space);
    for (Hash part : Wire.hashes(get.getParts()).stream().limit(MAX_PARTS).toList()) {
      PackKey pack = cold.packOf(part);
      if (pack != null && sharesBuckets && !cold.isLost(part)) {
        toName.put(part, pack);
      } else if (pack != null) {
        toRead.put(part, pack);
      }
    }
  }

  /** Runs a task on the caller's loop, perhaps at once, when the reply should wait no longer. */
  public void whenReady(Loop caller, Runnable task) {
    if (toRead.isEmpty() || tier == null) {
      task.run();
      return;
    }
    Set<PackKey> keys = new LinkedHashSet<>(toRead.values());
    int wait = isReplicas ? REPLICA_WAIT_MILLIS : DEVICE_WAIT_MILLIS;
    PackCache cache = tier.cache;
    tier.loop.execute(
        () ->
            cache.get(
                keys,
                wait,
                found ->
                    caller.execute(
                        () -> {
                          copies = found;
                          task.run();
                        })));
  }

  /** A part that was erased during the wait is no longer named. */
  private @Nullable PackKey keyOf(Hash part) {
    PackKey key = toRead.get(part);
    return key != null && key.equals(new ColdParts(store, space).packOf(part)) ? key : null;
  }

  @Override
  public byte @Nullable [] bytes(Hash id) {
    PackKey key = keyOf(id);
    Copy copy = key == null ? null : copies.get(key);
    Part part = copy == null || copy.pack() == null ? null : copy.pack().part(id);
    SpaceStore stored = store.space(space);
    if (part != null && stored.isDamaged(id)) {
      stored.addPart(part); // It may be in just one bucket, so it is kept here for now.
    } else if (copy != null && copy.isBad()) {
      stored.markPartDamaged(id); // So that a replica or a device that has it supplies it.
    }
    return part == null ? null : part.encoded();
  }

  @Override
  public void explain(Hash part, Objects.Body.Builder body) {
    PackKey pack = toName.get(part);
    PackKey key = keyOf(part);
    if (pack != null) {
      body.setColdPack(ByteString.copyFrom(pack.encode()));
    } else if (key != null) {
      Copy copy = copies.get(key);
      boolean mayCome = copy == null || (waitsOutOutages && copy.equals(Copy.OUT_OF_REACH));
      body.setDamaged(true).setPending(tier != null && mayCome);
    }
  }
}
