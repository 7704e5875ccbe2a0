package org.blindrelay.merge.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Ends an undo, a redo or a correction of release 0.2.0 or 0.3.0. It says what that takes back,
 * what it makes copies of, and where it brings back a conflict. It is now only read.
 *
 * <p>It is the removal of an attachment that cannot exist, so it changes no value.
 */
public final class UndoMark {
  private static final String PREFIX = "\0undo ";
  private static final Pattern BASE_64 = Pattern.compile("[A-Za-z0-9+/]*");

  /** A tag need only tell one author's changes of one document apart. */
  private static final int TAG_BYTES = 9;

  /** Whether it is only the start of a mark, which the next change goes on with. */
  public final boolean isPart;

  /** The {@link #tag}s of the changes that it takes back. */
  public final List<String> tags;

  private final String references;

  private UndoMark(List<String> words) {
    isPart = words.get(0).startsWith("+");
    references = words.get(1);
    tags = words.subList(2, words.size());
  }

  public static boolean isIn(byte[] plaintext) {
    return ChangeSummary.operations(plaintext).stream().anyMatch(UndoMark::is);
  }

  /** Tests whether a change's mark names another change as taken back. A correction names none. */
  public static Predicate<Hash> names(byte[] plaintext) {
    UndoMark mark = read(plaintext);
    Set<String> named = new HashSet<>(mark == null ? List.of() : mark.tags);
    return change -> named.contains(tag(change));
  }

  public static boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH
        && String.valueOf(operation.path().key).startsWith(PREFIX);
  }

  public static String tag(Hash change) {
    return tag(change.toBytes());
  }

  static String tag(byte[] id) {
    return Base64.getEncoder().encodeToString(Arrays.copyOf(id, TAG_BYTES));
  }

  /** A change's mark, or null if it has none that is well-formed. */
  static @Nullable UndoMark read(byte[] plaintext) {
    return read(ChangeSummary.operations(plaintext));
  }

  public static @Nullable UndoMark read(List<Operation> operations) {
    Operation last = operations.isEmpty() ? null : operations.get(operations.size() - 1);
    return last == null || !is(last) ? null : read(last);
  }

  private static @Nullable UndoMark read(Operation mark) {
    String name = String.valueOf(mark.path().key).substring(PREFIX.length());
    List<String> words = Arrays.asList(name.split(" ", -1));
    boolean fits =
        words.size() >= 2
            && BASE_64.matcher(words.get(1)).matches()
            && words.get(1).length() % 4 != 1;
    return fits ? new UndoMark(words) : null;
  }

  private Stream<Operation> references(int node, History history) {
    return OperationReader.read(
        Base64.getDecoder().decode(references.getBytes(UTF_8)),
        node,
        (distance, rank) -> history.resolve(node, distance, rank))
        .stream();
  }

  /**
   * The ids that the operations of its change copy, in order: for an inserted row its id and its
   * position, for a move the position, and then each character of a string.
   */
  public IdRuns originals(int node, History history) {
    IdRuns ids = new IdRuns();
    references(node, history)
        .filter(range -> range.place().element() != Ids.START)
        .forEach(
            range -> {
              long first = range.place().element();
              long length = Ids.isKeystroke(first) ? 1 : Math.max(range.subject() - first + 1, 1);
              ids.add(first, (int) Math.min(length, Change.MAX_PLAINTEXT_BYTES - ids.size()));
            });
    return ids;
  }

  /** The places where its change brought back a conflict. */
  Stream<Path> reopened(int node, History history) {
    return references(node, history)
        .filter(named -> named.kind() == Kind.REMOVE)
        .map(Operation::path);
  }
}
