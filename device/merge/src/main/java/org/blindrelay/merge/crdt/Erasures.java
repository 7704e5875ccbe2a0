package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.IntList;
import org.blindrelay.merge.graph.Numbering;
import org.blindrelay.merge.snapshot.Lazy;

/**
 * The characters that splices erased from a text, and who erased them, until the text is
 * overwritten. A splice from any time in the past may yet turn out to have replaced them too.
 *
 * <p>Applying a change only adds to a log. {@link #pieces} works out the result, which does not
 * depend on the order of that log.
 */
public final class Erasures {
  /** Of more changes that erased one character concurrently, the first so many are kept. */
  public static final int MAX_ERASERS = 16;

  /** Characters that one change inserted, with consecutive ids and the same erasers. */
  static final class Piece {
    final long id;
    final int length;

    /** In the total order. None saw another. */
    final int[] erasers;

    private final IntList buffer;
    private final int start;

    private Piece(long id, int length, int[] erasers, IntList buffer, int start) {
      this.id = id;
      this.length = length;
      this.erasers = erasers;
      this.buffer = buffer;
      this.start = start;
    }

    String text() {
      return buffer.codePoints(start, length);
    }

    /** A full list may have lost that eraser. */
    private boolean mayBeErasedBy(int eraser) {
      for (int each : erasers) {
        if (each == eraser) {
          return true;
        }
      }
      return erasers.length == MAX_ERASERS;
    }

    Piece part(long from, long to, int[] partErasers) {
      return new Piece(from, (int) (to - from), partErasers, buffer, start + (int) (from - id));
    }
  }

  /** An erasure that was concurrent with something, and so may have found characters gone. */
  private record Range(long first, long last, int node) {}

  private Lazy<List<Piece>> loaded = Lazy.of(List.of());
  private final List<Piece> hidden = new ArrayList<>(0);
  private final List<Range> ranges = new ArrayList<>(0);
  private Editors overwrites = Editors.NONE;

  /** The length of the log of hidden pieces at the last overwrite. */
  private int cleared;

  static Erasures read(StateReader in) {
    Erasures erasures = new Erasures();
    if (in.root.varint(1) == 1) {
      erasures.loaded = in.detail(detail -> readPieces(detail, in.nodes));
    }
    return erasures;
  }

  private static List<Piece> readPieces(Decoder in, int nodes) {
    List<Piece> pieces = new ArrayList<>();
    IntList buffer = new IntList();
    for (int node = 0; in.remaining() > 0; ) {
      int inserter = node + in.varint(nodes - 1 - node);
      long id = Ids.of(inserter, in.varint());
      int start = buffer.size();
      buffer.addCodePoints(in.string());
      int length = buffer.size() - start;
      int[] erasers = new int[in.varint(MAX_ERASERS)];
      Arrays.setAll(erasers, i -> inserter + in.varint(nodes - 1 - inserter));
      int room = Ids.isKeystroke(id) ? 1 : Ids.SEED_LENGTH;
      check(length > 0 && length <= room && erasers.length > 0, "an erasure is malformed");
      pieces.add(new Piece(id, length, erasers, buffer, start));
      node = inserter;
    }
    return pieces;
  }

  /** Writes the longest possible pieces, so the bytes do not depend on where edits cut them. */
  static void write(NavigableMap<Long, Piece> pieces, StateWriter out) {
    out.root.varint(pieces.isEmpty() ? 0 : 1);
    if (!pieces.isEmpty()) {
      List<Piece> sorted = new ArrayList<>(pieces.values());
      sorted.sort(Comparator.comparingInt(piece -> out.numbering.of(Ids.node(piece.id))));
      out.detail(detail -> write(sorted, detail, out.numbering));
    }
  }

  private static void write(List<Piece> sorted, Encoder out, Numbering numbering) {
    int previous = 0;
    for (int i = 0; i < sorted.size(); ) {
      Piece first = sorted.get(i);
      StringBuilder text = new StringBuilder();
      for (long next = first.id; i < sorted.size() && continues(first, next, sorted.get(i)); i++) {
        text.append(sorted.get(i).text());
        next += sorted.get(i).length;
      }
      int node = numbering.of(Ids.node(first.id));
      out.varint(node - previous).varint(Ids.code(first.id)).string(text.toString());
      out.varint(first.erasers.length);
      for (int eraser : first.erasers) {
        out.varint(Math.max(numbering.of(eraser) - node, 0));
      }
      previous = node;
    }
  }

  private static boolean continues(Piece first, long next, Piece piece) {
    return piece.id == next
        && Ids.node(piece.id) == Ids.node(first.id)
        && Arrays.equals(piece.erasers, first.erasers);
  }

