package org.blindrelay.chaos.load;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Collection;
import org.blindrelay.client.Document;

/**
 * What the logbook's writers write. Its whole value follows from how many entries each has made, so
 * a reading can be judged with no record of the changes.
 */
final class LogbookEntries {
  private static final int CELLS = 100;
  private static final int TRAIL_LENGTH = 200;

  private LogbookEntries() {}

  static void open(Document logbook) {
    logbook.edit(tx -> tx.set("/total", new JsonPrimitive(0)));
  }

  /** Makes a writer's entry of that number, from 1, as one change. */
  static void write(Document logbook, String writer, int number) {
    String page = "/" + writer;
    logbook.edit(
        tx -> {
          tx.increment("/total", 1);
          tx.set(page + "/count", new JsonPrimitive(number));
          tx.set(page + "/cells/" + number % CELLS, new JsonPrimitive(number));
          if (number == 1) {
            tx.set(page + "/trail", "");
          }
          tx.splice(page + "/trail", Math.min(number - 1, TRAIL_LENGTH), 0, letter(number));
          if (number > TRAIL_LENGTH) {
            tx.splice(page + "/trail", 0, 1, "");
          }
        });
  }

  static int count(JsonObject value, String writer) {
    return value.has(writer) ? value.getAsJsonObject(writer).get("count").getAsInt() : 0;
  }

  /** Whether a value is exactly what the entries that it counts would make. */
  static boolean isSound(JsonObject value, Collection<String> writers) {
    JsonObject expected = new JsonObject();
    int total = 0;
    for (String writer : writers) {
      int count = count(value, writer);
      total += count;
      if (count > 0) {
        expected.add(writer, page(count));
      }
    }
    expected.addProperty("total", total);
    return expected.equals(value);
  }

  private static JsonObject page(int count) {
    JsonObject cells = new JsonObject();
    StringBuilder trail = new StringBuilder();
    for (int number = Math.max(1, count - TRAIL_LENGTH + 1); number <= count; number++) {
      cells.addProperty(String.valueOf(number % CELLS), number);
      trail.append(letter(number));
    }
    JsonObject page = new JsonObject();
    page.addProperty("count", count);
    page.add("cells", cells);
    page.addProperty("trail", trail.toString());
    return page;
  }

  private static String letter(int number) {
    return String.valueOf((char) ('a' + number % 26));
  }
}
