package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.Index;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.client.documents.history.Differences;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** One file's rows, each of which updates the object that has its key. It keeps the tally. */
final class RowImport {
  private static final int MAX_QUOTED_CHARACTERS = 40;
  private static final int ROWS_AT_ONCE = 256;
  private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?totals?:?");

  /** {@code path} is empty for a column with no heading. */
  private record Column(String heading, List<String> path, @Nullable Field field) {}

  private final String key;
  private final Sheet sheet;
  private final List<Field> fields;
  private final List<Column> columns;
  private final int keyColumn;
  private final List<ImportResult.Problem> problems = new ArrayList<>();
  private final List<Difference> preview = new ArrayList<>();
  private final Map<String, Long> lineOfKey = new HashMap<>();
  private long added;
  private long changed;
  private long unchanged;
  private long refused;

  /** With no {@code fields} there is no form, and any heading is taken as it is. */
  RowImport(InputStream in, String key, List<Field> fields) {
    this.fields = fields;
    this.key = Sheet.tidy(key);
    List<String> keyPath = column(this.key).path;
    check(!keyPath.isEmpty(), "name the key column, whose cells tell the rows apart");
    String text = Sheet.decode(in);
    check(text.indexOf('\0') < 0, "the file is not UTF-8 text; save it as \"CSV UTF-8\"");
    sheet =
        Sheet.find(
                text, cells -> cells.stream().anyMatch(each -> column(each).path.equals(keyPath)))
            .orElseThrow(
                () ->
                    new FormatException(
                        "the file has no header row with the key column '" + key + "'"));
    columns = sheet.header().stream().map(this::column).collect(toList());
    keyColumn = columns.stream().map(Column::path).collect(toList()).indexOf(keyPath);
    Set<List<String>> seen = new HashSet<>();
    for (Column column : columns) {
      boolean isKnown =
          column.field != null
              || column.path.equals(keyPath)
              || column.heading.matches("id|\\$form|");
      check(
          isKnown || fields.isEmpty(),
          ("the form has no field for the column '" + column.heading + "', only ")
              + (fields.stream().map(Field::title).collect(toList()) + "; rename or remove it"));
      check(
          column.path.isEmpty() || seen.add(column.path),
          "two columns mean '" + column.heading + "'; keep one");
    }
    sheet.forEachRow((cells, line) -> {}); // So that a broken quotation refuses the whole file.
  }

  /** A heading is a field's key or title, or a JSON Pointer. */
  private Column column(String cell) {
    String heading = Cells.unguard(cell);
    boolean isPointer = heading.startsWith("/") && !heading.matches(".*~(?![01]).*");
    List<String> steps =
        isPointer ? Pointer.tokens(heading) : heading.isEmpty() ? List.of() : List.of(heading);
    List<String> path = new ArrayList<>();
    List<Field> candidates = fields;
    Field field = null;
    for (String step : steps) {
      field = named(step, candidates);
      path.add(field != null ? field.key() : step.equalsIgnoreCase(key) ? key : step);
      candidates = field != null && field.kind() == Kind.SECTION ? field.fields() : List.of();
    }
    return new Column(heading, path, field);
  }

  private static @Nullable Field named(String word, List<Field> fields) {
    List<Field> meant = fields.stream().filter(each -> each.key().equals(word)).collect(toList());
    if (meant.isEmpty()) {
      for (Field each : fields) {
        if (word.equalsIgnoreCase(each.key())
            || word.equalsIgnoreCase(each.title())
            || word.equalsIgnoreCase(each.title() + " (" + each.unit() + ")")) {
          meant.add(each);
        }
      }
    }
    return meant.size() == 1 ? meant.get(0) : null;
  }

  /** The key that a stored row has, as a cell would give it. */
  String keyOf(JsonObject row) {
    return comparable(at(row, columns.get(keyColumn).path));
  }

  private static String comparable(@Nullable JsonElement key) {
    return Cells.unguard(Sheet.tidy(Cells.write(key)));
  }

