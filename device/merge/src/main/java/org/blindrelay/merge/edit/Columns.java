package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.text.Words;
import org.jspecify.annotations.Nullable;

/** Works out which fields tell a list's rows apart, from the list before and after a change. */
final class Columns {
  /** Rows are told apart by this many columns at most, so that wide rows cost no more. */
  private static final int MAX_USED = 8;

  /** A key that kept this many values is no accident, and outweighs a label that changed. */
  private static final int MIN_PROOF = 4;

  private static final Pattern NAMING_KEY =
      Pattern.compile(".*(/(id|key|name|no|number|uuid)|_id|Id)", Pattern.DOTALL);

  /** A printed string such as "F12" or "Tank 3". */
  private static final Pattern LABEL = Pattern.compile("\"\\p{L}{1,12}[ _-]?[0-9][^ ]{0,24}\"");

  /** One field, across all rows. */
  static final class Column {
    final String name;

    /** For each value, whether the old list has it (1), the new one (2), or both. */
    private final Map<String, Integer> values = new HashMap<>();

    private int cells;
    private int kept;
    private boolean distinct = true;
    private boolean strings = true;
    private boolean labels = true;

    private Column(String name) {
      this.name = name;
    }

    private void add(String value, int side) {
      int sides = values.getOrDefault(value, 0);
      values.put(value, sides | side);
      cells++;
      distinct &= (sides & side) == 0 && !value.equals("true") && !value.equals("false");
      kept += sides != 0 && (sides & side) == 0 ? 1 : 0;
      strings &= value.startsWith("\"");
      labels = labels && LABEL.matcher(value).matches();
    }
  }

  /** Names first, then the column that kept the most different values, then strings. */
  private static final Comparator<Column> RANK =
      Comparator.<Column, Boolean>comparing(column -> !(column.labels && column.distinct))
          .thenComparingInt(column -> -column.kept * (column.labels ? 3 : 1))
          .thenComparing(column -> !column.strings);

  /** The most telling first. */
  final List<Column> ranked;

  /** Those that most rows have, and no two rows of a list share a value of. */
  final List<Column> keys = new ArrayList<>();

  private final List<Column> labels = new ArrayList<>();

  Columns(List<Row> before, List<Row> after) {
    Map<String, Column> byName = new HashMap<>();
    for (int side = 1; side <= 2; side++) {
      for (Row row : side == 1 ? before : after) {
        for (Map.Entry<String, String> field : row.fields.entrySet()) {
          byName.computeIfAbsent(field.getKey(), Column::new).add(field.getValue(), side);
        }
      }
    }
    List<Column> all = new ArrayList<>(byName.values());
    for (Column column : all) {
      column.labels |= NAMING_KEY.matcher(column.name).matches();
      column.distinct &= 2 * column.cells > before.size() + after.size();
    }
    all.sort(RANK.thenComparing(column -> column.name));
    ranked = all.subList(0, Math.min(all.size(), MAX_USED));
    all.stream().filter(column -> column.distinct).limit(MAX_USED).forEach(keys::add);
    all.stream().filter(column -> column.labels).limit(MAX_USED).forEach(labels::add);
  }

  /** All that names the row, or null if nothing does. */
  @Nullable String labelsOf(Row row) {
    List<@Nullable String> values = new ArrayList<>();
    labels.forEach(label -> values.add(row.fields.get(label.name)));
    return values.stream().allMatch(Objects::isNull) ? null : values.toString();
  }

  /** Whether every row has labels, and no two the same. */
  boolean areLabelled(List<Row> rows) {
    return rows.stream().map(this::labelsOf).filter(Objects::nonNull).distinct().count()
        == rows.size();
  }

  static boolean areTied(Column a, Column b) {
    return RANK.compare(a, b) == 0;
  }

  /** Whether nothing says that these are two different rows. */
  boolean mayBeSame(Row old, Row wanted) {
    if (old.isScalar || wanted.isScalar || old.fields.isEmpty() || wanted.fields.isEmpty()) {
      return old.isScalar == wanted.isScalar;
    }
    Column differing = null;
    for (Column key : keys) {
      String had = old.fields.get(key.name);
      String has = wanted.fields.get(key.name);
      if (had == null || has == null) {
        continue;
      }
      if (!had.equals(has) && (key.labels || !isReworded(had, has))) {
        differing = differing == null ? key : differing;
      } else if (differing == null
          || areTied(differing, key)
          || (differing.labels ? key.labels : key.strings)) {
        return agreeInLabels(old, wanted)
            || (key.kept >= MIN_PROOF && (key.labels || differing == null));
      }
    }
    if (ranked.size() == 1) {
      return !ranked.get(0).labels && (differing == null || !differing.strings);
    }
    return differing == null && agreeInLabels(old, wanted) && old.agreesInHalf(wanted);
  }

  /** Whether a key of the one is the other's, in other words. */
  boolean haveRewordedKey(Row old, Row wanted) {
    return keys.stream()
        .anyMatch(
            key ->
                isReworded(
                    old.fields.getOrDefault(key.name, ""),
                    wanted.fields.getOrDefault(key.name, "")));
  }

  private boolean agreeInLabels(Row old, Row wanted) {
    for (Column label : labels) {
      String had = old.fields.get(label.name);
      if (had != null && !had.equals(wanted.fields.getOrDefault(label.name, had))) {
        return false;
      }
    }
    return true;
  }

  /** Whether two printed strings differ only by words that one of them adds. */
  private static boolean isReworded(String a, String b) {
    if (!a.startsWith("\"") || !b.startsWith("\"")) {
      return false;
    }
    Set<String> first = words(a);
    Set<String> second = words(b);
    return !first.isEmpty()
        && !second.isEmpty()
        && (first.containsAll(second) || second.containsAll(first));
  }

  private static Set<String> words(String text) {
    Set<String> words = new HashSet<>(Words.split(text));
    words.removeIf(word -> word.length() == 1 && word.charAt(0) < 128 && isMark(word.charAt(0)));
    return words;
  }

  private static boolean isMark(char c) {
    return !Words.isLetterOrDigit(c);
  }
}
