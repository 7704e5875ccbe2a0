package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.blindrelay.merge.graph.EditGraph;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.IntList;

/** Examines the merges of a text's splices, each in the passages that its branches edited. */
public final class DisputeFinder {
  private final Transcript transcript;
  private final History history;
  private final EditGraph graph;

  /** The indexes of the runs of each string that was written whole, by its write. */
  private final Map<Integer, IntList> seeds = new HashMap<>();

  /** Ascending: a splice in the upper half, and in the lower, from 1, a run that it edited. */
  private final long[] runsBySplice;

  public DisputeFinder(Transcript transcript, History history) {
    this.transcript = transcript;
    this.history = history;
    LongStream.Builder pairs = LongStream.builder();
    for (int r = 0; r < transcript.runs.size(); r++) {
      int run = r;
      transcript.runs.get(r).forEachSplice(splice -> pairs.add((long) splice << 32 | (run + 1)));
      if (transcript.runs.get(r).isSeed()) {
        seeds.computeIfAbsent(transcript.runs.get(r).inserter(), unused -> new IntList()).add(r);
      }
    }
    runsBySplice = pairs.build().sorted().toArray();
    graph =
        new EditGraph(Arrays.stream(runsBySplice).mapToInt(pair -> (int) (pair >> 32)), history);
  }

  /** The last splices. */
  public Frontier present() {
    return graph.present();
  }

  /** Those of the merges on which a change from this node on was made. */
  public List<Dispute> inMergesSince(int node) {
    List<Dispute> found = new ArrayList<>();
    new LinkedHashSet<>(graph.mergesSince(node)).forEach(merge -> found.addAll(in(merge)));
    return found;
  }

  public List<Dispute> in(Frontier version) {
    if (version.size() < 2) {
      return List.of();
    }
    Frontier merge = version.remembering();
    List<Frontier> branches = merge.branches();
    UnsharedRuns unshared = unsharedRuns(merge, Frontier.common(branches));
    Passages passages = new Passages(transcript, merge, branches, unshared);
    List<Dispute> found = new ArrayList<>();
    for (Range passage : passages.contested()) {
      boolean isLong = passages.isLong(passage);
      List<Run> runs =
          isLong ? unshared.within(passage) : transcript.runs(passage.from(), passage.to(), merge);
      List<Frontier> sides = sides(last(runs, merge), branches);
      // Sides that only typed in an overwritten text, and erased that, show nothing to dispute.
      Predicate<Run> isSaid = run -> sides.stream().anyMatch(run::showsIn);
      if (sides.size() > 1
          && !transcript.allRuns(passage.from(), passage.to(), merge, isSaid.negate())
          && new SentenceRule(transcript, runs, isLong, merge, remembering(sides), history)
              .isBroken()) {
        Range said = transcript.trim(passage, merge, isSaid);
        found.add(new Dispute(said.from(), said.to(), sides));
      }
    }
    return found;
  }

  private static List<Frontier> remembering(List<Frontier> versions) {
    List<Frontier> copies = new ArrayList<>();
    versions.forEach(version -> copies.add(version.remembering()));
    return copies;
  }

  private UnsharedRuns unsharedRuns(Frontier merge, IntPredicate common) {
    IntList splices = graph.missing(merge, common);
    IntList runs = new IntList(2 * splices.size());
    for (int s = 0; s < splices.size(); s++) {
      int splice = splices.get(s);
      int first = -Arrays.binarySearch(runsBySplice, (long) splice << 32) - 1;
      for (int i = first; i < runsBySplice.length && runsBySplice[i] >> 32 == splice; i++) {
        runs.add((int) runsBySplice[i] - 1);
      }
    }
    seeds.forEach(
        (write, ofSeed) -> {
          if (merge.test(write) && !common.test(write)) {
            IntStream.range(0, ofSeed.size()).map(ofSeed::get).forEach(runs::add);
          }
        });
    return new UnsharedRuns(transcript, runs);
  }

  /** The last splices of some runs that a version has. */
  Frontier last(List<Run> runs, IntPredicate version) {
    IntStream.Builder splices = IntStream.builder();
    runs.forEach(run -> run.forEachSplice(splices));
    return Frontier.of(splices.build().filter(version), history);
  }

  /** A passage's last splices, grouped by the branches that have them. None if one has all. */
  private List<Frontier> sides(Frontier last, List<Frontier> branches) {
    if (last.size() < 2) {
      return List.of();
    }
    Set<Frontier> sides = new LinkedHashSet<>();
    branches.forEach(branch -> sides.add(last.only(branch)));
    sides.remove(Frontier.empty(history));
    return sides.contains(last) ? List.of() : new ArrayList<>(sides);
  }
}
