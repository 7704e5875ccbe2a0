package org.blindrelay.gateway;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.Measure;
import org.blindrelay.host.TokenBucket;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * One device's connection to its gateway. Its requests go on in order, once it is admitted, while
 * it is within its allowance, and when there is {@link ByteBudget}. Fetches wait apart, so that a
 * slow download holds up no upload.
 */
final class DeviceSession implements Link.Listener, ByteBudget.Tenant {
  /** Far above the windows that a client keeps to. */
  private static final int MAX_HELD_BYTES = 8 * 1024 * 1024;

  private static final int REMEMBERED_PUSHES = 64;
  private static final int MAX_HELD_FRAMES = 8192;
  private static final int LINE_FULL_RETRY_MILLIS = 5000;

  /** An upload that takes longer to arrive comes over a slow link, and so takes no place. */
  private static final int ARRIVAL_MILLIS = 1000;

  private static final int MAX_LIGHT_ITEMS = 8;

  final PublicKey device;

  /** Whose limits it counts against. */
  final PublicKey account;

  final Link link;
  private final Credential credential;
  private final RevocationService revocations;
  private final Gateway gateway;
  private final Loop loop;
  private final ByteBudget room;
  private final Held held;
  private final Held fetches;
  private final ReadAhead reading;
  private final Relay relay;
  private final Map<ByteString, Integer> pushed = new LruMap<>(REMEMBERED_PUSHES);
  private final String release;
  private final Heartbeats heartbeats;
  private final Wait wait;
  private final Replies replies = new Replies(this::transmit);
  private long number;

  /** The newest version of the map that the device has, or has been sent. */
  private long mapVersion;

  /** Runs while it keeps a place for the upload that it was admitted with. */
  private Loop.@Nullable Timer arrival;

  /** It was admitted with more to read, and that has yet to be seen. */
  private boolean expected;

  private long syncingSince;
  private int awaitedAcks;
  private boolean inLine;
  private boolean admitted;
  private boolean throttled;
  private boolean idle = true;
  private boolean sentOn;
  private boolean shutOut;

  DeviceSession(Gateway gateway, PublicKey device, PublicKey account, Frame hello, Link link) {
    this.credential = RevocationWire.credential(hello.getHello());
    this.revocations = gateway.revocations;
    this.gateway = gateway;
    this.mapVersion = Math.max(1, hello.getMapVersion());
    this.release = hello.getHello().getRelease();
    this.loop = gateway.loop;
    this.device = device;
    this.account = account;
    this.link = link;
    this.room = gateway.room;
    this.held = new Held(room);
    this.fetches = new Held(room);
    this.reading = new ReadAhead(link, loop, this::stopped);
    this.relay = new Relay(gateway, this::send);
    this.heartbeats = new Heartbeats(loop, this::pulse, this::beat);
    this.wait =
        new Wait(gateway, hello.getHello(), link.millisSinceHandshake(), this::send, this::admit);
  }

  private void beat() {
    replies.flush();
    relay.watch();
  }

  private void pulse(Pulse.Builder pulse) {
    boolean holding = held.size() + fetches.size() > 0 || reading.isStopped() || awaitedAcks > 0;
    pulse.setHolding(holding).setReceivedBytes(link.bytesReceived());
    send(Frame.newBuilder().setPulse(pulse));
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    number = gateway.register(this);
    leaveIfShutOut();
    leaveUnlessSyncing();
  }

  /**
   * If the device is shut out, or this node cannot tell, says so and serves nothing more. Without a
   * lease it shows no revocation, since that may have been annulled.
   */
  void leaveIfShutOut() {
    RevocationEntry by = revocations.list().shutOutBy(credential);
    if (by != null && !shutOut && revocations.hindrance() == null) {
      shutOut = true;
      serveNoMore();
      link.send(RevocationWire.refusal(credential, by, revocations.list()).build());
      link.finish();
    } else {
      leaveUnlessCurrent();
    }
  }

  private boolean mayEndRestore() {
    return revocations.awaits(device)
        && credential.isAdministrator()
        && account.equals(device)
        && revocations.list().shutOutBy(credential) == null;
  }

  /** Returns whether the device has been turned away. */
  private boolean leaveUnlessCurrent() {
    String hindrance = revocations.hindrance();
    if (hindrance != null && !shutOut && !mayEndRestore()) {
      shutOut = true;
      serveNoMore();
      if (mapVersion < gateway.maps.current().version()) {
        link.send(gateway.maps.update(mapVersion, release).build()); // This node may have left.
      }
      Reception.sendOn(link, hindrance);
    }
    return shutOut;
  }

  /** Once the lists are the same, it is sent on until this node has a lease. */
  private void hearAdministrator(Frame frame) {
    Frame.Builder reply = revocations.hearAdministrator(frame.getRevocations());
    if (reply == null) {
      leaveUnlessCurrent();
    } else {
      send(reply.setRequest(frame.getRequest()).setNode(gateway.self));
    }
  }

