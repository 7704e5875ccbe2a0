package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Refusal;

/**
 * Forwards devices' requests to replicas, and the replies back. It decides nothing: devices count
 * quorums themselves, from signatures. During a sync it sends pulses, so that a device can tell a
 * frozen or cut-off gateway from a busy one.
 */
final class Gateway {
  private static final int PULSE_MILLIS = 100;

  /** Pulses stop this long after a device's last request, in case it never says it is done. */
  private static final int MAX_PULSING_MILLIS = 120_000;

  private final ClusterMap map;
  private final int self;
  private final Loop loop;
  private final Shards shards;
  private final Peers peers;
  private final Map<Long, Session> sessions = new LinkedHashMap<>();
  private long lastSession;

  Gateway(Node.Config config, Node.Environment environment, Shards shards) {
    this.map = config.map();
    this.self = config.self();
    this.loop = environment.gateway();
    this.shards = shards;
    this.peers = new Peers(config, environment, this::fromPeer, this::lost);
  }

  /** Sends one of this node's replicas' own requests. May be called from any loop. */
  void sendToPeer(int node, Frame frame) {
    loop.execute(() -> peers.send(node, frame));
  }

  /** Returns the listener for an authenticated device, to be called on the gateway's loop. */
  Link.Listener session(PublicKey device, Link link) {
    return new Session(device, link);
  }

  private void fromPeer(int node, Frame frame) {
    if (frame.hasReplica()) {
      shards.dispatch(frame, reply -> {});
      return;
    }
    Session session = sessions.get(frame.getSession());
    if (session != null) {
      session.send(frame.toBuilder().clearSession().setNode(node));
    }
  }

  private void lost(int node) {
    for (Session session : sessions.values()) {
      if (session.asked.contains(node)) {
        session.reportUnreachable(node);
      }
    }
  }

  private final class Session implements Link.Listener {
    private final PublicKey device;
    private final Set<Integer> asked = new TreeSet<>();
    private final Set<Integer> leasing = new TreeSet<>();
    private final Link link;
    private long id;
    private long lastRequestAt;
    private boolean pulsing;
    private boolean sentSincePulse;

    Session(PublicKey device, Link link) {
      this.link = link;
      this.device = device;
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {
      id = ++lastSession;
      sessions.put(id, this);
    }

    @Override
    public void closed(Link closed, String reason) {
      // Its leases stay until they expire: the device may still be about to complete.
      sessions.remove(id);
    }

    @Override
    public void received(Link from, Frame frame) {
      lastRequestAt = loop.nowMillis();
      if (!pulsing) {
        pulsing = true;
        loop.after(PULSE_MILLIS, this::pulse);
      }
      Frame.Builder request = frame.toBuilder().clearReplica().setNode(self);
      request.setSession(id).setDevice(Wire.bytes(device));
      try {
        route(request, frame.getNode());
      } catch (FormatException e) {
        Frame.Builder refusal =
            Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage()));
        send(refusal.setRequest(frame.getRequest()).setNode(self));
      }
    }

    private void route(Frame.Builder builder, int node) {
      Frame request = builder.build();
      if (request.hasRead()) {
        splitRead(request.getRead())
            .forEach((replica, read) -> forward(replica, builder.setRead(read).build()));
      } else if (request.hasPut()) {
        for (int replica : map.partitionOf(Wire.hash(request.getPut().getSpace())).replicas()) {
          forward(replica, request);
        }
      } else if (request.hasRelease()) {
        leasing.forEach(replica -> forward(replica, request));
        leasing.clear();
      } else {
        check(Responder.serves(request), "a node does not take this kind of frame from a device");
        check(
            map.partitionOf(Responder.spaceOf(request)).replicas().contains(node),
            "the node that was asked is no replica of the space");
        forward(node, request);
      }
    }

    private Map<Integer, Read.Builder> splitRead(Read read) {
      check(read.getAsksCount() <= Reads.MAX_ASKS, "a read names more than 256 spaces");
      Map<Integer, Read.Builder> reads = new TreeMap<>();
      for (int index = 0; index < read.getAsksCount(); index++) {
        Ask ask = read.getAsks(index).toBuilder().setIndex(index).build();
        for (int replica : map.partitionOf(Wire.hash(ask.getSpace())).replicas()) {
          reads.computeIfAbsent(replica, unused -> read.toBuilder().clearAsks()).addAsks(ask);
        }
      }
      if (read.getLeaseMs() > 0) {
        leasing.addAll(reads.keySet());
      }
      return reads;
    }

    private void forward(int node, Frame request) {
      if (node == self) {
        shards.dispatch(request, reply -> loop.execute(() -> fromPeer(self, reply)));
      } else {
        asked.add(node);
        if (!peers.send(node, request) && !request.hasRelease()) {
          reportUnreachable(node);
        }
      }
    }

    private void reportUnreachable(int node) {
      asked.remove(node);
      send(Frame.newBuilder().setPulse(Pulse.newBuilder().addUnreachable(node)));
    }

    private void pulse() {
      pulsing = sessions.containsKey(id) && loop.nowMillis() - lastRequestAt < MAX_PULSING_MILLIS;
      if (pulsing) {
        if (!sentSincePulse) {
          send(Frame.newBuilder().setPulse(Pulse.getDefaultInstance()));
        }
        sentSincePulse = false;
        asked.forEach(peers::watch);
        loop.after(PULSE_MILLIS, this::pulse);
      }
    }

    private void send(Frame.Builder frame) {
      sentSincePulse = true;
      link.send(frame.build());
    }
  }
}
