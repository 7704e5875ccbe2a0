package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.edit.Differ;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.undo.Undo;

/**
 * Splits what differs between a document and a value into edits that each fit in a change. A
 * document can grow, edit by edit, far past the size of one, and must still come back from an
 * export.
 */
public final class Pieces implements Undo.Listener {
  /** Leaves room for the name, and for longer references in a document that has a history. */
  private static final int EDIT_BYTES = org.blindrelay.client.Document.MAX_EDIT_BYTES * 2 / 3;

  /** No JSON this short takes more than {@link #EDIT_BYTES} once encoded. */
  private static final int SURELY_SMALL_BYTES = 8 << 10;

  /** Nor does removing all of a document with this footprint add much to that. */
  private static final int SURELY_SMALL_FOOTPRINT = 64 << 10;

  /** A string up to this is written as one value, as by a put, and a longer one is typed. */
  private static final int STRING_BYTES = EDIT_BYTES * 3 / 4;

  private static final int TEXT_CODE_POINTS = 16 << 10;
  private static final String KEY_TOO_LONG = "one of its keys is too long to store; shorten it";
  private static final PublicKey NOBODY = PublicKey.fromBytes(new byte[PublicKey.BYTES]);

  private record Step(Consumer<Transaction> edit, int characters) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<Consumer<Transaction>> edits = new ArrayList<>();
  private final Document trial;

  private Pieces(Document trial) {
    this.trial = trial;
  }

  /** Edits that make the document equal to the value. All have been tried on a copy of it. */
  public static List<Consumer<Transaction>> of(
      JsonObject value, int printedBytes, WholeDocument document) {
    Consumer<Transaction> whole = edit -> edit.put(value);
    if (printedBytes <= SURELY_SMALL_BYTES && document.footprint() <= SURELY_SMALL_FOOTPRINT) {
      return List.of(whole);
    }
    if (document.isNew()) {
      return printedBytes <= EDIT_BYTES && new Document().edit(whole).size() <= EDIT_BYTES
          ? List.of(whole)
          : new Pieces(new Document()).split(pieces -> Differ.list(pieces.trial, value, pieces));
    }
    return document.withCopy(
        copy -> new Pieces(copy).split(pieces -> Differ.list(copy, value, pieces)));
  }

  /** The same, by {@link Differ#listInPlace}. */
  public static List<Consumer<Transaction>> inPlace(JsonObject value, WholeDocument document) {
    return document.withCopy(
        copy -> new Pieces(copy).split(pieces -> Differ.listInPlace(copy, value, pieces)));
  }

  /** Edits that make a choice whose value is too large for one. They are tried on the copy. */
  public static List<Consumer<Transaction>> of(Resolution choice, Document copy) {
    Pieces pieces = new Pieces(copy);
    pieces.step(edit -> choice.begin(edit, Pieces::start));
    copy.edit(
        edit -> {
          Map.Entry<String, JsonElement> chosen = choice.begin(edit, Pieces::start);
          if (chosen != null) {
            pieces.fill(chosen.getKey(), chosen.getValue());
          }
        });
    pieces.pack();
    return pieces.edits;
  }

  /** The same for an undo. */
  public static List<Consumer<Transaction>> of(Undo undo, Document copy) {
    Pieces pieces = new Pieces(copy);
    undo.list(pieces);
    pieces.pack();
    return pieces.edits;
  }

  private List<Consumer<Transaction>> split(Consumer<Pieces> differences) {
    step(Transaction::undelete);
    try {
      differences.accept(this);
      pack();
    } catch (TooLargeException e) {
      throw TooLargeException.ofDocument();
    }
    return edits;
  }

  @Override
  public void step(Consumer<Transaction> step) {
    add(step, 0, JsonNull.INSTANCE);
  }

  @Override
  public void set(String pointer, JsonElement value) {
    JsonElement start = start(value);
    add(edit -> edit.set(pointer, start), keyLength(pointer), start);
    fill(pointer, value);
  }

  @Override
  public void remove(String pointer) {
    add(edit -> edit.remove(pointer), keyLength(pointer), JsonNull.INSTANCE);
  }

  @Override
  public void insert(String list, int index, JsonElement value) {
    JsonElement start = start(value);
    add(edit -> edit.insert(list, index, start), 0, start);
    fill(list + "/" + index, value);
  }

  @Override
  public void move(String list, int from, int to) {
    add(edit -> edit.move(list, from, to), 0, JsonNull.INSTANCE);
  }

  @Override
  public void guess(String item) {
    add(edit -> GuessMark.add(edit, item), Long.BYTES, JsonNull.INSTANCE);
  }

  @Override
  public void splice(String pointer, int at, int delete, String insert) {
    int[] points = insert.codePoints().toArray();
    for (int from = 0; from == 0 || from < points.length; from += TEXT_CODE_POINTS) {
      int place = at + from;
      int erased = from == 0 ? delete : 0;
      String text = new String(points, from, Math.min(TEXT_CODE_POINTS, points.length - from));
      add(edit -> edit.splice(pointer, place, erased, text), 0, new JsonPrimitive(text));
    }
  }

  private void fill(String pointer, JsonElement value) {
    if (value instanceof JsonObject object) {
      object.asMap().forEach((key, child) -> set(Pointer.child(pointer, key), child));
    } else if (value instanceof JsonArray list) {
      for (int i = 0; i < list.size(); i++) {
        insert(pointer, i, list.get(i));
      }
    } else if (isLong(value)) {
      splice(pointer, 0, 0, value.getAsString());
    }
  }

  private static int keyLength(String pointer) {
    return pointer.length() - pointer.lastIndexOf('/');
  }

  private void add(Consumer<Transaction> edit, int keyCharacters, JsonElement value) {
    int valueCharacters = value.isJsonPrimitive() ? value.getAsString().length() : 0;
    steps.add(new Step(edit, keyCharacters + valueCharacters + Long.BYTES));
  }

  /** The value itself, or an empty one to be filled. */
  private static JsonElement start(JsonElement value) {
    if (value.isJsonObject()) {
      return new JsonObject();
    }
    return value.isJsonArray() ? new JsonArray() : isLong(value) ? new JsonPrimitive("") : value;
  }

  private static boolean isLong(JsonElement value) {
    return value.isJsonPrimitive()
        && value.getAsString().length() > TEXT_CODE_POINTS
        && value.getAsString().getBytes(UTF_8).length > STRING_BYTES;
  }

  private void pack() {
    for (int from = 0, to = 0; from < steps.size(); from = to) {
      for (int characters = 0; to < steps.size() && characters < EDIT_BYTES / 2; to++) {
        FormatException.check(steps.get(to).characters <= EDIT_BYTES, KEY_TOO_LONG);
        characters += steps.get(to).characters;
      }
      tryOut(steps.subList(from, to));
    }
  }

  private void tryOut(List<Step> group) {
    Consumer<Transaction> edit =
        transaction -> group.forEach(step -> step.edit.accept(transaction));
    Draft draft = trial.edit(edit);
    if (draft.size() <= EDIT_BYTES) {
      edits.add(edit);
      draft
          .seal(NOBODY, (dependencies, plaintext) -> new Encoder().varint(edits.size()).hash())
          .forEach(trial::apply);
    } else {
      FormatException.check(group.size() > 1, KEY_TOO_LONG);
      tryOut(group.subList(0, group.size() / 2));
      tryOut(group.subList(group.size() / 2, group.size()));
    }
  }
}
