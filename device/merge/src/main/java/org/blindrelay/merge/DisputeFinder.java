package org.blindrelay.merge;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Examines the merges of a text's splices. For each it reads only the passages that a branch other
 * than the latest has edited, since no other passage can have two sides.
 */
final class DisputeFinder {
  private final Transcript transcript;
  private final History history;
  private final EditGraph graph;
  private final List<Run> seeds;

  /** Ascending: a splice in the upper half, and in the lower, from 1, a run that it edited. */
  private final long[] runsBySplice;

  DisputeFinder(Transcript transcript, History history) {
    this.transcript = transcript;
    this.history = history;
    seeds = transcript.runs.stream().filter(Run::isSeed).collect(toList());
    LongStream.Builder pairs = LongStream.builder();
    for (int r = 0; r < transcript.runs.size(); r++) {
      int run = r;
      transcript.runs.get(r).forEachSplice(splice -> pairs.add((long) splice << 32 | (run + 1)));
    }
    runsBySplice = pairs.build().sorted().toArray();
    graph =
        new EditGraph(Arrays.stream(runsBySplice).mapToInt(pair -> (int) (pair >> 32)), history);
  }

  /** The last splices. */
  Frontier present() {
    return graph.present();
  }

  /** Those of the merges on which a change from this node on was made. */
  List<Dispute> inMergesSince(int node) {
    List<Dispute> found = new ArrayList<>();
    new LinkedHashSet<>(graph.mergesSince(node)).forEach(merge -> found.addAll(in(merge)));
    return found;
  }

  List<Dispute> in(Frontier merge) {
    if (merge.size() < 2) {
      return List.of();
    }
    List<Frontier> branches = merge.branches();
    BitSet edited = new BitSet();
    graph.forEachMissing(merge, branches.get(0), splice -> markCharacters(splice, edited));
    Passages passages = new Passages(transcript, merge, branches, unshared(merge, branches));
    List<Dispute> found = new ArrayList<>();
    for (int at = edited.nextSetBit(0); at >= 0; ) {
      Range passage = passages.around(at);
      List<Run> runs = transcript.runs(passage.from(), passage.to(), merge);
      List<Frontier> sides = sides(runs, merge, branches);
      if (sides.size() > 1 && new SentenceRule(transcript, runs, merge, sides).isBroken()) {
        runs.removeIf(run -> sides.stream().noneMatch(run::showsIn));
        found.add(new Dispute(runs.get(0).from, runs.get(runs.size() - 1).to, sides));
      }
      at = edited.nextSetBit(passage.to());
    }
    return found;
  }

  /** The characters that may show otherwise in some branch than in the merge. */
  private BitSet unshared(Frontier merge, List<Frontier> branches) {
    BitSet splices = new BitSet();
    branches.forEach(branch -> graph.forEachMissing(merge, branch, splices::set));
    BitSet characters = new BitSet();
    splices.stream().forEach(splice -> markCharacters(splice, characters));
    for (Run seed : seeds) {
      if (!branches.stream().allMatch(branch -> branch.test(seed.inserter()))) {
        characters.set(seed.from, seed.to);
      }
    }
    return characters;
  }

  private void markCharacters(int splice, BitSet characters) {
    int first = -Arrays.binarySearch(runsBySplice, (long) splice << 32) - 1;
    for (int i = first; i < runsBySplice.length && runsBySplice[i] >> 32 == splice; i++) {
      Run run = transcript.runs.get((int) runsBySplice[i] - 1);
      characters.set(run.from, run.to);
    }
  }

  /** The passage's last splices, grouped by the branches that have them. None if one has all. */
  private List<Frontier> sides(List<Run> runs, Frontier merge, List<Frontier> branches) {
    IntStream.Builder splices = IntStream.builder();
    runs.forEach(run -> run.forEachSplice(splices));
    Frontier last = Frontier.of(splices.build().filter(merge), history);
    if (last.size() < 2) {
      return List.of();
    }
    Set<Frontier> sides = new LinkedHashSet<>();
    branches.forEach(branch -> sides.add(last.only(branch)));
    sides.remove(Frontier.empty(history));
    return sides.contains(last) ? List.of() : new ArrayList<>(sides);
  }
}
