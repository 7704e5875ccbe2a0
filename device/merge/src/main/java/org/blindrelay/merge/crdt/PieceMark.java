package org.blindrelay.merge.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Transaction;

/**
 * Says that a change is a piece of a larger edit, and not its last. Readers leave it out until a
 * change that is no piece follows it, so that the edit shows whole or not at all. Like an {@link
 * UndoMark}, it is the removal of an attachment that cannot exist, and it ends its change.
 */
public final class PieceMark {
  private static final String NAME = "\0more";
  private static final byte[] ENDING = NAME.getBytes(UTF_8);
  private static final Operation MARK = Operation.mark(NAME);

  private PieceMark() {}

  /** Marks an edit that has all its other marks. */
  public static void add(Transaction transaction) {
    Editor.of(transaction).operations().add(MARK);
  }

  public static boolean is(Operation operation) {
    return operation.kind() == MARK.kind() && operation.path().equals(MARK.path());
  }

  /** Every change is asked, so it parses only one that ends as a piece does. */
  public static boolean isIn(Change change) {
    byte[] plaintext = change.plaintext();
    int start = plaintext.length - ENDING.length;
    return start > 0
        && plaintext[start] == ENDING[0]
        && Arrays.equals(Arrays.copyOfRange(plaintext, start, plaintext.length), ENDING)
        && ChangeSummary.operations(plaintext).stream().anyMatch(PieceMark::is);
  }

  /**
   * These changes in their order, without the pieces of edits whose end is not among them. Those
   * whose end is held are held.
   */
  public static List<Change> finished(List<Change> changes) {
    Map<Hash, Change> unfinished = new HashMap<>();
    changes.stream().filter(PieceMark::isIn).forEach(piece -> unfinished.put(piece.id(), piece));
    if (unfinished.isEmpty()) {
      return changes;
    }
    Deque<Change> unvisited = new ArrayDeque<>(changes);
    unvisited.removeIf(change -> unfinished.containsKey(change.id()));
    while (!unvisited.isEmpty()) {
      for (Hash dependency : unvisited.pop().dependencies()) {
        Change piece = unfinished.remove(dependency);
        if (piece != null) {
          unvisited.push(piece);
        }
      }
    }
    List<Change> finished = new ArrayList<>(changes);
    finished.removeIf(change -> unfinished.containsKey(change.id()));
    return StrandedPieces.held(finished);
  }
}
