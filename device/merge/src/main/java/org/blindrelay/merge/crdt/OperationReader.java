package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/**
 * Parses a change's plaintext. The result depends only on the bytes and on the change's past, never
 * on the document's state, so every replica accepts or rejects the same changes.
 */
public final class OperationReader {
  /** An opcode's low four bits are its kind, or this in the byte that holds a page hint. */
  static final int HINT = 0x0f;

  /** The next two count the keys that follow; this count means a longer or mixed path. */
  public static final int LONG_PATH = 3;

  static final int SHARES_PATH = 0x40;
  static final int STRING_VALUE = 0x80;

  /** What that bit means in an increment, whose value is never a string. */
  static final int CORRECTS = STRING_VALUE;

  private static final Kind[] KINDS = Kind.values();

  private final Decoder in;
  private final Ids ids;
  private final IntBinaryOperator resolver;
  private Path previous = Path.ROOT;

  private OperationReader(byte[] plaintext, int node, IntBinaryOperator resolver) {
    this.in = new Decoder(plaintext);
    this.ids = new Ids(node);
    this.resolver = resolver;
  }

  public static int pageHint(byte[] plaintext) {
    return hasHint(plaintext) ? (plaintext[0] & 0xff) >> 4 : 0;
  }

  /**
   * Returns the operations, or none if any part is malformed.
   *
   * @param resolver finds a node from its distance and rank
   */
  public static List<Operation> read(byte[] plaintext, int node, IntBinaryOperator resolver) {
    try {
      check(plaintext.length <= Change.MAX_PLAINTEXT_BYTES, "a change is too large");
      OperationReader reader = new OperationReader(plaintext, node, resolver);
      reader.in.skip((hasHint(plaintext) ? 1 : 0) + Timestamp.length(plaintext));
      List<Operation> operations = new ArrayList<>(2);
      while (reader.in.remaining() > 0) {
        operations.add(reader.operation());
      }
      return operations;
    } catch (FormatException e) {
      return new ArrayList<>();
    }
  }

  /** Reads references as those of the history's newest change. */
  static List<Operation> readNewest(byte[] plaintext, History history) {
    int node = history.size() - 1;
    return read(plaintext, node, (distance, rank) -> history.resolve(node, distance, rank));
  }

  static boolean hasHint(byte[] plaintext) {
    return plaintext.length > 0 && (plaintext[0] & HINT) == HINT && plaintext[0] != Timestamp.TAG;
  }

  private Operation operation() {
    int opcode = in.u8();
    check((opcode & HINT) < KINDS.length, "an operation is unknown");
    Kind kind = KINDS[opcode & HINT];
    Path path = kind.hasPath() ? path(opcode) : Path.ROOT;
    Place place = kind.hasPlace() ? reference() : Place.START;
    boolean corrects = kind == Kind.INCREMENT && (opcode & CORRECTS) != 0;
    long subject = kind.hasSubject() || corrects ? reference().element() : Ids.START;
    Value value = Value.NULL;
    if (kind.hasValue()) {
      value =
          !corrects && (opcode & STRING_VALUE) != 0 ? Value.string(in.string()) : Value.read(in);
    }
    check(fits(kind, path, value.type()), "an operation has the wrong kind of argument");
    return Operation.of(kind, path, place, subject, value, ids);
  }

  private static boolean fits(Kind kind, Path path, ValueType type) {
    return switch (kind) {
      case INCREMENT -> type == ValueType.NUMBER;
      case TYPE, NAME -> type == ValueType.STRING;
      case ATTACH -> type == ValueType.BYTES && path.length == 1;
      case KEEP -> type == ValueType.MAP || type == ValueType.LIST || type == ValueType.TEXT;
      case DETACH -> path.length == 1;
      default -> type != ValueType.BYTES;
    };
  }

  private Path path(int opcode) {
    Path path = previous.prefix((opcode & SHARES_PATH) != 0 ? in.varint(previous.length) : 0);
    int form = opcode >> 4 & LONG_PATH;
    for (int steps = form == LONG_PATH ? in.varint(Json.MAX_DEPTH) : form; steps > 0; steps--) {
      long item = form == LONG_PATH ? reference().element() : Ids.START;
      path = item == Ids.START ? path.key(in.string()) : path.item(item);
    }
    check(path.prefix(1).key != null, "a path does not start with a key");
    previous = path;
    return path;
  }

  private Place reference() {
    int head = in.varint(Integer.MAX_VALUE) - 1;
    if (head < 0) {
      return Place.START;
    }
    int rank = (head & 1) == 0 ? 0 : in.varint(Integer.MAX_VALUE);
    int node = resolver.applyAsInt(head >> 1, rank);
    long tail = in.varint();
    return new Place(Ids.of(node, tail >>> 1), (tail & 1) != 0);
  }
}
