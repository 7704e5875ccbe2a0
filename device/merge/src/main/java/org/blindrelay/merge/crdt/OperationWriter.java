package org.blindrelay.merge.crdt;

import static org.blindrelay.merge.crdt.OperationReader.HINT;
import static org.blindrelay.merge.crdt.OperationReader.LONG_PATH;
import static org.blindrelay.merge.crdt.OperationReader.SHARES_PATH;
import static org.blindrelay.merge.crdt.OperationReader.STRING_VALUE;

import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Page;

/** Encodes the operations of a new change, which has the whole history in its past. */
final class OperationWriter {
  private final Encoder out = new Encoder();
  private final History history;
  private final int depth;
  private Path previous = Path.ROOT;

  private OperationWriter(History history, int depth) {
    this.history = history;
    this.depth = depth;
  }

  static byte[] write(List<Operation> operations, History history, int depth) {
    OperationWriter writer = new OperationWriter(history, depth);
    int hint = ChangeIds.hint(Math.max(depth - 1, 0) / Page.DEPTHS);
    if (hint > 0) {
      writer.out.u8(hint << 4 | HINT);
    }
    operations.forEach(writer::operation);
    return writer.out.toBytes();
  }

  @SuppressWarnings("EnumOrdinal") // See Kind.
  private void operation(Operation operation) {
    Kind kind = operation.kind();
    boolean isString = operation.value().type() == ValueType.STRING;
    int opcode = kind.ordinal() | (isString ? STRING_VALUE : 0);
    opcode |= operation.correctsIncrement() ? OperationReader.CORRECTS : 0;
    if (kind.hasPath()) {
      opcodeAndPath(opcode, operation.path());
    } else {
      out.u8(opcode);
    }
    if (kind.hasPlace()) {
      reference(operation.place());
    }
    if (kind.hasSubject() || operation.correctsIncrement()) {
      reference(Place.after(operation.subject()));
    }
    if (isString) {
      out.string(operation.value().text());
    } else if (kind.hasValue()) {
      operation.value().write(out);
    }
  }

  private void opcodeAndPath(int opcode, Path path) {
    int shared = path.shared(previous);
    int form = Math.min(path.length - shared, LONG_PATH);
    for (int i = shared + 1; i <= path.length; i++) {
      form = path.prefix(i).key == null ? LONG_PATH : form;
    }
    out.u8(opcode | form << 4 | (shared > 0 ? SHARES_PATH : 0));
    if (shared > 0) {
      out.varint(shared);
    }
    if (form == LONG_PATH) {
      out.varint(path.length - shared);
    }
    for (int i = shared + 1; i <= path.length; i++) {
      Path step = path.prefix(i);
      if (form == LONG_PATH) {
        reference(Place.after(step.item));
      }
      if (step.key != null) {
        out.string(step.key);
      }
    }
    previous = path;
  }

  private void reference(Place place) {
    long id = place.element();
    if (id == Ids.START) {
      out.varint(0);
      return;
    }
    int node = Ids.node(id);
    boolean own = node == history.size();
    int distance = own ? 0 : depth - history.graph.depth(node);
    int rank = own ? 0 : history.rank(node);
    out.varint(2L * distance + (rank > 0 ? 2 : 1));
    if (rank > 0) {
      out.varint(rank);
    }
    out.varint(2L * Ids.code(id) + (place.before() ? 1 : 0));
  }
}
