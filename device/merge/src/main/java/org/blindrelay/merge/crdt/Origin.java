package org.blindrelay.merge.crdt;

import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * What the change that inserted a list item says of it, until the item is overwritten.
 *
 * @param source why it may be a row that the list has had before
 * @param replaced the item that it removed, if it had no mark and only put one item for another, as
 *     choosing a removed row does
 * @param lineage null unless it was marked with one
 * @param former what that change said, once the item is overwritten; null until then
 */
public record Origin(
    Source source, long replaced, @Nullable Lineage lineage, @Nullable Origin former) {
  /** By the mark: none, either {@link RetiredMark} for rows, or a {@link GuessMark}. */
  enum Source {
    NEW,
    RESTORED,
    CHOSEN,
    SAVED
  }

  public static final Origin NONE = new Origin(Source.NEW, Ids.START);
  private static final Origin RESTORED = new Origin(Source.RESTORED, Ids.START);
  private static final Origin CHOSEN = new Origin(Source.CHOSEN, Ids.START);

  /** As a snapshot numbers them. */
  private static final List<Source> SOURCES = List.of(Source.values());

  private static final int REPLACES = SOURCES.size();
  private static final int HAS_LINEAGE = 2 * REPLACES;
  private static final int IS_OVERWRITTEN = 2 * HAS_LINEAGE;

  private Origin(Source source, long replaced) {
    this(source, replaced, null, null);
  }

  Origin overwritten() {
    return isOverwritten() ? this : new Origin(Source.NEW, Ids.START, null, this);
  }

  boolean isOverwritten() {
    return former != null;
  }

  /** As it would be if neither the item nor an earlier item of its row had been overwritten. */
  Origin withoutOverwrites() {
    if (former != null) {
      return former.withoutOverwrites();
    }
    return lineage == null ? this : with(lineage.withoutOverwrites());
  }

  boolean isRestored() {
    return source == Source.RESTORED;
  }

  /** For an item that got a {@link GuessMark} as it was inserted. */
  Origin guessed() {
    return source == Source.NEW ? new Origin(Source.SAVED, replaced, lineage, null) : this;
  }

  Origin with(Lineage marked) {
    return new Origin(source, replaced, marked, null);
  }

  long footprint() {
    return (lineage == null ? 0 : 64) + (former == null ? 0 : 32 + former.footprint());
  }

  /** Of the items that a change inserts. */
  public static Origin of(List<Operation> change) {
    int start = 0;
    Origin origin = NONE;
    while (start < change.size() && change.get(start).isMark()) {
      start++;
    }
    Path item =
        start + 1 < change.size() ? replacement(change.get(start), change.get(start + 1)) : null;
    for (Operation operation : change.subList(Math.min(start + 1, change.size()), change.size())) {
      if (RetiredMark.RESTORE.is(operation)) {
        return RESTORED;
      } else if (RetiredMark.CHOICE.is(operation)) {
        origin = CHOSEN;
        item = null;
      } else if (item != null
          && !operation.equals(change.get(start + 1))
          && operation.path().shared(item) < item.length
          && !RetiredMark.SETTLED.is(operation)) {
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
    int code = from.varint(2 * IS_OVERWRITTEN - 1);
    Origin inserted = read(code % IS_OVERWRITTEN, from, in);
    return code < IS_OVERWRITTEN ? inserted : inserted.overwritten();
  }

  private static Origin read(int code, Decoder from, StateReader in) {
    if (code == 0) {
      return NONE;
    }
    Origin origin =
        new Origin(SOURCES.get(code % REPLACES), (code & REPLACES) == 0 ? Ids.START : in.id(from));
    return code < HAS_LINEAGE ? origin : origin.with(Lineage.read(from));
  }

  void write(Encoder to, StateWriter out) {
    (former == null ? this : former).write(to, out, isOverwritten());
  }

  private void write(Encoder to, StateWriter out, boolean isOverwritten) {
    to.varint(
        SOURCES.indexOf(source)
            + (replaced == Ids.START ? 0 : REPLACES)
            + (lineage == null ? 0 : HAS_LINEAGE)
            + (isOverwritten ? IS_OVERWRITTEN : 0));
    if (replaced != Ids.START) {
      out.id(to, replaced);
    }
    if (lineage != null) {
      lineage.write(to);
    }
  }
}
