package org.blindrelay.node;

import java.util.function.Consumer;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Maps;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.Shards;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;

/**
 * A mirror's link to one node. It reads that node's own replicas, revocation list and map, and can
 * write nothing. The gateway has no part in it, so it takes no device's turn.
 */
final class MirrorSession implements Link.Listener {
  private static final int MAX_QUEUED_BYTES = Link.MAX_QUEUED_BYTES / 2;
  private static final int BUSY_RETRY_MILLIS = 1000;

  private final Credential credential;
  private final Maps maps;
  private final Shards shards;

  MirrorSession(Credential credential, Maps maps, Shards shards) {
    this.credential = credential;
    this.maps = maps;
    this.shards = shards;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    RevocationList list = shards.revocations.list();
    Consumer<Frame.Builder> reply = out -> send(link, frame, out, shards.revocations.list());
    if (frame.hasMapRequest()) {
      reply.accept(maps.updateForDevice(0));
    } else if (!shards.revocations.isCurrent()) {
      reply.accept(Wire.refusal(Refusal.Reason.NOT_READY, "it cannot tell who is revoked"));
    } else if (list.shutOutBy(credential) != null) {
      String why = "the mirror was withdrawn, or the administrator who admitted it was revoked";
      reply.accept(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, why));
      link.finish();
    } else if (link.queuedBytes() > MAX_QUEUED_BYTES) {
      reply.accept(Wire.busy("the mirror's link is full", BUSY_RETRY_MILLIS));
    } else if (frame.hasRevocations()) {
      send(link, frame, RevocationWire.reply(frame.getRevocations(), list), list);
    } else {
      shards.serveMirror(frame, reply);
    }
  }

  private void send(Link link, Frame request, Frame.Builder reply, RevocationList list) {
    reply.setRequest(request.getRequest()).setMapVersion(maps.current().version());
    link.send(reply.setRevocationsHash(list.hash().longAt(0)).build());
  }

  @Override
  public void closed(Link link, String reason) {}
}
