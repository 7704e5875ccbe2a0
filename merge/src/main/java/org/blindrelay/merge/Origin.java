package org.blindrelay.merge;

import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * What the change that inserted a list item says of it, until the item is overwritten.
 *
 * @param isRestored whether it had a {@link RestoreMark}
 * @param replaced the item that it removed, if it had no mark and only put one item for another. So
 *     did the choices of earlier releases, which make no {@link Twins}.
 */
record Origin(boolean isRestored, long replaced) {
  static final Origin NONE = new Origin(false, Ids.START);
  private static final Origin RESTORED = new Origin(true, Ids.START);

  /** Of the items that a change inserts. */
  static Origin of(List<Operation> change) {
    int start = 0;
    while (start < change.size() && change.get(start).isMark()) {
      start++;
    }
    Path item =
        start + 1 < change.size() ? replacement(change.get(start), change.get(start + 1)) : null;
    for (Operation operation : change.subList(Math.min(start + 1, change.size()), change.size())) {
      if (RestoreMark.is(operation)) {
        return RESTORED;
      } else if (item != null
          && !operation.equals(change.get(start + 1))
          && operation.path().shared(item) < item.length
          && !SettledMark.is(operation)) {
        item = null;
      }
    }
    return item == null ? NONE : new Origin(false, change.get(start).path().item);
  }

  private static @Nullable Path replacement(Operation removal, Operation insertion) {
    Path gone = removal.path();
    return removal.kind() == Kind.REMOVE
            && gone.key == null
            && insertion.kind() == Kind.INSERT
            && insertion.path().equals(gone.prefix(gone.length - 1))
        ? insertion.path().item(insertion.id())
        : null;
  }

  static Origin read(Decoder from, StateReader in) {
    return switch (from.varint(2)) {
      case 0 -> NONE;
      case 1 -> RESTORED;
      default -> new Origin(false, in.id(from));
    };
  }

  void write(Encoder to, StateWriter out) {
    if (replaced == Ids.START) {
      to.varint(isRestored ? 1 : 0);
    } else {
      out.id(to.varint(2), replaced);
    }
  }
}
