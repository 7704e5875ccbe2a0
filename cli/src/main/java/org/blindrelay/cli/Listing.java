package org.blindrelay.cli;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.stream.JsonWriter;
import java.io.Writer;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A report of any length, printed item by item. A short one comes out only at its end, by when the
 * device is closed and the next command in a pipe can open it.
 */
final class Listing {
  private static final int HELD_BACK_BYTES = 4 << 20;

  private final Gson gson = Report.gson();
  private final Writer out = Output.buffered(HELD_BACK_BYTES);
  private final JsonWriter json = new JsonWriter(out);
  private final boolean isJson;
  private final @Nullable String field;

  /** In JSON the items are an array: the whole report, or if it is named, its first field. */
  Listing(Report report, @Nullable String field) {
    this.isJson = report.json;
    this.field = field;
    json.setIndent("  ");
    if (isJson) {
      Output.write(() -> (field == null ? json : json.beginObject().name(field)).beginArray());
    }
  }

  void add(Object item, Supplier<String> line) {
    Output.write(
        () -> {
          if (isJson) {
            gson.getAdapter(Object.class).write(json, item);
          } else {
            out.append(line.get()).append('\n');
          }
        });
  }

  /** A line that is no item, and that JSON leaves out. */
  void addText(String line) {
    if (!isJson) {
      add(line, () -> line);
    }
  }

  /** Ends the report, with the fields that follow the array. */
  void end(JsonObject rest) {
    Output.write(
        () -> {
          if (isJson) {
            json.endArray();
            for (Map.Entry<String, JsonElement> entry : rest.entrySet()) {
              gson.toJson(entry.getValue(), json.name(entry.getKey()));
            }
            if (field != null) {
              json.endObject();
            }
            out.append('\n');
          }
          out.flush();
        });
  }
}
