package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.Slot.Write;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the conflicts that a {@link Correction} would otherwise settle in passing.
 *
 * <p>A write overwrites all that it saw. So one that must leave rivals standing is made in a
 * <i>fork</i>: a change of its own, which does not depend on them. A rival that is gone comes back
 * in a fork too.
 */
final class Rivals {
  /**
   * One write, to be made just after some changes.
   *
   * @param originals the characters of which its string is a copy
   */
  record Fork(List<Integer> base, Operation write, List<Long> originals) {}

  final List<Fork> forks = new ArrayList<>();

  /** Whether some fork must lose against the correction itself. */
  boolean hasLosers;

  private final Intended intended;
  private final History history;

  Rivals(Intended intended) {
    this.intended = intended;
    this.history = intended.now.history;
  }

  /** Whether a slot has a conflict that it should not have, or lacks one that can come back. */
  boolean differ(Slot now, Slot wanted) {
    Set<String> present = print(now, now.writes());
    return hasStale(now, wanted)
        || hasStaleContent(now, wanted)
        || !present.containsAll(print(wanted, scalarRivals(wanted)));
  }

  /** Whether a write that does not show should be gone. */
  boolean hasStale(Slot now, Slot wanted) {
    List<Write> losers = losers(now);
    losers.removeIf(write -> !intended.isCancelled(write.node()));
    Set<String> stale = print(now, losers);
    stale.removeAll(print(wanted, wanted.writes()));
    return !stale.isEmpty();
  }

  /** Whether a map, list, text or counter that does not show should be gone. */
  boolean hasStaleContent(Slot now, Slot wanted) {
    return (hasLostEdits(now) && !hasLostEdits(wanted) && wanted.survivors().isEmpty())
        || Slot.CONTAINERS.stream()
            .anyMatch(
                type ->
                    type != now.type()
                        && now.visible(type) != null
                        && wanted.visible(type) == null);
  }

  /**
   * Plans the forks for a write of the wanted value. Returns false if one of them is that write.
   */
  boolean prepare(Kind kind, Path path, @Nullable Slot now, Slot wanted) {
    if (now != null && writeAround(kind, path, now, wanted)) {
      return false;
    }
    for (Write rival : scalarRivals(wanted)) {
      if (fork(List.of(rival.node()), kind, path, wanted, rival)) {
        hasLosers = true;
      }
    }
    return true;
  }

  /** Overwrites only what should go, if every rival is still there, would stay, and would lose. */
  private boolean writeAround(Kind kind, Path path, Slot now, Slot wanted) {
    Set<String> rivals = print(wanted, losers(wanted));
    boolean keepsContent =
        Slot.CONTAINERS.stream()
            .anyMatch(
                type ->
                    type != wanted.type()
                        && wanted.visible(type) != null
                        && now.visible(type) != null);
    if ((rivals.isEmpty() && !keepsContent)
        || wanted.writes().isEmpty()
        || !isScalar(wanted.winner())
        || (wanted.type() == ValueType.NUMBER && now.visible(ValueType.NUMBER) != null)
        || !print(now, now.writes()).containsAll(print(wanted, scalarRivals(wanted)))) {
      return false;
    }
    List<Integer> base = withInserters(List.of(wanted.winner().node()), path);
    List<Integer> spared = new ArrayList<>();
    int deepestRival = -1;
    for (Write write : now.writes()) {
      if (rivals.contains(print(now, write))) {
        if (write.value().type() == ValueType.TEXT
            && now.visible(ValueType.TEXT) != null
            && wanted.visible(ValueType.TEXT) == null) {
          return false; // Its characters would go.
        }
        spared.add(write.node());
        deepestRival = Math.max(deepestRival, history.graph.depth(write.node()));
      } else {
        base.add(write.node());
      }
    }
    for (ValueType type : Slot.CONTAINERS) {
      Container content = now.visible(type);
      if (content != null && wanted.visible(type) == null) {
        content.forEachWriter(base::add);
      } else if (content != null && type != wanted.type()) {
        content.forEachWriter(spared::add);
      }
    }
    if (!hasLostEdits(wanted)) {
      now.forEachLostEdit(now.type(), base::add);
    }
    int rivalDepth = deepestRival;
    return !base.contains(history.size())
        && base.stream()
            .noneMatch(node -> spared.stream().anyMatch(kept -> history.saw(node, kept)))
        && base.stream().anyMatch(node -> history.graph.depth(node) >= rivalDepth)
        && fork(base, kind, path, wanted, wanted.winner());
  }

  /** With the changes that made the items on a path, which a write there must follow. */
  private static List<Integer> withInserters(List<Integer> nodes, Path path) {
    List<Integer> base = new ArrayList<>(nodes);
    for (int steps = 1; steps <= path.length; steps++) {
      if (path.prefix(steps).key == null) {
        base.add(Ids.node(path.prefix(steps).item));
      }
    }
    return base;
  }

  /** Returns false if the path leads through an item that the correction itself makes. */
  private boolean fork(List<Integer> after, Kind kind, Path path, Slot wanted, Write write) {
    List<Integer> base = withInserters(after, path);
    if (base.contains(history.size())) {
      return false;
    }
    List<Long> originals = new ArrayList<>();
    if (write.value().type() == ValueType.STRING) {
      long first = Ids.seed(write.node());
      write.value().text().codePoints().forEach(unused -> originals.add(first + originals.size()));
    }
    Value value = kind == Kind.ATTACH ? write.value() : Value.of(wanted.toJson(write.value()));
    return forks.add(
        new Fork(
            base, new Operation(kind, path, Place.START, Ids.START, value, Ids.START), originals));
  }

  private List<Write> scalarRivals(Slot slot) {
    List<Write> rivals = losers(slot);
    rivals.removeIf(write -> slot.wasTypedFrom(write.value(), history));
    Set<Value> seen = new HashSet<>();
    rivals.removeIf(write -> !isScalar(write) || !seen.add(write.value()));
    return rivals;
  }

  /** The writes whose values compete with the one that shows. */
  private static List<Write> losers(Slot slot) {
    List<Write> losers = new ArrayList<>(slot.writes());
    losers.removeIf(write -> write.value().equals(slot.winner().value()));
    return losers;
  }

  /** Whether a write that shows hides others' edits of the old value. */
  static boolean hidesEdits(Slot slot) {
    return !slot.writes().isEmpty() && (!slot.survivors().isEmpty() || hasLostEdits(slot));
  }

  private static boolean hasLostEdits(Slot slot) {
    return slot.hasLostEdits(slot.type());
  }

  private static boolean isScalar(Write write) {
    return write.value().isPlain();
  }

  private static Set<String> print(Slot slot, List<Write> writes) {
    Set<String> printed = new HashSet<>();
    writes.forEach(write -> printed.add(print(slot, write)));
    return printed;
  }

  private static String print(Slot slot, Write write) {
    return Json.print(slot.toJson(write.value()));
  }
}
