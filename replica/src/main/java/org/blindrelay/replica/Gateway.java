package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Credential;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Waybills;
import org.blindrelay.wire.Frame;

/**
 * Forwards devices' requests to replicas, and the replies back. It decides nothing about the data:
 * devices count quorums themselves, from signatures.
 */
final class Gateway {
  private static final int MAX_CONNECTIONS_PER_DEVICE = 8;
  private static final int MAX_REMEMBERED_DEVICES = 1 << 16;

  final Maps maps;
  final Neighbours neighbours;
  final int self;
  final Loop loop;
  final Admission admission;
  final ReplyTimes replyTimes;
  final Reception reception;
  final Node.Events events;
  private final Shards shards;
  private final Map<Long, DeviceSession> sessions = new LinkedHashMap<>();
  private final Map<PublicKey, List<DeviceSession>> byDevice = new HashMap<>();
  private final Map<PublicKey, Allowance> allowances = new LruMap<>(MAX_REMEMBERED_DEVICES);
  private Runnable whenEmpty = () -> {};
  private long lastSession;

  Gateway(Node.Config config, Node.Environment environment, Maps maps, Shards shards) {
    this.maps = maps;
    this.self = config.self();
    this.loop = environment.gateway();
    this.shards = shards;
    this.events = environment.events();
    this.admission = new Admission();
    this.replyTimes = new ReplyTimes(self);
    this.reception =
        new Reception(
            loop, shards.standing::votesEverywhere, () -> replyTimes.isSelfSlow(loop.nowMillis()));
    this.neighbours =
        new Neighbours(
            config, environment, maps, shards, this::fromReplica, this::lost, this::dismissRevoked);
  }

  /** Returns the listener for an authenticated device, to be called on the gateway's loop. */
  DeviceSession session(PublicKey device, Credential credential, long mapVersion, Link link) {
    return new DeviceSession(this, device, credential, device, mapVersion, link);
  }

  /** The same for a courier, which acts as the device but has limits of its own. */
  Link.Listener courierSession(
      PublicKey device, Credential credential, long mapVersion, Link link) {
    PublicKey account = Waybills.account(device);
    return new NoticeGate(
        maps::current,
        link,
        back -> new DeviceSession(this, device, credential, account, mapVersion, back));
  }

  /** Sends devices on, each once its running sync is over. May be called from any thread. */
  void leave(Runnable done) {
    reception.leave();
    loop.execute(
        () -> {
          whenEmpty = done;
          new ArrayList<>(sessions.values()).forEach(DeviceSession::leaveUnlessSyncing);
          noteIfEmpty();
        });
  }

  /** Tells a device to take another gateway. May be called from any thread. */
  void sendOn(Link link) {
    events.measured(Measure.DEVICES_SENT_ON, 1);
    reception.sendOn(link);
  }

  private void dismissRevoked() {
    new ArrayList<>(sessions.values()).forEach(DeviceSession::leaveIfShutOut);
  }

  private void noteIfEmpty() {
    if (sessions.isEmpty()) {
      whenEmpty.run();
    }
  }

  /** Returns the new session's number. */
  long register(DeviceSession session) {
    sessions.put(++lastSession, session);
    List<DeviceSession> same = byDevice.computeIfAbsent(session.account, key -> new ArrayList<>());
    same.add(session);
    if (same.size() > MAX_CONNECTIONS_PER_DEVICE) {
      same.remove(0).link.abort();
    }
    return lastSession;
  }

  void unregister(long number, DeviceSession session) {
    sessions.remove(number);
    List<DeviceSession> same = byDevice.get(session.account);
    if (same != null && same.remove(session) && same.isEmpty()) {
      byDevice.remove(session.account);
    }
    noteIfEmpty();
  }

  /** What a device may still ask of this gateway, over all its connections. */
  Allowance allowance(PublicKey device) {
    return allowances.computeIfAbsent(device, key -> RequestCost.allowance(loop.nowMillis()));
  }

  /** Sends a device's request on, and returns whether the replica seems to be there. */
  boolean forward(int node, Frame request) {
    if (node != self) {
      return neighbours.peers.send(node, request);
    }
    shards.dispatch(request, reply -> loop.execute(() -> fromReplica(self, reply)));
    return true;
  }

  /** Whether to leave a node out of what others can do as well. */
  boolean spares(int node) {
    return neighbours.peers.isSuspect(node) || replyTimes.isSlow(node, loop.nowMillis());
  }

  /** Finds out if a node has gone silent. */
  void watch(int node) {
    if (node != self) {
      neighbours.peers.watch(node);
    }
  }

  private void fromReplica(int node, Frame frame) {
    DeviceSession session = sessions.get(frame.getSession());
    if (session != null) {
      session.replied(node, frame);
    }
  }

  private void lost(int node) {
    new ArrayList<>(sessions.values()).forEach(session -> session.lost(node));
  }
}
