package org.blindrelay.cli;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Space;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * A list of documents, one on each line, in columns with tabs between them: the space, the name,
 * and, if a command chose the document, its JSON and heads. No column can hold a tab. A command
 * also marks the end of its list.
 */
final class DocumentList {
  static final String END = "end of list";

  private static final Pattern HEAD = Pattern.compile("[0-9a-f]{64}");

  /** The heads are those of the version by which the document was chosen. */
  record Line(String space, String name, @Nullable List<Hash> heads) {}

  private DocumentList() {}

  /** The line of a document, which must not have changed since it showed this value. */
  static String line(Space space, String name, JsonElement value) {
    String heads = space.document(name).heads().stream().map(Hash::toString).collect(joining(","));
    return String.join("\t", space.name(), name, Json.print(value), heads);
  }

  /** The warning that goes with such a line if the document has conflicts, for want of a column. */
  static String disputed(String space, String name) {
    return "'" + name + "' in " + space + " has conflicts, so its value may be disputed";
  }

  /**
   * Gives each line, and throws at a line of any other form or space, or if the list is cut off.
   */
  static void read(Path file, String space, Consumer<Line> each) throws IOException {
    try (Input input = Input.open(file)) {
      long number = 0;
      boolean awaitsEnd = false;
      for (String line = input.line(); line != null; line = input.line()) {
        number++;
        String text = line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
        text = number == 1 && text.startsWith("\uFEFF") ? text.substring(1) : text;
        boolean isEnd = text.stripTrailing().equals(END);
        if (isEnd || text.isBlank()) {
          awaitsEnd &= !isEnd;
          continue;
        }
        String[] cells = text.split("\t", 5);
        String problem = text.contains("\r") ? "has a carriage return" : problem(cells, space);
        if (problem == null && !input.lineEnded()) {
          problem = "has no line end, so it may be cut off";
        }
        if (problem != null) {
          throw new Exit.UsageException(
              ("line " + number + " of " + input.name() + " " + problem + ". Nothing was done.")
                  + " Each line must be SPACE<tab>NAME, or as 'query --with-space' prints it.");
        }
        List<Hash> heads = cells.length == 2 ? null : heads(cells[3]).map(Hash::fromHex).toList();
        awaitsEnd |= heads != null;
        each.accept(new Line(cells[0], cells[1], heads));
      }
      if (awaitsEnd) {
        throw new Exit.UsageException(
            input.name()
                + " lacks its last line, '"
                + END
                + "', so it is cut off. Nothing was done.");
      }
    }
  }

  private static @Nullable String problem(String[] cells, String space) {
    if (cells.length == 1 || cells[0].isEmpty() || (cells.length == 2 && isDocument(cells[1]))) {
      return "names no space";
    } else if (cells[1].isEmpty()) {
      return "names no document";
    } else if (cells.length == 2 && isCount(cells)) {
      return "may be from --count-by; if it does name a document, give that as an argument";
    } else if (cells.length > 4) {
      return "has too many columns";
    } else if (cells.length == 3
        || (cells.length == 4 && !heads(cells[3]).allMatch(HEAD.asMatchPredicate()))) {
      return "does not end with the document's heads";
    } else if (!space.equals(Roster.EVERY_SPACE) && !space.equals(cells[0])) {
      return "is of the space " + Names.shown(cells[0]) + ", not " + Names.shown(space);
    }
    return null;
  }

  private static Stream<String> heads(String cell) {
    return Stream.of(cell.split(",", -1));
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
