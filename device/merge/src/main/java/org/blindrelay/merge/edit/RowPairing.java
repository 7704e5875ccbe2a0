package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.edit.Columns.Column;
import org.blindrelay.merge.text.Alignment;
import org.jspecify.annotations.Nullable;

/**
 * Decides which items of a saved list are items that the list had, changed or moved.
 *
 * <p>A wrong pair puts someone's concurrent edit on another row, while a missed pair only makes
 * that edit a conflict. So rows that are in doubt stay unpaired, and a pair that is merely likely
 * {@linkplain #isGuess is a guess}.
 */
final class RowPairing {
  static final int NEW = -1;

  /** In a gap with more rows than this on a side, each is not compared with each. */
  private static final int MAX_COMPARED = 16;

  /** Some rows of each list. */
  private record Group(List<Row> before, List<Row> after) {
    boolean isPair() {
      return before.size() == 1 && after.size() == 1;
    }

    /** The groups of equal value that have rows of both lists. */
    List<Group> split(Function<Row, @Nullable String> value) {
      Map<String, Group> groups = new HashMap<>();
      List<Group> shared = new ArrayList<>();
      for (Row row : before) {
        String key = value.apply(row);
        if (key != null) {
          groups
              .computeIfAbsent(key, unused -> new Group(new ArrayList<>(1), new ArrayList<>(1)))
              .before
              .add(row);
        }
      }
      for (Row row : after) {
        Group group = groups.get(value.apply(row));
        if (group != null && group.after.add(row) && group.after.size() == 1) {
          shared.add(group);
        }
      }
      return shared;
    }

    Group part(Alignment.Gap gap) {
      return new Group(
          before.subList(gap.oldStart(), gap.oldStart() + gap.oldLength()),
          after.subList(gap.newStart(), gap.newStart() + gap.newLength()));
    }

    Group unpaired() {
      Group rest = new Group(new ArrayList<>(before), new ArrayList<>(after));
      rest.before.removeIf(row -> row.partner != null);
      rest.after.removeIf(row -> row.partner != null);
      return rest;
    }
  }

  private final Group all;
  private final Columns columns;
  private final boolean isLabelled;
  private final BiPredicate<Row, Row> areDifferent;

  /** Rows that two equally telling columns would pair differently. */
  private final Set<Row> disputed = new HashSet<>();

  /** The rows of the old list that found no partner. */
  private List<Row> gone = List.of();

  private RowPairing(List<Row> before, List<Row> after, BiPredicate<Row, Row> areDifferent) {
    this.areDifferent = areDifferent;
    this.all = new Group(before, after);
    this.columns = new Columns(before, after);
    this.isLabelled = columns.areLabelled(before) && columns.areLabelled(after);
  }

  /**
   * An old and a new row that the caller knows to be different are paired only if they are equal.
   */
  static RowPairing of(JsonArray before, JsonArray after, BiPredicate<Row, Row> areDifferent) {
    RowPairing pairing = new RowPairing(Row.of(before), Row.of(after), areDifferent);
    pairing.pairAll();
    pairing.gone = pairing.all.unpaired().before;
    return pairing;
  }

  /**
   * Whether an item of the new list may be another row than its partner: a plain value of that is
   * gone, and neither an id nor a label says that they are one.
   */
  boolean isGuess(int index) {
    Row row = all.after.get(index);
    Row old = row.partner;
    return old != null
        && !row.hasId(old.id)
        && !(isLabelled && Objects.equals(columns.labelsOf(old), columns.labelsOf(row)))
        && old.fields.entrySet().stream()
            .anyMatch(
                field ->
                    !field.getValue().startsWith("[")
                        && !field.getValue().equals(row.fields.get(field.getKey())));
  }

  /** Whether an item of the new list that has no partner may yet be one of the rows that go. */
  boolean mayBeOld(int index) {
    Row row = all.after.get(index);
    return gone.size() > MAX_COMPARED
        ? row.id == null && !row.fields.isEmpty()
        : gone.stream().anyMatch(row::mayBe);
  }

  Predecessors predecessors() {
    return new Predecessors(gone, all.unpaired().after);
  }

  /** For each item of the new list, its index in the old one, or {@link #NEW}. */
  int[] oldIndexes() {
    return all.after.stream()
        .mapToInt(row -> row.partner == null ? NEW : row.partner.index)
        .toArray();
  }

  private void pairAll() {
    if (all.before.stream().allMatch(row -> row.isScalar) && isEditedInPlace(all)) {
      pairInOrder(all);
      return;
    }
    pairUnique(row -> row.id);
    pairUnique(row -> row.printed);
    if (isLabelled) {
      pairUnique(columns::labelsOf);
    }
    pairByKeys();
    pairByColumns(all, 0);
    for (Alignment.Gap gap : Alignment.gapsAround(oldIndexes(), all.before.size())) {
      pairByPlace(all.part(gap).unpaired());
    }
    all.unpaired().split(row -> row.printed).forEach(this::joinInOrder);
  }

  private void pairUnique(Function<Row, @Nullable String> value) {
    all.split(value).stream().filter(Group::isPair).forEach(this::joinInOrder);
  }

