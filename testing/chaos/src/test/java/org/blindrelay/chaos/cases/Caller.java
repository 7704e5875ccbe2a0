package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;

/** A bare connection to a node, which sends whatever frames a test likes. */
final class Caller implements Link.Listener, AutoCloseable {
  final List<Frame> replies = new CopyOnWriteArrayList<>();
  final Link link;
  volatile boolean ended;

  Caller(ClusterMap.Node node) {
    link = new TlsDialer(null).dial(node.address(), node.tlsPin(), this);
  }

  /** Waits for such a reply, or for the node to hang up. */
  void await(Predicate<Frame> wanted) {
    assertThat(Waiting.until(Harbour.PATIENCE, () -> ended || replies.stream().anyMatch(wanted)))
        .isTrue();
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {}

  @Override
  public void received(Link from, Frame frame) {
    if (!frame.hasPulse()) {
      replies.add(frame);
    }
  }

  @Override
  public void closed(Link closed, String reason) {
    ended = true;
  }

  @Override
  public void close() {
    link.abort();
  }
}
