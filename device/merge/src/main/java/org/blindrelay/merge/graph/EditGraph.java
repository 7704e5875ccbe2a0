package org.blindrelay.merge.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The change graph, cut down to the changes that edited one place. */
public final class EditGraph {
  private final History history;
  private final Lines lines;
  private final IntList edits = new IntList();

  /** By line, the last edits before its start, for those that were asked for. */
  private final Map<Integer, Frontier> beforeLine = new HashMap<>();

  /** The edits may come in any order and more than once, and include an edit in the making. */
  public EditGraph(IntStream nodes, History history) {
    this.history = history;
    this.lines = history.graph.allLines();
    for (int node : nodes.sorted().toArray()) {
      if (edits.size() == 0 || edits.last() != node) {
        edits.add(node);
      }
    }
  }

  /** The last edits of all. */
  public Frontier present() {
    boolean isBeingEdited = edits.size() > 0 && edits.last() == history.size();
    return isBeingEdited ? Frontier.of(history.size(), history) : before(history.size());
  }

  /** The merges on which someone edited: for each edit from this node on, if it follows several. */
  public List<Frontier> mergesSince(int node) {
    List<Frontier> merges = new ArrayList<>();
    for (int i = edits.floor(node - 1) + 1; i < edits.size(); i++) {
      Frontier before = before(edits.get(i));
      if (before.size() > 1) {
        merges.add(before);
      }
    }
    return merges;
  }

  /** The edits that one version has and another lacks, the highest first. It visits no others. */
  public IntList missing(Frontier version, IntPredicate other) {
    IntList missing = new IntList();
    NavigableSet<Integer> open = new TreeSet<>();
    version.forEachHead(open::add);
    for (Integer edit = open.pollLast(); edit != null; edit = open.pollLast()) {
      if (!other.test(edit)) {
        missing.add(edit);
        before(edit).forEachHead(open::add);
      }
    }
    return missing;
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
