package org.blindrelay.gateway;

import static java.util.Objects.requireNonNull;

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
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.SiteRanks;
import org.jspecify.annotations.Nullable;

/**
 * One device's connection to its gateway. Its requests go on in order, once it is admitted, while
 * it is within its allowance, and when there is {@link ByteBudget}. Fetches wait apart, so that a
 * slow download holds up no upload, and live edits wait only for the allowance.
 */
final class DeviceSession implements Link.Listener, Admission.Waiter, ByteBudget.Tenant {
  /** Far above the windows that a client keeps to. */
  private static final int MAX_HELD_BYTES = 8 * 1024 * 1024;

  /** Leaves room for what a gateway adds: an oversized frame would end a link that all share. */
  private static final int MAX_REQUEST_BYTES = Link.MAX_FRAME_BYTES - 16 * 1024;

  private static final int REMEMBERED_PUSHES = 64;
  private static final int MAX_HELD_FRAMES = 8192;
  private static final int LINE_FULL_RETRY_MILLIS = 5000;

  /** An upload that takes longer to arrive comes over a slow link, and so takes no place. */
  private static final int ARRIVAL_MILLIS = 1000;

  private static final int MAX_LIGHT_ITEMS = 8;

  /** As long as a device stands in a line that does not move. */
  private static final int MAX_EARLIER_WAIT_MILLIS = 15 * 60_000;

  /**
   * A sync may try another gateway once it has stood in this line so long, and for twice its
   * earlier age. So moves are rare on slow links, and when no line moves at all.
   */
  private static final int MIN_PATIENCE_MILLIS = 300;

  /** Of its age. Long lines always differ a little, and each move costs the nodes a handshake. */
  private static final int TOLERATED_FRACTION = 4;

  /** With a longer round trip, a move would cost a device more than this node's lag does. */
  private static final int NEAR_MILLIS = 200;

  /** For so long after a live edit, someone is taken to be at work on the device. */
  private static final int EDITING_MILLIS = 30_000;

  private enum Stage {
    /** It has yet to ask for anything. */
    GREETED,
    IN_LINE,
    /** Its requests go on. If it stays online, it is in line again for each backlog. */
    ADMITTED,
    /** It has gone, or has been told to. Nothing more goes on, but replies still reach it. */
    SENT_ON,
    /** It is revoked, or this node cannot tell. Nothing passes either way. */
    SHUT_OUT
  }

  final PublicKey device;

  /** Whose limits it counts against. */
  final PublicKey account;

  final Link link;
  private final Credential credential;
  private final RevocationService revocations;
  private final Gateway gateway;
  private final Loop loop;
  private final ByteBudget room;
  private final Held edits;
  private final Held held;
  private final Held fetches;
  private final ReadAhead reading;
  private final Relay relay;
  private final Map<ByteString, Integer> pushed = new LruMap<>(REMEMBERED_PUSHES);
  private final Heartbeats heartbeats;
  private final ReservationKeeper reservations;
  private final StatusRequests statuses;
  private final Upkeep upkeep;

  /** When the sync began that the link was opened for. Time at other gateways counts. */
  private final long beganAt;

  /** It is a subscriber whose link has just broken, and so goes first. */
  private final boolean resumes;

  /** It tells each gateway its age, and so loses no turn by moving. */
  private final boolean mayMove;

  /** It is near, and has not come back for lack of another gateway. */
  private final boolean gainsByMoving;

  /** What it takes the zones' distances to be, if it would hear better. */
  private final @Nullable SiteRanks assumedSites;

  /** Runs while it is in line. */
  private Loop.@Nullable Timer patience;

  private Stage stage = Stage.GREETED;
  private long number;

  /** The newest version of the map that the device has, or has been sent. */
  private long mapVersion;

  /** Runs while it keeps a place for the requests that its turn is about to bring. */
  private Loop.@Nullable Timer arrival;

  /** It was admitted with more to read, and that has yet to be seen. */
  private boolean expected;

  private long syncingSince;
  private long editingUntil = Long.MIN_VALUE;
  private int awaitedAcks;
  private boolean throttled;
  private boolean refused;
  private boolean idle = true;

