package org.blindrelay.client.csv;

import static java.util.stream.Collectors.joining;
import static org.blindrelay.format.FormatException.check;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.TooLargeException;

/** One file's rows with their keys, told apart from its titles, totals and notes. */
final class RowImport {
  private static final int ROWS_AT_ONCE = 256;
  private static final int MAX_TITLE_CHARACTERS = 64 << 10;
  private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?totals?:?");

  /** These may be a row's own key too, unless they are under another row. */
  private static final Pattern SUMMARY =
      Pattern.compile("(?i)(sum|count|average|avg|mean|median|min(imum)?|max(imum)?)[.:]?");

  /**
   * {@code isAtFoot} if it has only a key and is under all the other rows, or a summary's and is
   * under any.
   */
  record Row(String key, List<String> cells, boolean isAtFoot) {
    void checkMayBeAdded() {
      check(
          !isAtFoot,
          SUMMARY.matcher(key).matches()
              ? "it looks like a summary; remove it, or move it above the other rows"
              : "it has only one cell, so it may be a note; remove it, or fill in another");
    }
  }

  final Columns columns;
  final Keys keys;

  private final String key;
  private final Sheet sheet;
  private final int keyColumn;
  private final Predicate<String> isHeading;
  private final Predicate<String> isKeyHeading;

  /** The lines of the body that are not inside a quoted cell, and are not plainly rows. */
  private final BitSet mayBeHeaders = new BitSet();

  /** The columns that have a number such as 11,5 or 1.250.000. */
  private final BitSet pointsMayGroup = new BitSet();

  /** The {@link #shape} of the row that was read last, if its key is a number. */
  private String shapeAbove = "";

  private long firstFullLine = Long.MAX_VALUE;
  private long lastFullLine = Long.MAX_VALUE;

  /** The first that has as many cells as the header. */
  private long firstWholeLine = Long.MAX_VALUE;

  /** With no {@code fields} there is no form, and any heading is taken as it is. */
  RowImport(InputStream in, String key, List<Field> fields) {
    this.key = Sheet.tidy(key);
    Columns sought = new Columns(List.of(), ',', this.key, fields, pointsMayGroup);
    String text = Sheet.decode(in);
    check(text.indexOf('\0') < 0, "the file is not UTF-8 text; save it as \"CSV UTF-8\"");
    sheet =
        Sheet.find(text, cells -> sought.keyIn(cells) >= 0)
            .orElseThrow(
                () ->
                    new FormatException(
                        "the file has no header row with the key column '" + key + "'"));
    columns = readBy(fields);
    keyColumn = columns.keyIn(sheet.header());
    isHeading = columns.headings(column -> true);
    isKeyHeading = columns.headings(column -> column == keyColumn);
    keys = new Keys(columns.isKeyedByNumber());
    sheet.forEachRow(this::survey); // So a broken quotation refuses the whole file, too.
    String top = sheet.body().substring(0, Math.min(sheet.body().length(), MAX_TITLE_CHARACTERS));
    Sheet.find(
            top,
            mayBeHeaders::get,
            cells -> !cells.equals(sheet.header()) && columns.keyIn(cells) >= 0)
        // Another separator may only have cut a quoted cell apart.
        .filter(
            later ->
                later.separator() == sheet.separator()
                    || !String.join("", later.header()).contains("\""))
        .ifPresent(this::checkIsNoHeader);
    columns.checkAll();
  }

  Columns readBy(List<Field> fields) {
    return new Columns(sheet.header(), sheet.separator(), key, fields, pointsMayGroup);
  }

