package org.blindrelay.merge.crdt;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;

/**
 * Names the changes that an undo takes back, so that what it restored can be questioned once that
 * is held. It is the removal of an attachment that cannot exist, and changes no value.
 */
public final class TakeBackMark {
  /** An undo of more changes has several marks. */
  public static final int MAX_CHANGES = 1000;

  private static final String PREFIX = "\0back ";

  private TakeBackMark() {}

  public static void add(Transaction transaction, List<Hash> changes) {
    String tags = changes.stream().map(UndoMark::tag).collect(Collectors.joining(" "));
    Editor.of(transaction).repeat(Operation.mark(PREFIX + tags));
  }

  public static boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH
        && String.valueOf(operation.path().key).startsWith(PREFIX);
  }

  /** The {@link UndoMark#tag}s that a mark names. */
  public static List<String> tags(Operation mark) {
    return Arrays.asList(String.valueOf(mark.path().key).substring(PREFIX.length()).split(" ", -1));
  }
}