  DeviceSession(Gateway gateway, PublicKey device, PublicKey account, Frame hello, Link link) {
    this.credential = RevocationWire.credential(hello.getHello());
    this.revocations = gateway.revocations;
    this.gateway = gateway;
    this.mapVersion = Math.max(1, hello.getMapVersion());
    this.loop = gateway.loop;
    this.device = device;
    this.account = account;
    this.link = link;
    this.room = gateway.room;
    this.edits = new Held(room);
    this.held = new Held(room);
    this.fetches = new Held(room);
    this.reading = new ReadAhead(link, loop, this::stopped);
    this.relay = new Relay(gateway, this::send);
    this.heartbeats =
        new Heartbeats(loop, hello.getHello().getWaitsForPulses(), this::pulse, this::onBeat);
    this.reservations =
        new ReservationKeeper(
            link, loop, (frame, node) -> gateway.nodes.send(node, onBehalf(frame)));
    this.assumedSites =
        hello.getHello().hasAssumedSites() ? hello.getHello().getAssumedSites() : null;
    this.statuses = new StatusRequests(gateway, device, credential, hello.getHello(), this::send);
    this.upkeep =
        new Upkeep(
            gateway.admission,
            hello.getHello().getStaysOnline(),
            this::send,
            this::awaitCatchingUp);
    this.resumes = hello.getHello().getResumes();
    long waited = Integer.toUnsignedLong(hello.getHello().getWaitedMs());
    this.mayMove = waited > 0;
    this.gainsByMoving =
        mayMove && !hello.getHello().getInsist() && link.millisSinceHandshake() < NEAR_MILLIS;
    // An overloaded node may read a hello seconds after it was written.
    this.beganAt =
        loop.nowMillis() - link.millisSinceHandshake() - Math.min(waited, MAX_EARLIER_WAIT_MILLIS);
  }

  private void onBeat() {
    relay.watch();
    if (isAdmitted()) {
      reservations.renewIfDue();
    }
    moveOnIfLagging();
  }

  private void pulse(Pulse.Builder pulse) {
    boolean holding = heldFrames() > 0 || reading.isStopped() || awaitedAcks > 0;
    pulse.setHolding(holding).setReceivedBytes(link.bytesReceived());
    send(Frame.newBuilder().setPulse(pulse));
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    number = gateway.register(this);
    leaveIfShutOut();
    leaveUnlessSyncing();
    SiteRanks sites = assumedSites == null || isDismissed() ? null : gateway.distances.ranks();
    if (sites != null && !sites.equals(assumedSites)) {
      send(Frame.newBuilder().setPulse(Pulse.newBuilder().setSites(sites)));
    }
  }

  /**
   * If the device is shut out, or this node cannot tell, says so and serves nothing more. Without a
   * lease it shows no revocation, since that may have been annulled.
   */
  void leaveIfShutOut() {
    RevocationEntry by = revocations.list().shutOutBy(credential);
    if (by != null && stage != Stage.SHUT_OUT && revocations.hindrance() == null) {
      stage = Stage.SHUT_OUT;
      serveNoMore();
      pulseUntilRefused();
      revocations.census.complete(
          RevocationWire.refusal(credential, by, revocations.list()).getRefusal(), this::refuse);
    } else {
      leaveUnlessCurrent();
    }
  }

  /** A device leaves a silent gateway, and would then never hear of its revocation. */
  private void pulseUntilRefused() {
    loop.after(
        Heartbeats.SYNCING_MILLIS,
        () -> {
          if (!refused) {
            link.send(Frame.newBuilder().setPulse(Pulse.newBuilder().setHolding(true)).build());
            pulseUntilRefused();
          }
        });
  }

