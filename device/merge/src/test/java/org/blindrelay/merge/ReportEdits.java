package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Random;
import java.util.function.IntSupplier;
import org.blindrelay.merge.RandomEdits.Edit;

/**
 * Draws what people do to one part of a report: a list of rows, or a text. They write whole words,
 * which differ in one letter and look like labels.
 */
final class ReportEdits {
  /** A word, with its space. */
  private static final int WORD_LENGTH = 4;

  private final IntSupplier letter;
  private final boolean isText;
  private final String rowKey;
  private final int rowsInUse;

  ReportEdits(Random random, IntSupplier letter) {
    this.letter = letter;
    this.isText = random.nextInt(3) == 0;
    this.rowKey = random.nextBoolean() ? "id" : "k";
    this.rowsInUse = random.nextBoolean() ? 1 : 3;
  }

  Edit start() {
    if (isText) {
      return new RandomEdits.Set("/a", new JsonPrimitive(word() + word()));
    }
    JsonArray rows = new JsonArray();
    rows.add(row());
    rows.add(row());
    return new RandomEdits.Set("/a", rows);
  }

  Edit next(JsonObject report, Random random) {
    JsonElement part = report.get("a");
    if (part == null || random.nextInt(30) == 0) {
      return part == null || isText ? start() : new RandomEdits.Remove("/a");
    }
    if (isText) {
      return inText("/a", part, 8, random);
    }
    JsonArray rows = part.getAsJsonArray();
    if (rows.isEmpty() || random.nextInt(8) == 0) {
      return new RandomEdits.Insert("/a", random.nextInt(rows.size() + 1), row());
    }
    int row = anyRow(rows, random);
    String member = anyMember(random);
    return switch (random.nextInt(10)) {
      case 0, 1 -> new RandomEdits.Remove("/a/" + row);
      case 2 -> new RandomEdits.Move("/a", row, random.nextInt(rows.size()));
      default ->
          inText(
              "/a/" + row + "/" + member, rows.get(row).getAsJsonObject().get(member), 3, random);
    };
  }

  /** An edit for a save of the whole report, which it makes in that copy. Null without rows. */
  RandomEdits.Set change(JsonObject report, Random random) {
    if (!(report.get("a") instanceof JsonArray rows) || rows.isEmpty()) {
      return null;
    }
    int row = anyRow(rows, random);
    String member = anyMember(random);
    JsonPrimitive word = new JsonPrimitive(word().trim());
    rows.get(row).getAsJsonObject().add(member, word);
    return new RandomEdits.Set("/a/" + row + "/" + member, word);
  }

  private Edit inText(String pointer, JsonElement text, int overwriteOdds, Random random) {
    if (text == null || random.nextInt(overwriteOdds) == 0) {
      return new RandomEdits.Set(pointer, new JsonPrimitive(word()));
    }
    int words = text.getAsString().length() / WORD_LENGTH;
    return words > 0 && random.nextInt(3) == 0
        ? new RandomEdits.Splice(pointer, WORD_LENGTH * random.nextInt(words), WORD_LENGTH, "")
        : new RandomEdits.Splice(pointer, WORD_LENGTH * random.nextInt(words + 1), 0, word());
  }

  private int anyRow(JsonArray rows, Random random) {
    return random.nextInt(Math.min(rows.size(), rowsInUse));
  }

  private static String anyMember(Random random) {
    return random.nextInt(3) == 0 ? "b" : "a";
  }

  private JsonObject row() {
    JsonObject row = new JsonObject();
    row.addProperty(rowKey, word().trim());
    row.addProperty("a", word().trim());
    return row;
  }

  private String word() {
    return Character.toString(letter.getAsInt()) + "1x ";
  }
}
