package org.blindrelay.reconcile;

import org.blindrelay.format.Hash;
import org.blindrelay.wire.Frame;

/** Passes a link's events to a listener on a loop, and drops a link that floods it. */
public final class LoopListener implements Link.Listener {
  private final Loop loop;
  private final Mailbox mailbox;
  private final Link.Listener listener;

  public LoopListener(Loop loop, Link.Listener listener) {
    this.loop = loop;
    this.mailbox = new Mailbox(loop, Link.MAX_QUEUED_BYTES);
    this.listener = listener;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    loop.execute(() -> listener.opened(link, tlsPin));
  }

  @Override
  public void received(Link link, Frame frame) {
    if (!mailbox.offer(frame, () -> listener.received(link, frame))) {
      link.abort();
    }
  }

  @Override
  public void received(Link link, Reply reply) {
    if (!mailbox.offer(reply.size(), () -> listener.received(link, reply))) {
      link.abort();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    loop.execute(() -> listener.closed(link, reason));
  }
}
