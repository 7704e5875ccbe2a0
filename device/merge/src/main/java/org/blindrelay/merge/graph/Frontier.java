package org.blindrelay.merge.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A version, named by its heads: changes of which none saw another. As a predicate, it tells
 * whether a change is one of them or lies in their past. Immutable.
 */
public final class Frontier implements IntPredicate {
  /** In a longer history, clearing the room for answers would cost more than it saves. */
  private static final int MAX_REMEMBERED_NODES = 1 << 15;

  private final History history;

  /** Ascending. */
  private final int[] heads;

  /** If it remembers its answers: for each node, a bit for "asked" and a bit for "yes". */
  private @Nullable BitSet answers;

  private Frontier(History history, int... heads) {
    this.history = history;
    this.heads = heads;
  }

  public static Frontier empty(History history) {
    return new Frontier(history);
  }

  public static Frontier of(int change, History history) {
    return new Frontier(history, change);
  }

  /** The least version that has all these changes. */
  public static Frontier of(IntStream changes, History history) {
    int[] nodes = changes.sorted().toArray();
    int first = nodes.length;
    for (int i = nodes.length - 1; i >= 0; i--) {
      if (!anySaw(nodes, first, nodes[i], history)) {
        nodes[--first] = nodes[i];
      }
    }
    return new Frontier(history, Arrays.copyOfRange(nodes, first, nodes.length));
  }

  /** The merge of one version or more. */
  public static Frontier union(List<Frontier> versions) {
    return versions.stream().reduce(versions.get(0), Frontier::with);
  }

  /** Tests whether all these versions have a change. */
  public static IntPredicate common(List<Frontier> versions) {
    return change -> {
      for (Frontier version : versions) {
        if (!version.test(change)) {
          return false;
        }
      }
      return true;
    };
  }

  /** An order of lists of versions that is the same on every device. */
  public static int compare(List<Frontier> some, List<Frontier> others) {
    Comparator<Frontier> byHead = (a, b) -> a.history.compare(a.heads[0], b.heads[0]);
    return compare(some, others, (a, b) -> compare(a.branches(), b.branches(), byHead));
  }

  private static int compare(List<Frontier> a, List<Frontier> b, Comparator<Frontier> order) {
    int result = 0;
    for (int i = 0; result == 0 && i < Math.min(a.size(), b.size()); i++) {
      result = order.compare(a.get(i), b.get(i));
    }
    return result != 0 ? result : Integer.compare(a.size(), b.size());
  }

  /** It compares only the heads that the two do not share. */
  public Frontier with(Frontier other) {
    if (Arrays.equals(heads, other.heads)) {
      return this;
    }
    IntStream kept = heads().filter(head -> other.hasHead(head) || !other.test(head));
    IntStream added = other.heads().filter(head -> !test(head));
    return new Frontier(history, IntStream.concat(kept, added).sorted().toArray());
  }

  /** The version of those heads that pass a test. */
  public Frontier only(IntPredicate isKept) {
    return new Frontier(history, heads().filter(isKept).toArray());
  }

  @Override
  public boolean test(int change) {
    if (answers == null || change < 0 || change > highestNode()) {
      return has(change);
    } else if (!answers.get(2 * change)) {
      answers.set(2 * change);
      answers.set(2 * change + 1, has(change));
    }
    return answers.get(2 * change + 1);
  }

  /** A copy that answers each change only once. It is larger, so do not keep it. */
  public Frontier remembering() {
    Frontier copy = new Frontier(history, heads);
    if (highestNode() < MAX_REMEMBERED_NODES) {
      copy.answers = new BitSet(2 * (highestNode() + 1));
    }
    return copy;
  }

  private boolean has(int change) {
    int at = Arrays.binarySearch(heads, change);
    return at >= 0 || anySaw(heads, -at - 1, change, history);
  }

  public boolean isSeenBy(int change) {
    return heads().allMatch(head -> history.saw(change, head));
  }

  public IntStream heads() {
    return Arrays.stream(heads);
  }

  void forEachHead(IntConsumer action) {
    for (int head : heads) {
      action.accept(head);
    }
  }

  public int size() {
    return heads.length;
  }

  /** No change in it has a higher node. */
  public int highestNode() {
    return heads.length == 0 ? -1 : heads[heads.length - 1];
  }

  /** The last head in the total order. It must not be empty. */
  public int latest() {
    return heads().reduce(heads[0], (a, b) -> history.compare(a, b) > 0 ? a : b);
  }

  /** Each head's own version, the latest first. */
  public List<Frontier> branches() {
    List<Frontier> branches = new ArrayList<>();
    heads().forEach(head -> branches.add(of(head, history)));
    branches.sort((a, b) -> history.compare(b.heads[0], a.heads[0]));
    return branches;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Frontier version && Arrays.equals(heads, version.heads);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(heads);
  }

  private boolean hasHead(int change) {
    return Arrays.binarySearch(heads, change) >= 0;
  }

  private static boolean anySaw(int[] nodes, int from, int change, History history) {
    for (int i = from; i < nodes.length; i++) {
      if (history.saw(nodes[i], change)) {
        return true;
      }
    }
    return false;
  }
}
