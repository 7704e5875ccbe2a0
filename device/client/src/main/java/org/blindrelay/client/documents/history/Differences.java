package org.blindrelay.client.documents.history;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.blindrelay.client.Difference;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** Compares two versions for people to read, in time that follows their size. */
public final class Differences {
  private static final String NO_ID = "no id";

  private final List<Difference> found = new ArrayList<>();

  /** Each value's pointer in the earlier version, where its row may have had another index. */
  private final IdentityHashMap<Difference, String> earlierPointers = new IdentityHashMap<>();

  public List<Difference> list() {
    return found;
  }

  /** Where the {@code before} of one of the listed differences was. */
  String originOf(Difference listed) {
    return earlierPointers.getOrDefault(listed, listed.pointer());
  }

  /** Compares the values at a place. Null stands for none. */
  public Differences values(
      String pointer, @Nullable JsonElement before, @Nullable JsonElement after) {
    values(pointer, pointer, before, after);
    return this;
  }

  private void values(
      String origin, String pointer, @Nullable JsonElement before, @Nullable JsonElement after) {
    if (before instanceof JsonObject was && after instanceof JsonObject is) {
      for (String key : union(was.keySet(), is.keySet())) {
        values(Pointer.child(origin, key), Pointer.child(pointer, key), was.get(key), is.get(key));
      }
    } else if (before instanceof JsonArray was && after instanceof JsonArray is) {
      rows(origin, pointer, was.asList(), is.asList());
    } else if (before == null ? after != null : after == null || !Json.equal(before, after)) {
      Difference difference = new Difference(pointer, before, after);
      found.add(difference);
      earlierPointers.put(difference, origin);
    }
  }

  /** Compares attachments by their references. */
  public Differences attachments(Map<String, byte[]> before, Map<String, byte[]> after) {
    for (String name : union(before.keySet(), after.keySet())) {
      if (!Arrays.equals(before.get(name), after.get(name))) {
        JsonElement file = new JsonPrimitive(name);
        found.add(
            new Difference(
                "attachment:" + name,
                before.containsKey(name) ? file : null,
                after.containsKey(name) ? file : null));
      }
    }
    return this;
  }

  /** A row that has moved out of order shows as removed and added. */
  private void rows(
      String origin, String pointer, List<JsonElement> before, List<JsonElement> after) {
    int start = 0;
    int end = 0;
    int shorter = Math.min(before.size(), after.size());
    while (start < shorter && Json.equal(before.get(start), after.get(start))) {
      start++;
    }
    while (start + end < shorter
        && Json.equal(before.get(before.size() - 1 - end), after.get(after.size() - 1 - end))) {
      end++;
    }
    List<JsonElement> was = before.subList(start, before.size() - end);
    List<JsonElement> is = after.subList(start, after.size() - end);
    int[] origins = origins(was, is);
    BitSet kept = new BitSet();
    for (int row = 0; row < is.size(); row++) {
      boolean stays = origins[row] >= kept.length();
      values(
          origin + "/" + (start + origins[row]),
          pointer + "/" + (start + row),
          stays ? was.get(origins[row]) : null,
          is.get(row));
      if (stays) {
        kept.set(origins[row]);
      }
    }
    for (int row = kept.nextClearBit(0); row < was.size(); row = kept.nextClearBit(row + 1)) {
      values(origin + "/" + (start + row), pointer + "/" + (start + row), was.get(row), null);
    }
  }

  /**
   * For each later row, the index of an equal earlier one, or of one with its id, or -1. Objects
   * with no id are paired in order, which tells which is which only if none came or went.
   */
  private static int[] origins(List<JsonElement> before, List<JsonElement> after) {
    int[] origins = new int[after.size()];
    Arrays.fill(origins, -1);
    BitSet taken = new BitSet();
    for (Function<JsonElement, String> key :
        List.<Function<JsonElement, String>>of(Json::print, Differences::idOf)) {
      Map<String, Deque<Integer>> free = new HashMap<>();
      for (int row = taken.nextClearBit(0);
          row < before.size();
          row = taken.nextClearBit(row + 1)) {
        free.computeIfAbsent(key.apply(before.get(row)), unused -> new ArrayDeque<>(1)).add(row);
      }
      long unpaired =
          IntStream.range(0, origins.length)
              .filter(row -> origins[row] < 0 && key.apply(after.get(row)).equals(NO_ID))
              .count();
      free.computeIfPresent(NO_ID, (unused, rows) -> rows.size() == unpaired ? rows : null);
      for (int row = 0; row < origins.length; row++) {
        Deque<Integer> like = origins[row] < 0 ? free.get(key.apply(after.get(row))) : null;
        if (like != null && !like.isEmpty()) {
          origins[row] = like.remove();
          taken.set(origins[row]);
        }
      }
    }
    return origins;
  }

  private static String idOf(JsonElement row) {
    if (row instanceof JsonObject object) {
      return object.has("id") ? Json.print(object.get("id")) : NO_ID;
    }
    return "";
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    Set<String> all = new TreeSet<>(some);
    all.addAll(others);
    return all;
  }
}
