package org.blindrelay.merge.crdt;

import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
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

  /** The word of a mark that a reader has {@linkplain #assumed assumed}. It names no writes. */
  static final String ASSUMED = "?";

  private SeenMark() {}

  /** The word that names a chain of one author's changes, from a depth to a last one. */
  public static String run(PublicKey author, int firstDepth, int lastDepth, Hash last) {
    return new HeldRun(UndoMark.tag(author.toBytes()), firstDepth, lastDepth, UndoMark.tag(last))
        .word();
  }

  /** A change of a release that wrote no marks, as if it had one for these {@link #run}s. */
  public static Change assumed(Change change, Collection<String> runs) {
    byte[] plaintext = change.plaintext();
    List<Operation> operations = ChangeSummary.operations(plaintext);
    if (!covers(operations) || read(operations) != null || UndoMark.read(operations) != null) {
      return change;
    }
    Operation mark = Operation.mark(PREFIX + ASSUMED + " " + String.join(" ", runs));
    int hint = OperationReader.hasHint(plaintext) ? 1 : 0;
    byte[] marked =
        new Encoder()
            .raw(Arrays.copyOf(plaintext, hint))
            .raw(new Draft(List.of(mark), new History()).plaintext())
            .raw(Arrays.copyOfRange(plaintext, hint, plaintext.length))
            .toBytes();
    return new Change(
        change.id(),
        change.author(),
        change.dependencies(),
        marked,
        change.held(),
        change.disputesMixes());
  }

  /**
   * As {@link #read}, of the history's newest change. An assumed mark counts only for runs in that
   * change's past, since a reader may or may not have the others yet.
   */
  public static @Nullable Set<String> readNewest(List<Operation> change, History history) {
    Set<String> words = read(change);
    if (words == null || !words.contains(ASSUMED)) {
      return words;
    }
    for (HeldRun run : HeldRun.parse(words)) {
      if (!run.endsInPastOf(history.size() - 1, history)) {
        words.remove(run.word());
      }
    }
    return words.size() > 1 ? words : null;
  }

  private static boolean covers(List<Operation> operations) {
    return operations.stream()
        .anyMatch(operation -> operation.kind().editsText() || COVERING.contains(operation.kind()));
  }

  /** Marks an edit that is complete, if the held changes could bear on it. */
  public static void add(Transaction transaction, Collection<Hash> held) {
    Editor editor = Editor.of(transaction);
    if (covers(editor.operations())
        || editor.operations().stream().anyMatch(each -> each.kind().isInValue())) {
      Set<String> tags = new TreeSet<>();
      editor.overwritten().forEach(node -> tags.add(UndoMark.tag(editor.history().ids.id(node))));
      HeldRun.of(held, editor.history()).forEach(run -> tags.add(run.word()));
      editor.operations().add(0, Operation.mark(PREFIX + String.join(" ", tags)));
    }
  }

  /** The runs that a change's mark names, or null if it has none. */
  public static @Nullable List<HeldRun> runsOf(Change change) {
    Set<String> words = read(ChangeSummary.operations(change.plaintext()));
    return words == null ? null : HeldRun.parse(new TreeSet<>(words));
  }

  /** Whether it could cover held work. Releases 0.3.0 and 0.4.0 marked no other edits. */
  public static boolean couldCover(Change change) {
    List<Operation> operations = ChangeSummary.operations(change.plaintext());
    return covers(operations) && UndoMark.read(operations) == null;
  }

  public static boolean isIn(Change change) {
    return read(ChangeSummary.operations(change.plaintext())) != null;
  }

  public static boolean is(Operation operation) {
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
