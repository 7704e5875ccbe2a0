package org.blindrelay.gateway;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * How long each node's replicas take to reply to this gateway, its own included. One request at a
 * time is timed at each node, and counts while it is still out, so a node that stalls is noticed
 * before it has replied. Uploads are not timed, since their receipts wait for readers' leases.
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

  private record Timed(long session, long request, long sentAt) {}

  private static final class Node {
    @Nullable Timed timed;
    double meanMillis;
    long meanUntil = Long.MIN_VALUE;
    long behindUntil = Long.MIN_VALUE;

    /** For how long the timed request has been out, if there is one. */
    long outMillis(long now) {
      return timed == null || now - timed.sentAt > MAX_TIMED_MILLIS ? -1 : now - timed.sentAt;
    }

    /** What a reply takes at present, or -1 if that is not known. */
    double replyMillis(long now) {
      return Math.max((double) outMillis(now), now < meanUntil ? meanMillis : -1);
    }
  }

  private final Map<Integer, Node> nodes = new HashMap<>();
  private double medianMillis;
  private long medianUntil = Long.MIN_VALUE;

  /** Call it only for a request that gets a reply. */
  void sent(int number, Frame request, long now) {
    Node node = node(number);
    if ((!request.hasPut() || request.getPut().getQuery()) && node.outMillis(now) < 0) {
      node.timed = new Timed(request.getSession(), request.getRequest(), now);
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
    node.timed = null;
    node.meanMillis += NEWEST_WEIGHT * (now - timed.sentAt - node.meanMillis);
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

  /** When an answer is late. */
  long hedgeMillis(long now) {
    return (long)
        Math.max(TOLERATED_MILLIS, Math.min(LATE_RATIO * medianMillis(now), MAX_HEDGE_MILLIS));
  }

  /** What a reply takes at the median node. */
  double medianMillis(long now) {
    if (now >= medianUntil) {
      medianUntil = now + MEDIAN_EVERY_MILLIS;
      double[] known = new double[nodes.size()];
      int count = 0;
      for (Node node : nodes.values()) {
        known[count] = node.replyMillis(now);
        count += known[count] >= 0 ? 1 : 0;
      }
      Arrays.sort(known, 0, count);
      medianMillis = count == 0 ? 0 : known[(count - 1) / 2];
    }
    return medianMillis;
  }

  private Node node(int number) {
    return nodes.computeIfAbsent(number, unused -> new Node());
  }
}
