package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.IntList;
import org.blindrelay.merge.text.Sentences;

/**
 * Turns edits whose arguments have been checked into operations. Each is applied to the real state
 * at once, by the code that applies received changes, so that later steps see it; {@link #close}
 * undoes them all.
 */
public final class Editor {
  /** What every {@link Transaction} is. */
  public interface Owner {
    Editor editor();
  }

  private final State state;
  private final Context context;
  private final Footprint footprint;
  private final List<Operation> operations = new ArrayList<>();

  /** For each list that a row was removed from, as it was before the first removal. */
  private final Map<Path, RowCopies> copies = new HashMap<>();

  private Ids ids;
  private long leastBytes;
  private boolean closed;

  public Editor(State state, History history, Footprint footprint) {
    this.footprint = footprint;
    this.state = state;
    this.context = Context.trial(history);
    this.ids = new Ids(context.node);
  }

  public static Editor of(Transaction transaction) {
    return ((Owner) transaction).editor();
  }

  static void checkSize(long bytes) {
    if (bytes > Change.MAX_PLAINTEXT_BYTES) {
      throw new Draft.Full();
    }
  }

  public State state() {
    if (closed) {
      throw new IllegalStateException("the transaction has ended");
    }
    return state;
  }

  public Location root() {
    return new Location(state().wholeValue(), history());
  }

  public History history() {
    return context.history;
  }

  public List<Operation> operations() {
    return operations;
  }

  /** The other changes whose writes this edit has overwritten. */
  List<Integer> overwritten() {
    return context.overwritten;
  }

  public void close() {
    closed = true;
    context.rollBackTo(0);
  }

  /** Runs several steps. If one throws, none of them remains. */
  public void atomically(Runnable steps) {
    int savepoint = context.savepoint();
    int count = operations.size();
    Ids oldIds = ids.copy();
    long oldBytes = leastBytes;
    try {
      steps.run();
    } catch (RuntimeException e) {
      context.rollBackTo(savepoint);
      operations.subList(count, operations.size()).clear();
      ids = oldIds;
      leastBytes = oldBytes;
      throw e;
    }
  }

  public void emit(Kind kind, Path path, Value value) {
    emit(kind, path, Place.START, Ids.START, value);
  }

  /** The node that the edit will be. */
  public int node() {
    return context.node;
  }

  /** Makes an operation again. It may name only what this edit has made. */
  public void repeat(Operation made) {
    emit(made.kind(), made.path(), made.place(), made.subject(), made.value());
  }

  public void set(Path path, JsonElement json) {
    BeneathMark.addIfDue(this, path);
    write(path, json);
  }

  private void write(Path path, JsonElement json) {
    emit(Kind.SET, path, Value.of(json));
    fill(path, json);
  }

  public void remove(Location parent, Path child) {
    BeneathMark.addIfDue(this, child);
    keep(parent);
    if (child.key == null) {
      copies
          .computeIfAbsent(parent.path, list -> new RowCopies(parent, history()))
          .chooseOthers(child.item, this);
    }
    emit(Kind.REMOVE, child, Value.NULL);
  }

  /** A value that outlived its removal shows only while it has content, so mark it as wanted. */
  private void keep(Location container) {
    if (container.path.length > 0 && container.slot().writes().isEmpty()) {
      keep(container.path, container.slot());
    }
  }

  /** Overwrites a slot's writes, and leaves the content of the container that shows. */
  void keep(Path path, Slot slot) {
    Value mark = Value.mark(requireNonNull(slot.type()));
    for (Slot.Write write : slot.writes()) {
      if (write.value().type() == ValueType.STRING) {
        eraseString(path, write);
      }
    }
    emit(Kind.KEEP, path, mark);
  }

  private void eraseString(Path path, Slot.Write string) {
    long seed = Ids.seed(string.node());
    emit(Kind.ERASE, path, Place.after(seed), seed + Ids.SEED_LENGTH - 1, Value.NULL);
  }

  /**
   * Adds to what a change added to a number. If an undo has written that number again since, it
   * writes the sum, which a shipmate's figure then meets as a rival. The correction then adds
   * nothing, and only tells the merge what the write is.
   *
   * @param earlier the number before the increment, whose spelling such a write keeps
   */
  public void correctIncrement(Location number, int node, BigDecimal by, JsonElement earlier) {
    boolean counts = number.slot().counter().has(node);
    Value amount = Value.number(ExactNumber.format(by));
    emit(Kind.INCREMENT, number.path, Place.START, Ids.of(node, 0), amount);
    if (!counts) {
      BigDecimal sum = new BigDecimal(number.toJson().getAsString()).add(by);
      JsonElement written = Value.number(ExactNumber.format(sum)).toJson();
      set(number.path, Json.equal(written, earlier) ? earlier : written);
    }
  }

  public void insert(Location list, int index, JsonElement json) {
    insertAt(list.path, list.slot().list().sequence().placeAt(index), json);
  }

  public void move(Location list, int from, int to) {
    if (from != to) {
      SharedList items = list.slot().list();
      Place place = items.sequence().placeAt(to < from ? to : to + 1);
      emit(Kind.MOVE, list.path, place, items.itemAt(from).id, Value.NULL);
    }
  }

  public void splice(Location string, int at, int delete, String insert) {
    if (delete > 0 || !insert.isEmpty()) {
      writeOutShown(string);
      spliceStored(string, at, delete, insert);
    }
  }

