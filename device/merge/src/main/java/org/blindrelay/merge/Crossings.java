package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;

/**
 * Tells whether the plain merge may differ from the {@link Intended} document.
 *
 * <p>A change with an {@link UndoMark} leaves the two equal, given what its author had. It vouches
 * for the present too if it saw every reversal that did something, all that it did not see follows
 * those, and the same changes are held as were for its author. Like the rest of the state, this
 * depends only on the set of changes.
 *
 * <p>Concurrent choices at one place may have made {@link Twins}, and count as such reversals.
 */
final class Crossings {
  private static final int CHOICE_BYTES = 192;

  /** The place of a change with a {@link RestoreMark}. */
  private static final String ANYWHERE = "";

  /** The reversals that did something or had other changes held, and that no other such saw. */
  private final List<Integer> latest = new ArrayList<>();

  /** By the tag of a place, the marked choices there that no other saw. */
  private final Map<String, List<Integer>> choices = new TreeMap<>();

  private long choiceCount;

  private final IntList held = new IntList();
  private boolean isCrossed;

  /** Whether no marked change vouches for the present. */
  boolean isCrossed() {
    return isCrossed;
  }

  boolean hasHeld() {
    return held.size() > 0;
  }

  boolean isEmpty() {
    return latest.isEmpty() && choices.isEmpty() && held.size() == 0;
  }

  /** Takes the history's newest change. */
  void add(List<Operation> operations, Context change) {
    if (change.held) {
      held.add(change.node);
      return;
    }
    Path chosen = ChoiceMark.placeOf(operations);
    if (chosen != null) {
      addChoice(
          chosen.length == 0 ? ANYWHERE : UndoMark.tag(chosen.digest(change.history)), change);
    }
    UndoMark mark = UndoMark.read(operations);
    // An older mark names no held changes, but follows a SeenMark if there were any.
    boolean isSound =
        mark != null
            && mark.held.equals(heldTag(change))
            && (!mark.held.isEmpty() || change.seenTags == null);
    if (mark != null
        && !(isSound && mark.tags.isEmpty() && operations.stream().allMatch(Operation::isMark))) {
      addLatest(change.node, change.history);
    } else if (!isCrossed && !latest.isEmpty()) {
      isCrossed = !followsAll(change.node, change.history);
    }
    if (isCrossed && isSound && !requireNonNull(mark).isPart) {
      isCrossed = !vouches(change);
    }
  }

  private void addChoice(String place, Context change) {
    List<Integer> rivals = choices.computeIfAbsent(place, unused -> new ArrayList<>(1));

    choiceCount -= rivals.size();
    rivals.removeIf(change::saw);
    rivals.add(change.node);
    choiceCount += rivals.size();
    List<Integer> crossed = new ArrayList<>();
    if (place.equals(ANYWHERE)) {
      choices.values().forEach(crossed::addAll);
    } else {
      crossed.addAll(rivals);
      crossed.addAll(choices.getOrDefault(ANYWHERE, List.of()));
    }
    crossed.removeIf(change::saw);
    if (!crossed.isEmpty()) {
      crossed.add(change.node);
      crossed.forEach(rival -> addLatest(rival, change.history));
    }
  }

  /** Whether a head has a {@link RestoreMark} alone. */
  boolean endsWithRestore(History history) {
    List<Integer> restorers = choices.get(ANYWHERE);
    return restorers != null
        && history.heads().values().stream().anyMatch(head -> restorers.contains(head.node()));
  }

  private void addLatest(int node, History history) {
    if (latest.stream().noneMatch(other -> history.saw(other, node))) {
      latest.removeIf(other -> history.saw(node, other));
      latest.add(node);
    }
    isCrossed = true;
  }

  /** The last of the changes that are crossed. */
  int last(History history) {
    return history.latest(latest);
  }

  private boolean vouches(Context change) {
    History history = change.history;
    if (!followsAll(change.node, history)) {
      return false;
    }
    BitSet passed = new BitSet();
    BitSet isHeld = new BitSet();
    IntStream.range(0, held.size()).map(held::get).forEach(isHeld::set);
    Deque<Integer> unvisited = new ArrayDeque<>();
    history.heads().values().forEach(head -> unvisited.push(head.node()));
    while (!unvisited.isEmpty()) {
      int node = unvisited.pop();
      if (!passed.get(node) && !change.saw(node)) {
        if (!isHeld.get(node) && !followsAll(node, history)) {
          return false;
        }
        passed.set(node);
        Arrays.stream(history.graph.allLines().dependenciesOfNode(node)).forEach(unvisited::push);
      }
    }
    return true;
  }

  private boolean followsAll(int node, History history) {
    return latest.stream().allMatch(reversal -> history.saw(node, reversal));
  }

  /** Names the held changes in a change's past. Empty if there are none. */
  String heldTag(Context change) {
    Set<Hash> ids = new TreeSet<>();
    for (int i = 0; i < held.size(); i++) {
      if (change.saw(held.get(i))) {
        ids.add(change.history.ids.id(held.get(i)));
      }
    }
    return ids.isEmpty() ? "" : UndoMark.tag(Domain.SNAPSHOT.begin().ids(ids).hash());
  }

  long footprint() {
    return 24L * latest.size() + CHOICE_BYTES * choiceCount + 6L * held.size();
  }

  void write(StateWriter out) {
    out.root.varint(isCrossed ? 1 : 0);
    out.nodes(latest.stream().mapToInt(Integer::intValue));
    out.nodes(IntStream.range(0, held.size()).map(held::get));
    out.root.varint(choices.size());
    choices.forEach(
        (place, nodes) -> {
          out.root.string(place);
          out.nodes(nodes.stream().mapToInt(Integer::intValue));
        });
  }

  void readFrom(StateReader in) {
    isCrossed = in.root.varint(1) == 1;
    in.nodes(latest::add);
    in.nodes(held::add);
    check(!isCrossed || !latest.isEmpty(), "nothing is crossed");
    for (int left = in.root.count(); left > 0; left--) {
      in.count(CHOICE_BYTES);
      List<Integer> nodes = new ArrayList<>(1);
      choices.put(in.root.string(), nodes);
      in.nodes(nodes::add);
      choiceCount += nodes.size();
    }
  }
}
