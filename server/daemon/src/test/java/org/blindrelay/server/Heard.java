package org.blindrelay.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;

/** Records what one end of a link hears. */
final class Heard implements Link.Listener {
  static final int PATIENCE_SECONDS = 60;

  final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  final CompletableFuture<Link> link = new CompletableFuture<>();
  final CompletableFuture<Hash> pin = new CompletableFuture<>();
  final CompletableFuture<String> reason = new CompletableFuture<>();

  static <T> T await(CompletableFuture<T> future) throws Exception {
    return future.get(PATIENCE_SECONDS, SECONDS);
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(PATIENCE_SECONDS, SECONDS), "nothing came");
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    pin.complete(tlsPin);
    link.complete(opened);
  }

  @Override
  public void received(Link from, Frame frame) {
    if (link.isDone() && !reason.isDone()) {
      frames.add(frame);
    }
  }

  @Override
  public void closed(Link from, String why) {
    reason.complete(why);
  }
}
