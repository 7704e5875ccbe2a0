package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
final class Reopened extends MarkedPlaces {
  /** Stands for whether the document is deleted. */
  static final Path DELETION = Path.ROOT.key("\0deletion");

  private static final Path FILES = Path.ROOT.key("\0files");

  private record Read(
      Set<Path> places, Predicate<Operation> concerns, List<Finding> findings, long bytes) {}

  /** What was last read from the history, until an operation has a bearing on it. */
  private @Nullable Read read;

  /** Where an operation acts, with a place for each attachment and one for the deletion. */
  static Path placeOf(Operation operation) {
    Kind kind = operation.kind();
    if (kind.writesFile()) {
      return placeOfFile(String.valueOf(operation.path().key));
    }
    return kind == Kind.DELETE || kind == Kind.UNDELETE ? DELETION : operation.path();
  }

  static Path placeOf(Finding finding) {
    if (finding.file() != null) {
      return placeOfFile(finding.file().key());
    }
    if (finding.isOfFile()) {
      return placeOfFile(String.valueOf(finding.path().key));
    }
    return finding.path().length == 0 ? DELETION : finding.path();
  }

  static Path placeOfFile(String name) {
    return FILES.key(name);
  }

  void apply(Operation operation, Context context) {
    if ((UndoMark.is(operation) || SettledMark.is(operation))
        && !context.isTrial()
        && !context.held) {
      forgetSeen(place -> true, context);
      UndoMark.reopened(operation, context.history).forEach(place -> add(place, context));
    }
    if (read != null && !context.isTrial() && read.concerns.test(operation)) {
      read = null;
    }
    context.settlesTexts |= SettledMark.isForText(operation);
    boolean overwrites =
        PathHistory.isClearing(operation)
            || !operation.kind().isInValue()
            || (context.settlesTexts && operation.kind().editsText());
    if (!context.held && overwrites) {
      settle(placeOf(operation), context);
    }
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

  long recallFootprint() {
    return read == null ? 0 : read.bytes;
  }
}
