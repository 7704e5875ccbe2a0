package org.blindrelay.gateway;

import org.blindrelay.format.Hash;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.UploadTokens;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;

/** A courier's connection. Only revocations and Puts that the device signed get through. */
final class CourierSession implements Link.Listener {
  private final UploadTokens.Sender sender;
  private final Link.Listener session;
  private final Verifier verifier;
  private boolean turnedAway;

  CourierSession(UploadTokens.Sender sender, Link.Listener session, Verifier verifier) {
    this.sender = sender;
    this.session = session;
    this.verifier = verifier;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    session.opened(link, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    if (turnedAway) {
      return;
    }
    if (frame.getRevocations().getEntriesCount() > 0
        || UploadTokens.covers(frame, sender, verifier)) {
      session.received(link, frame);
    } else {
      turnedAway = true;
      String cause = "a courier may only upload what the device signed";
      link.send(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, cause).build());
      link.finish();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    session.closed(link, reason);
  }
}
