package org.blindrelay.merge.past;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.EditGraph;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.text.Clash;

/**
 * A place as each of those who spliced a text in it left it. A value that is rebuilt from the
 * history is itself a merge, and may say what nobody wrote.
 */
public final class OwnVersions {
  private OwnVersions() {}

  /** By the authors' last splices before a merge, unless someone who had one replaced its text. */
  public static SortedMap<Integer, JsonElement> at(
      Path place, PathHistory pathHistory, History history) {
    List<Step> steps = pathHistory.at(place);
    Map<Path, Set<Integer>> splices = new HashMap<>();
    Map<Path, Set<Integer>> clears = new HashMap<>();
    for (Step step : steps) {
      boolean isSplice = step.operation().kind().editsText();
      if (!step.held() && (isSplice || PathHistory.isClearing(step.operation()))) {
        (isSplice ? splices : clears)
            .computeIfAbsent(step.target(), unused -> new TreeSet<>())
            .add(step.node());
      }
    }
    NavigableSet<Integer> last = new TreeSet<>(history::compare);
    splices.forEach(
        (text, nodes) -> last.addAll(lastSplices(nodes, clearsOf(text, clears), history)));
    SortedMap<Integer, JsonElement> versions = new TreeMap<>(history::compare);
    last.descendingSet().stream()
        .limit(Clash.MAX_SIDES)
        .forEach(
            splice -> {
              JsonElement own =
                  Removed.valueIn(Frontier.of(splice, history), place, steps, history);
              if (own != null) {
                versions.put(splice, own);
              }
            });
    return versions;
  }

  /** The changes that removed or overwrote a text, or something that holds it. */
  private static int[] clearsOf(Path text, Map<Path, Set<Integer>> clears) {
    return IntStream.rangeClosed(1, text.length)
        .mapToObj(length -> clears.getOrDefault(text.prefix(length), Set.of()))
        .flatMap(Set::stream)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static Set<Integer> lastSplices(Set<Integer> splices, int[] clears, History history) {
    IntStream edits =
        IntStream.concat(splices.stream().mapToInt(Integer::intValue), IntStream.of(clears));
    EditGraph graph = new EditGraph(edits, history);
    List<Frontier> merges = new ArrayList<>(graph.mergesSince(0));
    merges.add(graph.present());
    Set<Integer> last = new TreeSet<>();
    merges.forEach(merge -> merge.heads().filter(splices::contains).forEach(last::add));
    last.removeIf(Frontier.of(IntStream.of(clears), history)::test);
    return last;
  }
}
