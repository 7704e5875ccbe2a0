package org.blindrelay.node;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.blindrelay.reconcile.InFlight;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReplySize;
import org.blindrelay.wire.Frame;

/**
 * Lets the requests of all of a node's pulls go to each peer only as fast as the replies come back,
 * so that those fit the queue of the peer's link however slow it is. It runs on the gateway's loop.
 */
final class PullWindows {
  private static final int WINDOW_BYTES = 16 * 1024 * 1024;
  private static final int LOOK_EVERY_MILLIS = 500;

  /** Each shard numbers its own requests. Sessions above this are the gateway's. */
  private static final long SESSION_OF_FIRST_PARTITION = -2;

  /** An upload may wait for a voting replica's pull, so that goes ahead of copying. */
  private static final class Waiting {
    final Deque<Frame.Builder> urgent = new ArrayDeque<>();
    final Deque<Frame.Builder> copying = new ArrayDeque<>();

    boolean isEmpty() {
      return urgent.isEmpty() && copying.isEmpty();
    }
  }

  private final Loop loop;
  private final BiPredicate<Integer, Frame> send;
  private final UnaryOperator<Frame.Builder> stamp;
  private final InFlight replies;
  private final Map<Integer, Waiting> waiting = new TreeMap<>();
  private boolean lookDue;
  private volatile boolean holding;

  /** {@code send} returns whether the peer seems to be there. */
  PullWindows(Loop loop, UnaryOperator<Frame.Builder> stamp, BiPredicate<Integer, Frame> send) {
    this.loop = loop;
    this.stamp = stamp;
    this.send = send;
    this.replies = new InFlight(loop);
  }

  /** Whether a pull that hears nothing may only be waiting here. Any thread may call. */
  boolean isHolding() {
    return holding;
  }

  void ask(int node, Frame.Builder request) {
    request.setSession(SESSION_OF_FIRST_PARTITION - request.getReplica().getPartition());
    Waiting own = waiting.computeIfAbsent(node, unused -> new Waiting());
    boolean urgent = request.getReplica().getVoting() && !request.getReplica().getBackground();
    (urgent ? own.urgent : own.copying).add(request);
    pump(node);
  }

  void received(int node, Frame frame) {
    if (frame.getSession() <= SESSION_OF_FIRST_PARTITION) {
      replies.replied(node, frame);
      pump(node);
    }
  }

  private void pump(int node) {
    Waiting own = waiting.get(node);
    while (own != null && !own.isEmpty() && replies.at(node) < WINDOW_BYTES) {
      Frame request =
          stamp.apply((own.urgent.isEmpty() ? own.copying : own.urgent).remove()).build();
      if (send.test(node, request)) {
        replies.sent(node, request, ReplySize.of(request));
      }
    }
    if (own != null && own.isEmpty()) {
      waiting.remove(node);
    }
    holding = !waiting.isEmpty();
    lookLater();
  }

  private void lookLater() {
    if (replies.total() > 0 && !lookDue) {
      lookDue = true;
      loop.after(LOOK_EVERY_MILLIS, this::look);
    }
  }

  /** What waits for a silent peer is dropped, so that its pulls time out and ask again. */
  private void look() {
    lookDue = false;
    replies.forgetSilent().forEach(waiting::remove);
    holding = !waiting.isEmpty();
    lookLater();
  }
}
