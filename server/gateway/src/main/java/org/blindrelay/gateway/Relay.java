package org.blindrelay.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.host.Measure;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * One device's requests on their way to replicas. It knows which nodes owe a reply, hold a lease or
 * push, and asks a read's third replicas when the first two will not do.
 */
final class Relay {
  private static final int MAX_RELEASED_BYTES = 8 * Hash.BYTES;

  /** As long as a read waits for a late answer before it asks another replica. */
  private static final int GATHER_MILLIS = 50;

  private static final int QUORUM = 2;
  private static final int REMEMBERED_PUTS = 64;

  private record OpenRead(ReadFanOut fanOut, Loop.Timer hedge) {}

  private final Gateway gateway;
  private final Consumer<Frame.Builder> device;
  private final Awaited awaited = new Awaited();
  private final BitSet asked = new BitSet();
  private final BitSet pushing = new BitSet();
  private final Map<Long, OpenRead> reads = new LinkedHashMap<>();

  /** By request, how many receipts have come. */
  private final Map<Long, Integer> receipts = new LruMap<>(REMEMBERED_PUTS);

  /** By node, the ids of the spaces on which the device may hold a lease, if they are few. */
  private final Map<Integer, Encoder> leased = new LinkedHashMap<>();

  private @Nullable Frame lastRelease;
  private boolean busy;
  private boolean keepsPlace;
  private boolean live;

  /** {@code device} is told of nodes that will not reply. */
  Relay(Gateway gateway, Consumer<Frame.Builder> device) {
    this.gateway = gateway;
    this.device = device;
  }

  /** Sends a request other than a read to these nodes, unless another replica would do better. */
  void send(Frame request, Map<Integer, Frame> routes) {
    int first = routes.keySet().iterator().next();
    if (routes.size() == 1
        && (request.getList().getOptional() || request.getPut().getQuery())
        && gateway.spares(first)) {
      device.accept(Wire.busy("it is slow", 0).setRequest(request.getRequest()).setNode(first));
      return;
    }
    forward(routes, request.hasPut() && routes.size() > 1);
    updateBusy();
  }

  void send(long id, ReadFanOut read) {
    Map<Integer, Frame> routes = read.start(gateway.self, gateway::spares);
    if (read.isOpen()) {
      forget(id);
      Loop.Timer hedge =
          gateway.loop.after(
              gateway.replyTimes.hedgeMillis(routes.keySet(), gateway.loop.nowMillis()),
              () -> hedge(id, read));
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
    // A backlog may last for minutes, and is held back by its bytes.
    if (!any.getPut().getBacklog() && !Wire.isLiveEdit(any)) {
      awaited.sent(any.getRequest(), routes.keySet(), hasSpare);
    }
    long now = gateway.loop.nowMillis();
    List<Integer> failed = new ArrayList<>();
    routes.forEach(
        (node, share) -> {
          if (!forward(node, share, now)) {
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

  private boolean forward(int node, Frame request, long now) {
    asked.set(node);
    if (request.getRead().getLeaseMs() > 0) {
      noteLease(node, request.getRead());
    }
    if (request.getRead().getWatch()) {
      pushing.set(node);
    }
    gateway.replyTimes.sent(node, request, now);
    Frame fitted = gateway.room.fit(node, request);
    boolean sent = !gateway.room.isBehind(node, fitted) && tell(node, fitted);
    if (sent) {
      gateway.room.sent(node, fitted);
    }
    return sent;
  }

  private boolean tell(int node, Frame request) {
    return gateway.nodes.send(
        node,
        gateway.findsLagging(node) ? request.toBuilder().setReceiverLags(true).build() : request);
  }

  private void noteLease(int node, Read read) {
    Encoder spaces = leased.computeIfAbsent(node, unused -> new Encoder(MAX_RELEASED_BYTES));
    for (int i = 0; i < read.getAsksCount() && spaces.size() < MAX_RELEASED_BYTES; i++) {
      spaces.raw(read.getAsks(i).getSpace().toByteArray());
    }
  }

  void release(Frame request) {
    lastRelease = request;
    leased.forEach(
        (node, spaces) -> {
          Release.Builder release = request.getRelease().toBuilder();
          boolean areFew = spaces.size() < MAX_RELEASED_BYTES;
          release.setSpaces(areFew ? Wire.bytes(spaces.toBytes()) : ByteString.EMPTY);
          tell(node, request.toBuilder().setRelease(release).build());
        });
    leased.clear();
    if (request.getRelease().getIdle()) {
      awaitNothing();
    }
  }

  private void awaitNothing() {
    new ArrayList<>(reads.keySet()).forEach(this::forget);
    awaited.clear();
    updateBusy();
  }

  /** Returns how long the reply may wait for the next one to the device. */
  int replied(int node, Reply reply) {
    OpenRead read = reads.get(reply.request());
    if (read != null && (reply.is(Frame.BodyCase.ANSWER) || reply.is(Frame.BodyCase.REFUSAL))) {
      if (reply.is(Frame.BodyCase.ANSWER)) {
        read.fanOut.answered(node, ReplyFields.answered(reply.body()));
      } else {
        forward(read.fanOut.refused(node, ReplyFields.refused(reply.body())), false);
      }
      if (!read.fanOut.isOpen()) {
        forget(reply.request());
      }
    }
    awaited.replied(reply.request(), node);
    int mayWaitMillis = canWait(reply) ? GATHER_MILLIS : 0;
    updateBusy();
    return mayWaitMillis;
  }

  /** A device can end no request with less than a quorum, and seldom needs more. */
  private boolean canWait(Reply reply) {
    if (reply.is(Frame.BodyCase.RECEIPT)
        && receipts.merge(reply.request(), 1, Integer::sum) > QUORUM) {
      return true;
    }
    return awaited.has(reply.request())
        && !reply.is(Frame.BodyCase.REFUSAL)
        && !reply.is(Frame.BodyCase.STORED);
  }

  /** Requests to the node may have been lost. */
  void lost(int node) {
    if (asked.get(node)) {
      asked.clear(node);
      Pulse.Builder pulse = Pulse.newBuilder().addUnreachable(node);
      device.accept(
          Frame.newBuilder().setPulse(pulse.setOthersAgree(gateway.nodes.othersAgreeOn(node))));
      awaited.lost(node);
      new ArrayList<>(reads.values()).forEach(read -> forward(read.fanOut.lost(node), false));
      updateBusy();
    }
  }

  /** Finds out if a node that was asked has gone silent. */
  void watch() {
    for (int node = asked.nextSetBit(0); node >= 0; node = asked.nextSetBit(node + 1)) {
      gateway.nodes.watch(node);
    }
  }

  /** The device has gone. Its leases stay until they expire: it may be about to complete. */
  void close(Frame unwatch) {
    keepsPlace = false;
    awaitNothing();
    pushing.stream().forEach(node -> tell(node, unwatch));
  }

  /** Says whether the device takes a place although it may be waiting for no reply. */
  void keepPlace(boolean now) {
    keepsPlace = now;
    updateBusy();
  }

  /** Live edits wait in no line, so they take no place: they could keep it from ever moving. */
  void setLive(boolean now) {
    live = now;
  }

  boolean isLive() {
    return live;
  }

  /** A lease that is left behind holds up writers, and a live edit is over before a handshake. */
  boolean mayBeBrokenOff() {
    return !live && leased.isEmpty();
  }

  private void updateBusy() {
    if (busy != (!live && (keepsPlace || !awaited.isEmpty()))) {
      busy = !busy;
      gateway.admission.setBusy(busy);
    }
  }
}