  /** Makes a text be stored as it reads. Each edit of a text starts with this. */
  private void writeOutShown(Location text) {
    ShownText shown = text.shown();
    if (shown != null) {
      Sequence stored = text.slot().text().sequence();
      // Behind the first, so that the copy lies inside the disputed passage.
      shown.forEachLacking(
          (first, copy) ->
              emit(Kind.TYPE, text.path, stored.placeAfter(first), Ids.START, Value.string(copy)));
      shown.forEachHidden((first, count) -> spliceStored(text, stored.indexOf(first), count, ""));
    }
  }

  private void spliceStored(Location string, int at, int delete, String insert) {
    Slot slot = string.slot();
    int length = string.storedLength();
    if (delete == length) {
      keep(string); // Editing only a part of what outlived a removal leaves that conflict open.
    }
    dropUnshown(string);
    if (string.is(ValueType.STRING) || (delete > 0 && hasRivalErasure(slot))) {
      long seed = Ids.seed(slot.winner().node());
      emit(Kind.ADOPT, string.path, Place.after(seed), Ids.START, Value.NULL);
    }
    if (slot.text().length() != length) {
      throw new SnapshotException(new FormatException("a string contradicts its merge metadata"));
    }
    // Inside what it replaces, so that it stays in order with what others type at either end.
    Place place = slot.text().sequence().placeAt(delete > 1 ? at + 1 : at);
    erase(string.path, slot.text(), at, delete);
    if (!insert.isEmpty()) {
      emit(Kind.TYPE, string.path, place, Ids.START, Value.string(Json.checkText(insert)));
    }
  }

  /** Naming the seed again keeps that erasure in conflict. Otherwise the new one replaces it. */
  private boolean hasRivalErasure(Slot slot) {
    IntList rivals = new IntList();
    slot.text().forEachLostErasure(slot.writes(), history(), rivals::add);
    return rivals.size() > 0
        && !slot.writes().isEmpty()
        && slot.text().sequence().contains(Ids.seed(slot.winner().node()));
  }

  /**
   * Marks a character, which may be hidden, as chosen: it types a space after it and erases that.
   */
  void touch(Location text, long element) {
    writeOutShown(text);
    typeAndErase(text, text.slot().text().sequence().placeAfter(element), " ");
  }

  /**
   * Call after a splice that brought old text back. If that ends a sentence, this leaves an erased
   * stop before it, since an overwrite may have removed the one that tells a merge that it is old.
   */
  public void markRestored(Location text, int at, String restored) {
    if (!Sentences.ends(restored.codePoints().toArray()).isEmpty()) {
      typeAndErase(text, text.slot().text().sequence().placeAt(at), ".");
    }
  }

  private void typeAndErase(Location text, Place place, String character) {
    long typed = emit(Kind.TYPE, text.path, place, Ids.START, Value.string(character));
    emit(Kind.ERASE_ONE, text.path, Place.after(typed), typed, Value.NULL);
  }

  /** Erases the conflicting values that a splice would otherwise bring into the shown text. */
  private void dropUnshown(Location string) {
    SharedText text = string.slot().text();
    List<Slot.Write> writes = string.slot().writes();
    if (string.is(ValueType.STRING)) {
      erase(string.path, text, 0, text.length());
    }
    for (Slot.Write loser : writes.subList(0, Math.max(writes.size() - 1, 0))) {
      long seed = Ids.seed(loser.node());
      // A held change has named this string, so any text operation adopts it.
      if (loser.value().type() == ValueType.STRING && text.sequence().contains(seed)) {
        eraseString(string.path, loser);
      }
    }
  }

  /** Emits one range for the characters outside seeds, and one for those of each seed. */
  private void erase(Path path, SharedText text, int at, int count) {
    Map<Integer, long[]> ranges = new LinkedHashMap<>();
    for (int index = at; index < at + count; ) {
      long first = text.sequence().idAt(index);
      long last = Math.min(text.sequence().spanAt(index).lastId(), first + at + count - index - 1);
      ranges.computeIfAbsent(Ids.seedNode(first), unused -> new long[] {first, last})[1] = last;
      index += (int) (last - first + 1);
    }
    for (long[] range : ranges.values()) {
      Kind kind = range[0] == range[1] ? Kind.ERASE_ONE : Kind.ERASE;
      emit(kind, path, Place.after(range[0]), range[1], Value.NULL);
    }
  }

  private long insertAt(Path list, Place place, JsonElement json) {
    long id = emit(Kind.INSERT, list, place, Ids.START, Value.of(json));
    fill(list.item(id), json);
    return id;
  }

  private void fill(Path path, JsonElement json) {
    if (json instanceof JsonObject object) {
      object.asMap().forEach((key, child) -> write(path.key(Json.checkText(key)), child));
    } else if (json instanceof JsonArray array) {
      Place place = Place.START;
      for (JsonElement item : array) {
        place = Place.after(insertAt(path, place, item));
      }
    }
  }

  private long emit(Kind kind, Path path, Place place, long subject, Value value) {
    leastBytes += 1 + value.text().length();
    checkSize(leastBytes);
    Operation operation = Operation.of(kind, path, place, subject, value, ids);
    state().apply(operation, context);
    operations.add(operation);
    footprint.applied(operation.path().length);
    footprint.appliedText(value.text().length() + (path.key == null ? 0 : path.key.length()));
    return operation.id();
  }
}
