package org.blindrelay.cli;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.blindrelay.client.Roster;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * A list of documents, one on each line, in columns with tabs between them: the space, the name,
 * and optionally the document's JSON. No column can hold a tab.
 */
final class DocumentList {
  private DocumentList() {}

  /** Gives each line's space and name, and throws at a line of any other form or space. */
  static void read(Path file, String space, BiConsumer<String, String> each) throws IOException {
    try (Input input = Input.open(file)) {
      long number = 0;
      for (String line = input.line(); line != null; line = input.line()) {
        number++;
        String text = line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
        if (text.isEmpty()) {
          continue;
        }
        String[] cells = text.split("\t", 4);
        String problem = text.contains("\r") ? "has a carriage return" : problem(cells, space);
        if (problem != null) {
          throw new Exit.UsageException(
              ("line " + number + " of " + input.name() + " " + problem + ". Nothing was done.")
                  + " Each line must be SPACE<tab>NAME, and may go on with <tab>JSON,"
                  + " as 'query --with-space' prints it.");
        }
        each.accept(cells[0], cells[1]);
      }
    }
  }

  private static @Nullable String problem(String[] cells, String space) {
    if (cells.length == 1 || cells[0].isEmpty() || (cells.length == 2 && isDocument(cells[1]))) {
      return "names no space";
    } else if (cells[1].isEmpty()) {
      return "names no document";
    } else if (cells.length == 2 && isCount(cells)) {
      return "may be from --count-by; if it does name a document, add <tab>{}";
    } else if (cells.length > 3) {
      return "has too many columns";
    } else if (cells.length == 3 && !isDocument(cells[2])) {
      return "has a last column that is not a document's JSON";
    } else if (!space.equals(Roster.EVERY_SPACE) && !space.equals(cells[0])) {
      return "is of the space " + Names.shown(cells[0]) + ", not " + Names.shown(space);
    }
    return null;
  }

  private static boolean isDocument(String cell) {
    JsonElement value = parsed(cell);
    return value != null && value.isJsonObject();
  }

  private static boolean isCount(String[] cells) {
    return cells[0].matches("[0-9]+") && parsed(cells[1]) != null;
  }

  private static @Nullable JsonElement parsed(String cell) {
    try {
      return Json.parse(cell);
    } catch (FormatException e) {
      return null;
    }
  }
}
