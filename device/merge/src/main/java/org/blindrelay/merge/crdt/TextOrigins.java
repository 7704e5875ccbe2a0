package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.text.Clash;
import org.blindrelay.merge.text.Run;
import org.blindrelay.merge.text.Transcript;

/** Finds the parts of a text that belong to different writes of its place. */
public final class TextOrigins {
  /** By their writes, the texts that it is made of, if it runs several together. */
  public final Map<Integer, String> joined = new LinkedHashMap<>();

  /** The writes whose strings have been spliced, if they have rivals. The latest comes first. */
  public final List<Integer> rivals = new ArrayList<>();

  /** The changes that spliced a text which a concurrent write was replacing. */
  public final Set<Integer> stranded = new TreeSet<>();

  /** Those of them whose typing still shows. */
  private final Set<Integer> shownStranded = new HashSet<>();

  private final Transcript transcript;
  private final History history;

  TextOrigins(Transcript transcript, List<Slot.Write> writes, History history) {
    this.transcript = transcript;
    this.history = history;
    for (int i = writes.size() - 1; i >= Math.max(writes.size() - Clash.MAX_SIDES, 0); i--) {
      if (writes.get(i).value().type() == ValueType.TEXT) {
        findStranded(writes.get(i).node());
      }
    }
    if (writes.size() > 1) {
      findJoined(writes);
    }
  }

  /** Whether the last write was of this string, and only those who had all such have edited it. */
  static boolean beganAs(
      Value string, Transcript transcript, List<Slot.Write> writes, History history) {
    int seed = writes.get(writes.size() - 1).node();
    StringBuilder first = new StringBuilder();
    Set<Integer> editors = new HashSet<>();
    for (Run run : transcript.runs) {
      if (Ids.seedNode(run.id) == seed) {
        first.append(transcript.text(run.from, run.to));
      } else {
        editors.add(run.inserter());
      }
      run.forEachSplice(editors::add);
    }
    return string.text().contentEquals(first)
        && writes.stream()
            .filter(write -> write.value().equals(string))
            .allMatch(write -> editors.stream().allMatch(node -> history.saw(node, write.node())));
  }

  public boolean isQuiet() {
    return stranded.isEmpty() && rivals.isEmpty();
  }

  public boolean showsStranded() {
    return !shownStranded.isEmpty();
  }

  private void findStranded(int write) {
    Set<Integer> overwritten = new TreeSet<>();
    for (int i = 0; i < transcript.overwritten.size(); i++) {
      overwritten.add(transcript.overwritten.get(i));
    }
    Predicate<Integer> isConcurrent =
        node -> !history.saw(node, write) && !history.saw(write, node);
    // The write may have replaced several rivals, and a typist need have had only one of them.
    List<Integer> replaced = new ArrayList<>();
    overwritten.stream()
        .filter(old -> old != write && history.saw(write, old))
        .forEachOrdered(old -> history.addUnlessItFollows(replaced, old));
    boolean replacedText = !replaced.isEmpty();
    Predicate<Integer> typedInOldText =
        isConcurrent.and(typist -> replaced.stream().anyMatch(old -> history.saw(typist, old)));
    if (replacedText) {
      addErasedUnseen(write, typedInOldText);
    }
    if (showsStranded()) {
      return; // A later write has accounted for what shows.
    }
    if (replacedText) {
      addTypists(typedInOldText);
      addErasedApart(write, typedInOldText);
    }
    if (!showsStranded()) {
      // What stood beside the write has been removed since, but perhaps not all splices of that.
      List<Integer> gone = new ArrayList<>();
      overwritten.stream()
          .filter(isConcurrent)
          .forEachOrdered(typist -> history.addUnlessItFollows(gone, typist));
      if (!gone.isEmpty()) {
        Predicate<Integer> hadGone = node -> gone.stream().anyMatch(old -> history.saw(node, old));
        addTypists(hadGone);
        addErasers(hadGone);
      }
    }
    stranded.addAll(shownStranded);
  }

