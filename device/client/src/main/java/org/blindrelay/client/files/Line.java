package org.blindrelay.client.files;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** A link to one node that its owner waits on. Its end arrives as a refusal of no request. */
final class Line implements AutoCloseable {
  /** Far more than a window of requests can cause. */
  private static final int MAX_QUEUED_FRAMES = 256;

  private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>(MAX_QUEUED_FRAMES);
  private final Link link;

  Line(Dialer dialer, ClusterMap.Node node) {
    link =
        dialer.dial(
            node.address(),
            node.tlsPin(),
            new Link.Listener() {
              @Override
              public void opened(Link opened, Hash tlsPin) {}

              @Override
              public void received(Link from, Frame frame) {
                if (!frames.offer(frame)) {
                  from.abort();
                }
              }

              @Override
              public void closed(Link closed, String reason) {
                received(closed, Wire.refusal(Refusal.Reason.GO_ELSEWHERE, reason).build());
              }
            });
  }

  void send(Frame.Builder frame) {
    link.send(frame.build());
  }

  @Nullable Frame next(long waitMillis) {
    try {
      return frames.poll(waitMillis, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BlindrelayException("the delivery was interrupted; deliver the file again", e);
    }
  }

  @Override
  public void close() {
    link.abort();
  }
}
