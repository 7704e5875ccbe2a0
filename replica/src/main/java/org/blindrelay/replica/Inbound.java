package org.blindrelay.replica;

import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** One incoming link. Nothing is served until its first frame proves a device or a node. */
final class Inbound implements Link.Listener {
  private final Node.Config config;
  private final Loop gatewayLoop;
  private final Gateway gateway;
  private final Shards shards;
  private final Verifier verifier;
  private Link.@Nullable Listener deviceSession;
  private boolean fromNode;
  private boolean turnedAway;

  Inbound(Node.Config config, Loop gatewayLoop, Gateway gateway, Shards shards) {
    this.config = config;
    this.gatewayLoop = gatewayLoop;
    this.gateway = gateway;
    this.shards = shards;
    this.verifier = new Verifier();
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    if (deviceSession != null) {
      deviceSession.received(link, frame);
    } else if (fromNode && frame.hasPing()) {
      link.send(Frame.newBuilder().setPulse(Pulse.getDefaultInstance()).build());
    } else if (fromNode) {
      shards.dispatch(frame, link::send);
    } else if (!turnedAway && gateway.reception.sendsOn(frame.getHello())) {
      turnedAway = true;
      gateway.sendOn(link);
    } else if (!turnedAway) {
      authenticate(link, frame);
    }
  }

  private void authenticate(Link link, Frame frame) {
    Hash tlsPin = config.map().nodes().get(config.self()).tlsPin();
    try {
      if (frame.getHello().hasNode()) {
        Hellos.node(frame.getHello(), config.map(), tlsPin, verifier);
        fromNode = true;
      } else {
        PublicKey device = Hellos.device(frame.getHello(), config.organization(), tlsPin, verifier);
        deviceSession = new LoopListener(gatewayLoop, gateway.session(device, link));
        deviceSession.opened(link, tlsPin);
      }
    } catch (FormatException e) {
      turnedAway = true;
      String cause = String.valueOf(e.getMessage());
      link.send(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, cause).build());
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
