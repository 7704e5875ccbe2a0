package org.blindrelay.cli;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import org.blindrelay.format.FixedBytes;
import picocli.CommandLine.Option;

/** The {@code --json} option, as a mixin for commands that report something. */
final class Report {
  private static final JsonSerializer<Object> AS_TEXT =
      (value, type, context) -> new JsonPrimitive(value.toString());
  private static final JsonSerializer<Enum<?>> IN_LOWER_CASE =
      (value, type, context) -> new JsonPrimitive(Output.word(value));

  @Option(names = "--json", description = "Report as JSON.")
  boolean json;

  /**
   * Prints the value as JSON, or else the lines.
   *
   * @param value a Gson tree, or records and collections, whose camelCase becomes snake_case
   */
  void print(Object value, List<String> lines) {
    if (!json) {
      Output.print(lines);
      return;
    }
    Gson gson = gson();
    Writer out = Output.buffered(Output.SHORT_BYTES);
    Output.write(
        () -> {
          gson.getAdapter(Object.class).write(gson.newJsonWriter(out), value);
          out.append('\n').flush();
        });
  }

  void print(Object value, String text) {
    print(value, List.of(text));
  }

  static String toJson(Object value) {
    return gson().toJson(value);
  }

  static JsonObject toTree(Record value) {
    return gson().toJsonTree(value).getAsJsonObject();
  }

  static Gson gson() {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .registerTypeHierarchyAdapter(FixedBytes.class, AS_TEXT)
        .registerTypeAdapter(Instant.class, AS_TEXT)
        .registerTypeHierarchyAdapter(Enum.class, IN_LOWER_CASE)
        .setPrettyPrinting()
        .disableHtmlEscaping()
        .serializeNulls()
        .create();
  }
}
