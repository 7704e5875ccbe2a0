package org.blindrelay.replica;

import java.util.Random;
import java.util.function.Predicate;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;

/**
 * A row for each of a mirror's items and chunks, in a random order that only it knows. So any
 * stretch of rows is a fair sample, which costs the same in a store of any size.
 */
final class AuditSamples {
  private static final int RANK_BYTES = 8;

  /** Of an attachment whose index has yet to come, and whose size is only its author's word. */
  private static final int MAX_UNSEEN_CHUNKS = 16_384;

  enum Kind {
    ITEM('i'),
    CHUNK('c');

    private final char tag;

    Kind(char tag) {
      this.tag = tag;
    }

    private Encoder prefix() {
      return new Encoder().string("sample").u8(tag);
    }
  }

  /** {@code ordinal} says which of the item's parts is meant, if one is. */
  record Sample(Hash space, Hash item, int ordinal) {}

  private AuditSamples() {}

  /** Snapshots and sheets of keys are left out, since an honest replica may lack their parts. */
  static Batch add(Batch batch, VerifiedStore store, Item item, Random random) {
    if (item.isCache() || store.store().space(item.space()).knows(item.id())) {
      return batch;
    }
    put(batch, Kind.ITEM, new Sample(item.space(), item.id(), 0), random);
    if (item.isContent() && !item.parts().isEmpty()) {
      long chunks = store.reachableParts(item).size();
      if (item instanceof AttachmentHeader header && !store.missingParts(item).isEmpty()) {
        long claimed = header.contentBytes() / Part.MAX_BYTES;
        chunks = Math.max(chunks, Math.min(MAX_UNSEEN_CHUNKS, claimed));
      }
      for (int ordinal = 0; ordinal < chunks; ordinal++) {
        put(batch, Kind.CHUNK, new Sample(item.space(), item.id(), ordinal), random);
      }
    }
    return batch;
  }

  private static void put(Batch batch, Kind kind, Sample sample, Random random) {
    byte[] value = new Encoder().id(sample.space).id(sample.item).varint(sample.ordinal).toBytes();
    batch.put(Engine.Table.PRIVATE, anyKey(kind, random), value);
  }

  private static byte[] anyKey(Kind kind, Random random) {
    byte[] rank = new byte[RANK_BYTES];
    random.nextBytes(rank);
    return kind.prefix().raw(rank).toBytes();
  }

  /** Shows samples, each at most once, for as long as more are wanted. */
  static void draw(Engine engine, Kind kind, Random random, Predicate<Sample> wantsMore) {
    boolean[] more = {true};
    Engine.Visitor visitor =
        (key, value) -> {
          Decoder in = new Decoder(value);
          more[0] = wantsMore.test(new Sample(in.hash(), in.hash(), in.varint(Integer.MAX_VALUE)));
          return more[0];
        };
    byte[] first = kind.prefix().toBytes();
    byte[] start = anyKey(kind, random);
    engine.scan(Engine.Table.PRIVATE, start, Keys.after(first), visitor);
    if (more[0]) {
      engine.scan(Engine.Table.PRIVATE, first, start, visitor);
    }
  }
}
