package org.blindrelay.sync.shipmates;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.util.function.Consumer;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.receipts.ReceiptExchange;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One side of an open link between two devices. It exchanges hellos and revocations, turns a
 * revoked device away, and serves what the other may read.
 */
public final class PeerLink {
  private final SyncHost host;
  private final Link link;
  private final Hash tlsPin;
  private @Nullable PublicKey peer;
  private @Nullable Credential credential;

  /** Says hello. With {@code crewAddress}, the link is one of a crew. */
  public PeerLink(SyncHost host, Link link, Hash tlsPin, @Nullable String crewAddress) {
    this.host = host;
    this.link = link;
    this.tlsPin = tlsPin;
    Frame.Builder hello = Hellos.ofDevice(host.credential(), host.signer(), tlsPin).toBuilder();
    if (crewAddress != null) {
      hello.setHello(hello.getHello().toBuilder().setCrewAddress(crewAddress));
    }
    Credential own = Credential.decode(host.credential());
    send(hello.setKnownRevocations(RevocationWire.greeting(own, host.revocations().list())));
  }

  /** Only once its hello has been passed on. */
  public PublicKey peer() {
    return requireNonNull(peer);
  }

  /**
   * Returns whether the frame is left to the caller. The first such is a sound hello.
   *
   * @throws FormatException if the link must end
   */
  public boolean passesOn(Frame frame) {
    if (frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
      host.revocations().takeFromShipmate(RevocationStore.proofIn(frame.getRefusal()));
      throw new FormatException(
          "the other device turned this one away: " + Wire.detail(frame.getRefusal()));
    } else if (peer == null) {
      greet(frame);
      return true;
    }
    turnAwayIfShutOut();
    if (frame.hasRevocations()) {
      host.revocations().takeFromShipmate(frame.getRevocations());
    } else if (Responder.serves(frame) || frame.hasAskReceipts()) {
      serve(peer, frame);
    } else {
      return true;
    }
    return false;
  }

  private void greet(Frame hello) {
    VerifiedStore store = host.verifiedStore();
    try {
      peer = Hellos.device(hello.getHello(), store.organization(), tlsPin, store.verifier());
      check(!peer.equals(host.signer().publicKey()), "both sides are the same device");
    } catch (FormatException e) {
      send(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, String.valueOf(e.getMessage())));
      throw e;
    }
    credential = RevocationWire.credential(hello.getHello());
    host.revocations().takeReinstatements(hello.getKnownRevocations());
    turnAwayIfShutOut();
    if (hello.hasKnownRevocations()) {
      RevocationWire.pagesFor(hello.getKnownRevocations(), host.revocations().list())
          .forEach(this::send);
    }
  }

  /** This device may learn of a revocation at any time. It then throws {@link FormatException}. */
  public void turnAwayIfShutOut() {
    RevocationList list = host.revocations().list();
    RevocationEntry by = list.shutOutBy(requireNonNull(credential));
    if (by != null) {
      send(RevocationWire.refusal(credential, by, list));
      throw new FormatException("the other device is shut out by a revocation");
    }
  }

  private void serve(PublicKey reader, Frame request) {
    Consumer<Frame.Builder> reply = frame -> send(frame.setRequest(request.getRequest()));
    try {
      if (request.hasAskReceipts()) {
        ReceiptExchange.answer(host, reader, request.getAskReceipts(), reply);
      } else {
        new Responder(host.verifiedStore(), reader)
            .serve(request, frame -> reply.accept(ReceiptExchange.announce(host, request, frame)));
      }
    } catch (Refused e) {
      reply.accept(e.frame());
    }
  }

  private void send(Frame.Builder frame) {
    link.send(frame.build());
  }
}
