package org.blindrelay.merge.crdt;

import java.util.List;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The places where an undo by release 0.2.0 or 0.3.0 brought back a conflict that its operations do
 * not express. Its {@link UndoMark} names them, and {@code ReopenedWork} finds what to offer there.
 *
 * <p>A place stays until a change that saw its mark overwrites it, or says that it is settled.
 */
public final class ReopenedPlaces extends MarkedPlaces {
  /** Stands for whether the document is deleted. */
  public static final Path DELETION = Path.ROOT.key("\0deletion");

  /** Its members stand for the attachments. */
  public static final Path FILES = Path.ROOT.key("\0files");

  /** What is offered at them. */
  public @Nullable Memo work;

  void apply(Operation operation, Context context) {
    if (context.held || (isEmpty() && !UndoMark.is(operation))) {
      return;
    }
    if (UndoMark.is(operation) || RetiredMark.SETTLED.is(operation)) {
      forgetSeen(place -> true, context);
      UndoMark mark = UndoMark.read(List.of(operation));
      if (mark != null && !context.isTrial()) {
        mark.reopened(context.node, context.history).forEach(place -> add(place, context));
      }
    }
    context.settlesTexts |= RetiredMark.SETTLED_TEXT.is(operation);
    Kind kind = operation.kind();
    if (kind.writesFile()) {
      settle(FILES.key(String.valueOf(operation.path().key)), context);
    } else if (kind == Kind.DELETE || kind == Kind.UNDELETE) {
      settle(DELETION, context);
    } else if (PathHistory.isClearing(operation) || (context.settlesTexts && kind.editsText())) {
      settle(operation.path(), context);
    }
    if (isEmpty()) {
      work = null;
    }
  }

  long recallFootprint() {
    return work == null ? 0 : work.footprint();
  }
}
