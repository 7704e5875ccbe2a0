package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.Numbering;

/**
 * A sequence in a snapshot: its longest possible spans under the snapshot's numbering, so the bytes
 * do not depend on where edits happened to cut them. Each has its rank by id, so that reading needs
 * no sort.
 */
final class SequenceCodec {
  private static final int VISIBLE = 1;
  private static final int HAS_CODE = 2;
  private static final int HAS_NEST = 4;
  private static final int FLAG_BITS = 3;

  /** Leaves room to add to a level or nest without overflow. */
  private static final int MAX_LEVEL = 1 << 30;

  private SequenceCodec() {}

  static void write(Sequence sequence, Encoder out, Numbering numbering) {
    List<Span> spans = new ArrayList<>();
    for (Span span = sequence.start.next; span != null; span = span.next) {
      int node = Ids.node(span.id);
      // A run of keystrokes spans many nodes, which may no longer be consecutive.
      int whole =
          Ids.isKeystroke(span.id)
              ? Math.max(1, Math.min(span.length, numbering.kept - node))
              : span.length;
      append(spans, span.part(0, whole, Ids.of(numbering.of(node), Ids.code(span.id))));
      for (int i = whole; i < span.length; i++) {
        append(spans, span.part(i, 1, numbering.of(node + i)));
      }
    }
    long[] sortedIds = spans.stream().mapToLong(span -> span.id).sorted().toArray();
    int previousRank = 0;
    out.varint(spans.size());
    Span previous = new Span(0, 1, 0, 0);
    for (Span span : spans) {
      int code = Ids.code(span.id);
      int flags =
          (span.visible ? VISIBLE : 0)
              | (code > 0 ? HAS_CODE : 0)
              | (span.nest != 0 ? HAS_NEST : 0);
      out.varint((long) span.length << FLAG_BITS | flags);
      writeSigned(out, Ids.node(span.id) - Ids.node(previous.lastId()));
      writeSigned(out, span.level - previous.level - previous.length);
      int rank = Arrays.binarySearch(sortedIds, span.id);
      writeSigned(out, rank - previousRank);
      previousRank = rank;
      if (code > 0) {
        out.varint(code);
      }
      if (span.nest != 0) {
        out.varint(span.nest);
      }
      previous = span;
    }
  }

  /** Reads a sequence with this many visible elements, whose content is laid out in order. */
  static Sequence read(Decoder in, int nodes, int visibleLength) {
    int count = in.count();
    List<Span> spans = new ArrayList<>(count + 1);
    Span previous = new Span(0, 1, 0, 0);
    Span[] sorted = new Span[count];
    int rank = 0;
    long content = 0;
    for (int i = 0; i < count; i++) {
      long header = in.varint();
      long length = header >>> FLAG_BITS;
      int node = Ids.node(previous.lastId()) + readSigned(in);
      int level = previous.level + previous.length + readSigned(in);
      rank += readSigned(in);
      check(rank >= 0 && rank < count && sorted[rank] == null, "a rank is out of range");
      long code = (header & HAS_CODE) != 0 ? in.varint() : 0;
      check(node >= 0 && node < nodes, "an element belongs to no change");
      check(level >= 0 && level <= MAX_LEVEL - length, "an element lies too deep");
      long id = Ids.of(node, code);
      long room = code == 0 ? nodes - node : Ids.SEED_LENGTH - (code - 1) / 2;
      check(length > 0 && length <= room, "a run of elements is too long");
      Span span =
          new Span(id, (int) length, level, (header & HAS_NEST) != 0 ? in.varint(MAX_LEVEL) : 0);
      span.visible = (header & VISIBLE) != 0;
      span.start = (int) content;
      content += span.visibleLength();
      sorted[rank] = span;
      spans.add(span);
      previous = span;
    }
    check(content == visibleLength, "a sequence does not match its content");
    return new Sequence(spans, sorted);
  }

  private static void append(List<Span> spans, Span span) {
    Span last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
    if (last != null && last.isContinuedBy(span)) {
      last.length += span.length;
    } else {
      spans.add(span);
    }
  }

  private static void writeSigned(Encoder out, int value) {
    out.varint(Integer.toUnsignedLong(value << 1 ^ value >> 31));
  }

  private static int readSigned(Decoder in) {
    int zigzag = (int) in.varint();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }
}
