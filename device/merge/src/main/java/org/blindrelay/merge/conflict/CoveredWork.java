package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.BlindEdits.Cover;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Sequence;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.SharedMap;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.text.SentenceRule;
import org.jspecify.annotations.Nullable;

/**
 * Admitted work that an edit removed, overwrote or reworded while it was held.
 *
 * @param slot what stood there with the admitted work, and without the edit. If that is nothing,
 *     the work was a removal, which has left only what the edit typed
 * @param meant of a text, what the edit's author made of it
 * @param editor the latest of the admitted changes
 */
record CoveredWork(Slot slot, @Nullable JsonElement meant, int editor) {
  /**
   * Where the work would come back: its own place, or the first on the way that is gone or has
   * another type now.
   *
   * @param slot null if nothing shows there
   * @param index as {@code Conflict.index}
   * @param length of the list that the index is in
   */
  record Site(Path path, String pointer, int index, int length, @Nullable Slot slot) {
    static Site of(Path place, SharedMap root) {
      Site site = inMap(root, "", place.prefix(1));
      while (site.slot != null && site.path.length < place.length) {
        Path next = place.prefix(site.path.length + 1);
        if (site.slot.type() != (next.key == null ? ValueType.LIST : ValueType.MAP)) {
          break;
        }
        site =
            next.key == null
                ? inList(site.slot.list(), site.pointer, next)
                : inMap(site.slot.map(), site.pointer, next);
      }
      return site;
    }

    private static Site inMap(SharedMap map, String pointer, Path path) {
      String key = String.valueOf(path.key);
      return new Site(path, Pointer.child(pointer, key), -1, 0, map.get(key));
    }

    private static Site inList(SharedList list, String pointer, Path path) {
      List<Slot> slots = new ArrayList<>(list.slots());
      for (int i = 0; i < slots.size(); i++) {
        if (list.itemAt(i).id == path.item) {
          return new Site(path, pointer + "/" + i, -1, 0, slots.get(i));
        }
      }
      Sequence positions = list.sequence();
      int index = positions.contains(path.item) ? positions.indexOf(path.item) : 0;
      return new Site(path, pointer + "/-", index, slots.size(), null);
    }
  }

  /** Null if the edit took nothing unseen, or someone who could see it has written there since. */
  static @Nullable CoveredWork find(
      Cover cover, Site site, BlindEdits blind, PathHistory pathHistory, History history) {
    int edit = cover.node();
    Path place = cover.place();
    List<Step> steps = pathHistory.at(place);
    Set<Integer> missed = new TreeSet<>();
    for (Step step : before(edit, steps, history)) {
      if (!step.held() && blind.missed(edit, step.node(), history)) {
        missed.add(step.node());
      }
    }
    if (missed.isEmpty()) {
      return null;
    }
    int editor = history.latest(missed);
    for (Step step : steps) {
      if (step.clears(place)
          && !history.saw(edit, step.node())
          && history.saw(step.node(), editor)
          && missed.stream().noneMatch(change -> blind.missed(step.node(), change, history))) {
        return null;
      }
    }
    List<Step> past = before(edit, steps, history);
    List<Step> after = new ArrayList<>(past);
    steps.stream().filter(step -> step.node() == edit).forEach(after::add);
    if (cover.isSplice()) {
      IntPredicate isBlind = node -> blind.missed(node, editor, history);
      JsonElement base = without(isBlind.or(missed::contains), place, past, history);
      JsonElement meant = without(missed::contains, place, after, history);
      Slot admitted =
          Removed.replay(place, Step.holding(past, step -> isBlind.test(step.node())), history);
      return site.slot != null
              && site.path.equals(place)
              && (admitted.isVisible()
                  ? clash(base, meant, admitted.toJson(), Removed.valueAfter(place, after, history))
                  : !equal(site.slot.toJson(), meant))
          ? new CoveredWork(admitted, meant, editor)
          : null;
    }
    JsonElement was = Removed.valueAfter(place, past, history);
    if (was == null
        || equal(was, without(missed::contains, place, past, history))
        || equal(was, Removed.valueAfter(place, after, history))) {
      return null;
    }
    Slot slot =
        Removed.replay(site.path, before(edit, pathHistory.at(site.path), history), history);
    return slot.isVisible() ? new CoveredWork(slot, null, editor) : null;
  }

  /** Whether two versions of a text meet in a sentence. */
  private static boolean clash(
      @Nullable JsonElement base,
      @Nullable JsonElement ours,
      JsonElement theirs,
      @Nullable JsonElement merged) {
    return !SentenceRule.combinesWholeSentences(
        text(base), Stream.of(text(ours), text(theirs)), text(merged));
  }

  private static String text(@Nullable JsonElement value) {
    return value != null && Json.isString(value) ? value.getAsString() : "";
  }

  private static boolean equal(JsonElement value, @Nullable JsonElement other) {
    return other != null && Json.equal(value, other);
  }

  /** The value at a place, were some more changes held. */
  private static @Nullable JsonElement without(
      IntPredicate isHeld, Path place, List<Step> steps, History history) {
    return Removed.valueAfter(
        place, Step.holding(steps, step -> isHeld.test(step.node())), history);
  }

  private static List<Step> before(int edit, List<Step> steps, History history) {
    List<Step> past = new ArrayList<>(steps);
    past.removeIf(step -> step.node() == edit || !history.saw(edit, step.node()));
    return past;
  }
}
