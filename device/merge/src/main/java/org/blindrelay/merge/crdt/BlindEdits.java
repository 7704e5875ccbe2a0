package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * The edits that follow changes which were held for their authors, as their {@link SeenMark}s tell.
 * The state keeps only which changes those were. The rest is read from the history, and kept.
 */
public final class BlindEdits {
  private static final int ENTRY_BYTES = 192;

  /** An edit's removal or overwrite of a place, or splice of its text, where admitted work lay. */
  public record Cover(int node, Path place, boolean isSplice) {}

  /** Of an author's covers of one place, one is enough: the first overwrite, or the last splice. */
  private record Series(
      PublicKey author, @Nullable List<HeldRun> held, Path place, boolean isSplice) {}

  private final SortedSet<HeldRun> runs = new TreeSet<>(HeldRun.ORDER);

  /** Empty for as long as nothing is admitted. */
  private final Map<Integer, List<HeldRun>> runsByEdit = new HashMap<>();

  private final List<CoveredFile> files = new ArrayList<>();
  private @Nullable List<Cover> covers;

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /**
   * Takes the words of a mark in effect, or of {@link #encode}. Returns whether they may name work
   * that has been admitted.
   */
  public boolean add(Set<String> words) {
    boolean matters = runs.addAll(HeldRun.parse(words)) || !runsByEdit.isEmpty();
    if (matters) {
      covers = null;
    }
    return matters;
  }

  String encode() {
    return runs.stream().map(HeldRun::word).collect(Collectors.joining(" "));
  }

  void decode(String encoded) {
    add(new HashSet<>(Arrays.asList(encoded.split(" ", -1))));
  }

  long footprint() {
    return (long) ENTRY_BYTES * runs.size();
  }

  long recallFootprint() {
    return (long) ENTRY_BYTES
        * (runsByEdit.size() + files.size() + (covers == null ? 0 : covers.size()));
  }

  /** Whether a change was held for an edit's author. Ask for the {@link #covers} first. */
  public boolean missed(int edit, int change, History history) {
    List<HeldRun> held = runsByEdit.get(edit);
    return held != null && edit != change && HeldRun.anyHas(held, change, history);
  }

  /** Whether a change's author had another, and not held. */
  public boolean had(int edit, int change, History history) {
    return history.saw(edit, change) && !missed(edit, change, history);
  }

  public boolean wasHeld(int change, History history) {
    return HeldRun.anyHas(runs, change, history);
  }

  /** Ask for the {@link #covers} first. Some may still be listed, beside a later file. */
  public List<CoveredFile> files() {
    return files;
  }

  /** Any write to an attachment may settle a covered file. */
  void attachmentWritten() {
    if (!files.isEmpty()) {
      covers = null;
    }
  }

  /** In the same order on every device. */
  public List<Cover> covers(History history, Steps past) {
    if (covers == null) {
      runsByEdit.clear();
      files.clear();
      Set<Path> admitted = runs.isEmpty() ? Set.of() : admittedPlaces(history, past);
      covers = admitted.isEmpty() ? List.of() : read(admitted, history, past);
    }
    return covers;
  }

  /** Where the changes wrote that were held and no longer are, and all that encloses it. */
  private Set<Path> admittedPlaces(History history, Steps past) {
    Set<Path> places = new HashSet<>();
    past.forEach(
        operation -> true,
        change -> {
          for (Step step : change) {
            if (!step.held() && wasHeld(step.node(), history)) {
              places.add(Path.ROOT);
              Path target = step.target();
              for (int length = 1; length <= target.length; length++) {
                places.add(target.prefix(length));
              }
            }
          }
        });
    return places;
  }

  private List<Cover> read(Set<Path> admitted, History history, Steps past) {
    Map<Integer, List<Cover>> byEdit = new TreeMap<>(history::compare);
    Map<String, Map<Integer, Operation>> fileWrites = new TreeMap<>();
    past.forEach(
        operation -> operation.kind().writesFile(), // As a mark does.
        change -> {
          int node = change.get(0).node();
          List<Operation> operations = new ArrayList<>();
          change.stream()
              .filter(step -> !step.held())
              .forEach(step -> operations.add(step.operation()));
          for (Operation operation : operations) {
            if (operation.kind().writesFile() && admitted.contains(operation.path())) {
              fileWrites
                  .computeIfAbsent(
                      String.valueOf(operation.path().key), key -> new TreeMap<>(history::compare))
                  .put(node, operation);
            }
          }
          Set<String> mark = SeenMark.read(operations);
          if (mark != null) {
            runsByEdit.put(node, HeldRun.parse(mark));
            byEdit.put(node, coversOf(node, operations, admitted));
          }
        });
    fileWrites.values().forEach(writes -> files.addAll(CoveredFile.among(writes, this, history)));
    Map<Series, Cover> chosen = new LinkedHashMap<>();
    for (List<Cover> ofEdit : byEdit.values()) {
      for (Cover cover : ofEdit) {
        PublicKey author = history.ids.author(cover.node);
        Series series = new Series(author, runsByEdit.get(cover.node), cover.place, cover.isSplice);
        chosen.merge(series, cover, (first, next) -> next.isSplice ? next : first);
      }
    }
    return new ArrayList<>(chosen.values());
  }

  private static List<Cover> coversOf(int node, List<Operation> operations, Set<Path> admitted) {
    List<Cover> covers = new ArrayList<>();
    Set<Path> covered = new HashSet<>();
    for (Operation operation : operations) {
      Path place = operation.path();
      boolean isSplice = operation.kind().editsText();
      boolean isNew = (isSplice || PathHistory.isClearing(operation)) && admitted.contains(place);
      for (int length = 1; isNew && length <= place.length; length++) {
        isNew = !covered.contains(place.prefix(length));
      }
      if (isNew) {
        covers.add(new Cover(node, place, isSplice));
        if (!isSplice) {
          covered.add(place);
        }
      }
    }
    return covers;
  }
}
