package org.blindrelay.server;

import org.blindrelay.format.Hash;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;

/** Counts one link, and what arrives over it. */
final class MeteredListener implements Link.Listener {
  private final NodeEvents events;
  private final Measure links;
  private final Link.Listener listener;
  private long countedBytes;

  MeteredListener(NodeEvents events, Measure links, Link.Listener listener) {
    this.events = events;
    this.links = links;
    this.listener = listener;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    events.measured(links, 1);
    listener.opened(link, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    count(link);
    listener.received(link, frame);
  }

  @Override
  public void received(Link link, Reply reply) {
    count(link);
    listener.received(link, reply);
  }

  private void count(Link link) {
    long bytes = link.bytesReceived();
    events.measured(Measure.FRAMES_RECEIVED, 1);
    events.measured(Measure.BYTES_RECEIVED, bytes - countedBytes);
    countedBytes = bytes;
  }

  @Override
  public void closed(Link link, String reason) {
    listener.closed(link, reason);
  }
}
