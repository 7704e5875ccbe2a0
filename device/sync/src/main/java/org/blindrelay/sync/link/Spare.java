package org.blindrelay.sync.link;

import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A dial that lost the race for a device's first link, kept for a while with nothing sent on it. If
 * the winner's gateway dies, that saves a handshake, which on such a link is slow.
 */
final class Spare {
  /** A node drops a link that has sent no frame in 20 s. */
  private static final int KEPT_MILLIS = 15_000;

  private final Loop loop;
  private final Consumer<Link> retire;
  private @Nullable Link link;
  private ClusterMap.@Nullable Node node;
  private Loop.Timer expiry = () -> {};
  private long dialledAt;
  private long openedAt;
  private boolean isOpen;

  /** {@code startedAt} leaves out the time for which it lay idle, and so times its handshake. */
  record Taken(Link link, long startedAt, boolean isOpen) {}

  Spare(Loop loop, Consumer<Link> retire) {
    this.loop = loop;
    this.retire = retire;
  }

  void keep(Link loser, ClusterMap.Node to, long since) {
    link = loser;
    node = to;
    dialledAt = since;
    isOpen = false;
    expiry = loop.after(Math.max(0, since + KEPT_MILLIS - loop.nowMillis()), this::discard);
  }

  void opened(Link any) {
    if (any.equals(link)) {
      isOpen = true;
      openedAt = loop.nowMillis();
    }
  }

  void closed(Link any) {
    if (any.equals(link)) {
      discard();
    }
  }

  /** Returns the link if it leads to that node. Either way, it is kept no longer. */
  @Nullable Taken take(ClusterMap.Node wanted) {
    Taken taken = null;
    if (link != null && wanted.equals(node)) {
      taken = new Taken(link, dialledAt + (isOpen ? loop.nowMillis() - openedAt : 0), isOpen);
      link = null;
    }
    discard();
    return taken;
  }

  void discard() {
    expiry.cancel();
    if (link != null) {
      link.abort();
      retire.accept(link);
      link = null;
    }
  }
}
