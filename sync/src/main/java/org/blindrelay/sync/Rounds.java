package org.blindrelay.sync;

import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One sync's use of its link. At most one round runs at a time: it gets the link's frames, and ends
 * with the link.
 */
final class Rounds implements Connector.Events {
  private static final int MIN_PROGRESS_BYTES = 4096;

  interface Events {
    void connected();

    void lost(String reason, boolean notEnrolled);

    /** The round has ended, because some of its spaces have moved. */
    void outdated();
  }

  final Pacing pacing = new Pacing();
  private final SyncHost host;
  private final Loop loop;
  private final Tally tally;
  private final Connector connector;
  private final Events events;
  private @Nullable Round current;
  private boolean fetchedAny;
  private boolean droppedSinceFetch;
  private long usefulFrames;
  private int links;

  Rounds(SyncHost host, Loop loop, Tally tally, Connector connector, Events events) {
    this.host = host;
    this.loop = loop;
    this.tally = tally;
    this.connector = connector;
    this.events = events;
    connector.onMapChange(this::mapChanged);
  }

  private void mapChanged() {
    if (current != null && current.isOutdated()) {
      end();
      events.outdated();
    }
  }

  @Nullable Round current() {
    return current;
  }

  /** Whether a link was lost after it had brought objects. */
  boolean linkHasDropped() {
    return droppedSinceFetch;
  }

  Upload.Manner manner(Round round, boolean queries) {
    return new Upload.Manner(pacing.receiptWaitMillis(round), queries, links == 1);
  }

  /** Ends the running round, and begins another. */
  Round next() {
    end();
    Round next = new Round(host, loop, tally, connector);
    current = next;
    return next;
  }

  void end() {
    if (current != null) {
      current.end();
      current = null;
    }
  }

  @Override
  public void connected() {
    links++;
    events.connected();
  }

  @Override
  public void received(Frame frame) {
    Round round = current;
    if (round == null) {
      return;
    }
    long progress = tally.progress;
    try {
      if (frame.hasPulse()) {
        usefulFrames += frame.getPulse().getHolding() ? 1 : 0;
        frame.getPulse().getUnreachableList().forEach(round::unreachable);
      } else if (connector.calls.deliver(frame)) {
        usefulFrames++;
        fetchedAny |= frame.hasObjects();
        // Parts count too, or a long attachment would look like no progress.
        tally.progress +=
            frame.hasObjects() && frame.getSerializedSize() > MIN_PROGRESS_BYTES ? 1 : 0;
      }
    } catch (FormatException e) {
      connector.drop("it sent a malformed reply: " + e.getMessage());
      return;
    }
    if (tally.progress != progress) {
      connector.madeProgress();
    }
  }

  @Override
  public void lost(String reason, boolean notEnrolled) {
    end();
    droppedSinceFetch = fetchedAny;
    events.lost(reason, notEnrolled);
  }

  /** Drops a gateway that keeps pulsing while a request goes unanswered. */
  void watchForStall(Round round, Upload upload) {
    long frames = usefulFrames;
    long bytes = connector.bytesReceived();
    long millis = pacing.stallMillis(upload.bytesInFlight());
    round.after(
        millis,
        () -> {
          // Pulses alone stay under a byte a millisecond.
          if (usefulFrames != frames
              || upload.awaitsOnlyReceipts()
              || connector.bytesReceived() - bytes > millis) {
            watchForStall(round, upload);
          } else {
            pacing.stalled();
            connector.dropStalled("requests go unanswered");
          }
        });
  }
}
