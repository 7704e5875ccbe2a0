package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.csv.CsvExport;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.lines.Exporter;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/** Every way to read the value of a space's only document, which has a table at {@code /rows}. */
final class Readers implements AutoCloseable {
  private final Core core;
  private final Hash space;
  private final Document document;
  private final Queries queries;

  Readers(Core core, Hash space, Document document) {
    this.core = core;
    this.space = space;
    this.document = document;
    queries = new Queries(core);
    queries.declare(space, Index.field("gauge", "/rows/*/gauge/t"));
    queries.declare(space, Index.text("words"));
  }

  /** For each reader, whether it marks the value as disputed, or refuses it as that. */
  Map<String, Boolean> marks() {
    Query search = Query.all().where(Filter.matches("words", document.name()));
    Map<String, Boolean> marks = new TreeMap<>();
    marks.put("query", queries.query(space, Query.all()).rows().get(0).hasConflicts());
    marks.put("search", queries.query(space, search).rows().get(0).hasConflicts());
    queries
        .countBy(space, "gauge", Filter.all())
        .forEach(group -> marks.put("count of " + group.value(), group.withConflicts() == 1));
    marks.put("feed", queries.updates(null, 1).documents().get(0).hasConflicts());
    marks.put("version", !document.versionAt(document.heads()).disputed().isEmpty());
    byte[] history = written(document::exportHistory);
    marks.put(
        "exported history",
        !new ExportReader(new ByteArrayInputStream(history), null).read().disputed().isEmpty());
    byte[] lines =
        written(
            out ->
                new Exporter(core, space, out).run(queries.eachName(space), List.of(), List.of()));
    marks.put("JSON Lines", new String(lines, UTF_8).contains("\"disputed\":[\"/rows"));
    marks.put("table as CSV", refuses(out -> CsvExport.table(core, document, "/rows", out)));
    marks.put(
        "query as CSV",
        refuses(out -> CsvExport.query(query -> queries.query(space, query), Query.all(), out)));
    return marks;
  }

  private static byte[] written(Consumer<OutputStream> export) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    export.accept(out);
    return out.toByteArray();
  }

  private static boolean refuses(Consumer<OutputStream> export) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      export.accept(out);
      return false;
    } catch (BlindrelayException e) {
      return out.size() == 0 && String.valueOf(e.getMessage()).contains("has a conflict");
    }
  }

  @Override
  public void close() {
    queries.close();
  }
}
