package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The change graph, cut down to the changes that edited one place. */
final class EditGraph {
  private final History history;
  private final Lines lines;
  private final IntList edits = new IntList();

  /** By line, the last edits before its start, for those that were asked for. */
  private final Map<Integer, Frontier> beforeLine = new HashMap<>();

  /** The edits may come in any order and more than once, and include an edit in the making. */
  EditGraph(IntStream nodes, History history) {
    this.history = history;
    this.lines = history.graph.allLines();
    for (int node : nodes.sorted().toArray()) {
      if (edits.size() == 0 || edits.last() != node) {
        edits.add(node);
      }
    }
  }

  /** The last edits of all. */
  Frontier present() {
    boolean isBeingEdited = edits.size() > 0 && edits.last() == history.size();
    return isBeingEdited ? Frontier.of(history.size(), history) : before(history.size());
  }

  /** The merges on which someone edited: for each edit from this node on, if it follows several. */
  List<Frontier> mergesSince(int node) {
    List<Frontier> merges = new ArrayList<>();
    for (int i = edits.floor(node - 1) + 1; i < edits.size(); i++) {
      Frontier before = before(edits.get(i));
      if (before.size() > 1) {
        merges.add(before);
      }
    }
    return merges;
  }

  /** Reports the edits that one version has and another lacks, and visits no others. */
  void forEachMissing(Frontier version, IntPredicate other, IntConsumer action) {
    walkBack(
        version,
        edit -> {
          boolean isMissing = !other.test(edit);
          if (isMissing) {
            action.accept(edit);
          }
          return isMissing;
        });
  }

  /** The last of a version's edits that pass a test. It visits none in their past. */
  Frontier last(Frontier version, IntPredicate test) {
    Frontier[] found = {Frontier.empty(history)};
    walkBack(
        version,
        edit -> {
          if (!found[0].test(edit) && test.test(edit)) {
            found[0] = found[0].with(Frontier.of(edit, history));
          }
          return !found[0].test(edit);
        });
    return found[0];
  }

  /** Visits each edit once, the highest first, and goes behind those that pass the test. */
  private void walkBack(Frontier version, IntPredicate goesOn) {
    NavigableSet<Integer> open = new TreeSet<>();
    version.forEachHead(open::add);
    for (Integer edit = open.pollLast(); edit != null; edit = open.pollLast()) {
      if (goesOn.test(edit)) {
        before(edit).forEachHead(open::add);
      }
    }
  }

  private Frontier before(int node) {
    if (node == history.size()) {
      return upTo(history.heads().values().stream().mapToInt(History.Head::node));
    }
    int line = lines.lineOf(node);
    return node == lines.firstNode(line) ? beforeLine(line) : upTo(node - 1);
  }

  private Frontier upTo(IntStream nodes) {
    return nodes.mapToObj(this::upTo).reduce(Frontier::with).orElse(Frontier.empty(history));
  }

  private Frontier upTo(int node) {
    if (followsEditOfEarlierLine(node)) {
      return beforeLine(lines.lineOf(node));
    }
    int last = edits.floor(node);
    return last < 0 ? Frontier.empty(history) : Frontier.of(edits.get(last), history);
  }

  private boolean followsEditOfEarlierLine(int node) {
    int last = edits.floor(node);
    return last >= 0 && edits.get(last) < lines.firstNode(lines.lineOf(node));
  }

  /** Works out the lines that it needs in ascending order, since recursion could go too deep. */
  private Frontier beforeLine(int line) {
    Frontier before = beforeLine.get(line);
    if (before != null) {
      return before;
    }
    NavigableSet<Integer> needed = new TreeSet<>();
    for (Integer next = line; next != null; next = needed.lower(next)) {
      for (int parent : lines.dependencies(next)) {
        if (followsEditOfEarlierLine(parent) && !beforeLine.containsKey(lines.lineOf(parent))) {
          needed.add(lines.lineOf(parent));
        }
      }
    }
    needed.forEach(this::mergeDependencies);
    return mergeDependencies(line);
  }

  private Frontier mergeDependencies(int line) {
    Frontier before = upTo(Arrays.stream(lines.dependencies(line)));
    beforeLine.put(line, before);
    return before;
  }
}
