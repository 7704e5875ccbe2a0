package org.blindrelay.merge;

import static org.blindrelay.format.FormatException.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.ConflictFinder.Finding;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The places where an undo brought back a conflict that its operations cannot express. The state
 * keeps only where they are, as {@link UndoMark}s name them. {@link IntendedConflicts} has the
 * rest.
 *
 * <p>A place stays until a change that saw its mark overwrites it, or has such a mark or a {@link
 * SettledMark} of its own.
 */
final class Reopened {
  /** Stands for whether the document is deleted. */
  static final Path DELETION = Path.ROOT.key("\0deletion");

  private static final Path FILES = Path.ROOT.key("\0files");
  private static final int ENTRY_BYTES = 192;

  private record Entry(int reversal, Path place) {}

  private record Read(
      Set<Path> places, Predicate<Operation> concerns, List<Finding> findings, long bytes) {}

  /** Replaced, never modified. */
  private List<Entry> entries = List.of();

  /** What was last read from the history, until an operation has a bearing on it. */
  private @Nullable Read read;

  /** Where an operation acts, with a place for each attachment and one for the deletion. */
  static Path placeOf(Operation operation) {
    Kind kind = operation.kind();
    if (kind.writesFile()) {
      return FILES.key(String.valueOf(operation.path().key));
    }
    return kind == Kind.DELETE || kind == Kind.UNDELETE ? DELETION : operation.path();
  }

  static Path placeOf(Finding finding) {
    if (finding.file() != null) {
      return FILES.key(finding.file().key());
    }
    return finding.path().length == 0 ? DELETION : finding.path();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  Set<Path> places() {
    Set<Path> places = new HashSet<>();
    entries.forEach(entry -> places.add(entry.place));
    return places;
  }

  void apply(Operation operation, Context context) {
    if ((UndoMark.is(operation) || SettledMark.is(operation))
        && !context.isTrial()
        && !context.held) {
      List<Entry> next = new ArrayList<>(entries);
      next.removeIf(entry -> context.saw(entry.reversal));
      UndoMark.reopened(operation, context.history)
          .forEach(place -> next.add(new Entry(context.node, place)));
      entries = next;
    }
    if (read != null && !context.isTrial() && read.concerns.test(operation)) {
      read = null;
    }
    context.settlesTexts |= SettledMark.isForText(operation);
    boolean overwrites =
        Recall.isClearing(operation)
            || !operation.kind().isInValue()
            || (context.settlesTexts && operation.kind().editsText());
    if (!entries.isEmpty() && !context.held && overwrites) {
      settle(placeOf(operation), context);
    }
  }

  private void settle(Path cleared, Context context) {
    List<Entry> old = entries;
    entries = new ArrayList<>(old);
    entries.removeIf(
        entry ->
            cleared.length > 0
                && entry.place.prefix(cleared.length).equals(cleared)
                && context.saw(entry.reversal));
    context.onUndo(() -> entries = old);
  }

  /** The conflicts there, which are kept for next time. Their pointers may be out of date. */
  List<Finding> findings(History history, Past past) {
    Set<Path> places = places();
    if (places.isEmpty()) {
      return new ArrayList<>();
    }
    if (read == null || !read.places.containsAll(places)) {
      List<Finding> findings = IntendedConflicts.at(places, history, past);
      long bytes =
          findings.stream()
              .flatMap(finding -> finding.conflict().values().stream())
              .mapToLong(value -> ENTRY_BYTES + Footprint.of(value.value()))
              .sum();
      read = new Read(places, IntendedConflicts.about(places), findings, bytes);
    }
    List<Finding> open = new ArrayList<>(read.findings);
    open.removeIf(finding -> !places.contains(placeOf(finding)));
    return open;
  }

  long footprint() {
    long bytes = 0;
    for (Entry entry : entries) {
      for (Path step = entry.place; step.length > 0; step = step.prefix(step.length - 1)) {
        bytes += ENTRY_BYTES + (step.key == null ? 0 : Footprint.of(step.key));
      }
    }
    return bytes;
  }

  long recallFootprint() {
    return read == null ? 0 : read.bytes;
  }

  /** Sorted by their bytes, which no order of arrival changes. */
  void write(StateWriter out) {
    List<byte[]> encoded = new ArrayList<>();
    for (Entry entry : entries) {
      Encoder one = new Encoder().varint(out.numbering.of(entry.reversal));
      one.varint(entry.place.length);
      for (int steps = 1; steps <= entry.place.length; steps++) {
        Path step = entry.place.prefix(steps);
        if (step.key == null) {
          out.id(one.varint(0), step.item);
        } else {
          one.varint(1).string(step.key);
        }
      }
      encoded.add(one.toBytes());
    }
    encoded.sort(Comparator.comparing(ByteBuffer::wrap));
    out.root.varint(encoded.size());
    encoded.forEach(out.root::raw);
  }

  void readFrom(StateReader in) {
    entries = new ArrayList<>();
    for (int left = in.root.count(); left > 0; left--) {
      int reversal = in.node(in.root);
      Path place = Path.ROOT;
      for (int steps = in.root.varint(Json.MAX_DEPTH); steps > 0; steps--) {
        in.count(ENTRY_BYTES);
        place = in.root.varint(1) == 0 ? place.item(in.id(in.root)) : place.key(in.root.string());
      }
      check(place.prefix(1).key != null, "a path does not start with a key");
      entries.add(new Entry(reversal, place));
    }
  }
}
