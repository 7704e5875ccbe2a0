package org.blindrelay.server;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Keeps track of a node's links, so that those who wait on it hear at once when it stops. */
final class OpenLinks {
  /** For a link with no node. It says goodbye, or it would seem to speak another protocol. */
  static final Link.Listener REFUSER =
      new Link.Listener() {
        @Override
        public void opened(Link link, Hash tlsPin) {
          link.finish();
        }

        @Override
        public void received(Link link, Frame frame) {}

        @Override
        public void closed(Link link, String reason) {}
      };

  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Consumer<Link>> farewell = new AtomicReference<>();

  Link.Listener track(Link.Listener listener) {
    return new Link.Listener() {
      @Override
      public void opened(Link link, Hash tlsPin) {
        links.add(link);
        sayFarewell();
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
    end(Link::abort);
  }

  /** Ends every link in this way, and any that opens later. Only the first call counts. */
  void end(Consumer<Link> how) {
    farewell.compareAndSet(null, how);
    sayFarewell();
  }

  private void sayFarewell() {
    Consumer<Link> how = farewell.get();
    if (how != null) {
      for (Link link : List.copyOf(links)) {
        if (links.remove(link)) {
          how.accept(link);
        }
      }
    }
  }
}