  private void survey(List<String> cells, long line) {
    checkIsNoLaterHeader(cells, line);
    String cell = keyCell(cells);
    String shape = Cells.decimal(cell) == null ? "" : shape(cells);
    mayBeHeaders.set(
        Math.toIntExact(line - sheet.firstLine()), shape.isEmpty() || !shape.equals(shapeAbove));
    shapeAbove = shape;
    IntStream.range(0, cells.size())
        .filter(i -> Cells.showsThatPointsMayGroup(cells.get(i)))
        .forEach(pointsMayGroup::set);
    keys.addGiven(Cells.withPoint(Cells.unguard(cell), sheet.separator()).replace('−', '-'));
    if (filled(cells) > 1
        && !cell.isEmpty()
        && !TOTAL.matcher(cell).matches()
        && !SUMMARY.matcher(cell).matches()) {
      firstFullLine = Math.min(firstFullLine, line);
      lastFullLine = line;
    }
    if (line < firstWholeLine && filled(cells) >= filled(sheet.header())) {
      firstWholeLine = line;
    }
  }

  /**
   * A title may have the key's heading in it, and so may a row. Neither must pass for the header.
   */
  private void checkIsNoHeader(Sheet later) {
    long second = sheet.firstLine() + later.firstLine() - 2;
    check(
        columns.keyIn(later.header()) != keyColumn
            && second > firstWholeLine
            && filled(later.header()) <= filled(sheet.header())
            && sheet.header().stream().noneMatch(heading -> heading.endsWith(":")),
        twoHeaders(second));
  }

  /** The rows under such a line may have their columns in another order. */
  private void checkIsNoLaterHeader(List<String> cells, long line) {
    if (cells.stream().anyMatch(isKeyHeading)) {
      long headings = cells.stream().filter(isHeading).distinct().count();
      check(headings < 2 && !isKeyHeading.test(keyCell(cells)), twoHeaders(line));
    }
  }

  private String twoHeaders(long second) {
    return ("line " + (sheet.firstLine() - 1) + " and line " + second + " both have '" + key + "'")
        + ", so either may be the header; remove the title, or rename the column";
  }

  /** Which cells are empty, numbers or text. */
  private static String shape(List<String> cells) {
    return cells.stream()
        .map(cell -> cell.isEmpty() ? " " : Cells.decimal(cell) == null ? "a" : "1")
        .collect(joining());
  }

  private static long filled(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isEmpty()).count();
  }

  String keyCell(List<String> cells) {
    return keyColumn < cells.size() ? cells.get(keyColumn) : "";
  }

  /**
   * Gives the action each row. If it refuses one, the others go on.
   *
   * @param together runs the actions of some rows, as in one transaction
   */
  void forEach(Executor together, Tally tally, Consumer<Row> action) {
    Map<String, Long> lineOfKey = new HashMap<>();
    List<Runnable> batch = new ArrayList<>();
    Runnable flush =
        () -> {
          together.execute(() -> batch.forEach(Runnable::run));
          batch.clear();
        };
    sheet.forEachRow(
        (cells, line) -> {
          batch.add(
              () -> {
                try {
                  action.accept(row(cells, line, lineOfKey));
                } catch (FormatException | WholeDocument.Untouched | TooLargeException e) {
                  tally.refuse(line, e.getMessage());
                }
              });
          if (batch.size() == ROWS_AT_ONCE) {
            flush.run();
          }
        });
    flush.run();
  }

  private Row row(List<String> cells, long line, Map<String, Long> lineOfKey) {
    check(!keyCell(cells).isEmpty(), "it has no key");
    check(cells.size() <= sheet.header().size(), Columns.NO_HEADING);
    String given = keys.textOr(keyCell(cells), columns.keyOf(keyCell(cells)));
    check(
        cells.size() > 1 || sheet.header().size() == 1,
        "it has only one cell, so it may be a note");
    check(
        !TOTAL.matcher(given).matches(),
        "it looks like a total; remove it, or give it another key");
    check(!given.matches("\\p{Pd}"), "its key is only a dash, so it may be a row of units");
    String stored = keys.resolve(given);
    Long first = lineOfKey.putIfAbsent(keys.identity(given), line);
    check(first == null, "line " + first + " has the same key; keep one");
    return new Row(
        stored, cells, line > (SUMMARY.matcher(given).matches() ? firstFullLine : lastFullLine));
  }
}
