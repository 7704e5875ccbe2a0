package org.blindrelay.node;

import java.util.function.Consumer;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.gateway.RevocationService;
import org.blindrelay.host.Maps;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.MirrorReceiver;
import org.blindrelay.replica.Shards;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;

/**
 * A mirror's link to one node. It reads that node's own replicas, revocation list and map. It can
 * bring only what {@link MirrorReceiver} takes. It takes no device's turn.
 */
final class MirrorSession implements Link.Listener {
  private static final int MAX_QUEUED_BYTES = Link.MAX_QUEUED_BYTES / 2;
  private static final int BUSY_RETRY_MILLIS = 1000;

  private final Credential credential;
  private final PublicKey key;
  private final Maps maps;
  private final Shards shards;
  private final RevocationService revocations;
  private final Loop gatewayLoop;
  private final MirrorReceiver receiver;

  MirrorSession(
      Credential credential,
      PublicKey key,
      Link link,
      Maps maps,
      Shards shards,
      RevocationService revocations,
      Loop gatewayLoop) {
    this.credential = credential;
    this.key = key;
    this.maps = maps;
    this.shards = shards;
    this.revocations = revocations;
    this.gatewayLoop = gatewayLoop;
    this.receiver = new MirrorReceiver(shards, maps.current().cluster(), key, link::send);
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    RevocationList list = shards.revocations.list();
    Consumer<Frame.Builder> reply = out -> send(link, frame, out, shards.revocations.list());
    if (MirrorReceiver.isReply(frame) && list.shutOutBy(credential) == null) {
      receiver.replied(frame);
    } else if (frame.hasMapRequest()) {
      reply.accept(maps.updateForDevice(0));
    } else if (!shards.revocations.isCurrent()) {
      reply.accept(Wire.refusal(Refusal.Reason.NOT_READY, "it cannot tell who is revoked"));
    } else if (list.shutOutBy(credential) != null) {
      String why = "the mirror was withdrawn, or the administrator who admitted it was revoked";
      reply.accept(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, why));
      link.finish();
    } else if (link.queuedBytes() > MAX_QUEUED_BYTES) {
      reply.accept(Wire.busy("the mirror's link is full", BUSY_RETRY_MILLIS));
    } else if (frame.hasHandover()) {
      receiver.offered(frame, reply);
    } else if (frame.getRevocations().getEntriesCount() > 0 && !receiver.isOpen()) {
      reply.accept(Wire.refusal(Refusal.Reason.NOT_READY, "it lacks the notice of moving"));
    } else if (frame.getRevocations().getEntriesCount() > 0) {
      gatewayLoop.execute(() -> revocations.serveDevice(key, frame.getRevocations(), reply));
    } else if (frame.hasRevocations()) {
      send(link, frame, RevocationWire.reply(frame.getRevocations(), list), list);
    } else {
      // Asked before the feed is read, which then has all that this replica will ever sign for.
      boolean isClosed = shards.revocations.isClosedForGood(maps.current().cluster());
      shards.serveMirror(
          frame,
          out ->
              reply.accept(
                  out.hasFeed()
                      ? out.setFeed(out.getFeed().toBuilder().setClosed(isClosed))
                      : out));
    }
  }

  private void send(Link link, Frame request, Frame.Builder reply, RevocationList list) {
    reply.setRequest(request.getRequest()).setMapVersion(maps.current().version());
    link.send(reply.setRevocationsHash(list.hash().longAt(0)).build());
  }

  @Override
  public void closed(Link link, String reason) {
    receiver.close();
  }
}
