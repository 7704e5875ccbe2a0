package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/**
 * The increments to a slot that no write has seen. Each is kept apart, because a write that forked
 * long ago cancels exactly those in its past.
 *
 * <p>An undo corrects an increment by another that is kept under the first one's change. So a write
 * cancels both or neither.
 *
 * <p>{@link Twins} each keep their increments, and all but the first also the opposite. A write
 * that saw any of them cancels them all.
 */
final class Counter implements Container {
  /** In a snapshot it precedes a correction, and is the sum of increments that are all undone. */
  private static final String UNDO = "u";

  private record Increment(int node, BigDecimal amount, boolean isCorrection) {
    /** Which twin has the correction depends on the order of arrival, and a snapshot must not. */
    int numberIn(StateWriter out) {
      return isCorrection ? out.twins.firstNumber(node, out) : out.numbering.of(node);
    }
  }

  private Lazy<List<Increment>> increments = Lazy.of(new ArrayList<>());

  /** Those that have outlived a write, which are no longer among the others. */
  private @Nullable Chains<Increment> survivors;

  private BigDecimal sum = BigDecimal.ZERO;

  /** The changes that have increments here, once a correction has asked. */
  private @Nullable Set<Integer> changes;

  /** What its snapshot says, which holds while the increments are unread. */
  private boolean wasUndone;

  private @Nullable Twins twins;

  static Counter read(StateReader in) {
    Counter counter = new Counter();
    String text = in.root.string();
    counter.wasUndone = text.equals(UNDO);
    BigDecimal sum = counter.wasUndone ? BigDecimal.ZERO : ExactNumber.parseSum(text);
    counter.sum = sum;
    counter.twins = in.twins;
    counter.increments =
        in.detail(detail -> readIncrements(detail, in.nodes, sum, counter.wasUndone, in.twins));
    return counter;
  }

  private static List<Increment> readIncrements(
      Decoder in, int nodes, BigDecimal expected, boolean undone, @Nullable Twins twins) {
    List<Increment> increments = new ArrayList<>();
    BigDecimal sum = BigDecimal.ZERO;
    for (int node = 0; in.remaining() > 0; ) {
      node += in.varint(nodes - 1 - node);
      String text = in.string();
      boolean isCorrection = text.startsWith(UNDO);
      BigDecimal amount = ExactNumber.parse(text.substring(isCorrection ? UNDO.length() : 0));
      increments.add(new Increment(node, amount, isCorrection));
      sum = sum.add(amount);
    }
    check(!increments.isEmpty() && sum.compareTo(expected) == 0, "a counter does not add up");
    check(areUndone(increments, twins) == undone, "a counter contradicts its corrections");
    return increments;
  }

  @Override
  public void write(StateWriter out, List<Slot.Write> writes) {
    List<Increment> sorted = all();
    sorted.sort(
        Comparator.<Increment>comparingInt(increment -> increment.numberIn(out))
            .thenComparing(Increment::amount)
            .thenComparing(Increment::isCorrection));
    out.root.string(isUndone() ? UNDO : ExactNumber.format(sum));
    out.detail(
        detail -> {
          int previous = 0;
          for (Increment increment : sorted) {
            int node = increment.numberIn(out);
            detail
                .varint(node - previous)
                .string(
                    (increment.isCorrection() ? UNDO : "")
                        + ExactNumber.format(increment.amount()));
            previous = node;
          }
        });
  }

  void apply(Operation increment, Context context) {
    twins = context.twins == null ? twins : context.twins;
    int node = increment.correctsIncrement() ? Ids.node(increment.subject()) : context.node;
    BigDecimal amount = new BigDecimal(increment.value().text());
    int twin = context.write == null ? context.node : firstTwin(context);
    if (increment.correctsIncrement()) {
      boolean isOwn = context.write != null && node == context.node;
      if (twin == context.node && !isOwn && has(node)) {
        add(new Increment(node, amount, true), context);
      }
    } else if (twin == node) {
      add(new Increment(node, amount, false), context);
    } else if (has(twin)) {
      add(new Increment(node, amount, false), context);
      add(new Increment(context.isAfter(twin) ? node : twin, amount.negate(), false), context);
    }
  }

  /** The first of the change's twins in the total order, or itself if it has none. */
  private static int firstTwin(Context context) {
    return context.twinsOf(context.node).stream()
        .filter(other -> other != context.node)
        .min(context.history::compare)
        .orElse(context.node);
  }

  boolean has(int node) {
    if (changes == null) {
      changes = new HashSet<>();
      forEachWriter(changes::add);
    }
    return changes.contains(node);
  }

  Map<Integer, BigDecimal> byChange() {
    Map<Integer, BigDecimal> amounts = new TreeMap<>();
    all().forEach(each -> amounts.merge(each.node(), each.amount(), BigDecimal::add));
    return amounts;
  }

