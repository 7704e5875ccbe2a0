package org.blindrelay.merge.crdt;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.SharedList.Item;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * The items of a list, by index, that may be in conflict as a whole.
 *
 * @param guessed those whose {@link Guesses} are crossed
 * @param copies for each that may be a copy of other items, those
 */
public record Doubts(BitSet guessed, Map<Integer, SortedSet<Integer>> copies) {
  /** Of many items that may be copies of one, only so many are compared. */
  static final int MAX_COPIES = 16;

  static Doubts among(List<Item> items, History history) {
    Doubts doubts = new Doubts(new BitSet(0), new HashMap<>());
    for (int i = 0; i < items.size(); i++) {
      doubts.guessed.set(i, items.get(i).guesses.isCrossed());
    }
    if (!history.isLinear()) {
      // Added apart, with one id or one content.
      doubts.addCopies(
          items,
          sharedLikeness(items),
          (one, other) -> !knew(one, other, history) && !knew(other, one, history));
    }
    // Put in the place of one row.
    doubts.addCopies(
        items,
        item -> item.origin.replaced() == Ids.START ? null : (Object) item.origin.replaced(),
        (one, other) ->
            Ids.node(one.id) != Ids.node(other.id) && rowOf(one).resembles(rowOf(other)));
    if (items.stream().anyMatch(item -> item.origin.lineage() != null)) {
      doubts.addCopies(
          items,
          item -> Lineage.hintOf(item, history),
          (one, other) -> Lineage.isShared(one, other, history));
    }
    Lookalikes.among(items, history, doubts::addPair);
    return doubts;
  }

  /**
   * The same, with the copies that someone has chosen to keep side by side. That choice is an
   * overwrite, which ends their conflict, but does not make them different rows.
   */
  static Doubts withKeptCopies(List<Item> items, History history) {
    Doubts doubts = among(items, history);
    List<Item> unkept = items.stream().map(Item::withoutOverwrites).collect(Collectors.toList());
    if (!unkept.equals(items)) {
      among(unkept, history)
          .copies
          .forEach((row, copies) -> copies.forEach(copy -> doubts.addPair(row, copy)));
    }
    if (!history.isLinear()) {
      doubts.addCopies(
          items,
          sharedLikeness(items),
          (one, other) ->
              idOf(one) != null
                  || (!history.saw(Ids.node(one.id), Ids.node(other.id))
                      && !history.saw(Ids.node(other.id), Ids.node(one.id))));
    }
    return doubts;
  }

  /** Compares the items that have one key. An item without a key is no copy. */
  private void addCopies(
      List<Item> items, Function<Item, @Nullable Object> keyOf, BiPredicate<Item, Item> areCopies) {
    Map<Object, List<Integer>> byKey = new HashMap<>();
    for (int i = 0; i < items.size(); i++) {
      Object key = keyOf.apply(items.get(i));
      if (key == null) {
        continue;
      }
      List<Integer> others = byKey.computeIfAbsent(key, unused -> new ArrayList<>(1));
      for (int other : others.subList(0, Math.min(others.size(), MAX_COPIES))) {
        if (areCopies.test(items.get(i), items.get(other))) {
          addPair(i, other);
        }
      }
      others.add(i);
    }
  }

  private void addPair(int one, int other) {
    copies.computeIfAbsent(one, unused -> new TreeSet<>()).add(other);
    copies.computeIfAbsent(other, unused -> new TreeSet<>()).add(one);
  }

  /** Gives the likeness of each item that may share it, and so prints few rows of a long list. */
  private static Function<Item, @Nullable Object> sharedLikeness(List<Item> items) {
    Set<Integer> seen = new HashSet<>(2 * items.size());
    Set<Integer> shared = new HashSet<>();
    for (Item item : items) {
      if (item.likenessHash == 0) {
        item.likenessHash = likenessOf(item).hashCode();
      }
      if (!seen.add(item.likenessHash)) {
        shared.add(item.likenessHash);
      }
    }
    return item -> shared.contains(item.likenessHash) ? likenessOf(item) : null;
  }

  /** As {@link Row#likeness}, without printing the rest of a row that has an id. */
  private static String likenessOf(Item item) {
    String id = idOf(item);
    return id == null ? Json.printByValue(item.slot.toJson()) : id;
  }

  /** The likeness of a row that has an id. */
  private static @Nullable String idOf(Item item) {
    Slot id = item.slot.type() == ValueType.MAP ? item.slot.map().get("id") : null;
    if (id == null) {
      return null;
    }
    JsonObject idAlone = new JsonObject();
    idAlone.add("id", id.toJson());
    Row named = Row.of(idAlone);
    return named.id == null ? null : named.likeness();
  }

  private static Row rowOf(Item item) {
    return Row.of(item.slot.toJson());
  }

  /** Whether someone who had the other row added this one by hand, or chose to keep it. */
  private static boolean knew(Item one, Item other, History history) {
    for (Slot.Write write : one.slot.writes()) {
      if (history.saw(write.node(), Ids.node(other.id))
          && (write.node() != Ids.node(one.id) || one.origin.replaced() == Ids.START)) {
        return true;
      }
    }
    return Ids.node(one.id) == Ids.node(other.id);
  }

  boolean isEmpty() {
    return guessed.isEmpty() && copies.isEmpty();
  }
}
