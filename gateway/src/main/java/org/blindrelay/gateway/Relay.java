package org.blindrelay.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Measure;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * One device's requests on their way to replicas. It knows which nodes owe a reply, hold a lease or
 * push, and asks a read's third replicas when the first two will not do.
 */
final class Relay {
  private static final int MAX_RELEASED_SPACES = 8;

  private record OpenRead(ReadFanOut fanOut, Loop.Timer hedge) {}

  private record Sent(long request, long atMillis) {}

  private final Gateway gateway;
  private final IntConsumer unreachable;
  private final Awaited awaited = new Awaited();
  private final Set<Integer> asked = new TreeSet<>();
  private final Set<Integer> pushing = new TreeSet<>();
  private final Map<Long, OpenRead> reads = new LinkedHashMap<>();

  /** By node, the spaces on which the device may hold a lease. */
  private final Map<Integer, Set<Hash>> leased = new TreeMap<>();

  /** By node, one request whose reply is being timed. */
  private final Map<Integer, Sent> timed = new TreeMap<>();

  private @Nullable Frame lastRelease;
  private boolean busy;

  /** {@code unreachable} hears of a node to which requests may have been lost. */
  Relay(Gateway gateway, IntConsumer unreachable) {
    this.gateway = gateway;
    this.unreachable = unreachable;
  }

  /** Sends a request other than a read to these nodes. */
  void send(Frame request, Map<Integer, Frame> routes) {
    forward(routes, request.hasPut() && routes.size() > 1);
    updateBusy();
  }

  void send(long id, ReadFanOut read) {
    Map<Integer, Frame> routes = read.start(gateway.self, gateway::spares);
    if (read.isOpen()) {
      forget(id);
      Loop.Timer hedge =
          gateway.loop.after(gateway.replyTimes.hedgeMillis(), () -> hedge(id, read));
      reads.put(id, new OpenRead(read, hedge));
    }
    forward(routes, false);
    updateBusy();
  }

  private void hedge(long id, ReadFanOut read) {
    reads.remove(id);
    gateway.events.measured(Measure.READS_HEDGED, 1);
    forward(read.late(), true);
    updateBusy();
  }

  private void forget(long id) {
    OpenRead read = reads.remove(id);
    if (read != null) {
      read.hedge.cancel();
    }
  }

  private void forward(Map<Integer, Frame> routes, boolean hasSpare) {
    if (routes.isEmpty()) {
      return;
    }
    Frame any = routes.values().iterator().next();
    if (any.getRead().getLeaseMs() > 0) {
      routes.forEach(this::noteLease);
    }
    if (any.getRead().getWatch()) {
      pushing.addAll(routes.keySet());
    }
    asked.addAll(routes.keySet());
    awaited.sent(any.getRequest(), routes.keySet(), hasSpare);
    Sent sent = new Sent(any.getRequest(), gateway.loop.nowMillis());
    routes.keySet().forEach(node -> timed.put(node, sent));
    Set<Integer> failed = new TreeSet<>();
    routes.forEach(
        (node, share) -> {
          if (!gateway.nodes.send(node, share)) {
            failed.add(node);
          }
        });
    // A device that has bulk to fetch gives up its leases early, and still needs its quorum.
    Frame release = lastRelease;
    if (any.getRead().getLeaseMs() > 0
        && release != null
        && release.getRelease().getNonce().equals(any.getRead().getNonce())) {
      release(release);
    }
    failed.forEach(this::lost);
  }

  private void noteLease(int node, Frame request) {
    Set<Hash> spaces = leased.computeIfAbsent(node, unused -> new LinkedHashSet<>());
    for (Ask ask : request.getRead().getAsksList()) {
      if (spaces.size() < MAX_RELEASED_SPACES) {
        spaces.add(Wire.hash(ask.getSpace()));
      }
    }
  }

  void release(Frame request) {
    lastRelease = request;
    leased.forEach(
        (node, spaces) -> {
          Release.Builder release = request.getRelease().toBuilder();
          release.setSpaces(Wire.bytes(spaces.size() < MAX_RELEASED_SPACES ? spaces : Set.of()));
          gateway.nodes.send(node, request.toBuilder().setRelease(release).build());
        });
    leased.clear();
    if (request.getRelease().getIdle()) {
      new ArrayList<>(reads.keySet()).forEach(this::forget);
      awaited.clear();
      updateBusy();
    }
  }

  void replied(int node, Frame reply) {
    OpenRead read = reads.get(reply.getRequest());
    if (read != null && !reply.hasObjects() && !reply.hasPush()) {
      forward(read.fanOut.replied(node, reply), false);
      if (!read.fanOut.isOpen()) {
        forget(reply.getRequest());
      }
    }
    Sent sent = timed.get(node);
    if (sent != null && sent.request == reply.getRequest()) {
      timed.remove(node);
      long now = gateway.loop.nowMillis();
      gateway.replyTimes.replied(node, now - sent.atMillis, now);
    }
    awaited.replied(reply.getRequest(), node);
    updateBusy();
  }

  /** Requests to the node may have been lost. */
  void lost(int node) {
    if (asked.remove(node)) {
      unreachable.accept(node);
      awaited.lost(node);
      new ArrayList<>(reads.values()).forEach(read -> forward(read.fanOut.lost(node), false));
      updateBusy();
    }
  }

  /** Finds out if a node that was asked has gone silent. */
  void watch() {
    asked.forEach(gateway.nodes::watch);
  }

  /** The device has gone. Its leases stay until they expire: it may be about to complete. */
  void close(Frame unwatch) {
    new ArrayList<>(reads.keySet()).forEach(this::forget);
    awaited.clear();
    updateBusy();
    pushing.forEach(node -> gateway.nodes.send(node, unwatch));
  }

  private void updateBusy() {
    if (busy == awaited.isEmpty()) {
      busy = !busy;
      gateway.admission.setBusy(busy);
    }
  }
}
