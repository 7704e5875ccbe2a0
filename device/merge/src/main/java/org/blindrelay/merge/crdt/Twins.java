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
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/**
 * The changes that are one write with an id, which a restored device made again: they differ only
 * in their time. A {@link Counter} counts them once. Only changes in effect that increment are
 * noted.
 */
public final class Twins {
  private static final int ENTRY_BYTES = 128;

  /** One change of each write. */
  private Lazy<Map<Hash, Integer>> writes = Lazy.of(new TreeMap<>());

  /** For each change that has a twin, all the changes of its write. */
  private final Map<Integer, List<Integer>> groups = new HashMap<>();

  /** What a change shares with its twins, or null if it can have none. */
  public static @Nullable Hash writeOf(Change change, List<Operation> operations) {
    boolean increments = false;
    boolean hasId = false;
    for (Operation operation : operations) {
      increments |= operation.kind() == Kind.INCREMENT;
      hasId |= WriteMark.countsOnce(operation);
    }
    if (!increments || !hasId) {
      return null;
    }
    byte[] plaintext = change.plaintext();
    int start = Timestamp.end(plaintext);
    return new Encoder()
        .id(change.author())
        .ids(change.dependencies())
        .raw(plaintext, start, plaintext.length - start)
        .hash();
  }

  /** The changes of that one's write, with itself; or none, if it has no twin. */
  public List<Integer> of(int node) {
    return groups.getOrDefault(node, List.of());
  }

  boolean hasPairs() {
    return !groups.isEmpty();
  }

  boolean isEmpty() {
    return writes.isRead() && writes.get().isEmpty();
  }

  void add(Hash write, int node) {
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

  private int firstNumber(int node, StateWriter out) {
    return of(node).stream().mapToInt(out.numbering::of).min().orElse(out.numbering.of(node));
  }

  long footprint() {
    long entries = (long) groups.size() + (writes.isRead() ? writes.get().size() : 0);
    return ENTRY_BYTES * entries + writes.unreadFootprint();
  }
}
