package org.blindrelay.merge;

import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Names the writes that a change knowingly overwrites, and the {@link HeldRun}s in its past.
 *
 * <p>A change may follow a held one, whose values its author cannot see. Once that is admitted, the
 * mark tells such a value from those that were replaced on purpose, and it stays as a conflict.
 * Like an {@link UndoMark}, it is the removal of an attachment that cannot exist, and changes no
 * value.
 */
public final class SeenMark {
  private static final String PREFIX = "\0seen ";
  private static final Set<Kind> COVERING =
      EnumSet.of(Kind.SET, Kind.REMOVE, Kind.DELETE, Kind.ATTACH, Kind.DETACH);

  private SeenMark() {}

  /** Marks an edit that is complete, if it could cover any of the held changes. */
  public static void add(Transaction transaction, Collection<Hash> held) {
    Editor editor = transaction.editor;
    if (editor.operations().stream()
        .anyMatch(
            operation -> operation.kind().editsText() || COVERING.contains(operation.kind()))) {
      Set<String> tags = new TreeSet<>();
      editor.overwritten().forEach(node -> tags.add(UndoMark.tag(editor.history().ids.id(node))));
      HeldRun.of(held, editor.history()).forEach(run -> tags.add(run.word()));
      editor.operations().add(0, Operation.mark(PREFIX + String.join(" ", tags)));
    }
  }

  public static boolean isIn(Change change) {
    return read(ChangeSummary.operations(change.plaintext())) != null;
  }

  static boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH
        && String.valueOf(operation.path().key).startsWith(PREFIX);
  }

  /** The {@link UndoMark#tag}s and runs that it names, or null if there is no mark. */
  static @Nullable Set<String> read(List<Operation> change) {
    if (change.isEmpty() || !is(change.get(0))) {
      return null;
    }
    String tags = String.valueOf(change.get(0).path().key).substring(PREFIX.length());
    return new HashSet<>(Arrays.asList(tags.split(" ", -1)));
  }
}
