package org.blindrelay.node;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.gateway.Gateway;
import org.blindrelay.gateway.RevocationService;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.Shards;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.MapRequest;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One incoming link. Nothing but the map and requests to join are served until its first frame
 * proves a device or a node.
 */
final class Inbound implements Link.Listener {
  private final NodeConfig config;
  private final Loop gatewayLoop;
  private final NodeEvents events;
  private final Maps maps;
  private final Neighbours neighbours;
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

  Inbound(
      NodeConfig config,
      NodeEnvironment environment,
      Maps maps,
      Neighbours neighbours,
      Shards shards) {
    this.config = config;
    this.gatewayLoop = environment.gateway();
    this.events = environment.events();
    this.maps = maps;
    this.neighbours = neighbours;
    this.gateway = neighbours.gateway;
    this.shards = shards;
    this.verifier = shards.verifier;
    this.revocations = gateway.revocations;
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
    } else if (!turnedAway && frame.hasJoinRequest()) {
      turnedAway = true;
      gateway.joins.serve(frame.getJoinRequest(), link);
    } else if (!turnedAway && frame.hasMapUpdate() && introduction.isEmpty()) {
      introduction = frame.getMapUpdate();
    } else if (!turnedAway
        && !frame.hasJoinDuty()
        && !isMirror(frame)
        && gateway.turnsAway(frame.getHello(), link)) {
      turnedAway = true;
    } else if (!turnedAway) {
      authenticate(link, frame);
    }
  }

  private static boolean isMirror(Frame first) {
    return !first.getHello().getMirrorKey().isEmpty();
  }

  /** A node that has left may learn so, and ask how this one stands, but nothing else. */
  private void fromNode(Link link, Frame frame) {
    ClusterMap map = maps.current();
    if (!map.nodes().get(node).key().equals(nodeKey)) {
      link.abort();
    } else if (frame.hasPing()) {
      Pulse.Builder pulse = Pulse.newBuilder();
      if (frame.getRequest() != 0) {
        pulse.addAllUnreachable(neighbours.peers.suspects());
      }
      link.send(Frame.newBuilder().setRequest(frame.getRequest()).setPulse(pulse).build());
      if (!frame.getStatusKey().isEmpty() && !map.isGone(node)) {
        gatewayLoop.execute(() -> gateway.statuses.takeKey(frame.getStatusKey()));
      }
    } else if (frame.hasMapRequest()) {
      sendMap(link, frame.getMapRequest());
    } else if (frame.getInspect().getTotals()) {
      NodeStatus.Builder totals = NodeStatus.newBuilder().putAllTotals(events.totals());
      link.send(Frame.newBuilder().setRequest(frame.getRequest()).setNodeStatus(totals).build());
    } else if (!map.isGone(node) && frame.hasRevocations()) {
      Consumer<Frame.Builder> reply =
          out ->
              link.send(
                  out.setRequest(frame.getRequest())
                      .setSession(frame.getSession())
                      .setMapVersion(maps.current().version())
                      .build());
      gatewayLoop.execute(() -> revocations.serveNode(frame.getRevocations(), reply));
    } else if (!map.isGone(node)) {
      revocations.heard(node, frame.getRevocationsHash());
      neighbours.news.heard(node, frame.getMapVersion());
      if (frame.hasNoteRequest()) {
        neighbours.notes.answer(node, frame.getNoteRequest(), link);
      } else if (Shards.isForDevice(frame)) {
        gateway.heardOfLine(node, frame);
        shards.serve(frame, link::send);
      } else {
        shards.dispatch(
            frame,
            reply -> sendUnlessBehind(link, frame.hasNews() ? revocations.vouch(reply) : reply));
      }
    } else if (frame.hasInspect() && frame.getInspect().getSpace().isEmpty()) {
      shards.dispatch(frame, link::send);
    } else {
      Frame.Builder refusal = Refused.wrongEpoch().frame().setMapVersion(map.version());
      link.send(refusal.setRequest(frame.getRequest()).setSession(frame.getSession()).build());
    }
  }

  /** All other large replies had room kept for them. A follower asks for its feed again. */
  private static void sendUnlessBehind(Link link, Frame reply) {
    if (reply.getFeed().getSerializedSize() <= Wire.MAX_LIGHT_BYTES
        || link.queuedBytes() <= Link.MAX_QUEUED_BYTES / 3) {
      link.send(reply);
    }
  }

  private void sendMap(Link link, MapRequest request) {
    if (request.getCluster().equals(Wire.bytes(config.map().cluster()))
        && (request.getReadsNoticesInRefusals() || nodeKey != null || !revocations.isClosed())) {
      link.send(
          maps.update(request.getSince()).setNewestLevel(FormatLevel.NEWEST.number()).build());
    } else if (request.getCluster().size() == Hash.BYTES
        && revocations
            .list()
            .relocations()
            .hasLeft(PublicKey.fromBytes(request.getCluster().toByteArray()))) {
      link.send(RevocationWire.relocations(revocations.list()).build());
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
    gatewayLoop.execute(() -> neighbours.news.adopt(newer));
  }

  private void authenticate(Link link, Frame frame) {
    ClusterMap map = maps.current();
    try {
      if (!introduction.isEmpty()) {
        turnedAway = true;
        introduce(frame.getHello(), map);
        link.finish();
      } else if (frame.getHello().hasNode()) {
        node = Hellos.node(frame.getHello(), map, tlsPin, verifier);
        nodeKey = map.nodes().get(node).key();
      } else if (isMirror(frame)) {
        PublicKey key = Hellos.mirror(frame.getHello(), config.organization(), tlsPin, verifier);
        events.log("mirror " + key + " has connected");
        deviceSession =
            new MirrorSession(
                RevocationWire.credential(frame.getHello()),
                key,
                link,
                maps,
                shards,
                revocations,
                gatewayLoop);
      } else if (frame.hasJoinDuty()) {
        deviceSession = gateway.joins.open(frame.getJoinDuty().getHello(), link, tlsPin);
      } else {
        deviceSession = gateway.open(frame, link, tlsPin);
      }
    } catch (FormatException e) {
      turnedAway = true;
      if (frame.getHello().hasNode()) {
        neighbours.news.askAround(); // It may have joined, or have a new key.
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