  /** If the node is stopping, sends the device on, unless that would break off its sync. */
  void leaveUnlessSyncing() {
    if (gateway.reception.isLeaving() && !sentOn && (idle || !admitted)) {
      serveNoMore();
      gateway.sendOn(link);
    }
  }

  @Override
  public void closed(Link ended, String reason) {
    setIdle(true);
    heartbeats.stop();
    serveNoMore();
    room.leave(this);
    gateway.unregister(number, this);
    relay.close(onBehalf(Frame.newBuilder().setRelease(Release.newBuilder().setUnwatch(true))));
  }

  @Override
  public void received(Link from, Frame frame) {
    if (!sentOn && frame.hasRevocations() && mayEndRestore()) {
      hearAdministrator(frame);
      return;
    } else if (sentOn || leaveUnlessCurrent() || revocations.isAnswered(frame.getRevocations())) {
      return;
    }
    if (isBulk(frame)) {
      wakeForBulk();
    }
    heartbeats.ask(frame.getPulseMs());
    setIdle(frame.getRelease().getIdle());
    if (!idle) {
      expected = false;
      endArrival();
    }
    (Responder.serves(frame) ? fetches : held).add(frame);
    joinLine();
    drain();
    long bytes = held.bytes() + fetches.bytes();
    if (bytes > MAX_HELD_BYTES || held.size() + fetches.size() > MAX_HELD_FRAMES) {
      link.abort();
    } else if (bytes > ReadAhead.BYTES && room.holdsTooMuch()) {
      defer();
    }
    leaveUnlessSyncing();
  }

  /** The link has more than was to be read. */
  private void stopped() {
    if (!sentOn) {
      wakeForBulk();
      joinLine();
      setPulses();
    }
  }

  /** A device that stays online waits its turn too, but not for a live edit. */
  private void wakeForBulk() {
    if (admitted && idle && !expected) {
      admitted = false;
      inLine = false;
    }
  }

  private void joinLine() {
    if (!admitted && !inLine) {
      syncingSince = loop.nowMillis();
      inLine = true;
      if (!wait.join()) {
        defer();
      }
    }
  }

  private void defer() {
    gateway.events.measured(Measure.DEVICES_DEFERRED, 1);
    send(Wire.busy("too many devices are waiting", LINE_FULL_RETRY_MILLIS));
    serveNoMore();
    link.finish();
  }

  private void serveNoMore() {
    sentOn = true;
    held.clear();
    fetches.clear();
    endArrival();
    wait.leave();
    room.served(this);
  }

  private static boolean isBulk(Frame first) {
    return first.hasPut()
        && (first.getSerializedSize() > Wire.MAX_LIGHT_BYTES
            || first.getPut().getOfferedItems().size() > MAX_LIGHT_ITEMS * Hash.BYTES);
  }

  private void admit() {
    admitted = true;
    expected = reading.isStopped();
    if (expected) {
      // Otherwise all who wait with an upload would be admitted before the first had been read.
      arrival = loop.after(ARRIVAL_MILLIS, this::arrivalIsLate);
    }
    setPulses();
    gateway.events.took(Measure.ADMISSION_WAIT, loop.nowMillis() - syncingSince);
    drain();
  }

  private void arrivalIsLate() {
    endArrival();
    drain();
  }

  private void endArrival() {
    if (arrival != null) {
      arrival.cancel();
      arrival = null;
    }
  }

  @Override
  public void retry() {
    drain();
  }

  @Override
  public long linkBytes() {
    return link.queuedBytes() + (isUploading() ? link.arrivingBytes() : 0);
  }

  @Override
  public boolean isUploading() {
    return !sentOn && reading.isUnlimited();
  }

  private void drain() {
    while (forwardFirst(held) || forwardFirst(fetches)) {
      room.served(this);
    }
    if (sentOn) {
      return;
    } else if (held.lack != ByteBudget.Lack.NOTHING || fetches.lack != ByteBudget.Lack.NOTHING) {
      room.await(this);
    } else {
      room.served(this);
    }
    if (admitted && (expected || !idle) && held.bytes() < ReadAhead.BYTES) {
      reading.unlimit();
      room.grew(this, 0);
    } else if (reading.isUnlimited() || (admitted && held.size() == 0)) {
      reading.renew();
    }
    relay.keepPlace(
        arrival != null
            || held.lack == ByteBudget.Lack.NODES
            || fetches.lack == ByteBudget.Lack.NODES);
  }

