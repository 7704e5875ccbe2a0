package org.blindrelay.sync.download;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Source;
import org.blindrelay.sync.attachments.AttachmentDownload;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;

/** Foresees the end of a download that has all been asked for, from its size and its rate. */
final class Inflow implements Source {
  /** A read that is sent any earlier holds its leases for longer, and gains nothing. */
  private static final double ROUND_TRIPS_AHEAD = 1.5;

  /** Above this, the longest lease has no time to spare. */
  private static final int MAX_ROUND_TRIP_MILLIS = 1000;

  private record Arrival(long at, int bytes) {}

  private final Round round;
  private final Runnable changed;
  private final Deque<Arrival> lastRoundTrip = new ArrayDeque<>();
  private int unlisted;
  private long bytesLeft;
  private long bytesWithAttachments;
  private boolean isForeseeable;

  /** {@code changed} runs after each reply. */
  Inflow(Round round, Runnable changed) {
    this.round = round;
    this.changed = changed;
    expect(0);
  }

  /** All that was asked for so far has come, and attachments of about this size are next. */
  void expect(long bytes) {
    unlisted = 0;
    bytesLeft = bytes;
    bytesWithAttachments = 0;
    isForeseeable =
        round.isFar()
            && round.roundTripMillis <= MAX_ROUND_TRIP_MILLIS
            && AttachmentDownload.asksAtOnce(bytes);
  }

  @Override
  public void ask(Frame.Builder request, Consumer<Frame> replies) {
    isForeseeable &= request.getGet().getItems().isEmpty();
    unlisted += request.hasList() ? 1 : 0;
    AtomicLong streamed = new AtomicLong();
    round.calls.ask(
        request,
        reply -> {
          streamed.addAndGet(reply.getListing().getStreamedBytes());
          if (reply.getObjects().getTrailingParts() > 0) {
            bytesWithAttachments += streamed.getAndSet(0);
          }
          count(reply);
          replies.accept(reply);
          changed.run();
        });
  }

  private void count(Frame reply) {
    if (!reply.hasObjects()) {
      unlisted--;
      bytesLeft += reply.getListing().getStreamedBytes();
    } else if (isForeseeable) {
      bytesLeft -= reply.getSerializedSize();
      forgetOld();
      lastRoundTrip.add(new Arrival(round.nowMillis(), reply.getSerializedSize()));
    }
  }

  private void forgetOld() {
    long since = round.nowMillis() - round.roundTripMillis;
    while (!lastRoundTrip.isEmpty() && lastRoundTrip.element().at < since) {
      lastRoundTrip.remove();
    }
  }

  /** Whether attachments of this size on disk, where they take more, may all be in the streams. */
  boolean mayBring(long attachmentBytes) {
    return attachmentBytes <= bytesWithAttachments * 5 / 4;
  }

  /** Whether all that is left is on its way, and will be here about when a reply could. */
  boolean isNearlyOver() {
    forgetOld();
    return isForeseeable
        && unlisted == 0
        && bytesLeft > 0
        && bytesLeft <= ROUND_TRIPS_AHEAD * lastRoundTrip.stream().mapToLong(Arrival::bytes).sum();
  }
}
