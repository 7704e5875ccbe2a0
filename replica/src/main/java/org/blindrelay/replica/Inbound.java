package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.blindrelay.access.Credential;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Waybills;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.MapRequest;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One incoming link. Nothing but the map is served until its first frame proves a device or a node.
 */
final class Inbound implements Link.Listener {
  private final Node.Config config;
  private final Loop gatewayLoop;
  private final Gateway gateway;
  private final Shards shards;
  private final Verifier verifier;
  private final RevocationService revocations;
  private Link.@Nullable Listener deviceSession;
  private @Nullable PublicKey nodeKey;
  private Hash tlsPin = Hash.ZERO;
  private ByteString introduction = ByteString.EMPTY;
  private int node;
  private boolean turnedAway;

  Inbound(Node.Config config, Loop gatewayLoop, Gateway gateway, Shards shards) {
    this.config = config;
    this.gatewayLoop = gatewayLoop;
    this.gateway = gateway;
    this.shards = shards;
    this.verifier = shards.verifier;
    this.revocations = gateway.neighbours.revocations;
  }

  @Override
  public void opened(Link link, Hash ownPin) {
    tlsPin = ownPin;
  }

  @Override
  public void received(Link link, Frame frame) {
    if (deviceSession != null) {
      deviceSession.received(link, frame);
    } else if (nodeKey != null) {
      fromNode(link, frame);
    } else if (!turnedAway && frame.hasMapRequest()) {
      turnedAway = true;
      sendMap(link, frame.getMapRequest());
      link.finish();
    } else if (!turnedAway && frame.hasMapUpdate() && introduction.isEmpty()) {
      introduction = frame.getMapUpdate();
    } else if (!turnedAway && gateway.reception.sendsOn(frame.getHello())) {
      turnedAway = true;
      gateway.sendOn(link);
    } else if (!turnedAway
        && frame.getHello().hasDeviceCredential()
        && !revocations.gossip.isCaughtUp()) {
      turnedAway = true;
      Reception.sendOn(link, "it has just started, and has reached no other node");
    } else if (!turnedAway) {
      authenticate(link, frame);
    }
  }

  /** A node that has left may learn so, and whether it can drop its copies, but nothing else. */
  private void fromNode(Link link, Frame frame) {
    ClusterMap map = gateway.maps.current();
    if (!map.nodes().get(node).key().equals(nodeKey)) {
      link.abort();
    } else if (frame.hasPing()) {
      link.send(Frame.newBuilder().setPulse(Pulse.getDefaultInstance()).build());
    } else if (frame.hasMapRequest()) {
      sendMap(link, frame.getMapRequest());
    } else if (frame.getInspect().getTotals()) {
      NodeStatus.Builder totals = NodeStatus.newBuilder().putAllTotals(gateway.events.totals());
      link.send(Frame.newBuilder().setRequest(frame.getRequest()).setNodeStatus(totals).build());
    } else if (!map.isGone(node) && frame.hasRevocations()) {
      Consumer<Frame.Builder> reply =
          out ->
              link.send(out.setRequest(frame.getRequest()).setSession(frame.getSession()).build());
      gatewayLoop.execute(() -> revocations.serveNode(frame.getRevocations(), reply));
    } else if (!map.isGone(node)) {
      revocations.heard(node, frame.getRevocationsHash());
      gateway.neighbours.news.heard(node, frame.getMapVersion());
      shards.dispatch(frame, link::send);
    } else if (frame.hasInspect() && frame.getInspect().getSpace().isEmpty()) {
      shards.dispatch(frame, link::send);
    } else {
      Frame.Builder refusal = Refused.wrongEpoch().frame().setMapVersion(map.version());
      link.send(refusal.setRequest(frame.getRequest()).setSession(frame.getSession()).build());
    }
  }

  private void sendMap(Link link, MapRequest request) {
    if (request.getCluster().equals(Wire.bytes(config.map().cluster()))) {
      link.send(gateway.maps.update(request.getSince()).build());
    }
  }

  /**
   * A node that is new, or has a new key, may be the only one with the map that says so. It sends
   * that ahead of its hello, and dials again once this node has adopted it.
   */
  private void introduce(Hello hello, ClusterMap known) {
    ClusterMap newer = MapCodec.apply(known, introduction.toByteArray());
    known.checkVouchesFor(newer);
    int sender = Hellos.node(hello, newer, tlsPin, verifier);
    check(sender >= known.nodes().size() || !known.isGone(sender), "that node has left");
    gatewayLoop.execute(() -> gateway.neighbours.news.adopt(newer));
  }

  private void authenticate(Link link, Frame frame) {
    ClusterMap map = gateway.maps.current();
    try {
      if (!introduction.isEmpty()) {
        turnedAway = true;
        introduce(frame.getHello(), map);
        link.finish();
      } else if (frame.getHello().hasNode()) {
        node = Hellos.node(frame.getHello(), map, tlsPin, verifier);
        nodeKey = map.nodes().get(node).key();
      } else if (frame.getHello().getCourier()) {
        PublicKey device = Waybills.sender(frame.getHello(), config.organization(), verifier);
        Link.Listener session =
            gateway.courierSession(
                device,
                RevocationWire.credential(frame.getHello()),
                Math.max(1, frame.getMapVersion()),
                link);
        Link.Listener onLoop = new LoopListener(gatewayLoop, session);
        deviceSession = new CourierSession(device, onLoop, verifier);
        deviceSession.opened(link, tlsPin);
        if (frame.getKnownRevocations().getEntriesCount() > 0) {
          onLoop.received(
              link, Frame.newBuilder().setRevocations(frame.getKnownRevocations()).build());
        }
      } else {
        PublicKey device = Hellos.device(frame.getHello(), config.organization(), tlsPin, verifier);
        long version = Math.max(1, frame.getMapVersion());
        Credential credential = RevocationWire.credential(frame.getHello());
        deviceSession =
            new LoopListener(
                gatewayLoop,
                gateway
                    .session(device, credential, version, link)
                    .resuming(frame.getHello().getResumes()));
        deviceSession.opened(link, tlsPin);
      }
    } catch (FormatException e) {
      turnedAway = true;
      if (frame.getHello().hasNode()) {
        gateway.neighbours.news.askAround(); // It may have joined, or have a new key.
      }
      String cause = String.valueOf(e.getMessage());
      Frame.Builder refusal = Wire.refusal(Refusal.Reason.UNAUTHENTICATED, cause);
      link.send(refusal.setMapVersion(map.version()).build());
      link.finish();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    if (deviceSession != null) {
      deviceSession.closed(link, reason);
    }
  }
}
