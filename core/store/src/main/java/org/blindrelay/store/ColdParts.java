package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Which of a space's parts have their bytes in a server's cold tier, and in which <em>pack</em>.
 * Such a part is still held. Only parts without children go there, so no walk needs a bucket.
 */
public final class ColdParts {
  public static final int MAX_PER_PACK = 64;

  /** The packs that were written for one attachment's header. Their names begin alike. */
  public record Prefix(Hash space, Hash header) {
    /** That of the copies of a document's headers. No header's id begins with so many zeros. */
    public static Prefix ofDocument(Hash space, Topic document) {
      return new Prefix(
          space, Hash.fromBytes(new Encoder().id(Topic.ACCESS).id(document).toBytes()));
    }

    /** Null unless it is {@link #ofDocument}. */
    public @Nullable Topic document() {
      Decoder in = new Decoder(header.toBytes());
      return in.topic().equals(Topic.ACCESS) ? in.topic() : null;
    }
  }

  /** Names one object in the buckets. */
  public record PackKey(Hash space, Hash header, Hash pack) {
    public static PackKey decode(Hash space, byte[] encoded) {
      Decoder in = new Decoder(encoded);
      PackKey key = new PackKey(space, in.hash(), in.hash());
      in.finish();
      return key;
    }

    /** Leaves out the space. */
    public byte[] encode() {
      return new Encoder().id(header).id(pack).toBytes();
    }

    public Prefix prefix() {
      return new Prefix(space, header);
    }
  }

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
  public @Nullable PackKey packOf(Hash part) {
    byte[] row = store.hasColdParts() ? engine.get(INDEX, key(part)) : null;
    return row == null ? null : PackKey.decode(space.id(), row);
  }

  /** Whether neither bucket had a sound copy of a cold part, when they were last asked. */
  public boolean isLost(Hash part) {
    return space.isDamaged(part) && packOf(part) != null;
  }

  /** Deletes a part's bytes here, now that both buckets have given back a pack with it. */
  public void moveOut(Hash part, PackKey pack) {
    boolean wasDamaged = space.isDamaged(part);
    if (space.partChildren(part) != null && (wasDamaged || packOf(part) == null)) {
      write(new Batch(), part, pack, wasDamaged);
    }
  }

  /** Holds a part on the word of a fellow replica, which has moved it out. */
  public void adopt(Hash part, PackKey pack) {
    Batch batch = space.numbered(new Batch());
    if (space.partChildren(part) == null) {
      batch.put(INDEX, partKey(part), new Encoder().ids(List.of()).toBytes());
    }
    write(batch, part, pack, space.isDamaged(part));
  }

  private void write(Batch batch, Hash part, PackKey pack, boolean wasDamaged) {
    if (space.partChildren(part) != null) {
      batch.delete(BODIES, partKey(part));
    }
    store.noteColdParts(batch.put(INDEX, key(part), pack.encode()));
    space.writeSound(batch, part, wasDamaged);
  }

  /** Queues for deletion the packs that any replica may have written for an erased header. */
  public void condemn(Hash header) {
    byte[] key = condemnedKey(store, new Prefix(space.id(), header));
    engine.write(new Batch().put(INDEX, key, new byte[0]));
  }

  /** Queues a look at the headers of which the buckets have copies for an erased document. */
  public void search(Topic document) {
    condemn(Prefix.ofDocument(space.id(), document).header);
  }

  /** The first prefix that is yet to be emptied, after the given one if any. */
  public static @Nullable Prefix condemnedAfter(Store store, @Nullable Prefix last) {
    List<Prefix> next = new ArrayList<>();
    byte[] prefix = store.key(Row.CONDEMNED).toBytes();
    store
        .engine()
        .scanKeys(
            INDEX,
            last == null ? prefix : Keys.after(condemnedKey(store, last)),
            Keys.after(prefix),
            key -> {
              Decoder in = Store.rest(key, prefix);
              return !next.add(new Prefix(in.hash(), in.hash()));
            });
    return next.isEmpty() ? null : next.get(0);
  }

  public static void deleted(Store store, Prefix packs) {
    store.engine().write(Batch.recomputable().delete(INDEX, condemnedKey(store, packs)));
  }

  private static byte[] condemnedKey(Store store, Prefix packs) {
    return store.key(Row.CONDEMNED).id(packs.space).id(packs.header).toBytes();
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
