package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.blindrelay.format.Encoder;

/**
 * The documents under each value of each index. Documents go by number, and sets of them are bit
 * sets, so that any filters combine without a planner.
 *
 * <p>A key of the tree is a block of 4,096 documents, an index and a value. The block comes first,
 * so new documents touch only the last block's pages however large the space is, and a lookup seeks
 * once in each block. Its value lists slots of two bytes: a document's place in the block, and
 * whether this is its sort key.
 */
final class Postings {
  private static final int TAG = 'p';
  private static final int BLOCK_BITS = 12;
  private static final int BLOCK_BYTES = 3;
  private static final int PREFIX_BYTES = 1 + BLOCK_BYTES + 1;

  private final Tree tree;
  private final Progress progress;

  /** For each key, in order, the slots to add, and the complements of those to remove. */
  private final Map<Bytes, List<Integer>> unflushed = new HashMap<>();

  private final Map<Integer, BitSet> rare = new HashMap<>();

  Postings(Tree tree, Progress progress) {
    this.tree = tree;
    this.progress = progress;
  }

  /** Lists a document under a term, or no longer. It shows after {@link #flush}. */
  void set(int document, Term term, boolean listed) {
    rare.remove(term.index());
    Bytes key = new Bytes(key(document >> BLOCK_BITS, term.index(), term.value().array));
    int slot = (document & ((1 << BLOCK_BITS) - 1)) << 1 | (term.sorts() ? 1 : 0);
    unflushed.computeIfAbsent(key, unused -> new ArrayList<>()).add(listed ? slot : ~slot);
  }

  void flush() {
    List<Bytes> keys = new ArrayList<>(unflushed.keySet());
    keys.sort(null);
    BitSet slots = new BitSet();
    for (Bytes key : keys) {
      slots.clear();
      byte[] stored = tree.get(key.array);
      for (int at = 0; stored != null && at < stored.length; at += 2) {
        slots.set(slotAt(stored, at));
      }
      unflushed.getOrDefault(key, List.of()).forEach(s -> slots.set(s < 0 ? ~s : s, s >= 0));
      Encoder out = new Encoder(2 * slots.cardinality());
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        out.fixed(slot, 2);
      }
      tree.put(key.array, slots.isEmpty() ? null : out.toBytes());
    }
    unflushed.clear();
  }

  /** The documents with a value from {@code from} up to but not including {@code to}. */
  BitSet find(int index, byte[] from, byte[] to) {
    BitSet found = new BitSet(progress.documentCount);
    for (int block = 0; block << BLOCK_BITS < progress.documentCount; block++) {
      Tree.Range range = tree.range(key(block, index, from), key(block, index, to), false);
      while (range.next()) {
        byte[] slots = range.value();
        for (int at = 0; at < slots.length; at += 2) {
          found.set(block << BLOCK_BITS | slotAt(slots, at) >> 1);
        }
      }
    }
    return found;
  }

  /** All documents in an index that seldom changes. It is not searched again until it has. */
  BitSet findRare(int index) {
    return (BitSet)
        rare.computeIfAbsent(index, unused -> find(index, Values.NONE, Values.END)).clone();
  }

  /**
   * What to walk over in a field index.
   *
   * @param sortKeys whether to see each document only under its sort key
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Span(int index, byte[] from, byte[] to, boolean descending, boolean sortKeys) {
    static Span whole(int index) {
      return new Span(index, Values.NONE, Values.END, false, false);
    }
  }

  Walk walk(Span span, BitSet among) {
    return new Walk(span, among);
  }

  /** The values that some documents have, in order. It merges the blocks. */
  final class Walk {
    private final Span span;
    private final BitSet among;
    private final Queue<Strand> strands;
    private byte[] key = {};
    private int[] documents = new int[16];
    private int count;

    private record Strand(int base, Tree.Range range) {}

    private Walk(Span span, BitSet among) {
      this.span = span;
      this.among = among;
      int sign = span.descending ? -1 : 1;
      strands =
          new PriorityQueue<>(
              (a, b) -> sign * Bytes.compare(a.range.key(), b.range.key(), PREFIX_BYTES));
      for (int next = among.nextSetBit(0); next >= 0; ) {
        int block = next >> BLOCK_BITS;
        byte[] from = key(block, span.index, span.from);
        byte[] to = key(block, span.index, span.to);
        advance(new Strand(block << BLOCK_BITS, tree.range(from, to, span.descending)));
        next = among.nextSetBit((block + 1) << BLOCK_BITS);
      }
    }

    boolean next() {
      count = 0;
      if (strands.isEmpty()) {
        return false;
      }
      key = strands.element().range.key();
      while (!strands.isEmpty()
          && Bytes.compare(key, strands.element().range.key(), PREFIX_BYTES) == 0) {
        Strand strand = strands.remove();
        byte[] slots = strand.range.value();
        if (count + slots.length / 2 > documents.length) {
          documents = Arrays.copyOf(documents, 2 * count + slots.length / 2);
        }
        for (int at = nextWanted(strand, slots, 0);
            at < slots.length;
            at = nextWanted(strand, slots, at + 2)) {
          documents[count++] = strand.base | slotAt(slots, at) >> 1;
        }
        advance(strand);
      }
      return true;
    }

    byte[] value() {
      return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
    }

    int count() {
      return count;
    }

    BitSet documents() {
      BitSet set = new BitSet();
      for (int i = 0; i < count; i++) {
        set.set(documents[i]);
      }
      return set;
    }

    /** Skips here, not in the queue, the values that none of the documents has. */
    private void advance(Strand strand) {
      while (strand.range.next()) {
        byte[] slots = strand.range.value();
        if (nextWanted(strand, slots, 0) < slots.length) {
          strands.add(strand);
          return;
        }
      }
    }

    private int nextWanted(Strand strand, byte[] slots, int start) {
      int at = start;
      for (; at < slots.length; at += 2) {
        int slot = slotAt(slots, at);
        if (((slot & 1) == 1 || !span.sortKeys) && among.get(strand.base | slot >> 1)) {
          break;
        }
      }
      return at;
    }
  }

  private static int slotAt(byte[] slots, int at) {
    return (slots[at] & 0xff) << 8 | (slots[at + 1] & 0xff);
  }

  private static byte[] key(int block, int index, byte[] value) {
    Encoder key = new Encoder(PREFIX_BYTES + value.length);
    return key.u8(TAG).fixed(block, BLOCK_BYTES).u8(index).raw(value).toBytes();
  }
}
