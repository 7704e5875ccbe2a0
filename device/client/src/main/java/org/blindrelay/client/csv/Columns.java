package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.Index;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** A file's header as one form understands it. It reads a row's cells into an object. */
final class Columns {
  static final String ID = "id";
  static final String NO_HEADING =
      "it has a cell under no heading; quote cells that hold the separator";

  private static final int MAX_QUOTED_CHARACTERS = 40;
  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");

  /** {@code path} is empty for a column with no heading. */
  private record Column(int index, String heading, List<String> path, @Nullable Field field) {}

  private final String key;
  private final List<Field> fields;
  private final List<Column> columns;
  private final char separator;
  private final Column keyColumn;

  /** The columns in which a point may separate thousands. */
  private final BitSet pointsMayGroup;

  /** With no {@code fields} there is no form, and any heading is taken as it is. */
  Columns(
      List<String> header, char separator, String key, List<Field> fields, BitSet pointsMayGroup) {
    this.pointsMayGroup = pointsMayGroup;
    this.key = key;
    this.fields = fields;
    this.separator = separator;
    columns =
        IntStream.range(0, header.size()).mapToObj(i -> column(i, header.get(i))).collect(toList());
    Column named = column(0, key);
    keyColumn =
        columns.stream().filter(each -> each.path.equals(named.path)).findFirst().orElse(named);
    check(!keyColumn.path.isEmpty(), "name the key column, whose cells tell the rows apart");
  }

  private Columns(Columns whole) {
    pointsMayGroup = whole.pointsMayGroup;
    key = whole.key;
    separator = whole.separator;
    keyColumn = whole.keyColumn;
    fields = List.of();
    columns = List.of();
  }

  /** A heading is a field's key or title, or a JSON Pointer. */
  private Column column(int index, String cell) {
    String heading = Cells.unguard(cell);
    boolean isPointer = heading.startsWith("/") && !heading.matches(".*~(?![01]).*");
    List<String> steps =
        isPointer ? Pointer.tokens(heading) : heading.isEmpty() ? List.of() : stepsTo(heading);
    List<String> path = new ArrayList<>();
    List<Field> candidates = fields;
    Field field = null;
    for (String step : steps) {
      field = named(step, candidates);
      path.add(field != null ? field.key() : readsAs(step, key) ? key : step);
      candidates = field != null && field.kind() == Kind.SECTION ? field.fields() : List.of();
    }
    return new Column(index, heading, path, field);
  }

  /** A word that names no field at the top may name one field in the sections. */
  private List<String> stepsTo(String word) {
    List<List<String>> found = new ArrayList<>();
    if (named(word, fields) == null && !readsAs(word, key) && !word.equals(ID)) {
      search(word, fields, List.of(), found);
    }
    return found.size() == 1 ? found.get(0) : List.of(word);
  }

  private static void search(
      String word, List<Field> fields, List<String> path, List<List<String>> found) {
    for (Field field : fields) {
      List<String> below = new ArrayList<>(path);
      below.add(field.key());
      if (field.kind() == Kind.SECTION) {
        search(word, field.fields(), below, found);
      } else if (named(word, List.of(field)) != null) {
        found.add(below);
      }
    }
  }

  private static @Nullable Field named(String word, List<Field> fields) {
    List<Field> meant = fields.stream().filter(each -> each.key().equals(word)).collect(toList());
    if (meant.isEmpty()) {
      for (Field each : fields) {
        if (readsAs(word, each.key())
            || readsAs(word, each.title())
            || readsAs(word, titleWithUnit(each))) {
          meant.add(each);
        }
      }
    }
    return meant.size() == 1 ? meant.get(0) : null;
  }

  /** In any case, and with a line break in place of a space. */
  private static boolean readsAs(String heading, String name) {
    return heading.equalsIgnoreCase(name) || onOneLine(heading).equalsIgnoreCase(name);
  }

  /** Where a line has the key's heading, or -1. */
  int keyIn(List<String> line) {
    return IntStream.range(0, line.size())
        .filter(i -> column(i, line.get(i)).path.equals(keyColumn.path))
        .findFirst()
        .orElse(-1);
  }