  /** Returns whether there was one that could go. */
  private boolean forwardFirst(Held queue) {
    Frame frame = queue.first();
    queue.lack = ByteBudget.Lack.NOTHING;
    if (frame == null || !admitted || throttled || leaveUnlessCurrent()) {
      return false;
    }
    TokenBucket allowance = gateway.allowance(account);
    long delay = allowance.waitMillis(loop.nowMillis());
    if (delay > 0) {
      throttled = true;
      loop.after(delay, this::unthrottle);
      return false;
    }
    queue.lack = room.lack(number, link, frame);
    if (queue.lack != ByteBudget.Lack.NOTHING) {
      return false;
    }
    queue.removeFirst();
    allowance.spend(RequestCost.ofRequest(frame), loop.nowMillis());
    route(frame);
    return true;
  }

  private void unthrottle() {
    throttled = false;
    drain();
  }

  private Frame onBehalf(Frame.Builder request) {
    request.clearPulseMs().clearReplica().setNode(gateway.self).setSession(number);
    gateway.nodes.stamp(request).setLineMs((int) gateway.admission.waitMillis());
    return request.setDevice(Wire.bytes(device)).build();
  }

  private void route(Frame frame) {
    Frame request = onBehalf(frame.toBuilder());
    if (request.hasRelease()) {
      relay.release(request);
      return;
    } else if (request.hasRevocations()) {
      compareRevocations(request);
      return;
    }
    ClusterMap map = gateway.maps.current();
    if (frame.hasMapRequest()) {
      sendMap(frame.getMapRequest().getSince());
      return;
    } else if (mapVersion < map.version()) {
      sendMap(mapVersion);
    } else if (mapVersion > map.version()) {
      gateway.nodes.askForMap();
    }
    try {
      if (request.hasRead()) {
        ReadFanOut read = new ReadFanOut(map, request);
        if (!leaveIfGone(map)) {
          relay.send(request.getRequest(), read);
        }
      } else {
        Map<Integer, Frame> routes = Routes.of(map, request, frame.getNode());
        if (!leaveIfGone(map)) {
          relay.send(request, routes);
        }
      }
    } catch (Refused e) {
      refuse(frame, e.frame().setMapVersion(map.version()));
    } catch (FormatException e) {
      refuse(frame, Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    }
  }

  /** Its peers would refuse it. A device whose request fits the map knows nodes that would not. */
  private boolean leaveIfGone(ClusterMap map) {
    if (map.isGone(gateway.self)) {
      serveNoMore();
      Reception.sendOn(link, "it has left the cluster");
    }
    return sentOn;
  }

  private void compareRevocations(Frame request) {
    awaitedAcks++;
    revocations.serveDevice(
        device,
        request.getRevocations(),
        reply -> {
          awaitedAcks--;
          send(reply.setRequest(request.getRequest()).setNode(gateway.self));
        });
  }

  private void sendMap(long since) {
    Frame.Builder update = gateway.maps.update(since, release);
    mapVersion = update.getMapVersion();
    send(update);
  }

  private void refuse(Frame request, Frame.Builder refusal) {
    send(refusal.setRequest(request.getRequest()).setNode(gateway.self));
  }

  void replied(int node, Frame frame) {
    Push push = frame.getPush();
    if (frame.hasPush() && pushed.put(push.getId(), node) != null && push.getMoreCount() == 0) {
      return; // After a hedged read, or one of all replicas, more than one of them pushes.
    }
    Frame.Builder passed = frame.toBuilder().clearSession().clearMapVersion().clearBehind();
    if (frame.hasPush() && link.queuedBytes() >= room.share()) {
      // Nobody asked for it, so it has no room. The device fetches what a push only names.
      passed.setPush(withoutItems(push));
    }
    replies.add(passed.setNode(node).build());
    relay.replied(node, frame);
    replies.flushUnless(relay.awaits(frame.getRequest()));
    if (held.size() + fetches.size() > 0) {
      drain();
    }
  }

  private static Push withoutItems(Push push) {
    Push.Builder bare = push.toBuilder().clearItem().clearMore();
    push.getMoreList().forEach(more -> bare.addMore(more.toBuilder().clearItem()));
    return bare.build();
  }

  /** Requests to the node may have been lost. */
  void lost(int node) {
    relay.lost(node);
  }

  private void setIdle(boolean now) {
    if (idle && !now) {
      syncingSince = loop.nowMillis();
    } else if (!idle && now && admitted) {
      gateway.events.took(Measure.SYNC, loop.nowMillis() - syncingSince);
    }
    idle = now;
    setPulses();
  }

  private void setPulses() {
    boolean rests = idle && (admitted || !reading.isStopped());
    heartbeats.enter(
        rests
            ? Heartbeats.State.IDLE
            : admitted ? Heartbeats.State.SYNCING : Heartbeats.State.IN_LINE);
  }

  private void send(Frame.Builder frame) {
    replies.add(frame.build());
    replies.flush();
  }

  private void transmit(Frame frame) {
    if (!leaveUnlessCurrent()) {
      gateway.allowance(account).spend(RequestCost.ofBytes(frame), loop.nowMillis());
      heartbeats.spoke();
      room.grew(this, frame.getSerializedSize());
      link.send(frame);
    }
  }
}
