package org.blindrelay.merge.crdt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntBinaryOperator;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Names a write that may be sent again, so that its author can find it. Like an {@link UndoMark},
 * it is the removal of an attachment that cannot exist, and changes no value.
 */
public final class WriteMark {
  /** The tag of a write that has no id, and was made by a repeat. */
  public static final String REPEAT = "";

  private static final String PREFIX = "\0id ";

  private WriteMark() {}

  /** The tag of a caller's id. Up to 0.4.0, it had no space at its end. */
  public static String tagOf(String id) {
    return UndoMark.tag(new Encoder().string(id).hash()) + " ";
  }

  /** The same, for a request whose operations may differ from one try to the next. */
  public static String tagOf(String id, Hash request) {
    return tagOf(id) + UndoMark.tag(request);
  }

  public static boolean isId(@Nullable String tag) {
    return tag != null && !tag.equals(REPEAT);
  }

  public static boolean haveOneId(String tag, @Nullable String other) {
    return other != null && tag.split(" ", -1)[0].equals(other.split(" ", -1)[0]);
  }

  /**
   * Whether it lets its change have {@link Twins}. Versions of earlier releases keep their sums.
   */
  static boolean countsOnce(Operation operation) {
    return is(operation) && String.valueOf(operation.path().key).indexOf(' ', PREFIX.length()) >= 0;
  }

  /** Marks an edit that is complete, but for its {@link SeenMark}. */
  public static void add(Transaction transaction, String tag) {
    Editor.of(transaction).operations().add(0, Operation.mark(PREFIX + tag));
  }

  /**
   * Keeps an edit of these heads from being the twin of one of another version. Its own tag must be
   * added after this.
   */
  public static void setApart(Transaction transaction, List<Hash> heads) {
    add(transaction, UndoMark.tag(new Encoder().ids(new TreeSet<>(heads)).hash()));
  }

  public static boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH
        && String.valueOf(operation.path().key).startsWith(PREFIX);
  }

  /** A change's tag, or null if it has no mark. */
  public static @Nullable String read(Change change) {
    return ChangeSummary.operations(change.plaintext()).stream()
        .filter(WriteMark::is)
        .map(mark -> String.valueOf(mark.path().key).substring(PREFIX.length()))
        .findFirst()
        .orElse(null);
  }

  /** Whether two changes of one version do the same, whatever marks they have. */
  public static boolean doTheSame(Change one, Change other) {
    Map<List<Integer>, Integer> nodes = new HashMap<>(Map.of(List.of(0, 0), 0));
    IntBinaryOperator resolver =
        (distance, rank) -> nodes.computeIfAbsent(List.of(distance, rank), unused -> nodes.size());
    return withoutMarks(one, resolver).equals(withoutMarks(other, resolver));
  }

  private static List<Operation> withoutMarks(Change change, IntBinaryOperator resolver) {
    List<Operation> operations = OperationReader.read(change.plaintext(), 0, resolver);
    operations.removeIf(Operation::isMark);
    return operations;
  }
}
