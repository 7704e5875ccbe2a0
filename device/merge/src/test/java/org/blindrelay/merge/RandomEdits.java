package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;

/** Draws edits that fit a value, over so few keys that concurrent ones often collide. */
final class RandomEdits {
  /** An edit as plain data, for both the product and the model to carry out. */
  sealed interface Edit {
    String pointer();
  }

  record Set(String pointer, JsonElement value) implements Edit {}

  record Remove(String pointer) implements Edit {}

  record Insert(String pointer, int index, JsonElement value) implements Edit {}

  record Move(String pointer, int from, int to) implements Edit {}

  record Splice(String pointer, int at, int delete, String insert) implements Edit {}

  record Increment(String pointer, int by) implements Edit {}

  private static final int[] LETTERS = "abcdefgh é⚓🚢".codePoints().toArray();

  private final Random random;

  private final IntSupplier letter;
  private final int overwriteOdds;

  RandomEdits(Random random) {
    this(random, () -> LETTERS[random.nextInt(LETTERS.length)], 16);
  }

  /** One value in so many on an edit's way is removed or overwritten. */
  RandomEdits(Random random, IntSupplier letter, int overwriteOdds) {
    this.random = random;
    this.letter = letter;
    this.overwriteOdds = overwriteOdds;
  }

  static void perform(Edit edit, Transaction transaction) {
    if (edit instanceof Set set) {
      transaction.set(set.pointer(), set.value());
    } else if (edit instanceof Remove remove) {
      transaction.remove(remove.pointer());
    } else if (edit instanceof Insert insert) {
      transaction.insert(insert.pointer(), insert.index(), insert.value());
    } else if (edit instanceof Move move) {
      transaction.move(move.pointer(), move.from(), move.to());
    } else if (edit instanceof Splice splice) {
      transaction.splice(splice.pointer(), splice.at(), splice.delete(), splice.insert());
    } else if (edit instanceof Increment increment) {
      transaction.increment(increment.pointer(), increment.by());
    }
  }

  Edit next(JsonElement document) {
    return within("", document);
  }

  JsonObject object(int depth) {
    JsonObject object = new JsonObject();
    for (int i = random.nextInt(3); i > 0; i--) {
      object.add(key(), value(depth + 1));
    }
    return object;
  }

  private Edit within(String pointer, JsonElement value) {
    if (!pointer.isEmpty() && random.nextInt(overwriteOdds) == 0) {
      return random.nextBoolean() ? new Remove(pointer) : new Set(pointer, value(1));
    }
    if (value instanceof JsonObject object) {
      String key = key();
      String child = pointer + "/" + key;
      return object.has(key) ? within(child, object.get(key)) : new Set(child, value(1));
    }
    if (value instanceof JsonArray array) {
      int size = array.size();
      int index = random.nextInt(size + 1);
      if (index == size || random.nextInt(3) == 0) {
        return new Insert(pointer, index, value(2));
      }
      return random.nextBoolean()
          ? new Move(pointer, index, random.nextInt(size))
          : within(pointer + "/" + index, array.get(index));
    }
    if (Json.isString(value)) {
      int length = (int) value.getAsString().codePoints().count();
      int at = List.of(0, length, random.nextInt(length + 1)).get(random.nextInt(3));
      int delete = random.nextInt(4) == 0 ? random.nextInt(length - at + 1) : 0;
      return new Splice(pointer, at, delete, text(random.nextBoolean() ? 1 : random.nextInt(4)));
    }
    return Json.isNumber(value)
        ? new Increment(pointer, random.nextInt(9) - 3)
        : new Set(pointer, value(1));
  }

  private JsonElement value(int depth) {
    return switch (random.nextInt(depth > 2 ? 5 : 9)) {
      case 0 -> new JsonPrimitive("");
      case 1, 2 -> new JsonPrimitive(text(1 + random.nextInt(4)));
      case 3 -> new JsonPrimitive(random.nextInt(10));
      case 4 -> new JsonPrimitive(random.nextBoolean());
      case 5, 6 -> object(depth);
      default -> {
        JsonArray array = new JsonArray();
        for (int i = random.nextInt(4); i > 0; i--) {
          array.add(value(depth + 1));
        }
        yield array;
      }
    };
  }

  private String key() {
    return String.valueOf("abc".charAt(random.nextInt(3)));
  }

  private String text(int length) {
    List<String> letters = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      letters.add(Character.toString(letter.getAsInt()));
    }
    return String.join("", letters);
  }
}
