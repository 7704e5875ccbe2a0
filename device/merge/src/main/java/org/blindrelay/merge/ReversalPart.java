package org.blindrelay.merge;

import java.util.List;
import org.blindrelay.merge.Operation.Kind;

/** Cuts a {@link Reversal} down to as much of its start as fits in a change. */
final class ReversalPart {
  /** The most that a code point takes, with room to spare for its operation. */
  private static final int CHARACTER_BYTES = 8;

  private ReversalPart() {}

  /** Returns whether it left anything out. */
  static boolean cut(
      List<Operation> operations, List<Long> originals, History history, int maxBytes) {
    int count = operations.size();
    while (count > 1 && !fit(operations.subList(0, count), history, maxBytes)) {
      count = count * 3 / 4;
    }
    boolean isCut = count < operations.size();
    operations.subList(count, operations.size()).clear();
    if (count == 1
        && operations.get(0).value().type() == ValueType.STRING
        && !fit(operations, history, maxBytes)) {
      operations.set(0, shortened(operations.get(0), maxBytes));
      isCut = true;
    }
    long named = operations.stream().mapToLong(ReversalPart::originalsOf).sum();
    originals.subList((int) Math.min(named, originals.size()), originals.size()).clear();
    return isCut;
  }

  private static boolean fit(List<Operation> operations, History history, int maxBytes) {
    try {
      return new Draft(operations, history).size() <= maxBytes;
    } catch (Draft.Full e) {
      return false;
    }
  }

  /** A long string is written as an empty text, and typed by the parts that follow. */
  private static Operation shortened(Operation operation, int maxBytes) {
    if (operation.kind() != Kind.TYPE) {
      return operation.withValue(Value.mark(ValueType.TEXT));
    }
    int[] start = operation.value().text().codePoints().limit(maxBytes / CHARACTER_BYTES).toArray();
    return operation.withValue(Value.string(new String(start, 0, start.length)));
  }

  /** As {@link UndoMark#write} takes them. */
  private static long originalsOf(Operation operation) {
    long places = operation.kind() == Kind.INSERT ? 2 : operation.kind() == Kind.MOVE ? 1 : 0;
    Value value = operation.value();
    return places + (value.type() == ValueType.STRING ? value.text().codePoints().count() : 0);
  }
}
