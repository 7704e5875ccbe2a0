package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Lists a space's parts, remembers which were last seen to be needed, and deletes the others. No
 * reply needs to wait for these writes. Devices only drop parts.
 */
public final class PartUses {
  /** That a part was needed in the pass that began at this time, or has been idle since it. */
  public record Use(boolean needed, long time) {}

  /** That a device uploaded a part of so many bytes. */
  public record Charge(PublicKey payer, int bytes) {}

  private final SpaceStore space;
  private final Engine engine;
  private final ColdParts cold;

  public PartUses(Store store, Hash space) {
    this.space = store.space(space);
    this.engine = store.engine();
    this.cold = new ColdParts(store, space);
  }

  /** The ids of stored parts, sound or damaged, in order, from the first or after the given one. */
  public List<Hash> partsAfter(@Nullable Hash last, int limit) {
    List<Hash> parts = new ArrayList<>();
    byte[] prefix = space.key(Row.PART).toBytes();
    engine.scan(
        INDEX,
        last == null ? prefix : Keys.after(key(Row.PART, last)),
        Keys.after(prefix),
        (key, value) -> parts.add(Store.rest(key, prefix).hash()) && parts.size() < limit);
    return parts;
  }

  public @Nullable Use of(Hash part) {
    byte[] row = engine.get(INDEX, key(Row.USE, part));
    if (row == null) {
      return null;
    }
    Decoder in = new Decoder(row);
    return new Use(in.u8() == 1, in.varint());
  }

  /** Null unless a device uploaded the part to this very store. */
  public @Nullable Charge chargeFor(Hash part) {
    byte[] row = engine.get(INDEX, key(Row.PART, part));
    if (row == null) {
      return null;
    }
    Decoder in = new Decoder(row);
    in.hashes();
    return in.remaining() == 0 ? null : new Charge(in.publicKey(), in.varint(Part.MAX_BYTES));
  }

  public void record(List<Hash> parts, Use use) {
    byte[] row = new Encoder().u8(use.needed ? 1 : 0).varint(use.time).toBytes();
    Batch batch = Batch.recomputable();
    parts.forEach(part -> batch.put(INDEX, key(Row.USE, part), row));
    engine.write(batch);
  }

  public void recordSlowUpload(PublicKey payer, long time) {
    record(List.of(Hash.fromBytes(payer.toBytes())), new Use(false, time));
  }

  public boolean hasSlowUploadAfter(PublicKey payer, long time) {
    Use last = of(Hash.fromBytes(payer.toBytes()));
    return last != null && last.time > time;
  }

  /**
   * Deletes a part, sound or damaged, as if it had never been here. A bucket keeps its copy, which
   * other replicas may need.
   */
  public void drop(Hash part) {
    byte[] key = key(Row.PART, part);
    Batch batch = Batch.recomputable().delete(INDEX, key).delete(BODIES, key);
    cold.forget(batch, part);
    space.writeSound(batch.delete(INDEX, key(Row.USE, part)), part, space.isDamaged(part));
  }

  /** Drops one attachment's parts, which are given parents first. */
  public void destroy(List<Hash> parts) {
    for (int i = parts.size() - 1; i >= 0; i--) {
      drop(parts.get(i)); // Children first, so that a crash leaves the rest within reach.
    }
  }

  public void noteErased(List<Hash> parts) {
    Batch batch = new Batch();
    parts.forEach(part -> batch.put(INDEX, key(Row.GONE, part), new byte[0]));
    engine.write(batch);
  }

  /** The space's own id, which no part has, stands for this. */
  public boolean areEarlierErasuresNoted() {
    return wasErased(space.id());
  }

  public void markEarlierErasuresNoted() {
    noteErased(List.of(space.id()));
  }

  public boolean wasErased(Hash part) {
    return engine.get(INDEX, key(Row.GONE, part)) != null;
  }

  private byte[] key(Row row, Hash part) {
    return space.key(row).id(part).toBytes();
  }
}