  /** Notes that an erasure hid these characters, whose content starts there in the buffer. */
  void hid(long id, int length, IntList buffer, int start, Context context) {
    int[] erasers = {context.node};
    int old = hidden.size();
    int step = Ids.isKeystroke(id) ? 1 : length;
    for (int i = 0; i < length; i += step) {
      hidden.add(new Piece(id + i, step, erasers, buffer, start + i));
    }
    if (context.isTrial()) {
      context.onUndo(() -> hidden.subList(old, hidden.size()).clear());
    }
  }

  void erased(long first, long last, Context context) {
    if (!context.sawEverything()) {
      ranges.add(new Range(first, last, context.node));
    }
  }

  /** Forgets the characters that this overwrite saw. */
  void clear(Context context) {
    Editors old = overwrites;
    overwrites = overwrites.with(context);
    context.onUndo(() -> overwrites = old);
    // Of its own characters it covers only those so far, so they cannot wait like the others.
    int own = hidden.size();
    while (!context.isTrial() && own > cleared && hidden.get(own - 1).erasers[0] == context.node) {
      own--;
    }
    hidden.subList(own, hidden.size()).removeIf(piece -> Ids.node(piece.id) == context.node);
    cleared = context.isTrial() ? cleared : hidden.size();
  }

  void forEachInserter(IntConsumer action) {
    loaded.get().forEach(piece -> action.accept(Ids.node(piece.id)));
    hidden.forEach(piece -> action.accept(Ids.node(piece.id)));
  }

  boolean isEmpty() {
    return loaded.isRead() && loaded.get().isEmpty() && hidden.isEmpty();
  }

  long footprint() {
    long pieces = (long) hidden.size() + (loaded.isRead() ? loaded.get().size() : 0);
    long characters =
        loaded.isRead() && !loaded.get().isEmpty() ? loaded.get().get(0).buffer.size() : 0;
    return 128 + loaded.unreadFootprint() + 64 * pieces + 6 * characters + 40L * ranges.size();
  }

  /**
   * Whether {@link #pieces} has anything that this change erased. Recent ones are found quickly.
   */
  boolean hasPieceBy(int eraser, Supplier<Sequence> sequence, History history) {
    Predicate<Piece> isBy = piece -> piece.mayBeErasedBy(eraser) && !isOverwritten(piece, history);
    for (int i = hidden.size() - 1; i >= 0; i--) {
      if (isBy.test(hidden.get(i))) {
        return true;
      }
    }
    return loaded.get().stream().anyMatch(isBy)
        || pieces(sequence.get(), history).values().stream().anyMatch(isBy);
  }

  private boolean isOverwritten(Piece piece, History history) {
    int inserter = Ids.node(piece.id);
    return overwrites.anyMatch(node -> node != inserter && history.saw(node, inserter));
  }

  /** The erased characters by id. */
  NavigableMap<Long, Piece> pieces(Sequence sequence, History history) {
    NavigableMap<Long, Piece> pieces = new TreeMap<>();
    loaded.get().forEach(piece -> pieces.put(piece.id, piece));
    hidden.forEach(piece -> pieces.put(piece.id, piece));
    pieces.values().removeIf(piece -> isOverwritten(piece, history));
    for (Range range : ranges) {
      sequence.forEachHidden(
          range.first(),
          range.last(),
          (from, to) -> {
            if (Ids.seedNode(from) == Ids.seedNode(range.first())) {
              addEraser(pieces, from, to, range.node(), history);
            }
          });
    }
    return pieces;
  }

  /** The pieces with ids in a range, cut at its ends. */
  static NavigableMap<Long, Piece> within(NavigableMap<Long, Piece> pieces, long from, long to) {
    cut(pieces, from);
    cut(pieces, to);
    return pieces.subMap(from, true, to, false);
  }

  private static void cut(NavigableMap<Long, Piece> pieces, long at) {
    Map.Entry<Long, Piece> before = pieces.lowerEntry(at);
    if (before != null && before.getKey() + before.getValue().length > at) {
      Piece piece = before.getValue();
      pieces.put(piece.id, piece.part(piece.id, at, piece.erasers));
      pieces.put(at, piece.part(at, piece.id + piece.length, piece.erasers));
    }
  }

  private static void addEraser(
      NavigableMap<Long, Piece> pieces, long from, long to, int node, History history) {
    for (Map.Entry<Long, Piece> entry : within(pieces, from, to).entrySet()) {
      Piece piece = entry.getValue();
      // What the change typed itself was not there yet, or it would have hidden it.
      if (node != Ids.node(piece.id)
          && history.saw(node, Ids.node(piece.id))
          && Arrays.stream(piece.erasers).noneMatch(eraser -> history.saw(node, eraser))) {
        List<Integer> erasers = new ArrayList<>(List.of(node));
        Arrays.stream(piece.erasers).forEach(erasers::add);
        erasers.sort(history::compare);
        int[] kept = erasers.stream().limit(MAX_ERASERS).mapToInt(Integer::intValue).toArray();
        entry.setValue(piece.part(piece.id, piece.id + piece.length, kept));
      }
    }
  }
}
