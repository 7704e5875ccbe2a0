package org.blindrelay.client.lines;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Document;
import org.blindrelay.merge.Draft;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;

/**
 * Splits a value into edits that each fit in a change. A document can grow, edit by edit, far past
 * the size of one, and must still come back from an export.
 */
final class Pieces {
  /** Leaves room for the name, and for longer references in a document that has a history. */
  private static final int EDIT_BYTES = org.blindrelay.client.Document.MAX_EDIT_BYTES * 2 / 3;

  /** No JSON this short takes more than {@link #EDIT_BYTES} once encoded. */
  private static final int SURELY_SMALL_BYTES = 8 << 10;

  private static final int TEXT_CODE_POINTS = 16 << 10;
  private static final PublicKey NOBODY = PublicKey.fromBytes(new byte[PublicKey.BYTES]);

  private record Step(Consumer<Transaction> edit, int characters) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<Consumer<Transaction>> edits = new ArrayList<>();
  private final Document trial = new Document();

  private Pieces() {}

  /**
   * Edits that make any document equal to the value. All have been tried on an empty one.
   *
   * @param presentBytes the footprint of the document that they are for
   */
  static List<Consumer<Transaction>> of(JsonObject value, int printedBytes, long presentBytes) {
    Consumer<Transaction> whole = edit -> edit.put(value);
    if (printedBytes <= SURELY_SMALL_BYTES
        || (printedBytes <= EDIT_BYTES && new Document().edit(whole).size() <= EDIT_BYTES)) {
      return List.of(whole);
    }
    Pieces pieces = new Pieces();
    pieces.edits.add(edit -> edit.put(new JsonObject()));
    pieces.fill("", value);
    try {
      pieces.pack();
    } catch (TooLargeException e) {
      throw TooLargeException.ofDocument();
    } catch (BlindrelayException tooLarge) {
      throw new FormatException("one of its keys is too long to store; shorten it", tooLarge);
    }
    // A piece that was refused would leave the ones before it written.
    if (presentBytes + pieces.trial.footprint() > Footprint.LIMIT / 10 * 7) {
      throw TooLargeException.ofDocument();
    }
    return pieces.edits;
  }

  private void fill(String pointer, JsonElement value) {
    if (value instanceof JsonObject object) {
      object
          .asMap()
          .forEach(
              (key, child) -> {
                String at = Pointer.child(pointer, key);
                JsonElement start = start(child);
                add(edit -> edit.set(at, start), key.length(), start);
                fill(at, child);
              });
    } else if (value instanceof JsonArray list) {
      for (int i = 0; i < list.size(); i++) {
        int index = i;
        JsonElement start = start(list.get(i));
        add(edit -> edit.insert(pointer, index, start), 0, start);
        fill(pointer + "/" + i, list.get(i));
      }
    } else if (isLong(value)) {
      int[] points = value.getAsString().codePoints().toArray();
      for (int from = 0; from < points.length; from += TEXT_CODE_POINTS) {
        int at = from;
        String text = new String(points, at, Math.min(TEXT_CODE_POINTS, points.length - at));
        add(edit -> edit.splice(pointer, at, 0, text), 0, new JsonPrimitive(text));
      }
    }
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
    return value.isJsonPrimitive() && value.getAsString().length() > TEXT_CODE_POINTS;
  }

  private void pack() {
    for (int from = 0, to = 0; from < steps.size(); from = to) {
      for (int characters = 0; to < steps.size() && characters < EDIT_BYTES / 2; to++) {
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
      FormatException.check(group.size() > 1, "a single step is too large");
      tryOut(group.subList(0, group.size() / 2));
      tryOut(group.subList(group.size() / 2, group.size()));
    }
  }
}
