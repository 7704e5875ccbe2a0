package org.blindrelay.sync.crew;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A rider's requests to one carrier for items and parts. Only its share of the crew's window is on
 * the ship's network at a time, text first. So notes and receipts wait little, and a {@link Bypass}
 * can take requests from the end of the line.
 */
final class Supply {
  static final int GET_BYTES = 128 << 10;

  private static final int CREWS_OPEN_GETS = 32;
  private static final int MIN_OPEN_GETS = 2;

  /** A shorter wait is not worth sending bytes over the ship's link twice. */
  private static final int LONG_LINE_MILLIS = 2000;

  /** One Get, and who waits for it. */
  static final class Order {
    final Get get;
    final Consumer<Frame> replies;
    private final Haul haul;
    private Loop.Timer recall = () -> {};
    private boolean isLent;
    private boolean isOver;

    private Order(Haul haul, Get get, Consumer<Frame> replies) {
      this.haul = haul;
      this.get = get;
      this.replies = replies;
    }

    /** The indexes that a source has yet to answer. */
    BitSet indexes() {
      BitSet all = new BitSet();
      all.set(0, (get.getItems().size() + get.getParts().size()) / Hash.BYTES);
      return all;
    }

    boolean isWanted() {
      return !isOver && !haul.hasEnded();
    }
  }

  private final CrewSync sync;
  private final Loop loop;
  private final Shipmate carrier;
  private final Deque<Order> text = new ArrayDeque<>();
  private final Deque<Order> parts = new ArrayDeque<>();
  private final Map<Order, Calls.Group> open = new LinkedHashMap<>();
  private long lastMillis;
  private boolean wasLong;

  Supply(CrewSync sync, Loop loop, Shipmate carrier) {
    this.sync = sync;
    this.loop = loop;
    this.carrier = carrier;
  }

  int maxOpenGets() {
    return Math.max(MIN_OPEN_GETS, CREWS_OPEN_GETS / Math.max(1, sync.nearby()));
  }

  void order(Haul haul, Get get, Consumer<Frame> replies) {
    lineOf(get).add(new Order(haul, get, replies));
    pump();
  }

  private Deque<Order> lineOf(Get get) {
    return get.getParts().isEmpty() ? text : parts;
  }

  /** Forgets the orders of hauls that have ended. */
  void tidy() {
    text.removeIf(order -> !order.isWanted());
    parts.removeIf(order -> !order.isWanted());
    open.forEach(
        (order, calls) -> {
          if (order.haul.hasEnded()) {
            calls.forget();
          }
        });
    open.keySet().removeIf(order -> order.haul.hasEnded());
    pump();
  }

  private void pump() {
    while (!sync.hasLeft() && open.size() < maxOpenGets() && waiting() > 0) {
      Order order = (text.isEmpty() ? parts : text).remove();
      Calls.Group calls = carrier.calls.group(carrier::send);
      BitSet unanswered = order.indexes();
      long sentAt = loop.nowMillis();
      open.put(order, calls);
      calls.ask(
          Frame.newBuilder().setGet(order.get),
          reply -> {
            reply.getObjects().getBodiesList().stream()
                .mapToInt(Objects.Body::getIndex)
                .filter(index -> index >= 0)
                .forEach(unanswered::clear);
            if (unanswered.isEmpty() || !reply.hasObjects()) {
              calls.forget();
              open.remove(order);
              lastMillis = loop.nowMillis() - sentAt;
              wasLong |= waiting() * lastMillis >= (long) LONG_LINE_MILLIS * maxOpenGets();
              pump();
            }
            if (order.isWanted()) {
              order.replies.accept(reply);
            }
          });
    }
  }

  private int waiting() {
    return text.size() + parts.size();
  }

  /** Whether the ship's network, or the carrier, is what the rider waits for. */
  boolean isOverloaded() {
    return wasLong && waiting() > 0;
  }

  /**
   * Gives the last in line to another source. It comes back if that takes longer than the carrier
   * would have. One that asks for a second copy stays, since that source may have sent the first.
   */
  @Nullable Order lend() {
    Deque<Order> line = text.isEmpty() ? parts : text;
    Order order = line.peekLast();
    if (order == null || order.get.getRecheck()) {
      return null;
    }
    line.removeLast();
    order.isLent = true;
    long millis = (line.size() / maxOpenGets() + 2) * lastMillis;
    order.recall = loop.after(millis, () -> takeBack(order, false));
    return order;
  }

  void takeBack(Order order, boolean isFilled) {
    order.recall.cancel();
    order.isOver |= isFilled;
    if (order.isLent && order.isWanted()) {
      lineOf(order.get).addFirst(order);
    }
    order.isLent = false;
    tidy();
  }
}
