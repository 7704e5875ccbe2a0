package org.blindrelay.client.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.blindrelay.client.Document;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Pointer;

/**
 * Writes rows as CSV. It reads them twice, first for their columns, and so keeps none. A cell has
 * no place for a conflict's mark, so it refuses what may be disputed.
 */
public final class CsvExport {
  /** Every cell is quoted, so that no other separator in a text can start a new one. */
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  /** Without it, Excel does not take the file for UTF-8. */
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /** As many as a spreadsheet has. */
  private static final int MAX_COLUMNS = 16_384;

  private interface Rows {
    void forEach(Consumer<Map<String, JsonElement>> action);
  }

  private CsvExport() {}

  public static void table(DocumentHost host, Document document, String pointer, OutputStream out) {
    Table table = host.transact(() -> undisputedTable(document, pointer));
    Set<String> headings = new LinkedHashSet<>();
    table.columns().forEach(column -> headings.add(column.key()));
    write(
        headings,
        action -> table.rows().forEach(row -> action.accept(cells(row.getAsJsonObject()))),
        out);
  }

  private static Table undisputedTable(Document document, String pointer) {
    JsonObject value = document.get("").get().getAsJsonObject();
    Table table = Table.at(value, pointer, document.form());
    if (table.columns().isEmpty() && !document.get(pointer).isPresent()) {
      throw new BlindrelayException("the document has no table at " + pointer);
    }
    for (String disputed : document.disputed()) {
      String place = disputed + "/";
      if (place.startsWith(pointer + "/") || (pointer + "/").startsWith(place)) {
        throw new BlindrelayException(
            "the table has a conflict, which CSV cannot mark; settle that first, at " + disputed);
      }
    }
    return table;
  }

  public static List<String> query(
      Function<Query, QueryResult> space, Query query, OutputStream out) {
    Set<String> warnings = new LinkedHashSet<>();
    Rows rows =
        action -> {
          String after = query.after();
          do {
            QueryResult page = space.apply(query.limit(Query.MAX_LIMIT).after(after));
            warnings.addAll(page.warnings());
            for (QueryResult.Row row : page.rows()) {
              if (row.hasConflicts()) {
                throw new BlindrelayException(
                    ("document '" + row.name() + "' has a conflict, which CSV cannot mark;")
                        + " settle that first, or leave out the documents that have one");
              }
              Map<String, JsonElement> cells = cells(row.value());
              cells.put(Index.NAME, new JsonPrimitive(row.name()));
              action.accept(cells);
            }
            after = page.next();
          } while (after != null);
        };
    write(new LinkedHashSet<>(List.of(Index.NAME)), rows, out);
    return new ArrayList<>(warnings);
  }

  private static void write(Set<String> headings, Rows rows, OutputStream out) {
    rows.forEach(
        row -> {
          headings.addAll(row.keySet());
          if (headings.size() > MAX_COLUMNS) {
            throw new BlindrelayException(
                "that would have over 16,384 columns; export JSON Lines instead");
          }
        });
    try {
      Writer text = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
      CSVPrinter printer = new CSVPrinter(text.append(BYTE_ORDER_MARK), FORMAT);
      printer.printRecord(headings.stream().map(Cells::guard).toArray());
      rows.forEach(row -> print(row, headings, printer));
      printer.flush();
    } catch (IOException | UncheckedIOException e) {
      throw new BlindrelayException("could not write the file: " + e, e);
    }
  }

  private static void print(
      Map<String, JsonElement> row, Set<String> headings, CSVPrinter printer) {
    if (!headings.containsAll(row.keySet())) {
      throw new BlindrelayException("a document gained a field during the export; run it again");
    }
    try {
      printer.printRecord(headings.stream().map(each -> Cells.write(row.get(each))).toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, JsonElement> cells(JsonObject row) {
    Map<String, JsonElement> cells = new LinkedHashMap<>();
    addCells(row, "", cells);
    return cells;
  }

  /** A field in a section is headed by its JSON Pointer, and any other by its key. */
  private static void addCells(JsonObject object, String pointer, Map<String, JsonElement> cells) {
    for (Map.Entry<String, JsonElement> entry : object.entrySet()) {
      String key = entry.getKey();
      if (entry.getValue() instanceof JsonObject section) {
        addCells(section, Pointer.child(pointer, key), cells);
      } else {
        boolean isPlain =
            pointer.isEmpty() && !key.isEmpty() && !key.startsWith("/") && !key.equals(Index.NAME);
        cells.put(isPlain ? key : Pointer.child(pointer, key), entry.getValue());
      }
    }
  }
}
