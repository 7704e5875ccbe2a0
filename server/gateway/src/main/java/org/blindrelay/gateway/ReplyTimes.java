package org.blindrelay.gateway;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * How long each node's replicas take to reply to this gateway, its own included, beyond the round
 * trip to their site. One request at a time is timed at each node, and counts while it is still
 * out, so a node that stalls is noticed before it has replied. Uploads wait for the disk too, so
 * they are timed only at a node that was late, which may be sent nothing else.
 *
 * <p>A sync waits for many nodes, so the slowest machine would set the whole cluster's pace. One
 * that is far slower than the rest is left with the writes, which only it can do. If all are slow,
 * none is spared, and asking a third replica would only add to the load.
 */
final class ReplyTimes {
  /** Well above a healthy node's reply, and well within the shortest lease. */
  private static final int TOLERATED_MILLIS = 50;

  /** Sparing a node can cost a device a round trip, and so must save more than one. */
  private static final int MIN_SLOW_MILLIS = 150;

  private static final int LATE_RATIO = 4;
  private static final int MAX_HEDGE_MILLIS = 1000;
  private static final double NEWEST_WEIGHT = 1.0 / 4;

  /** A node that is spared is measured less, so a verdict must lapse. */
  private static final int VERDICT_MILLIS = 500;

  /** A request that has been out this long was probably lost. */
  private static final int MAX_TIMED_MILLIS = 5000;

  private static final int MEDIAN_EVERY_MILLIS = 25;

  /** {@code lastMillis} is what the reply before took, if that has only just come. */
  private record Timed(long session, long request, long sentAt, long lastMillis) {}

  private static final class Node {
    @Nullable Timed timed;
    double meanMillis;
    long meanUntil = Long.MIN_VALUE;
    long behindUntil = Long.MIN_VALUE;
    long lagsUntil = Long.MIN_VALUE;
    long lastMillis;

    /** The quickest reply, which shows how far away the node is. */
    long leastMillis = MAX_TIMED_MILLIS;

    /** For how long the timed request has been out, if there is one. */
    long outMillis(long now) {
      return timed == null || now - timed.sentAt > MAX_TIMED_MILLIS
          ? -1
          : Math.max(0, now - timed.sentAt);
    }

    /** What a reply takes at present, or -1 if that is not known. */
    double replyMillis(long now) {
      return Math.max((double) outMillis(now), now < meanUntil ? meanMillis : -1);
    }
  }

  private final Map<Integer, Node> nodes = new HashMap<>();
  private final LongSupplier diskMillis;
  private final IntToLongFunction distanceMillis;
  private double medianMillis;
  private long medianUntil = Long.MIN_VALUE;

  /** {@code diskMillis} is how much longer an upload may take than a read. */
  ReplyTimes(LongSupplier diskMillis, IntToLongFunction distanceMillis) {
    this.distanceMillis = distanceMillis;
    this.diskMillis = diskMillis;
  }

  /** Call it only for a request that gets a reply. */
  void sent(int number, Frame request, long now) {
    Node node = node(number);
    boolean uploads = request.hasPut() && !request.getPut().getQuery();
    boolean wasLate = now < node.lagsUntil || node.lastMillis - node.leastMillis > TOLERATED_MILLIS;
    if (node.outMillis(now) < 0 && (!uploads || wasLate)) {
      long from = now + distanceMillis.applyAsLong(number) + (uploads ? diskMillis.getAsLong() : 0);
      long last = now < node.meanUntil ? node.lastMillis : 0;
      node.timed = new Timed(request.getSession(), request.getRequest(), from, last);
    }
  }

  void replied(int number, Reply reply, long now) {
    Node node = node(number);
    if (reply.behind()) {
      node.behindUntil = now + VERDICT_MILLIS;
    }
    Timed timed = node.timed;
    if (timed == null || timed.session != reply.session() || timed.request != reply.request()) {
      return;
    }
    noteLag(node, now);
    node.timed = null;
    node.lastMillis = Math.max(0, now - timed.sentAt);
    node.leastMillis = Math.min(node.leastMillis, node.lastMillis);
    node.meanMillis += NEWEST_WEIGHT * (node.lastMillis - node.meanMillis);
    node.meanUntil = now + VERDICT_MILLIS;
  }

  /** Requests to the node may have been lost. */
  void lost(int number) {
    nodes.remove(number);
  }

  /** Whether a node is slow, or has just said that it is fetching what it missed. */
  boolean isSlow(int number, long now) {
    Node node = nodes.get(number);
    if (node == null) {
      return false;
    }
    return now < node.behindUntil
        || node.replyMillis(now) > Math.max(MIN_SLOW_MILLIS, LATE_RATIO * medianMillis(now));
  }

  /**
   * Whether two replies in a row have lately been late enough for a hedge. So the node has a queue
   * that stands, and has not merely paused, as for a collection.
   */
  boolean lags(int number, long now) {
    Node node = nodes.get(number);
    if (node == null) {
      return false;
    }
    noteLag(node, now);
    return now < node.lagsUntil;
  }

  private void noteLag(Node node, long now) {
    if (node.timed != null) {
      long queued = Math.min(node.timed.lastMillis, node.outMillis(now)) - node.leastMillis;
      if (queued > TOLERATED_MILLIS
          && queued > LATE_RATIO * medianMillis(now)
          && canCompare(node, now)) {
        node.lagsUntil = now + VERDICT_MILLIS;
      }
    }
  }

  /** Beside this node's own replicas alone, any other seems slow. */
  private boolean canCompare(Node late, long now) {
    return nodes.values().stream()
            .filter(node -> now < node.meanUntil && !node.equals(late))
            .limit(2)
            .count()
        == 2;
  }

  /** When an answer from one of these nodes is late. */
  long hedgeMillis(Set<Integer> asked, long now) {
    long farthest = 0;
    for (int node : asked) {
      farthest = Math.max(farthest, distanceMillis.applyAsLong(node));
    }
    return farthest
        + (long)
            Math.max(TOLERATED_MILLIS, Math.min(LATE_RATIO * medianMillis(now), MAX_HEDGE_MILLIS));
  }

  /** What a reply takes at the median node. */
  double medianMillis(long now) {
    if (now >= medianUntil) {
      medianUntil = now + MEDIAN_EVERY_MILLIS;
      medianMillis = median(node -> node.replyMillis(now));
    }
    return medianMillis;
  }

  /** Leaves out what is negative, as unknown. */
  private double median(ToDoubleFunction<Node> millis) {
    double[] known = new double[nodes.size()];
    int count = 0;
    for (Node node : nodes.values()) {
      known[count] = millis.applyAsDouble(node);
      count += known[count] >= 0 ? 1 : 0;
    }
    Arrays.sort(known, 0, count);
    return count == 0 ? 0 : known[(count - 1) / 2];
  }

  private Node node(int number) {
    return nodes.computeIfAbsent(number, unused -> new Node());
  }
}
