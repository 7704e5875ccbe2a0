package org.blindrelay.merge.graph;

import static org.blindrelay.format.FormatException.check;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.snapshot.Directory;
import org.blindrelay.merge.snapshot.Page;
import org.blindrelay.merge.snapshot.Sections;
import org.jspecify.annotations.Nullable;

/**
 * Which changes a document holds and how they are related.
 *
 * <p>Changes have one total order, by depth and then by hash, in which every change comes after its
 * past. A change that depends on all heads has everything in its past, so adding it reads no
 * section of a snapshot and builds no index.
 */
public final class History {
  /** Keeps every node and depth well inside an int. */
  private static final int MAX_COVERED_CHANGES = 1 << 30;

  /** With what the caller keeps of each head, and the write that it may have made. */
  private static final int HEAD_BYTES = 512;

  /** A change on which no other depends. */
  public record Head(int node, int depth) {}

  /** What became of a change that was offered. */
  public enum Outcome {
    ADDED,
    DUPLICATE,
    WAITS
  }

  public final Graph graph;
  public final ChangeIds ids;

  /** From where on a disputed passage reads as one author's. The state writes it to snapshots. */
  public final Watershed ownWordings = new Watershed();

  private final Map<Hash, Head> heads;
  private final Ancestry ancestry;
  private final Levels levels;
  private long questions;
  private Hash missing = Hash.ZERO;

  public History() {
    this(new Graph(0, null), new HashMap<>(), Sections.NONE, Collections.emptyList());
  }

  private History(Graph graph, Map<Hash, Head> heads, Sections sections, List<Hash> pages) {
    this.graph = graph;
    this.heads = heads;
    this.ids = new ChangeIds(graph, sections, pages);
    this.ancestry = new Ancestry(graph, Ancestry.BASE_BUDGET);
    this.levels = new Levels(graph, this::compare);
  }

  public static History read(Decoder in, Directory directory, Sections sections) {
    int covered = in.varint(MAX_COVERED_CHANGES);
    Map<Hash, Head> heads = new HashMap<>();
    int pages = 0;
    for (Hash id : in.sortedHashes()) {
      Head head = new Head(in.varint(covered - 1), in.varint(covered - 1));
      heads.put(id, head);
      pages = Math.max(pages, head.depth() / Page.DEPTHS + 1);
    }
    check(pages == directory.pages().size() && (pages > 0 || covered == 0), "its heads are wrong");
    Head[] claimed = heads.values().toArray(new Head[0]);
    Graph graph =
        new Graph(
            covered,
            () ->
                Sections.parse(
                    sections.fetch(directory.graph()), from -> readLines(from, covered, claimed)));
    return new History(graph, heads, sections, directory.pages());
  }

  private static Lines readLines(Decoder in, int covered, Head[] heads) {
    Lines lines = Lines.read(in, covered);
    boolean endsInHead = covered == 0;
    for (Head head : heads) {
      check(lines.depth(head.node()) == head.depth(), "a head does not match the graph");
      endsInHead |= head.node() == covered - 1;
    }
    check(endsInHead, "a head is missing");
    return lines;
  }

  public void write(Encoder out, Numbering numbering) {
    SortedMap<Hash, Head> sorted = heads();
    out.varint(size()).ids(sorted.keySet());
    for (Head head : sorted.values()) {
      out.varint(numbering.of(head.node())).varint(head.depth());
    }
  }

  public int size() {
    return graph.size();
  }

  /** Its bytes in memory now. Of a snapshot, only the sections that were read count. */
  public long footprint() {
    long indexes = ancestry.footprint() + levels.footprint();
    return (long) HEAD_BYTES * heads.size() + graph.footprint() + ids.footprint() + indexes;
  }

  public SortedMap<Hash, Head> heads() {
    return new TreeMap<>(heads);
  }

  public boolean contains(Hash id) {
    return heads.containsKey(id) || ids.find(id, ChangeIds.ABSENT) != ChangeIds.ABSENT;
  }

  /** Makes the change the newest node, unless it is known or lacks a dependency. */
  public Outcome add(Change change, int pageHint) {
    List<Hash> dependencies = change.dependencies();
    int[] parents = new int[dependencies.size()];
    int depth = 0;
    boolean followsHead = false;
    for (int i = 0; i < parents.length; i++) {
      @Nullable Head head = heads.get(dependencies.get(i));
      followsHead |= head != null;
      parents[i] = head != null ? head.node() : ids.find(dependencies.get(i), pageHint);
      if (parents[i] == ChangeIds.ABSENT) {
        missing = dependencies.get(i);
        return Outcome.WAITS;
      }
      depth = Math.max(depth, 1 + (head != null ? head.depth() : graph.depth(parents[i])));
    }
    // Nothing known depends on a head, so a change that does is new.
    if (!followsHead && ids.contains(change.id(), depth)) {
      return Outcome.DUPLICATE;
    }
    for (int i = 0; i < parents.length; i++) {
      heads.remove(dependencies.get(i));
    }
    heads.put(change.id(), new Head(size(), depth));
    graph.add(parents, depth);
    ids.add(change.id(), change.author());
    return Outcome.ADDED;
  }

