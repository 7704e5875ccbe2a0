package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Which of a space's parts have their bytes in a server's cold tier, and in which <em>pack</em>.
 * Such a part is still held. Only parts without children go there, so no walk needs a bucket.
 */
public final class ColdParts {
  public static final int MAX_PER_PACK = 64;

  /** Names one object in the buckets. */
  public record PackKey(Hash space, Hash pack) {}

  private final Store store;
  private final SpaceStore space;
  private final Engine engine;

  public ColdParts(Store store, Hash space) {
    this.store = store;
    this.space = store.space(space);
    this.engine = store.engine();
  }

  /** A pack is named by what it holds, so replicas make the same one without a word. */
  public static Hash packId(List<Hash> parts) {
    return Domain.PACK.begin().ids(parts).hash();
  }

  /** Cuts those of an attachment's parts that are here and have no children into packs. */
  public List<List<Hash>> intoPacks(List<Hash> parts) {
    List<List<Hash>> packs = new ArrayList<>();
    for (Hash part : parts) {
      if (List.of().equals(space.partChildren(part))) {
        if (packs.isEmpty() || packs.get(packs.size() - 1).size() == MAX_PER_PACK) {
          packs.add(new ArrayList<>());
        }
        packs.get(packs.size() - 1).add(part);
      }
    }
    return packs;
  }

  /** Null unless the part is cold. It may be marked damaged too. */
  public @Nullable Hash packOf(Hash part) {
    byte[] row = store.hasColdParts() ? engine.get(INDEX, key(part)) : null;
    return row == null ? null : Hash.fromBytes(row);
  }

  /** Whether neither bucket had a sound copy of a cold part, when they were last asked. */
  public boolean isLost(Hash part) {
    return space.isDamaged(part) && packOf(part) != null;
  }

  /** Deletes a part's bytes here, now that both buckets have given back a pack with it. */
  public void moveOut(Hash part, Hash pack) {
    boolean wasDamaged = space.isDamaged(part);
    if (space.partChildren(part) != null && (wasDamaged || packOf(part) == null)) {
      write(new Batch(), part, pack, wasDamaged);
    }
  }

  /** Holds a part on the word of a fellow replica, which has moved it out. */
  public void adopt(Hash part, Hash pack) {
    Batch batch = space.numbered(new Batch());
    if (space.partChildren(part) == null) {
      batch.put(INDEX, partKey(part), new Encoder().ids(List.of()).toBytes());
    }
    write(batch, part, pack, space.isDamaged(part));
  }

  private void write(Batch batch, Hash part, Hash pack, boolean wasDamaged) {
    if (space.partChildren(part) != null) {
      batch.delete(BODIES, partKey(part));
    }
    store.noteColdParts(batch.put(INDEX, key(part), pack.toBytes()));
    space.writeSound(batch, part, wasDamaged);
  }

  /**
   * Queues for deletion the packs that hold one attachment's parts. That includes those which this
   * replica would make of them, since it may have been killed just after it had written one.
   */
  void condemn(List<Hash> parts) {
    Set<Hash> packs = new LinkedHashSet<>();
    for (List<Hash> members : intoPacks(parts)) {
      packs.add(packId(members));
      members.stream().map(this::packOf).filter(pack -> pack != null).forEach(packs::add);
    }
    Batch batch = new Batch();
    packs.forEach(
        pack -> batch.put(INDEX, condemnedKey(store, new PackKey(space.id(), pack)), new byte[0]));
    engine.write(batch);
  }

  /** The first pack that is yet to be deleted from the buckets, after the given one if any. */
  public static @Nullable PackKey condemnedAfter(Store store, @Nullable PackKey last) {
    List<PackKey> next = new ArrayList<>();
    byte[] prefix = store.key(Row.CONDEMNED).toBytes();
    store
        .engine()
        .scanKeys(
            INDEX,
            last == null ? prefix : Keys.after(condemnedKey(store, last)),
            Keys.after(prefix),
            key -> {
              Decoder in = Store.rest(key, prefix);
              return !next.add(new PackKey(in.hash(), in.hash()));
            });
    return next.isEmpty() ? null : next.get(0);
  }

  public static void deleted(Store store, PackKey key) {
    store.engine().write(Batch.recomputable().delete(INDEX, condemnedKey(store, key)));
  }

  private static byte[] condemnedKey(Store store, PackKey key) {
    return store.key(Row.CONDEMNED).id(key.space).id(key.pack).toBytes();
  }

  /** Adds to a batch that a part is cold no more. */
  Batch forget(Batch batch, Hash part) {
    return store.hasColdParts() ? batch.delete(INDEX, key(part)) : batch;
  }

  private byte[] key(Hash part) {
    return space.key(Row.COLD).id(part).toBytes();
  }

  private byte[] partKey(Hash part) {
    return space.key(Row.PART).id(part).toBytes();
  }
}
