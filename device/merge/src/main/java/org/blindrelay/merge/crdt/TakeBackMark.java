package org.blindrelay.merge.crdt;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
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

  /** Starts a word that names an increment which the undo leaves, though its author saw it. */
  private static final String BESIDE = "~";

  private TakeBackMark() {}

  public static void add(Transaction transaction, List<Hash> changes) {
    add(transaction, "", changes);
  }

  private static void add(Transaction transaction, String kind, List<Hash> changes) {
    String tags =
        changes.stream()
            .map(change -> kind + UndoMark.tag(change))
            .collect(Collectors.joining(" "));
    Editor.of(transaction).repeat(Operation.mark(PREFIX + tags));
  }

  /**
   * Names increments that showed in the numbers which an undo writes, and that it does not follow.
   */
  public static void addIncrementsBeside(Transaction transaction, List<Hash> changes) {
    add(transaction, BESIDE, changes);
  }

  /** The {@link UndoMark#tag}s of those. */
  public static Set<String> incrementsBeside(Change undo) {
    return ChangeSummary.operations(undo.plaintext()).stream()
        .filter(TakeBackMark::is)
        .flatMap(mark -> tags(mark).stream())
        .filter(word -> word.startsWith(BESIDE))
        .map(word -> word.substring(BESIDE.length()))
        .collect(Collectors.toSet());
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