  /** The dependency that the last change to wait was lacking. */
  public Hash missing() {
    return missing;
  }

  /** Whether this node is the newest one or lies in its past. */
  private boolean newestSaw(int node) {
    return heads.size() == 1
        || node >= graph.newestLineStart()
        || (node <= graph.newestLineFollows() && ancestry.follows(size() - 1, node));
  }

  /** Whether the second node is the first or lies in its past. An edit in the making saw all. */
  public boolean saw(int node, int other) {
    questions++;
    if (node == other || node >= size()) {
      return true;
    }
    if (other > node) {
      return false;
    }
    return (node == size() - 1 && node >= graph.covered)
        ? newestSaw(other)
        : ancestry.follows(node, other);
  }

  /** Keeps a list short for asking who saw, or was not seen by, any of its changes. */
  public void addUnlessItFollows(List<Integer> nodes, int node) {
    if (nodes.isEmpty() || !saw(node, nodes.get(nodes.size() - 1))) {
      nodes.add(node);
    }
  }

  /** How often {@link #saw} was asked, which measures merging's work without a clock. */
  public long questions() {
    return questions;
  }

  /** An element's id in another copy of the document, which numbers its changes in its own way. */
  public long renumber(long id, History other) {
    if (id == Ids.START) {
      return id;
    }
    int node = Ids.node(id);
    int there = node == size() ? other.size() : other.ids.find(ids.id(node), 0);
    if (there == ChangeIds.ABSENT) {
      throw new BlindrelayException(
          "that needs change " + ids.id(node).brief() + ", which this version lacks; sync first");
    }
    return Ids.of(there, Ids.code(id));
  }

  /** False for an edit in the making, whose author is not known. */
  public boolean haveOneAuthor(int node, int other) {
    return Math.max(node, other) < size() && ids.author(node).equals(ids.author(other));
  }

  /** Whether the newest node has all others in its past. */
  public boolean hasOneHead() {
    return heads.size() == 1;
  }

  /** Whether no two changes are concurrent. */
  public boolean isLinear() {
    return heads.size() <= 1 && graph.allLines().count() <= 1;
  }

  /** The last of some nodes in the total order. */
  public int latest(Collection<Integer> nodes) {
    return Collections.max(nodes, this::compare);
  }

  /** The total order. The node {@link #size} stands for an edit in the making, and is last. */
  public int compare(int a, int b) {
    int higher = Math.max(a, b);
    if (a == b || higher < graph.covered || higher >= size()) {
      return Integer.compare(a, b);
    }
    int byDepth = Integer.compare(graph.depth(a), graph.depth(b));
    return byDepth != 0 ? byDepth : ids.id(a).compareTo(ids.id(b));
  }

  /**
   * Finds the change that another one names: of those in its past that lie {@code distance} above
   * it, the one with this rank by hash. Nothing outside its past has such a name.
   */
  public int resolve(int node, int distance, int rank) {
    boolean isNewest = node == size() - 1 && node >= graph.covered;
    if (rank == 0 && distance <= (isNewest ? node - graph.newestLineStart() : 0)) {
      return node - distance;
    }
    int depth = graph.depth(node);
    if (distance > 0 && distance <= depth) {
      IntList level = levels.at(depth - distance);
      if (isNewest && heads.size() == 1 && rank < level.size()) {
        return level.get(rank);
      }
      for (int i = 0, seen = 0; i < level.size(); i++) {
        if (saw(node, level.get(i)) && seen++ == rank) {
          return level.get(i);
        }
      }
    }
    throw new FormatException("a change refers to something outside its past");
  }

  /** That of the deepest of these changes which is here, or -1. */
  public int depthOf(List<Hash> changes) {
    return changes.stream()
        .mapToInt(id -> ids.find(id, ChangeIds.ABSENT))
        .filter(node -> node != ChangeIds.ABSENT)
        .map(graph::depth)
        .max()
        .orElse(-1);
  }

  /** The nodes at a depth. */
  public IntStream at(int depth) {
    IntList level = levels.at(depth);
    return IntStream.range(0, level.size()).map(level::get);
  }

  /** The rank by which a change that has seen everything names this node. */
  public int rank(int node) {
    return levels.rank(levels.at(graph.depth(node)), node);
  }
}