  /** Several may have erased what was stranded between them. That settles nothing. */
  private void addErasedApart(int write, Predicate<Integer> isStranded) {
    List<Run> erased = new ArrayList<>(showsStranded() ? List.of() : transcript.runs);
    erased.removeIf(run -> run.isShown() || !isStranded.test(run.inserter()));
    IntStream erasers = erased.stream().flatMapToInt(run -> IntStream.of(run.erasers));
    Frontier last = Frontier.of(erasers.filter(eraser -> history.saw(eraser, write)), history);
    if (last.size() > 1
        && last.branches().stream().noneMatch(own -> transcript.text(erased, own).isEmpty())) {
      erased.forEach(run -> stranded.add(run.inserter()));
    }
  }

  /** The first splice of a string erases what was stranded behind it, which settles nothing. */
  private void addErasedUnseen(int write, Predicate<Integer> isStranded) {
    if (transcript.runs.stream().noneMatch(run -> Ids.seedNode(run.id) == write)) {
      return;
    }
    Set<Integer> splices = new HashSet<>();
    transcript.runs.forEach(run -> run.forEachSplice(splices::add));
    splices.removeIf(splice -> !history.saw(splice, write));
    int first = splices.stream().min(history::compare).orElse(write);
    splices.removeIf(splice -> splice != first && history.saw(splice, first));
    for (Run run : transcript.runs) {
      if (IntStream.of(run.erasers).anyMatch(splices::contains)
          && isStranded.test(run.inserter())) {
        stranded.add(run.inserter());
      }
    }
  }

  private void addTypists(Predicate<Integer> isStranded) {
    transcript.runs.stream()
        .filter(Run::isShown)
        .map(Run::inserter)
        .filter(isStranded)
        .forEach(shownStranded::add);
  }

  private void addErasers(Predicate<Integer> isStranded) {
    transcript.runs.stream()
        .flatMapToInt(run -> IntStream.of(run.erasers))
        .filter(isStranded::test)
        .forEach(stranded::add);
  }

  /** Each write's own text, if several strings that were written at once have been spliced. */
  private void findJoined(List<Slot.Write> writes) {
    Set<Integer> seeds = new HashSet<>();
    transcript.runs.forEach(run -> seeds.add(Ids.seedNode(run.id)));
    List<Integer> spliced = new ArrayList<>();
    for (int i = writes.size() - 1; i >= 0 && spliced.size() < Clash.MAX_SIDES; i--) {
      if (seeds.contains(writes.get(i).node())) {
        spliced.add(writes.get(i).node());
      }
    }
    if (spliced.size() > 1) {
      rivals.addAll(spliced);
    } else if (spliced.size() == 1 && hasErasedRival(spliced.get(0), writes)) {
      rivals.add(spliced.get(0));
    }
    Predicate<Run> lackedOne =
        run -> !spliced.stream().allMatch(w -> history.saw(run.inserter(), w));
    for (int write : spliced) {
      Predicate<Run> isOwn = run -> run.isShown() && history.saw(run.inserter(), write);
      if (transcript.runs.stream().anyMatch(isOwn.and(lackedOne))) {
        joined.put(write, text(isOwn));
      }
    }
    if (joined.size() < 2) {
      joined.clear();
    }
  }

  /** Whether a string's rival that began empty has lost typing, as splicing any string makes it. */
  private boolean hasErasedRival(int string, List<Slot.Write> writes) {
    return transcript.runs.stream()
        .filter(run -> !run.isShown() && !history.saw(run.inserter(), string))
        .anyMatch(run -> writes.stream().anyMatch(w -> history.saw(run.inserter(), w.node())));
  }

  private String text(Predicate<Run> isWanted) {
    List<Run> runs = new ArrayList<>(transcript.runs);
    runs.removeIf(isWanted.negate());
    return transcript.text(runs, change -> true);
  }
}