  private void refuse(Refusal.Builder refusal) {
    refused = true;
    link.send(Frame.newBuilder().setRefusal(refusal).build());
    link.finish();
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
    if (hindrance != null && stage != Stage.SHUT_OUT && !mayEndRestore()) {
      stage = Stage.SHUT_OUT;
      serveNoMore();
      if (mapVersion < gateway.maps.current().version()) {
        link.send(gateway.maps.updateForDevice(mapVersion).build()); // This node may have left.
      }
      if (!revocations.isClosed()) {
        Reception.sendOn(link, hindrance);
      } else if (awaitedAcks == 0) { // Otherwise it may have brought the very notice.
        ClosedSession.turnAway(link, revocations.list());
      }
    }
    return stage == Stage.SHUT_OUT;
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
    if (gateway.reception.isLeaving() && !isDismissed() && (idle || !isAdmitted())) {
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
    if (!isDismissed() && frame.hasRevocations() && mayEndRestore()) {
      hearAdministrator(frame);
      return;
    } else if (isDismissed()
        || leaveUnlessCurrent()
        || revocations.isAnswered(frame.getRevocations())) {
      return;
    }
    boolean isLive = Wire.isLiveEdit(frame);
    boolean needsTurn = !isLive && (needsTurn(isBulk(frame)) || catchesUpOutOfTurn(frame));
    if (isResting()) {
      relay.setLive(!needsTurn && arrival == null);
    }
    heartbeats.ask(frame.getPulseMs());
    reservations.received(frame);
    setIdle(frame.getRelease().getIdle());
    if (!idle) {
      expected = false;
      endArrival();
    }
    if (!frame.hasRelease() && !isLive && moveOnIfLagging()) {
      return;
    }
    (isLive ? edits : Responder.serves(frame) ? fetches : held).add(frame);
    if (needsTurn) {
      joinLine();
    }
    if (isLive) {
      editingUntil = loop.nowMillis() + EDITING_MILLIS;
      gateway.admission.hurry(this);
    }
    drain();
    long bytes = edits.bytes() + held.bytes() + fetches.bytes();
    if (bytes > MAX_HELD_BYTES || heldFrames() > MAX_HELD_FRAMES) {
      link.abort();
    } else if (bytes > ReadAhead.BYTES && room.holdsTooMuch()) {
      defer();
    }
    leaveUnlessSyncing();
  }

  private int heldFrames() {
    return edits.size() + held.size() + fetches.size();
  }

  /** The link has more than was to be read. */
  private void stopped() {
    if (needsTurn(true)) {
      joinLine();
    }
  }

  /** A device that stays online waits its turn too, but not for a live edit. */
  private boolean needsTurn(boolean forBulk) {
    return stage == Stage.GREETED || (forBulk && isResting());
  }

  /** Whatever makes one follower do that may make all of them, and none would take a place. */
  private boolean catchesUpOutOfTurn(Frame frame) {
    return upkeep.catchesUp(frame)
        && isAdmitted()
        && (isResting() || relay.isLive())
        && loop.nowMillis() >= editingUntil;
  }

  private boolean isResting() {
    return isAdmitted() && idle && !expected;
  }

  private void joinLine() {
    syncingSince = loop.nowMillis();
    long waited = 0;
    if (stage == Stage.GREETED) {
      waited = Math.max(syncingSince - beganAt, resumes ? gateway.admission.waitMillis() + 1 : 0);
    }
    stage = Stage.IN_LINE;
    if (!gateway.admission.join(this, waited)) {
      defer();
    } else if (stage == Stage.IN_LINE) {
      setPulses();
      upkeep.setResting(false);
      if (syncingSince < editingUntil) {
        gateway.admission.hurry(this);
      }
      if (mayMove) {
        long since = syncingSince - waited;
        patience =
            loop.after(Math.max(MIN_PATIENCE_MILLIS, 2 * waited), () -> moveOnIfOvertaken(since));
      }
    }
  }

  private void moveOnIfOvertaken(long since) {
    long age = loop.nowMillis() - since;
    long ahead = age - gateway.otherLines.usualWaitMillis(loop.nowMillis());
    if (ahead < Math.max(MIN_PATIENCE_MILLIS, age / TOLERATED_FRACTION)
        || !gateway.admission.letsMove()) {
      patience = loop.after(MIN_PATIENCE_MILLIS, () -> moveOnIfOvertaken(since));
      return;
    }
    moveOn("its line is long");
  }

  /** Every step of a sync waits for its gateway, so one under way moves too. */
  private boolean moveOnIfLagging() {
    if (gainsByMoving
        && !idle
        && !isDismissed()
        && relay.mayBeBrokenOff()
        && gateway.otherLines.mostFindLag(loop.nowMillis())) {
      moveOn("it is slow");
    }
    return isDismissed();
  }

  private void moveOn(String why) {
    gateway.events.measured(Measure.DEVICES_SENT_ON, 1);
    serveNoMore();
    Reception.sendOn(link, why);
  }

  private void leaveLine() {
    gateway.admission.leave(this);
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
  }

  private void endTurn() {
    gateway.admission.ended(this);
    gateway.admission.ended(upkeep);
  }

  private boolean isAdmitted() {
    return stage == Stage.ADMITTED;
  }

  private boolean isDismissed() {
    return stage == Stage.SENT_ON || stage == Stage.SHUT_OUT;
  }

  private void defer() {
    gateway.events.measured(Measure.DEVICES_DEFERRED, 1);
    send(Wire.busy("too many devices are waiting", LINE_FULL_RETRY_MILLIS));
    serveNoMore();
    link.finish();
  }

  private void serveNoMore() {
    stage = stage == Stage.SHUT_OUT ? stage : Stage.SENT_ON;
    edits.clear();
    held.clear();
    fetches.clear();
    endArrival();
    leaveLine();
    upkeep.setResting(false);
    endTurn();
    room.served(this);
  }

  private static boolean isBulk(Frame first) {
    return first.hasPut()
        && (first.getSerializedSize() > Wire.MAX_LIGHT_BYTES
            || first.getPut().getOfferedItems().size() > MAX_LIGHT_ITEMS * Hash.BYTES);
  }

  @Override
  public void admit() {
    stage = Stage.ADMITTED;
    leaveLine();
    relay.setLive(false);
    expected = reading.isStopped();
    if (expected) {
      // Otherwise all who wait with an upload would be admitted before the first had been read.
      arrival = loop.after(ARRIVAL_MILLIS, this::arrivalIsLate);
    }
    setPulses();
    gateway.events.took(Measure.ADMISSION_WAIT, loop.nowMillis() - syncingSince);
    if (!idle) {
      upkeep.putOffIfCrowded();
    } else if (!expected) {
      endTurn();
    }
    upkeep.setResting(idle);
    drain();
  }

  private void awaitCatchingUp() {
    endArrival();
    relay.setLive(false);
    arrival = loop.after(ARRIVAL_MILLIS, this::arrivalIsLate);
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
    return !isDismissed() && reading.isUnlimited();
  }

  private void drain() {
    for (Frame edit = edits.first(); forwardFirst(edits); edit = edits.first()) {
      reading.allow(requireNonNull(edit).getSerializedSize());
    }
    while (isAdmitted() && (forwardFirst(held) || forwardFirst(fetches))) {
      room.served(this);
    }
    if (isDismissed()) {
      return;
    } else if (held.lack != ByteBudget.Lack.NOTHING || fetches.lack != ByteBudget.Lack.NOTHING) {
      room.await(this);
    } else {
      room.served(this);
    }
    if (isAdmitted() && (expected || !idle) && held.bytes() < ReadAhead.BYTES) {
      reading.unlimit();
      room.grew(this, 0);
    } else if (reading.isUnlimited() || (isAdmitted() && held.size() == 0)) {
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
    if (frame == null || throttled || leaveUnlessCurrent()) {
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
    boolean reads = request.hasRead() || Responder.serves(request);
    request.setPartsKeptMs(reads ? gateway.parts.keptMillis() : 0);
    request.setLineMs((int) gateway.admission.waitMillis());
    return gateway.nodes.stamp(request).setDevice(Wire.bytes(device)).build();
  }

  private void route(Frame frame) {
    if (frame.getSerializedSize() > MAX_REQUEST_BYTES) {
      refuse(frame, Wire.refusal(Refusal.Reason.MALFORMED, "the request is too large to pass on"));
      return;
    } else if (statuses.serve(frame)) {
      return;
    }
    Frame request = onBehalf(upkeep.fit(frame.toBuilder()));
    if (request.hasRelease()) {
      relay.release(request);
      return;
    } else if (request.hasRevocations()) {
      compareRevocations(request);
      return;
    }
    ClusterMap map = gateway.maps.current();
    if (frame.hasMapRequest()) {
      Frame.Builder update = mapUpdate(frame.getMapRequest().getSince());
      send(RevocationWire.withRelocations(update, revocations.list()));
      return;
    } else if (mapVersion < map.version()) {
      send(mapUpdate(mapVersion));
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
          if (request.getPut().getReserve() && routes.size() == 1) {
            reservations.reserving(frame.getNode(), request.getPut());
          }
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
    return isDismissed();
  }

  private void compareRevocations(Frame request) {
    awaitedAcks++;
    revocations.serveDevice(
        device,
        request.getRevocations(),
        reply -> {
          awaitedAcks--;
          if (revocations.isClosed()) {
            link.send(ClosedSession.instead(reply, request, revocations.list()));
            ClosedSession.turnAway(link, revocations.list());
          } else {
            send(reply.setRequest(request.getRequest()).setNode(gateway.self));
          }
        });
  }

  private Frame.Builder mapUpdate(long since) {
    Frame.Builder update = gateway.maps.updateForDevice(since);
    mapVersion = update.getMapVersion();
    return update;
  }

  private void refuse(Frame request, Frame.Builder refusal) {
    send(refusal.setRequest(request.getRequest()).setNode(gateway.self));
  }

  void replied(int node, Reply reply) {
    Reply passed = reply.from(node);
    if (reply.is(Frame.BodyCase.PUSH)) {
      ReplyFields.Pushed push = ReplyFields.pushed(reply.body());
      if (pushed.put(push.id(), node) != null && !push.hasMore()) {
        return; // After a hedged read, or one of all replicas, more than one of them pushes.
      } else if (room.isOverShare(link.queuedBytes())) {
        // Nobody asked for it, so it has no room. The device fetches what a push only names.
        passed = passed.with(ReplyFields.withoutItems(reply.body()));
      }
      passed = passed.mayWait(push.isBacklog() ? Wire.BACKLOG_PUSH_MILLIS : 0);
    } else if (reply.request() == 0) {
      return; // To a renewal of this gateway's. The device would take a refusal for its link's.
    } else {
      passed = passed.mayWait(relay.replied(node, reply));
    }
    if (maySend(passed.size())) {
      if (passed.mayWaitMillis() == 0) {
        heartbeats.spoke();
      }
      pass(passed);
    }
    if (heldFrames() > 0) {
      drain();
    }
  }

  /**
   * An upload goes on only as its replies come, and so do those of shipmates who wait for it. From
   * its listings a device foresees the end of its download.
   */
  private void pass(Reply reply) {
    if (reply.is(Frame.BodyCase.RECEIPT)
        || reply.is(Frame.BodyCase.STORED)
        || reply.is(Frame.BodyCase.LISTING)) {
      link.sendAhead(reply);
    } else {
      link.send(reply);
    }
  }

  /** Requests to the node may have been lost. */
  void lost(int node) {
    relay.lost(node);
  }

  private void setIdle(boolean now) {
    if (idle && !now) {
      syncingSince = loop.nowMillis();
    } else if (!idle && now && isAdmitted()) {
      gateway.events.took(Measure.SYNC, loop.nowMillis() - syncingSince);
      endTurn();
    }
    idle = now;
    upkeep.setResting(idle && isAdmitted());
    setPulses();
  }

  private void setPulses() {
    boolean rests = idle && (isAdmitted() || !reading.isStopped());
    heartbeats.enter(
        rests
            ? Heartbeats.State.IDLE
            : isAdmitted() ? Heartbeats.State.SYNCING : Heartbeats.State.IN_LINE);
  }

  private void send(Frame.Builder builder) {
    Frame frame = builder.build();
    if (maySend(frame.getSerializedSize())) {
      heartbeats.spoke();
      link.send(frame);
    }
  }

  /** Counts a frame as sent, unless the device has been turned away. */
  private boolean maySend(int bytes) {
    if (leaveUnlessCurrent()) {
      return false;
    }
    gateway.allowance(account).spend(RequestCost.ofBytes(bytes), loop.nowMillis());
    room.grew(this, bytes);
    return true;
  }
}
