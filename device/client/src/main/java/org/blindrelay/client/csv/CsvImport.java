package org.blindrelay.client.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Form;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.Pieces;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Writes a file's rows into a table, or into documents. */
public record CsvImport(DocumentHost host, Hash space, InputStream in, CsvOptions options) {
  private static final int AMBIGUOUS = -1;

  /** All good rows are written as one edit. */
  public CsvResult intoTable(String name, String pointer) {
    WholeDocument document = new WholeDocument(host, space, name);
    JsonObject value = document.value();
    if (value == null) {
      throw new BlindrelayException("this device has no document '" + name + "'; create it first");
    }
    Table table =
        Table.at(value, pointer, new StoredForms(host.documents(), host, space).of(value));
    RowImport file = new RowImport(in, options.key(), table.columns());
    JsonArray rows = table.rows();
    Map<String, Integer> places = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      places.merge(file.keyOf(rows.get(i).getAsJsonObject()), i, (one, other) -> AMBIGUOUS);
    }
    file.forEach(
        Runnable::run,
        (key, cells) -> {
          Integer place = places.get(key);
          check(place == null || place != AMBIGUOUS, "the table has several rows with its key");
          JsonObject before = place == null ? null : rows.get(place).getAsJsonObject();
          JsonObject after = file.fill(before == null ? new JsonObject() : before, cells);
          file.count(key, before, after);
          if (place == null) {
            rows.add(withId(after, key));
          } else {
            rows.set(place, after);
          }
        });
    CsvResult result = file.result();
    if (result.added() + result.changed() > 0) {
      write(document, value);
    }
    return result;
  }

  /** It follows from the key, so a row that two devices import apart is found to be there twice. */
  private static JsonObject withId(JsonObject row, String key) {
    JsonObject copy = new JsonObject();
    copy.addProperty("id", new Encoder().string(key).hash().brief());
    copy.asMap().putAll(row.asMap());
    return copy;
  }

  /** Each good row is written as an edit of its own. */
  public CsvResult asDocuments(@Nullable Form form) {
    RowImport file = new RowImport(in, options.key(), form == null ? List.of() : form.fields());
    JsonObject blank = new JsonObject();
    if (form != null) {
      blank.addProperty(Form.KEY, form.id());
    }
    file.forEach(
        host::run,
        (name, cells) -> {
          WholeDocument document = new WholeDocument(host, space, name);
          JsonObject before = document.value();
          check(
              before != null || !document.wasWritten(),
              "its document was deleted; restore it first");
          JsonObject after = file.fill(before == null ? blank : before, cells);
          if (before == null || !Json.equal(before, after)) {
            write(document, after);
          }
          file.count(name, before, after);
        });
    return file.result();
  }

  private void write(WholeDocument document, JsonObject value) {
    document.checkHasHistory();
    Json.checkStructure(value);
    if (!options.checkOnly()) {
      var edits = Pieces.of(value, Json.print(value).getBytes(UTF_8).length, document);
      host.run(() -> document.write(edits));
    }
  }
}
