package org.blindrelay.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.blindrelay.node.Node;
import org.blindrelay.wire.control.Condition.Hindrance;
import org.jspecify.annotations.Nullable;

/** Finds out, without waiting, whether a node that votes can in fact ack. Thread-safe. */
final class Hindrances {
  private static final long STUCK_MILLIS = 5000;

  private @Nullable Node asked;
  private CompletableFuture<?> answer = CompletableFuture.completedFuture(null);
  private long askedNanos;

  synchronized Hindrance of(Node node) {
    if (answer.isDone() || !node.equals(asked)) {
      asked = node;
      answer = node.probe();
      askedNanos = System.nanoTime();
    }
    long silentMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
    if (Math.max(silentMillis, node.fsyncMillis()) > STUCK_MILLIS) {
      return Hindrance.STUCK;
    }
    if (node.lacksNotaries()) {
      return Hindrance.NO_NOTARIES;
    }
    return node.hasRoom() ? Hindrance.UNHINDERED : Hindrance.DISK_FULL;
  }
}