  /** Tells, without a search of the form, whether a cell would head one of these columns. */
  Predicate<String> headings(IntPredicate which) {
    Set<String> all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Column each : columns) {
      if (which.test(each.index) && !each.path.isEmpty()) {
        spellings(each)
            .filter(word -> column(each.index, word).path.equals(each.path))
            .forEach(word -> all.add(onOneLine(word)));
      }
    }
    return cell -> all.contains(onOneLine(Cells.unguard(cell)));
  }

  private static Stream<String> spellings(Column column) {
    Field field = column.field;
    return Stream.concat(
        Stream.of(column.heading, column.path.stream().reduce("", Pointer::child)),
        field == null
            ? Stream.empty()
            : Stream.of(field.key(), field.title(), titleWithUnit(field)));
  }

  private static String titleWithUnit(Field field) {
    return field.title() + " (" + field.unit() + ")";
  }

  private static String onOneLine(String heading) {
    return WHITE_SPACE.matcher(heading).replaceAll(" ");
  }

  /** Enough for {@link #keyOf}, without the rest of the form. */
  Columns ofKeyAlone() {
    return new Columns(this);
  }

  boolean isKeyedById() {
    return keyColumn.path.equals(List.of(ID));
  }

  /** Whether there is a form, and the key is none of its fields. */
  boolean isKeyOutsideForm() {
    return keyColumn.field == null && !fields.isEmpty();
  }

  boolean isKeyInternal() {
    List<Field> candidates = fields;
    for (String step : keyColumn.path) {
      Field field = named(step, candidates);
      if (field == null || field.marks().internal()) {
        return field != null;
      }
      candidates = field.fields();
    }
    return false;
  }

  boolean isKeyedByNumber() {
    return keyColumn.field != null && keyColumn.field.kind() == Kind.NUMBER;
  }

  /** Throws unless each column has a place of its own. */
  void checkAll() {
    Set<List<String>> seen = new HashSet<>();
    columns.forEach(column -> checkPlace(column, seen));
  }

  private void checkPlace(Column column, Set<List<String>> seen) {
    if (column.field == null
        && !fields.isEmpty()
        && !column.path.equals(keyColumn.path)
        && !List.of(ID, Form.KEY, Form.SOURCE_KEY, Index.NAME, "").contains(column.heading)) {
      throw new FormatException(
          ("the form has no field for the column '" + column.heading + "', only ")
              + (fields.stream().map(Field::title).collect(toList()) + "; rename or remove it"));
    }
    check(
        column.path.isEmpty() || seen.add(column.path),
        "two columns mean '" + column.heading + "'; keep one");
  }

  /** Whether each column is the same field in both, with the same unit and choices. */
  boolean meanTheSameAs(Columns other) {
    return columns.equals(other.columns);
  }

  /** The key that a stored row has, as a cell would give it. */
  String keyOf(JsonObject row) {
    return comparable(at(row, keyColumn.path));
  }

  String keyOf(String cell) {
    return comparable(value(keyColumn, cell, null));
  }

  private static String comparable(@Nullable JsonElement key) {
    return Cells.unguard(Sheet.tidy(Cells.write(key)));
  }

  /** A row's cell for a member that is in no section. It is empty if there is none. */
  String cell(List<String> cells, String member) {
    for (int i = 0; i < Math.min(cells.size(), columns.size()); i++) {
      if (columns.get(i).path.equals(List.of(member))) {
        return cells.get(i);
      }
    }
    return "";
  }

  /**
   * A copy of an object with a row's cells written in. An empty cell leaves its place alone.
   *
   * @param fixed the members that no cell may change
   * @param writesKey whether the key's cell is written too
   */
  JsonObject fill(JsonObject start, List<String> cells, Set<String> fixed, boolean writesKey) {
    JsonObject row = start.deepCopy();
    Set<List<String>> written = new HashSet<>();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (cell.isEmpty()) {
        continue;
      }
      check(i < columns.size() && !columns.get(i).path.isEmpty(), NO_HEADING);
      Column column = columns.get(i);
      if (!writesKey && column.equals(keyColumn)) {
        continue;
      }
      checkSpelling(start, column);
      JsonElement present = at(row, column.path);
      if (!column.heading.equals(Index.NAME)
          && !fixed.contains(column.path.get(0))
          && !Sheet.tidy(Cells.write(present)).equals(cell)) {
        checkPlace(column, written);
        JsonElement value = value(column, cell, present);
        if (present == null || !Json.equal(present, value)) {
          set(row, column, value);
        }
      }
    }
    return row;
  }

  /** Gives the reader an object's values that no form has given a type, with their headings. */
  void forEachUntyped(JsonObject row, BiConsumer<String, JsonPrimitive> reader) {
    for (Column column : columns) {
      if (column.field == null
          && !column.path.equals(keyColumn.path)
          && !column.heading.equals(ID)
          && at(row, column.path) instanceof JsonPrimitive value) {
        reader.accept(column.heading, value);
      }
    }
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
      // Dates and times are read by value.
      if (column.field == null || !List.of(Kind.DATE, Kind.TIME).contains(column.field.kind())) {
        Respellings.check(Cells.withPoint(cell, separator), present);
      }
      JsonElement value =
          column.field == null
              ? Cells.readUntyped(cell, present, separator, column.path.equals(keyColumn.path))
              : Cells.read(cell, column.field, separator);
      if (Json.isNumber(value) && pointsMayGroup.get(column.index)) {
        Cells.checkHasOneMeaning(cell);
      }
      return value;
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
}
