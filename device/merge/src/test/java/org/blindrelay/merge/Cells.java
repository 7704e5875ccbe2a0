package org.blindrelay.merge;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A report of a {@link FigureStory}, cut into cells: each field, row and sentence is one. A
 * sentence is known by its first word, which no edit changes. A cell has no value, or one, or is
 * doubled.
 */
final class Cells {
  /** It does not use the product's rule: every sentence here starts with S. */
  static final Pattern SENTENCE = Pattern.compile("\\S(?:[^.]|\\.(?!\\s+S|\\s*$))*+\\.?");

  private static final Pattern LABEL = Pattern.compile("^S[a-z]+");

  private final Map<String, List<String>> values = new TreeMap<>();

  /** Rows are known by this member. */
  Cells(JsonObject report, String rowKey) {
    addMembers(report, "");
    for (JsonElement row : report.getAsJsonArray("tanks")) {
      String name = "/tanks/" + row.getAsJsonObject().get(rowKey);
      add(name, "row");
      addMembers(row.getAsJsonObject(), name);
    }
    values.values().forEach(Collections::sort);
  }

  /** Whether it holds what a merge left of sentences, without their first words. */
  static boolean isFragment(String name) {
    return name.endsWith("?");
  }

  Set<String> names() {
    return values.keySet();
  }

  List<String> get(String name) {
    return values.getOrDefault(name, List.of());
  }

  /** Whether a merge has run this sentence into another of its note, where it can still be read. */
  boolean embeds(String name, String sentence) {
    String note = Pointer.parent(name);
    return note.endsWith("/note")
        && names().stream()
            .filter(other -> other.startsWith(note))
            .flatMap(other -> get(other).stream())
            .anyMatch(text -> text.contains(sentence) && !text.equals(sentence));
  }

  private void addMembers(JsonObject object, String at) {
    if (object.has("mm")) {
      add(at + "/mm", object.get("mm").toString());
    }
    Matcher sentences =
        SENTENCE.matcher(object.has("note") ? object.get("note").getAsString() : "");
    while (sentences.find()) {
      Matcher label = LABEL.matcher(sentences.group());
      add(at + "/note/" + (label.find() ? label.group() : "?"), sentences.group().strip());
    }
  }

  private void add(String name, String value) {
    values.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
  }
}