  /**
   * Gives the action each row's key and cells. If it refuses one, the others go on.
   *
   * @param together runs the actions of some rows, as in one transaction
   */
  void forEach(Executor together, BiConsumer<String, List<String>> action) {
    List<Runnable> batch = new ArrayList<>();
    Runnable flush =
        () -> {
          together.execute(() -> batch.forEach(Runnable::run));
          batch.clear();
        };
    sheet.forEachRow(
        (cells, line) -> {
          batch.add(() -> take(cells, line, action));
          if (batch.size() == ROWS_AT_ONCE) {
            flush.run();
          }
        });
    flush.run();
  }

  private void take(List<String> cells, long line, BiConsumer<String, List<String>> action) {
    try {
      check(keyColumn < cells.size() && !cells.get(keyColumn).isEmpty(), "it has no key");
      String key = comparable(value(columns.get(keyColumn), cells.get(keyColumn), null));
      check(cells.size() > 1 || columns.size() == 1, "it has only one cell, so it may be a note");
      check(
          !TOTAL.matcher(key).matches(),
          "it looks like a total; remove it, or give it another key");
      check(!key.matches("\\p{Pd}"), "its key is only a dash, so it may be a row of units");
      Long first = lineOfKey.putIfAbsent(key, line);
      check(first == null, "line " + first + " has the same key; keep one");
      action.accept(key, cells);
    } catch (FormatException | WholeDocument.Untouched e) {
      if (refused++ < ImportResult.MAX_PROBLEMS) {
        problems.add(new ImportResult.Problem(line, String.valueOf(e.getMessage())));
      }
    }
  }

  /** A copy of an object with a row's cells written in. An empty cell leaves its place alone. */
  JsonObject fill(JsonObject start, List<String> cells) {
    JsonObject row = start.deepCopy();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (cell.isEmpty()) {
        continue;
      }
      check(
          i < columns.size() && !columns.get(i).path.isEmpty(),
          "it has a cell under no heading; quote cells that hold the separator");
      Column column = columns.get(i);
      checkSpelling(start, column);
      JsonElement present = at(row, column.path);
      if (!column.heading.equals(Index.NAME) && !Sheet.tidy(Cells.write(present)).equals(cell)) {
        set(row, column, value(column, cell, present));
      }
    }
    return row;
  }

  /** With no form to go by, a heading in another case would make a second field. */
  private static void checkSpelling(JsonObject stored, Column column) {
    String name = column.path.get(0);
    if (column.field == null && !stored.has(name)) {
      for (String other : stored.keySet()) {
        check(
            !other.equalsIgnoreCase(name),
            "it is stored with '" + other + "', not '" + name + "'; rename the column");
      }
    }
  }

  private JsonElement value(Column column, String cell, @Nullable JsonElement present) {
    try {
      return column.field == null
          ? Cells.readUntyped(cell, present, sheet.separator())
          : Cells.read(cell, column.field, sheet.separator());
    } catch (FormatException e) {
      String start = cell.substring(0, Math.min(cell.length(), MAX_QUOTED_CHARACTERS));
      throw new FormatException(column.heading + " '" + start + "' " + e.getMessage(), e);
    }
  }

  private static void set(JsonObject row, Column column, JsonElement value) {
    JsonObject parent = row;
    String clash = column.heading + " would overwrite a list, a section or its value";
    for (String step : column.path.subList(0, column.path.size() - 1)) {
      JsonElement child = parent.asMap().computeIfAbsent(step, unused -> new JsonObject());
      check(child.isJsonObject(), clash);
      parent = child.getAsJsonObject();
    }
    JsonElement old = parent.asMap().put(column.path.get(column.path.size() - 1), value);
    check(old == null || old.isJsonPrimitive() || old.isJsonNull(), clash);
  }

  private static @Nullable JsonElement at(JsonObject row, List<String> path) {
    JsonElement found = row;
    for (String step : path) {
      found = found instanceof JsonObject object ? object.get(step) : null;
    }
    return found;
  }

  /** Counts a row that was taken. */
  void count(String key, @Nullable JsonObject before, JsonObject after) {
    List<Difference> found = new Differences().values(Pointer.child("", key), before, after).list();
    added += before == null ? 1 : 0;
    changed += before != null && !found.isEmpty() ? 1 : 0;
    unchanged += found.isEmpty() ? 1 : 0;
    preview.addAll(
        found.subList(0, Math.min(found.size(), CsvResult.MAX_PREVIEW - preview.size())));
  }

  CsvResult result() {
    return new CsvResult(added, changed, unchanged, refused, problems, preview);
  }
}
