package org.blindrelay.cli;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --json} option, as a mixin for commands that report something. */
final class Report {
  @Option(names = "--json", description = "Report as JSON.")
  boolean json;

  /**
   * Prints the value as JSON, or else the lines.
   *
   * @param value a Gson tree, or records and collections, whose camelCase becomes snake_case
   */
  void print(Object value, List<String> lines) {
    Output.print(json ? List.of(toJson(value)) : lines);
  }

  void print(Object value, String text) {
    print(value, List.of(text));
  }

  static String toJson(Object value) {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .setPrettyPrinting()
        .disableHtmlEscaping()
        .serializeNulls()
        .create()
        .toJson(value);
  }
}
