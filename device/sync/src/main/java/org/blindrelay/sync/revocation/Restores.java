package org.blindrelay.sync.revocation;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Tells a device whether the cluster may have lost anything since its last complete sync. It then
 * may hold the last copy of saved work, and deletes none of that on an earlier word.
 */
public final class Restores {
  private static final int JUST_RELOCATED = 1;
  private static final int ONCE_RELOCATED = 2;

  private final Engine engine;

  public Restores(Engine engine) {
    this.engine = engine;
  }

  /** A sync that fell short may have brought the device's map. */
  public boolean anySinceLastSync(@Nullable ClusterMap map) {
    long newest = Math.max(get(PrivateRow.GENERATION_HEARD), map == null ? 0 : map.generation());
    return newest > get(PrivateRow.GENERATION_SYNCED)
        || get(PrivateRow.RESTORE_HEARD) != 0
        || hasRelocated();
  }

  public long generationSynced() {
    return get(PrivateRow.GENERATION_SYNCED);
  }

  /** Whether the device has gone to another cluster, and completed no sync since. */
  public boolean hasRelocated() {
    return get(PrivateRow.RELOCATED) == JUST_RELOCATED;
  }

  /** The former cluster's numbers say nothing of the new one's. */
  void relocated() {
    synced(0, 0);
    put(PrivateRow.RELOCATED, JUST_RELOCATED);
  }

  /**
   * Names a cluster's present generation, to be kept with a quorum's word that no cursor checks.
   */
  public static Hash generationOf(@Nullable ClusterMap map) {
    return name(map, map == null ? 0 : map.generation());
  }

  /** For a word of unknown age. */
  public Hash firstGeneration(@Nullable ClusterMap map) {
    return get(PrivateRow.RELOCATED) == 0 ? name(map, 0) : Hash.ZERO;
  }

  private static Hash name(@Nullable ClusterMap map, long generation) {
    return map == null ? Hash.ZERO : new Encoder().id(map.cluster()).varint(generation).hash();
  }

  /** Only the word of the present generation makes anything saved, or lets it be deleted. */
  public boolean isPresent(Hash generation, @Nullable ClusterMap map) {
    return generation.equals(generationOf(map))
        && get(PrivateRow.GENERATION_HEARD) <= (map == null ? 0 : map.generation());
  }

  /** For word that does not come with a map that the device keeps. It takes nothing back. */
  public void heardOf(long generation) {
    put(PrivateRow.GENERATION_HEARD, Math.max(generation, get(PrivateRow.GENERATION_HEARD)));
  }

  public void synced(long generation, long mapVersion) {
    put(PrivateRow.MAP_SYNCED, mapVersion > 1 ? mapVersion : 0);
    put(PrivateRow.GENERATION_SYNCED, generation);
    put(PrivateRow.GENERATION_HEARD, 0);
    put(PrivateRow.RELOCATED, get(PrivateRow.RELOCATED) == 0 ? 0 : ONCE_RELOCATED);
    put(PrivateRow.RESTORE_HEARD, 0);
  }

  /** A gateway with an older map takes back nothing that another has said. */
  void turnedAway(Refusal refusal) {
    long generation = Math.max(0, refusal.getGeneration());
    boolean restoring =
        refusal.getRestoring() || refusal.getLossVersion() > get(PrivateRow.MAP_SYNCED);
    if (restoring) {
      put(PrivateRow.RESTORE_HEARD, 1);
    }
    heardOf(generation);
    if (!restoring && generation >= get(PrivateRow.GENERATION_SYNCED)) {
      put(PrivateRow.RESTORE_HEARD, 0);
    }
  }

  private long get(PrivateRow row) {
    byte[] value = engine.get(PRIVATE, row.key());
    return value == null ? 0 : new Decoder(value).varint();
  }

  private void put(PrivateRow row, long generation) {
    if (generation != get(row)) {
      engine.write(new Batch().put(PRIVATE, row.key(), new Encoder().varint(generation).toBytes()));
    }
  }
}