  private void add(Increment increment, Context context) {
    List<Increment> list = increments.get();
    BigDecimal old = sum;
    list.add(increment);
    if (changes != null) {
      changes.add(increment.node());
    }
    sum = sum.add(increment.amount());
    context.onUndo(
        () -> {
          list.remove(list.size() - 1);
          sum = old;
          changes = null;
        });
  }

  @Override
  public void clear(Context context) {
    Lazy<List<Increment>> old = increments;
    Chains<Increment> oldSurvivors = survivors;
    BigDecimal oldSum = sum;
    if (context.sawEverything()) {
      survivors = null;
      changes = null;
      sum = BigDecimal.ZERO;
    } else {
      Chains<Increment> all =
          survivors != null ? survivors : new Chains<>(context.history, add -> {});
      old.get().forEach(increment -> all.add(increment, increment.node()));
      List<Increment> cancelled = all.removeSeen(context);
      for (Increment seen : cancelled) {
        sum = sum.subtract(seen.amount());
        if (changes != null) {
          changes.remove(seen.node());
        }
      }
      Chains<Increment> left = context.knowsTwins() ? cancelTwins(cancelled, all, context) : all;
      survivors = left.isEmpty() ? null : left;
    }
    increments = Lazy.of(new ArrayList<>());
    context.onUndo(
        () -> {
          increments = old;
          survivors = oldSurvivors;
          sum = oldSum;
          changes = null;
        });
  }

  /**
   * Returns what is left. A twin that overwrites its own increments leaves the other's last ones.
   */
  private Chains<Increment> cancelTwins(
      List<Increment> cancelled, Chains<Increment> others, Context context) {
    List<Increment> left = new ArrayList<>();
    others.forEach(left::add);
    Set<Integer> seenTwins = new HashSet<>();
    int own = firstTwin(context);
    for (Increment seen : cancelled) {
      if (seen.node() != context.node) {
        seenTwins.addAll(context.twinsOf(seen.node()));
      } else if (!context.isAfter(own)) {
        left.remove(new Increment(own, seen.amount().negate(), false));
      }
    }
    left.removeIf(increment -> seenTwins.contains(increment.node()));
    sum = left.stream().map(Increment::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
    changes = null;
    return new Chains<>(
        context.history, add -> left.forEach(each -> add.accept(each, each.node())));
  }

  private List<Increment> all() {
    List<Increment> all = new ArrayList<>();
    if (survivors != null) {
      survivors.forEach(all::add);
    }
    all.addAll(increments.get());
    return all;
  }

  private boolean isUndone() {
    return increments.isRead() ? sum.signum() == 0 && areUndone(all(), twins) : wasUndone;
  }

  /** Whether every write's increments were taken back. Some that merely cancel out still stand. */
  private static boolean areUndone(List<Increment> all, @Nullable Twins twins) {
    Map<Integer, BigDecimal> sums = new HashMap<>();
    Set<Integer> corrected = new HashSet<>();
    for (Increment each : all) {
      int write = twins == null ? each.node() : twins.representative(each.node());
      sums.merge(write, each.amount(), BigDecimal::add);
      if (each.isCorrection()) {
        corrected.add(write);
      }
    }
    return !corrected.isEmpty()
        && corrected.size() == sums.size()
        && sums.values().stream().allMatch(sum -> sum.signum() == 0);
  }

  /** A number that an undo has brought back reads as it was written, such as 12.50. */
  JsonElement addedTo(Value written) {
    return isUndone() ? written.toJson() : addedTo(new BigDecimal(written.text()));
  }

  private JsonElement addedTo(BigDecimal base) {
    return new JsonPrimitive(new ExactNumber(ExactNumber.format(base.add(sum))));
  }

  @Override
  public JsonElement toJson() {
    return addedTo(BigDecimal.ZERO);
  }

  @Override
  public boolean isVisible() {
    return !isEmpty();
  }

  @Override
  public boolean isEmpty() {
    return survivors == null && increments.isRead() && increments.get().isEmpty();
  }

  @Override
  public void forEachWriter(IntConsumer action) {
    all().forEach(increment -> action.accept(increment.node()));
  }

  @Override
  public long footprint() {
    long bytes = (long) Footprint.COUNTER + sum.precision() + increments.unreadFootprint();
    if (increments.isRead()) {
      bytes += changes == null ? 0 : (long) Footprint.INCREMENT * changes.size();
      bytes += survivors == null ? 0 : survivors.footprint();
      for (Increment increment : all()) {
        bytes += Footprint.INCREMENT + 4L * increment.amount().precision();
      }
    }
    return bytes;
  }
}
