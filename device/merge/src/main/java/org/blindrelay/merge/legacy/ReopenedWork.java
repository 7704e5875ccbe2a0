package org.blindrelay.merge.legacy;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.MarkedPlaces;
import org.blindrelay.merge.crdt.Memo;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Outcomes;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.ReopenedPlaces;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.EditGraph;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.jspecify.annotations.Nullable;

/**
 * What to offer at {@link ReopenedPlaces}. The release that marked them merged the history again
 * without the undone edits. This offers each place as the authors of the other edits left it.
 */
public final class ReopenedWork implements Memo {
  /** Bounds both the copies of a place, and the versions of each. The latest versions are kept. */
  private static final int MAX_VERSIONS = 64;

  private final Frontier marks;
  private final History history;
  private final Map<Path, List<Conflict.Value>> versions = new HashMap<>();
  private final Map<String, Attachments.File> files = new HashMap<>();
  private long bytes;

  /** It is kept for next time, since no later change alters what the marks' authors had. */
  public static ReopenedWork at(
      Set<Path> sites, ReopenedPlaces places, History history, Steps past) {
    Frontier marks = Frontier.of(places.markers(), history);
    if (places.work instanceof ReopenedWork kept && kept.covers(marks, sites)) {
      return kept;
    }
    ReopenedWork work = new ReopenedWork(marks, sites, history, past);
    places.work = work;
    return work;
  }

  /** Reads the history up to the changes that marked the places. */
  private ReopenedWork(Frontier marks, Set<Path> places, History history, Steps past) {
    this.marks = marks;
    this.history = history;
    MarkedUndos undos = new MarkedUndos(marks, history, past);
    RowFamilies families = new RowFamilies(history);
    undos.addCopies(families);
    past.forEach(
        operation -> operation.kind() == Kind.INSERT || operation.kind() == Kind.ATTACH,
        change -> {
          if (marks.test(change.get(0).node())) {
            families.addRowsOf(change);
            change.forEach(step -> noteFile(step, undos));
          }
        });
    Map<Path, List<Path>> copies = new HashMap<>();
    for (Path place : places) {
      copies.put(
          place, families.withCopies(place).limit(MAX_VERSIONS).collect(Collectors.toList()));
    }
    PathHistory pathHistory =
        new PathHistory(
            copies.values().stream().flatMap(List::stream).collect(Collectors.toList()), past);
    copies.forEach(
        (place, alike) -> {
          List<Conflict.Value> found = new ArrayList<>();
          alike.forEach(copy -> addVersions(copy, pathHistory.at(copy), undos, found));
          versions.put(place, found);
        });
  }

  private void addVersions(
      Path place, List<Step> steps, MarkedUndos undos, List<Conflict.Value> found) {
    lastEdits(steps, undos).descendingSet().stream()
        .limit(MAX_VERSIONS)
        .forEach(
            edit -> {
              JsonElement value =
                  Removed.valueIn(Frontier.of(edit, history), place, steps, history);
              if (value != null) {
                found.add(new Outcomes(history).value(value, edit));
                bytes += MarkedPlaces.ENTRY_BYTES + Footprint.of(value);
                PathHistory.checkSize(bytes);
              }
            });
  }

  /** Those that stand, and came last or just before a merge, an overwrite or an undone edit. */
  private NavigableSet<Integer> lastEdits(List<Step> steps, MarkedUndos undos) {
    List<Step> known = new ArrayList<>(steps);
    known.removeIf(step -> step.held() || !marks.test(step.node()));
    int[] all = known.stream().mapToInt(Step::node).distinct().toArray();
    int[] standing = Arrays.stream(all).filter(undos::stands).toArray();
    EditGraph graph = new EditGraph(IntStream.of(all), history);
    List<Frontier> ends = new ArrayList<>(graph.mergesSince(0));
    ends.add(graph.present());
    known.stream()
        .filter(step -> PathHistory.isClearing(step.operation()) || !undos.stands(step.node()))
        .map(Step::node)
        .distinct()
        .sorted(Collections.reverseOrder(history::compare))
        .limit(MAX_VERSIONS)
        .map(
            later ->
                IntStream.of(standing).filter(edit -> edit != later && history.saw(later, edit)))
        .forEach(before -> ends.add(Frontier.of(before, history)));
    NavigableSet<Integer> last = new TreeSet<>(history::compare);
    ends.forEach(end -> end.heads().filter(undos::stands).forEach(last::add));
    return last;
  }

  private void noteFile(Step step, MarkedUndos undos) {
    if (step.operation().kind() == Kind.ATTACH && !step.held() && undos.stands(step.node())) {
      String key = String.valueOf(step.target().key);
      files.merge(
          key,
          Attachments.File.attachedBy(step.operation(), step.node()),
          (one, other) -> history.compare(one.node(), other.node()) > 0 ? one : other);
    }
  }

  boolean covers(Frontier version, Set<Path> places) {
    return marks.equals(version) && versions.keySet().containsAll(places);
  }

  public List<Conflict.Value> at(Path place) {
    return versions.getOrDefault(place, List.of());
  }

  /** The last file that was attached under a name, by an edit that stands. */
  public Attachments.@Nullable File file(String key) {
    return files.get(key);
  }

  @Override
  public long footprint() {
    return bytes + 2L * MarkedPlaces.ENTRY_BYTES * files.size();
  }
}