  /** Pairs the rows that have the same value in a column where no two rows do. */
  private void pairByKeys() {
    List<Column> keys = columns.keys;
    for (int from = 0, to = 0; from < keys.size(); from = to) {
      List<Group> proposed = new ArrayList<>();
      for (; to < keys.size() && Columns.areTied(keys.get(from), keys.get(to)); to++) {
        String name = keys.get(to).name;
        proposed.addAll(all.unpaired().split(row -> row.fields.get(name)));
      }
      Map<Row, Row> claims = new HashMap<>();
      for (Group pair : proposed) {
        claim(claims, pair.before.get(0), pair.after.get(0));
        claim(claims, pair.after.get(0), pair.before.get(0));
      }
      proposed.forEach(this::pairUnlessDisputed);
    }
  }

  private void claim(Map<Row, Row> claims, Row row, Row partner) {
    if (!partner.equals(claims.computeIfAbsent(row, unused -> partner))) {
      disputed.add(row);
    }
  }

  /** Pairs the rows that only several columns together tell apart, such as a tank and a frame. */
  private void pairByColumns(Group group, int used) {
    if (group.isPair() && used > 0) {
      pairUnlessDisputed(group);
    } else if (used < columns.ranked.size()) {
      String name = columns.ranked.get(used).name;
      for (Group part : group.split(row -> row.fields.getOrDefault(name, ""))) {
        pairByColumns(part, used + 1);
      }
    }
  }

  private void pairUnlessDisputed(Group pair) {
    if (!disputed.contains(pair.before.get(0)) && !disputed.contains(pair.after.get(0))) {
      pairInOrder(pair);
    }
  }

  /** Pairs what is left between two rows that stayed. */
  private void pairByPlace(Group gap) {
    if (gap.before.isEmpty() || gap.after.isEmpty()) {
      return;
    }
    if (isEditedInPlace(gap)) {
      pairInOrder(gap);
      return;
    }
    List<Alignment.Gap> changes = Alignment.gapsFromEnd(printed(gap.before), printed(gap.after));
    int[] equal = Alignment.oldIndexes(changes, gap.before.size(), gap.after.size());
    for (int i = 0; i < equal.length; i++) {
      if (equal[i] != NEW) {
        join(gap.before.get(equal[i]), gap.after.get(i));
      }
    }
    if (isReordered(gap)) {
      return;
    }
    for (Alignment.Gap change : changes) {
      if (change.oldLength() == change.newLength()) {
        pairInOrder(gap.part(change));
      } else if (Math.max(change.oldLength(), change.newLength()) <= MAX_COMPARED) {
        pairReworded(gap.part(change));
      }
    }
  }

  private void pairReworded(Group gap) {
    for (Row old : gap.before) {
      Row wanted = only(gap.after, row -> columns.haveRewordedKey(old, row));
      if (wanted != null
          && only(gap.before, row -> columns.haveRewordedKey(row, wanted)) != null
          && columns.mayBeSame(old, wanted)) {
        join(old, wanted);
      }
    }
  }

  private static @Nullable Row only(List<Row> rows, Predicate<Row> test) {
    Row[] found = rows.stream().filter(test).limit(2).toArray(Row[]::new);
    return found.length == 1 ? found[0] : null;
  }

  /** Whether changing rows where they stand is as short an account as shifting them. */
  private static boolean isEditedInPlace(Group group) {
    if (group.before.size() != group.after.size()) {
      return false;
    }
    List<String> before = printed(group.before);
    List<String> after = printed(group.after);
    int changed = 0;
    for (int i = 0; i < before.size(); i++) {
      changed += before.get(i).equals(after.get(i)) ? 0 : 1;
    }
    int shifted = 0;
    for (Alignment.Gap gap : Alignment.gapsFromEnd(before, after)) {
      shifted += Math.max(gap.oldLength(), gap.newLength());
    }
    return changed == 0 || (changed <= shifted && !isReordered(group));
  }

  private static boolean isReordered(Group group) {
    List<String> before = printed(group.before);
    List<String> after = printed(group.after);
    Collections.sort(before);
    Collections.sort(after);
    return before.equals(after);
  }

  private void pairInOrder(Group group) {
    for (int i = 0; i < group.before.size(); i++) {
      Row old = group.before.get(i);
      Row wanted = group.after.get(i);
      if (old.printed.equals(wanted.printed) || columns.mayBeSame(old, wanted)) {
        join(old, wanted);
      }
    }
  }

  private void joinInOrder(Group group) {
    for (int i = 0; i < Math.min(group.before.size(), group.after.size()); i++) {
      join(group.before.get(i), group.after.get(i));
    }
  }

  private void join(Row old, Row wanted) {
    boolean idsDiffer = old.id != null && wanted.id != null && !old.id.equals(wanted.id);
    boolean mayBeOne = old.printed.equals(wanted.printed) || !areDifferent.test(old, wanted);
    if (!idsDiffer && mayBeOne && old.partner == null && wanted.partner == null) {
      old.partner = wanted;
      wanted.partner = old;
    }
  }

  private static List<String> printed(List<Row> rows) {
    List<String> printed = new ArrayList<>(rows.size());
    rows.forEach(row -> printed.add(row.printed));
    return printed;
  }
}
