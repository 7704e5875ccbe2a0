package org.blindrelay.server;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;

/** Keeps track of a node's links, so that those who wait on it hear at once when it stops. */
final class OpenLinks {
  /** Drops a link for which there is no node. */
  /** With a goodbye, or it would seem to speak another protocol. */
  static final Link.Listener REFUSER = refuser(Link::finish);

  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private volatile boolean aborted;

  static Link.Listener refuser(Consumer<Link> farewell) {
    return new Link.Listener() {
      @Override
      public void opened(Link link, Hash tlsPin) {
        farewell.accept(link);
      }

      @Override
      public void received(Link link, Frame frame) {}

      @Override
      public void closed(Link link, String reason) {}
    };
  }

  void forEach(Consumer<Link> action) {
    links.forEach(action);
  }

  Link.Listener track(Link.Listener listener) {
    return new Link.Listener() {
      @Override
      public void opened(Link link, Hash tlsPin) {
        links.add(link);
        if (aborted) {
          link.abort();
        }
        listener.opened(link, tlsPin);
      }

      @Override
      public void received(Link link, Frame frame) {
        listener.received(link, frame);
      }

      @Override
      public void received(Link link, Reply reply) {
        listener.received(link, reply);
      }

      @Override
      public void closed(Link link, String reason) {
        links.remove(link);
        listener.closed(link, reason);
      }
    };
  }

  /** Aborts every link, and any that opens later. */
  void abort() {
    aborted = true;
    links.forEach(Link::abort);
  }
}
