package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.jspecify.annotations.Nullable;

/**
 * Sentences that no version of a text had, since a hold or an admission has crossed edits that were
 * made apart. {@link HeldMixes} cannot see those, as no author's own version leads to them.
 */
final class StraySentences {
  /**
   * A text that has some.
   *
   * @param versions what each of its last edits left, the latest first
   * @param isSigned whether signers saw them all
   */
  record Stray(
      Path place,
      JsonElement text,
      List<Step> steps,
      Map<Integer, @Nullable JsonElement> versions,
      boolean isSigned) {}

  private final History history;
  private final PastHolds holds;
  private final @Nullable SignedTexts signed;

  StraySentences(History history, PastHolds holds, @Nullable SignedTexts signed) {
    this.history = history;
    this.holds = holds;
    this.signed = signed;
  }

  /** Whether or not they show. */
  List<Stray> find(Steps past) {
    Set<Path> places = holds.textsWithAny();
    List<Stray> strays = new ArrayList<>();
    if (!places.isEmpty()) {
      PathHistory recall = new PathHistory(places, past);
      Path.inOrder(places, history).forEach(place -> judge(place, recall.at(place), strays));
    }
    return strays;
  }

  private void judge(Path place, List<Step> steps, List<Stray> strays) {
    JsonElement text = Removed.valueAfter(place, steps, history);
    Set<String> unclaimed = new HashSet<>(HeldMixes.sentencesOf(text));
    Set<Integer> edits = HeldMixes.nodes(steps, false);
    Map<Integer, @Nullable JsonElement> versions = new LinkedHashMap<>();
    for (int edit : lastOf(edits)) {
      JsonElement own = Removed.valueAfter(place, holds.asSeenBy(edit, steps), history);
      versions.put(edit, own);
      unclaimed.removeAll(HeldMixes.sentencesOf(own));
    }
    if (text != null
        && !unclaimed.isEmpty()
        && !claim(unclaimed, witnesses(steps, edits), place, steps)) {
      boolean isSigned = signed != null && claim(unclaimed, signed.readersOf(place), place, steps);
      strays.add(new Stray(place, text, steps, versions, isSigned));
    }
  }

  /** Takes out the sentences that these changes' authors saw, and tells whether none is left. */
  private boolean claim(
      Set<String> unclaimed, Collection<Integer> changes, Path place, List<Step> steps) {
    for (int change : changes) {
      if (!unclaimed.isEmpty()) {
        JsonElement own = Removed.valueAfter(place, holds.asSeenBy(change, steps), history);
        unclaimed.removeAll(HeldMixes.sentencesOf(own));
      }
    }
    return unclaimed.isEmpty();
  }

  /** The other versions that are searched. To try all would take quadratic time. */
  private Set<Integer> witnesses(List<Step> steps, Set<Integer> edits) {
    Set<Integer> all = new LinkedHashSet<>();
    Set<Integer> everHeld = new HashSet<>();
    steps.stream().map(Step::node).filter(holds::wasEverHeld).forEach(everHeld::add);
    Set<Integer> others = new HashSet<>(edits);
    others.removeAll(everHeld);
    all.addAll(HeldMixes.lastBefore(everHeld, others, history));
    all.addAll(HeldMixes.latestFirst(everHeld.stream().mapToInt(node -> node), history));
    all.addAll(HeldMixes.latestFirst(others.stream().mapToInt(node -> node), history));
    return all;
  }

  private List<Integer> lastOf(Set<Integer> edits) {
    return HeldMixes.latestFirst(HeldMixes.headsOf(edits, any -> true, history), history);
  }
}
