package org.blindrelay.merge;

import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * What the change that inserted a list item says of it, until the item is overwritten.
 *
 * @param source why it may be a row that the list has had before
 * @param replaced the item that it removed, if it had no mark and only put one item for another. So
 *     did the choices of earlier releases, which make no {@link Twins}.
 */
record Origin(Source source, long replaced) {
  /** By the mark: none, a {@link RestoreMark}, a {@link ChoiceMark} or a {@link GuessMark}. */
  enum Source {
    NEW,
    RESTORED,
    CHOSEN,
    SAVED
  }

  static final Origin NONE = new Origin(Source.NEW, Ids.START);
  private static final Origin RESTORED = new Origin(Source.RESTORED, Ids.START);
  private static final Origin CHOSEN = new Origin(Source.CHOSEN, Ids.START);

  /** As a snapshot numbers them. */
  private static final List<Source> SOURCES = List.of(Source.values());

  private static final int REPLACES = SOURCES.size();

  boolean isRestored() {
    return source == Source.RESTORED;
  }

  /** Whether an equal item with such an origin is its {@linkplain Twins twin}. */
  boolean hasTwins() {
    return isRestored() || source == Source.CHOSEN;
  }

  /** For an item that got a {@link GuessMark} as it was inserted. */
  Origin guessed() {
    return source == Source.NEW ? new Origin(Source.SAVED, replaced) : this;
  }

  /** Of the items that a change inserts. */
  static Origin of(List<Operation> change) {
    int start = 0;
    Origin origin = NONE;
    while (start < change.size() && change.get(start).isMark()) {
      start++;
    }
    Path item =
        start + 1 < change.size() ? replacement(change.get(start), change.get(start + 1)) : null;
    for (Operation operation : change.subList(Math.min(start + 1, change.size()), change.size())) {
      if (RestoreMark.is(operation)) {
        return RESTORED;
      } else if (ChoiceMark.is(operation)) {
        origin = CHOSEN;
        item = null;
      } else if (item != null
          && !operation.equals(change.get(start + 1))
          && operation.path().shared(item) < item.length
          && !SettledMark.is(operation)) {
        item = null;
      }
    }
    return item == null ? origin : new Origin(Source.NEW, change.get(start).path().item);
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
    int code = from.varint(2 * REPLACES - 1);
    return code == 0
        ? NONE
        : new Origin(SOURCES.get(code % REPLACES), code < REPLACES ? Ids.START : in.id(from));
  }

  void write(Encoder to, StateWriter out) {
    if (replaced == Ids.START) {
      to.varint(SOURCES.indexOf(source));
    } else {
      out.id(to.varint(REPLACES + SOURCES.indexOf(source)), replaced);
    }
  }
}
