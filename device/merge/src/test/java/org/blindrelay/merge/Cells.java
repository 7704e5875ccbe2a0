package org.blindrelay.merge;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
  /**
   * It does not use the product's rule. Only a label has an S, and only a unit ends in "m.", so a
   * sentence reads the same whatever a merge has put beside it. All else is a fragment.
   */
  private static final Pattern PIECE =
      Pattern.compile("(?:(S[a-z]+)|\\S)[^S]*?(?:(?<=m)\\.|(?=S)|$)");

  private final Map<String, List<String>> values = new TreeMap<>();
  private final Set<List<String>> spaced = new HashSet<>();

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

  /** Whether a merge made it: a sentence's remains without its first word, or a missing space. */
  static boolean isFragment(String name) {
    return name.endsWith("?");
  }

  /** The cell of the row that it is, or is in. */
  static String rowOf(String name) {
    return name.replaceFirst("/(mm|note).*", "");
  }

  Set<String> names() {
    return values.keySet();
  }

  List<String> get(String name) {
    return values.getOrDefault(name, List.of());
  }

  /** Whether it has this sentence, but only with no space between that and a neighbour. */
  boolean runsOn(String name, String value) {
    return name.contains("/note/")
        && get(name).contains(value)
        && !spaced.contains(List.of(name, value));
  }

  private void addMembers(JsonObject object, String at) {
    if (object.has("mm")) {
      add(at + "/mm", object.get("mm").toString());
    }
    String note = object.has("note") ? object.get("note").getAsString() : "";
    for (Matcher piece = PIECE.matcher(note); piece.find(); ) {
      String text = piece.group().strip();
      String label = piece.group(1);
      String name = Pointer.child(at + "/note", label == null ? text + "?" : label);
      add(name, text);
      boolean followsSpace = isSpace(note, piece.start() - 1);
      if (label == null || (followsSpace && isSpace(note, piece.start() + text.length()))) {
        spaced.add(List.of(name, text));
      } else if (!followsSpace) {
        add(at + "/note/before " + label + "?", "no space");
      }
    }
  }

  private static boolean isSpace(String note, int index) {
    return index < 0 || index == note.length() || Character.isWhitespace(note.charAt(index));
  }

  private void add(String name, String value) {
    values.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
  }
}
