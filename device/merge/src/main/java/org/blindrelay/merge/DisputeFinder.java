package org.blindrelay.merge;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Examines the merges of a text's splices. A passage has two sides only if every branch lacks one
 * of its splices, so it reads only the passages that the most complete branch lacks a splice of.
 */
final class DisputeFinder {
  private final Transcript transcript;
  private final History history;
  private final EditGraph graph;
  private final Map<Integer, List<Run>> seeds;

  /** Ascending: a splice in the upper half, and in the lower, from 1, a run that it edited. */
  private final long[] runsBySplice;

  DisputeFinder(Transcript transcript, History history) {
    this.transcript = transcript;
    this.history = history;
    seeds = transcript.runs.stream().filter(Run::isSeed).collect(groupingBy(Run::inserter));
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
    int[] splices = unsharedSplices(merge, branches);
    BitSet edited = characters(runsOf(fewestMissing(splices, branches)));
    List<Run> unshared = unsharedRuns(splices, branches);
    Passages passages = new Passages(transcript, merge, branches, characters(unshared));
    List<Dispute> found = new ArrayList<>();
    for (int at = edited.nextSetBit(0); at >= 0; ) {
      Range passage = passages.around(at);
      // Read the passage or the merge's splices, whichever is less.
      boolean isLong =
          transcript.overlapping(passage.from(), passage.to()).size() > unshared.size();
      Frontier last = isLong ? lastByGraph(passage, merge) : lastByRuns(passage, merge);
      List<Frontier> sides = sides(last, branches);
      if (sides.size() > 1
          && ((isLong && isBrokenByLength(passage, merge, last, sides))
              || new SentenceRule(transcript, runs(passage, merge), merge, sides).isBroken())) {
        Range said = transcript.trim(passage, merge, run -> sides.stream().anyMatch(run::showsIn));
        found.add(new Dispute(said.from(), said.to(), sides));
      }
      at = edited.nextSetBit(passage.to());
    }
    return found;
  }

  private boolean isBrokenByLength(
      Range passage, Frontier merge, Frontier last, List<Frontier> sides) {
    Set<Run> unshared = new LinkedHashSet<>(unsharedRuns(unsharedSplices(last, sides), sides));
    unshared.removeIf(isIn(passage, merge).negate());
    return new SentenceLengths(transcript, passage, unshared).proveConflict(merge, sides);
  }

  private int[] unsharedSplices(Frontier merge, List<Frontier> versions) {
    IntStream.Builder splices = IntStream.builder();
    graph.forEachMissing(merge, Frontier.common(versions), splices);
    return splices.build().toArray();
  }

  private static int[] fewestMissing(int[] splices, List<Frontier> branches) {
    int[] fewest = splices;
    int[] missing = new int[splices.length];
    for (Frontier branch : branches) {
      int count = 0;
      for (int i = 0; i < splices.length && count < fewest.length; i++) {
        if (!branch.test(splices[i])) {
          missing[count++] = splices[i];
        }
      }
      fewest = count < fewest.length ? Arrays.copyOf(missing, count) : fewest;
    }
    return fewest;
  }

  /** A run may come more than once. */
  private List<Run> runsOf(int... splices) {
    List<Run> runs = new ArrayList<>();
    for (int splice : splices) {
      int first = -Arrays.binarySearch(runsBySplice, (long) splice << 32) - 1;
      for (int i = first; i < runsBySplice.length && runsBySplice[i] >> 32 == splice; i++) {
        runs.add(transcript.runs.get((int) runsBySplice[i] - 1));
      }
    }
    return runs;
  }

  /** The runs that may show otherwise in some version than in their merge. */
  private List<Run> unsharedRuns(int[] unsharedSplices, List<Frontier> versions) {
    List<Run> unshared = runsOf(unsharedSplices);
    seeds.forEach(
        (write, runs) -> {
          if (!versions.stream().allMatch(version -> version.test(write))) {
            unshared.addAll(runs);
          }
        });
    return unshared;
  }

  private static BitSet characters(List<Run> runs) {
    BitSet characters = new BitSet();
    runs.forEach(run -> characters.set(run.from, run.to));
    return characters;
  }

  private List<Run> runs(Range passage, Frontier merge) {
    return transcript.runs(passage.from(), passage.to(), merge);
  }

  private static Predicate<Run> isIn(Range passage, Frontier merge) {
    return run -> run.from < passage.to() && run.to > passage.from() && merge.test(run.inserter());
  }

  private Frontier lastByRuns(Range passage, Frontier merge) {
    IntStream.Builder splices = IntStream.builder();
    runs(passage, merge).forEach(run -> run.forEachSplice(splices));
    return Frontier.of(splices.build().filter(merge), history);
  }

  private Frontier lastByGraph(Range passage, Frontier merge) {
    return graph.last(merge, splice -> runsOf(splice).stream().anyMatch(isIn(passage, merge)));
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
