package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/**
 * The changes that are one write with an id, which a restored device made again. They do the same
 * at the same depth, since what they follow may have been made twice too. Undos need no id, and
 * only correct the same increments, or twins of those. A {@link Counter} counts them once. Only
 * changes in effect that increment are noted.
 */
public final class Twins {
  private static final int ENTRY_BYTES = 192;

  /** One change of each write. */
  private Lazy<Map<Hash, Integer>> writes = Lazy.of(new TreeMap<>());

  /** For each change that has a twin, all the changes of its write. */
  private final Map<Integer, List<Integer>> groups = new HashMap<>();

  /** The reverse of {@link #writes}, for every change of each write, once it is needed. */
  private @Nullable Map<Integer, Hash> writesByNode;

  /** What the newest change shares with its twins, or null if it can have none. */
  public @Nullable Hash writeOfNewest(Change change, List<Operation> operations, History history) {
    List<Operation> increments = new ArrayList<>();
    boolean countsOnce = false;
    boolean namesUndone = false; // The undos of earlier releases do not, and keep their sums.
    for (Operation operation : operations) {
      if (operation.kind() == Kind.INCREMENT) {
        increments.add(operation);
      }
      namesUndone |= TakeBackMark.is(operation);
      countsOnce |=
          WriteMark.countsOnce(operation)
              || (operation.correctsIncrement() && writeOf(Ids.node(operation.subject())) != null);
    }
    if (increments.isEmpty() || change.held()) {
      return null;
    }
    boolean onlyCorrects = increments.stream().allMatch(Operation::correctsIncrement);
    if (!countsOnce && !(onlyCorrects && namesUndone)) {
      return null;
    }
    Encoder shared = new Encoder().id(change.author()).varint(increments.size());
    increments.forEach(increment -> describe(increment, history, shared));
    if (!onlyCorrects) {
      byte[] plaintext = change.plaintext();
      int start = Timestamp.end(plaintext);
      shared
          .varint(history.graph.depth(history.size() - 1))
          .raw(plaintext, start, plaintext.length - start);
    }
    Hash write = shared.hash();
    while (newestSaw(write, history)) { // An undo after a redo is a new write.
      write = new Encoder().id(write).hash();
    }
    return write;
  }

  private void describe(Operation increment, History history, Encoder out) {
    Path path = increment.path();
    out.varint(path.length);
    for (int length = 1; length <= path.length; length++) {
      Path step = path.prefix(length);
      if (step.key != null) {
        out.u8(0).string(step.key);
      } else {
        // Twins each insert a row of their own, so a row is known by its change.
        out.u8(1).id(idOf(Ids.node(step.item), history)).fixed(Ids.code(step.item), Long.BYTES);
      }
    }
    out.string(increment.value().text())
        .id(
            increment.correctsIncrement()
                ? nameOf(Ids.node(increment.subject()), history)
                : Hash.ZERO);
  }

  /** Twins have one name. */
  private Hash nameOf(int node, History history) {
    Hash write = writeOf(node);
    return write != null ? write : idOf(node, history);
  }

  /** A bad change may refer to nothing. */
  private static Hash idOf(int node, History history) {
    return node >= 0 && node < history.size() ? history.ids.id(node) : Hash.ZERO;
  }

  private boolean newestSaw(Hash write, History history) {
    Integer one = writes.get().get(write);
    return one != null
        && groups.getOrDefault(one, List.of(one)).stream()
            .anyMatch(node -> history.saw(history.size() - 1, node));
  }

  /** The write of a change that was noted, or null. */
  @Nullable Hash writeOf(int node) {
    if (writesByNode == null) {
      Map<Integer, Hash> all = new HashMap<>();
      writes
          .get()
          .forEach(
              (write, one) ->
                  groups.getOrDefault(one, List.of(one)).forEach(each -> all.put(each, write)));
      writesByNode = all;
    }
    return writesByNode.get(node);
  }

  /** The changes of that one's write, with itself; or none, if it has no twin. */
  public List<Integer> of(int node) {
    return groups.getOrDefault(node, List.of());
  }

  /** The same change for all the twins of a write. */
  public int representative(int node) {
    return of(node).isEmpty() ? node : of(node).get(0);
  }

  boolean hasPairs() {
    return !groups.isEmpty();
  }

  boolean isEmpty() {
    return writes.isRead() && writes.get().isEmpty();
  }

  void add(Hash write, int node) {
    if (writesByNode != null) {
      writesByNode.put(node, write);
    }
    Integer other = writes.get().putIfAbsent(write, node);
    if (other != null && other != node && !groups.containsKey(node)) {
      join(groups.computeIfAbsent(other, first -> new ArrayList<>(List.of(first))), node);
    }
  }

  private void join(List<Integer> group, int node) {
    group.add(node);
    groups.put(node, group);
  }

  void readFrom(StateReader in) {
    in.twins = this;
    for (int left = in.root.count(); left > 0; left--) {
      List<Integer> group = new ArrayList<>();
      in.nodes(node -> join(group, node));
    }
    writes = in.detail(detail -> readWrites(detail, in));
  }

  private static Map<Hash, Integer> readWrites(Decoder detail, StateReader in) {
    Map<Hash, Integer> writes = new TreeMap<>();
    while (detail.remaining() > 0) {
      writes.put(detail.hash(), in.node(detail));
    }
    return writes;
  }

  void write(StateWriter out) {
    out.twins = this;
    List<Integer> firsts =
        groups.keySet().stream()
            .filter(node -> out.numbering.of(node) == firstNumber(node, out))
            .sorted(Comparator.comparingInt(out.numbering::of))
            .collect(Collectors.toList());
    out.root.varint(firsts.size());
    firsts.forEach(first -> out.nodes(of(first).stream().mapToInt(node -> node)));
    out.detail(
        detail ->
            writes.get().forEach((write, node) -> detail.id(write).varint(firstNumber(node, out))));
  }

  int firstNumber(int node, StateWriter out) {
    return of(node).stream().mapToInt(out.numbering::of).min().orElse(out.numbering.of(node));
  }

  long footprint() {
    long entries = (long) groups.size() + (writes.isRead() ? writes.get().size() : 0);
    return ENTRY_BYTES * entries + writes.unreadFootprint();
  }
}
