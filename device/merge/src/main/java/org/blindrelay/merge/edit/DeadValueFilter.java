package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/**
 * The list items, keys and characters that a history makes and later removes. A document that
 * {@linkplain Document#foreseeing knows them} never holds their content, and so needs room only for
 * what is left. Its state is right once it has all of that history, and not before.
 */
public final class DeadValueFilter {
  /** A string of so many characters is worth a note. */
  private static final int LONG_STRING = 256;

  static final DeadValueFilter NONE = new DeadValueFilter(LONG_STRING);

  private static final int ENTRY_BYTES = 192;
  private static final Set<Kind> MAKING =
      EnumSet.of(Kind.SET, Kind.INSERT, Kind.TYPE, Kind.INCREMENT);

  /** By change, the indexes of the operations that make them. */
  private final Map<Hash, BitSet> doomed = new HashMap<>();

  /** The keys outside lists where a map or list was ever written, or a text typed in. */
  private final Set<Path> containers = new HashSet<>();

  /** The last changes to write a map or list inside a list item, or over it. */
  private final Map<Path, List<Integer>> overwrites = new HashMap<>();

  /** The changes that are no {@linkplain PieceMark pieces}, and follow one. */
  private final List<Integer> ends = new ArrayList<>();

  /** Where a long string was ever written, the last to overwrite it who could see all they had. */
  private final Map<Path, List<Integer>> strings = new HashMap<>();

  /** By change, the indexes of the operations that write such strings in vain. */
  private final Map<Hash, BitSet> inVain = new HashMap<>();

  private final int longString;
  private long bytes;

  private DeadValueFilter(int longString) {
    this.longString = longString;
  }

  /** Reads the history four times. Throws {@code TooLargeException} if that takes too much room. */
  public static DeadValueFilter of(Past past) {
    return of(past, LONG_STRING);
  }

  public static DeadValueFilter of(Past past, int longString) {
    Document graph = new Document().outline();
    DeadValueFilter deadValueFilter = new DeadValueFilter(longString);
    deadValueFilter.read(past, graph);
    Steps steps = Steps.of(past, graph.history);
    Map<Path, List<Integer>> clears = deadValueFilter.clears(steps, graph.history);
    steps.forEach(
        operation -> MAKING.contains(operation.kind()),
        change -> deadValueFilter.note(change, clears, graph.history));
    return deadValueFilter;
  }

  private void read(Past past, Document graph) {
    Set<Hash> pieces = new HashSet<>();
    past.forEach(
        change -> {
          graph.apply(change);
          if (PieceMark.isIn(change)) {
            pieces.add(change.id());
            grow();
          } else if (!change.held() && change.dependencies().stream().anyMatch(pieces::contains)) {
            int node = graph.history.ids.find(change.id(), 0);
            if (node != ChangeIds.ABSENT) {
              ends.add(node);
            }
          }
        });
  }

  public boolean isEmpty() {
    return doomed.isEmpty() && inVain.isEmpty();
  }

  /** Whether a change could make a document that is too large fit again. */
  public static boolean mayShrink(Change change) {
    return ChangeSummary.operations(change.plaintext()).stream()
        .anyMatch(each -> PathHistory.isClearing(each) && !each.isMark());
  }

  /** The operation, with a short string for a long one that is going to be overwritten. */
  Operation shortened(Hash change, int index, Operation operation) {
    BitSet operations = inVain.isEmpty() ? null : inVain.get(change);
    return operations != null && operations.get(index)
        ? operation.withValue(Value.string(" "))
        : operation;
  }

  boolean dooms(Hash change, int operation) {
    BitSet operations = doomed.isEmpty() ? null : doomed.get(change);
    return operations != null && operations.get(operation);
  }

  /** The last changes to remove each place, or to overwrite a map, list or text there. */
  private Map<Path, List<Integer>> clears(Steps steps, History history) {
    steps.forEach(
        operation -> makesContainer(operation) || writesLongString(operation),
        change -> {
          for (Step step : change) {
            if (makesContainer(step.operation()) && containers.add(step.target())) {
              grow();
            } else if (writesLongString(step.operation())
                && strings.putIfAbsent(step.target(), new ArrayList<>(1)) == null) {
              grow();
            }
          }
        });
    Map<Path, List<Integer>> clears = new HashMap<>();
    steps.forEach(
        PathHistory::isClearing,
        change -> {
          if (counts(change, history)) {
            change.stream()
                .filter(step -> step.clears(step.target()))
                .forEach(step -> noteClear(step, clears, history));
            noteOverwrittenStrings(change, history);
          }
        });
    return clears;
  }

