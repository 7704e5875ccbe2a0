package org.blindrelay.merge.crdt;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.graph.History;

/**
 * An edit that has been encoded but is not yet part of its document: {@link #seal} it, store the
 * result, and apply that. A draft that is dropped leaves no trace.
 *
 * <p>An edit always has the whole document in its past. If there are more heads than one change may
 * name, empty changes join them first.
 */
public final class Draft {
  /** Encrypts a change and returns its id. */
  @FunctionalInterface
  public interface Sealer {
    Hash seal(List<Hash> dependencies, byte[] plaintext);
  }

  /** An edit has outgrown any change. */
  public static final class Full extends BlindrelayException {
    private static final long serialVersionUID = 1;

    Full() {
      super(
          "an edit may hold at most "
              + Change.MAX_PLAINTEXT_BYTES
              + " bytes; split it into several, or attach the large part as a file");
    }
  }

  /** Deepest first, so every join is deeper than all that exists and disturbs no rank. */
  private final List<Hash> heads = new ArrayList<>();

  private final byte[] plaintext;
  private final boolean empty;
  private final boolean editsValue;
  private final boolean increments;

  public Draft(List<Operation> operations, History history) {
    increments = operations.stream().anyMatch(each -> each.kind() == Operation.Kind.INCREMENT);
    List<Map.Entry<Hash, History.Head>> entries = new ArrayList<>(history.heads().entrySet());
    entries.sort(Comparator.comparingInt(entry -> -entry.getValue().depth()));
    entries.forEach(entry -> heads.add(entry.getKey()));
    int joins = Math.max(heads.size() - 2, 0) / (Change.MAX_DEPENDENCIES - 1);
    int depth = entries.isEmpty() ? 0 : entries.get(0).getValue().depth() + 1 + joins;
    empty = operations.isEmpty();
    editsValue = operations.stream().anyMatch(operation -> operation.kind().isInValue());
    plaintext = OperationWriter.write(operations, history, depth);
    Editor.checkSize(plaintext.length);
  }

  private Draft(Draft other, byte[] plaintext) {
    heads.addAll(other.heads);
    empty = other.empty;
    editsValue = other.editsValue;
    increments = other.increments;
    this.plaintext = plaintext;
    Editor.checkSize(plaintext.length);
  }

  /** The same edit with a {@link Timestamp}. */
  public Draft at(Instant time) {
    return new Draft(this, Timestamp.add(plaintext, time));
  }

  /** The changes that it follows. */
  public List<Hash> heads() {
    return Collections.unmodifiableList(heads);
  }

  /** Whether the transaction wrote nothing. */
  public boolean isEmpty() {
    return empty;
  }

  public boolean increments() {
    return increments;
  }

  public boolean editsValue() {
    return editsValue;
  }

  /** The length of the plaintext in bytes. */
  public int size() {
    return plaintext.length;
  }

  public byte[] plaintext() {
    return plaintext;
  }

  /** Returns the changes in order. The last is the edit; any before it are empty joins. */
  public List<Change> seal(PublicKey author, Sealer sealer) {
    List<Change> changes = new ArrayList<>(1);
    List<Hash> dependencies = new ArrayList<>();
    for (Hash head : heads) {
      if (dependencies.size() == Change.MAX_DEPENDENCIES) {
        Change join = change(author, sealer, dependencies, new byte[0]);
        changes.add(join);
        dependencies = new ArrayList<>();
        dependencies.add(join.id());
      }
      dependencies.add(head);
    }
    changes.add(change(author, sealer, dependencies, plaintext));
    return changes;
  }

  private static Change change(
      PublicKey author, Sealer sealer, List<Hash> dependencies, byte[] plaintext) {
    Collections.sort(dependencies);
    List<Hash> sorted = Collections.unmodifiableList(dependencies);
    return Change.of(sealer.seal(sorted, plaintext), author, sorted, plaintext);
  }
}
