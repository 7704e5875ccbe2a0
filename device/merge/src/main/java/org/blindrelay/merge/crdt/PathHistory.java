package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Every operation at some places in a document, read back from its history. The state forgets what
 * was removed, and only a conflict needs it again. Once read, this follows new changes.
 */
public final class PathHistory {
  /** An operation, and its change, whose {@code write} is that of {@link Twins#writeOf}. */
  public record Step(Operation operation, int node, boolean held, @Nullable Hash write) {
    /** The key or list item that it writes, removes, inserts, moves or edits. */
    public Path target() {
      return switch (operation.kind()) {
        case INSERT -> operation.path().item(operation.id());
        case MOVE -> operation.path().item(operation.subject());
        default -> operation.path();
      };
    }

    /** What it acts in after so many steps towards its target. Null if it writes that place. */
    public @Nullable ValueType containerAfter(int steps) {
      Path target = target();
      if (steps < target.length) {
        return target.prefix(steps + 1).key == null ? ValueType.LIST : ValueType.MAP;
      }
      Kind kind = operation.kind();
      return kind.editsText() ? ValueType.TEXT : kind == Kind.INCREMENT ? ValueType.NUMBER : null;
    }

    /** The same steps, with some more of them held. */
    public static List<Step> holding(List<Step> steps, Predicate<Step> isHeld) {
      List<Step> changed = new ArrayList<>(steps);
      changed.replaceAll(
          step ->
              step.held || !isHeld.test(step)
                  ? step
                  : new Step(step.operation, step.node, true, step.write));
      return changed;
    }

    /** Whether it removes or overwrites that place, or something that holds it. */
    public boolean clears(Path place) {
      return !held && isClearing(operation) && operation.path().length <= place.length;
    }
  }

  private final Map<Path, List<Step>> steps = new HashMap<>();

  /** For each place that holds some of those above, their lists. */
  private final Map<Path, List<List<Step>>> enclosed = new HashMap<>();

  private long bytes;

  public PathHistory(Collection<Path> places, Steps past) {
    Set<Path> topKeys = new HashSet<>();
    for (Path place : new HashSet<>(places)) {
      List<Step> list = new ArrayList<>();
      steps.put(place, list);
      topKeys.add(place.prefix(1));
      for (int length = 1; length < place.length; length++) {
        enclosed.computeIfAbsent(place.prefix(length), unused -> new ArrayList<>()).add(list);
      }
    }
    Map<Integer, List<Step>> byNode = new TreeMap<>();
    past.forEach(
        operation -> topKeys.contains(operation.path().prefix(1)), change -> read(change, byNode));
    for (List<Step> change : byNode.values()) {
      for (Step step : change) {
        add(step);
        checkSize(bytes);
      }
    }
  }

  private void read(List<Step> change, Map<Integer, List<Step>> byNode) {
    List<Step> wanted = new ArrayList<>(1);
    for (Step step : change) {
      if (!listsFor(step).isEmpty()) {
        wanted.add(step);
        bytes += footprint(step);
        checkSize(bytes);
      }
    }
    if (!wanted.isEmpty()) {
      byNode.merge(wanted.get(0).node(), wanted, (a, b) -> a.get(0).held() ? b : a);
    }
  }

  /** Takes an operation of a change that has just been applied. */
  void follow(Operation operation, Context context) {
    Step step = new Step(operation, context.node, context.held, context.write);
    if (add(step)) {
      bytes += footprint(step);
    }
  }

  private boolean add(Step step) {
    List<List<Step>> lists = listsFor(step);
    lists.forEach(list -> list.add(step));
    bytes += 6L * lists.size();
    return !lists.isEmpty();
  }

  boolean isTooLarge() {
    return bytes > Footprint.LIMIT;
  }

  public static void checkSize(long bytes) {
    if (bytes > Footprint.LIMIT) {
      throw new TooLargeException("the history of a conflict", "write to the place to settle it");
    }
  }

  private List<List<Step>> listsFor(Step step) {
    Kind kind = step.operation().kind();
    List<List<Step>> lists = new ArrayList<>();
    if (kind.isInValue()) {
      for (Path path = step.target(); path.length > 0; path = path.prefix(path.length - 1)) {
        if (steps.containsKey(path)) {
          lists.add(steps.get(path));
        }
      }
      if (isClearing(step.operation())) {
        lists.addAll(enclosed.getOrDefault(step.target(), List.of()));
      }
    }
    return lists;
  }

  public static boolean isClearing(Operation operation) {
    return operation.kind() == Kind.SET || operation.kind() == Kind.REMOVE;
  }

  boolean covers(Collection<Path> places) {
    return steps.keySet().containsAll(places);
  }

  /** In a causal order: those at or below the place, and those that clear something above it. */
  public List<Step> at(Path place) {
    return steps.getOrDefault(place, List.of());
  }

  long footprint() {
    return bytes;
  }

  static long footprint(Step step) {
    return 256 + Footprint.of(step.operation().value().text());
  }
}