  /** An edit with a {@link SeenMark} may keep the old value as a rival. */
  private void noteOverwrittenStrings(List<Step> change, History history) {
    for (Step step : SeenMark.is(change.get(0).operation()) ? List.<Step>of() : change) {
      List<Integer> last = step.clears(step.target()) ? strings.get(step.target()) : null;
      if (last != null) {
        follow(last, step, history);
        if (last.size() > 1) {
          grow();
        }
      }
    }
  }

  private static void follow(List<Integer> last, Step step, History history) {
    last.removeIf(earlier -> history.saw(step.node(), earlier));
    last.add(step.node());
  }

  private boolean writesLongString(Operation operation) {
    return (operation.kind() == Kind.SET || operation.kind() == Kind.INSERT)
        && operation.value().type() == ValueType.STRING
        && operation.value().text().length() >= longString;
  }

  private boolean makesContainer(Operation operation) {
    return (operation.kind() == Kind.TYPE
            || (operation.kind() == Kind.SET && operation.value().nests()))
        && isInMaps(operation.path());
  }

  /** A piece of an edit shows only once its end is there. */
  private boolean counts(List<Step> change, History history) {
    return change.stream().noneMatch(step -> PieceMark.is(step.operation()))
        || ends.stream().anyMatch(end -> history.saw(end, change.get(0).node()));
  }

  private void noteClear(Step step, Map<Path, List<Integer>> clears, History history) {
    boolean removes = step.operation().kind() == Kind.REMOVE;
    boolean isNoted = containers.contains(step.target());
    if (removes || isNoted || (step.operation().value().nests() && !fillsItem(step))) {
      List<Integer> last =
          (removes || isNoted ? clears : overwrites)
              .computeIfAbsent(step.target(), unused -> new ArrayList<>(1));
      follow(last, step, history);
      if (last.size() > 1 || removes || !isNoted) {
        grow();
      }
    }
  }

  /** Whether it lies in an item that its own change inserts, where it overwrites nothing. */
  private static boolean fillsItem(Step step) {
    for (Path path = step.target(); path.length > 0; path = path.prefix(path.length - 1)) {
      if (path.key == null && Ids.node(path.item) == step.node()) {
        return true;
      }
    }
    return false;
  }

  private void note(List<Step> change, Map<Path, List<Integer>> clears, History history) {
    BitSet operations = new BitSet();
    BitSet overwritten = new BitSet();
    int node = change.get(0).node();
    Predicate<Integer> follows = clear -> clear != node && history.saw(clear, node);
    for (int i = 0; i < change.size(); i++) {
      Step step = change.get(i);
      Kind kind = step.operation().kind();
      Path target = step.target();
      overwritten.set(
          i,
          writesLongString(step.operation())
              && strings.getOrDefault(target, List.of()).stream().anyMatch(follows));
      boolean isPlaced = kind == Kind.INSERT || kind == Kind.TYPE;
      int length = isPlaced || (MAKING.contains(kind) && isInMaps(target)) ? target.length : 0;
      // A later write to a key itself may keep a plain value as a rival.
      length -= kind == Kind.SET && containers.contains(target) ? 1 : 0;
      for (; length > 0 && !operations.get(i); length--) {
        Path place = target.prefix(length);
        operations.set(
            i,
            clears.getOrDefault(place, List.of()).stream().anyMatch(follows)
                || (length < target.length
                    && overwrites.getOrDefault(place, List.of()).stream().anyMatch(follows)));
      }
    }
    if (!overwritten.isEmpty()) {
      inVain.put(history.ids.id(node), overwritten);
      grow();
    }
    if (!operations.isEmpty()) {
      doomed.put(history.ids.id(node), operations);
      grow();
    }
  }

  private static boolean isInMaps(Path place) {
    boolean isInMaps = true;
    for (Path path = place; path.length > 0; path = path.prefix(path.length - 1)) {
      isInMaps &= path.key != null;
    }
    return isInMaps;
  }

  private void grow() {
    bytes += ENTRY_BYTES;
    PathHistory.checkSize(bytes);
  }
}
