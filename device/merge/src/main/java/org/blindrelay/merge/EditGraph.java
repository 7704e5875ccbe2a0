package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The change graph, cut down to the changes that edited one place. */
final class EditGraph {
  private final History history;
  private final Lines lines;
  private final IntList edits = new IntList();

  /** For each line from that of the first edit on, the last edits before its start. */
  private final List<Frontier> beforeLine = new ArrayList<>();

  private final int firstLine;

  /** The edits may come in any order and more than once, and include an edit in the making. */
  EditGraph(IntStream nodes, History history) {
    this.history = history;
    this.lines = history.graph.allLines();
    for (int node : nodes.sorted().toArray()) {
      if (edits.size() == 0 || edits.last() != node) {
        edits.add(node);
      }
    }
    firstLine = edits.size() == 0 ? lines.count() : Math.max(lines.lineOf(edits.get(0)), 0);
    for (int line = firstLine; line < lines.count(); line++) {
      beforeLine.add(upTo(Arrays.stream(lines.dependencies(line))));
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
  void forEachMissing(Frontier version, Frontier other, IntConsumer action) {
    NavigableSet<Integer> open = new TreeSet<>();
    version.heads().forEach(open::add);
    for (Integer edit = open.pollLast(); edit != null; edit = open.pollLast()) {
      if (!other.test(edit)) {
        action.accept(edit);
        before(edit).heads().forEach(open::add);
      }
    }
  }

  private Frontier before(int node) {
    if (node == history.size()) {
      return upTo(history.heads().values().stream().mapToInt(History.Head::node));
    }
    int line = lines.lineOf(node);
    return node == lines.firstNode(line) ? beforeLine.get(line - firstLine) : upTo(node - 1);
  }

  private Frontier upTo(IntStream nodes) {
    return nodes.mapToObj(this::upTo).reduce(Frontier::with).orElse(Frontier.empty(history));
  }

  private Frontier upTo(int node) {
    int last = edits.floor(node);
    if (last < 0) {
      return Frontier.empty(history);
    }
    int line = lines.lineOf(node);
    return edits.get(last) >= lines.firstNode(line)
        ? Frontier.of(edits.get(last), history)
        : beforeLine.get(line - firstLine);
  }
}
