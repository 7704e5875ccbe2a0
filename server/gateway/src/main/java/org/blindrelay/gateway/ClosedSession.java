package org.blindrelay.gateway;

import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;

/**
 * A device's connection to a cluster that the organization has left. Whoever it is, revoked or not,
 * it is shown the notices of moving and nothing else. It may bring a later one, which leads back.
 */
final class ClosedSession implements Link.Listener {
  private final Gateway gateway;
  private final RevocationService revocations;

  /**
   * A comparison ends with the device gone or this cluster open, so its other requests can wait.
   */
  private boolean compares;

  private boolean isAnswering;
  private boolean isOver;

  ClosedSession(Gateway gateway) {
    this.gateway = gateway;
    this.revocations = gateway.revocations;
  }

  /** Ends a link. Any thread may call. */
  static void turnAway(Link link, RevocationList list) {
    Frame.Builder refusal = Wire.refusal(Refusal.Reason.GO_ELSEWHERE, RevocationService.CLOSED);
    link.send(RevocationWire.withRelocations(refusal, list).build());
    link.finish();
  }

  /**
   * What stands for the reply to a comparison of lists. A device of 0.6.0 hears of a move only from
   * these entries, and the doubt keeps any device from taking it as the ack of a revocation.
   */
  static Frame instead(Frame.Builder reply, Frame request, RevocationList list) {
    if (reply.hasRevocations()) {
      Revocations notices = RevocationWire.relocations(list).getRevocations();
      reply.setRevocations(notices.toBuilder().setDoubt(Revocations.Doubt.KEPT));
    }
    return RevocationWire.withRelocations(reply, list).setRequest(request.getRequest()).build();
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    if (isOver || isAnswering || leaveIfReopened(link)) {
      return;
    } else if (frame.hasRevocations()) {
      compares = true;
      isAnswering = true;
      revocations.serveClosed(frame.getRevocations(), reply -> answer(link, frame, reply));
    } else if (frame.hasMapRequest()) {
      Frame.Builder map = gateway.maps.updateForDevice(frame.getMapRequest().getSince());
      link.send(RevocationWire.withRelocations(map, revocations.list()).build());
    } else if (!compares) {
      isOver = true;
      turnAway(link, revocations.list());
    }
  }

  private void answer(Link link, Frame request, Frame.Builder reply) {
    isAnswering = false;
    if (!isOver && !leaveIfReopened(link)) {
      link.send(instead(reply.setNode(gateway.self), request, revocations.list()));
    }
  }

  private boolean leaveIfReopened(Link link) {
    if (!revocations.isClosed()) {
      isOver = true;
      Reception.sendOn(link, "the organization has come back to this cluster");
    }
    return isOver;
  }

  @Override
  public void closed(Link link, String reason) {
    isOver = true;
  }
}
