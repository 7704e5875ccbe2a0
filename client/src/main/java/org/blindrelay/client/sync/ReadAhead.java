package org.blindrelay.client.sync;

import java.util.function.Function;

/**
 * Keeps reading while an upload waits for a slow link. Shipmates are then uploading too, and the
 * link's other direction would stand idle. It takes no lease, and decides nothing.
 */
final class ReadAhead implements Download.Events {
  private static final int MIN_GAP_MILLIS = 250;

  private final Round round;
  private final Function<Download.Events, Download> downloads;
  private final Runnable done;
  private boolean fetching;
  private boolean stopped;

  ReadAhead(Round round, Function<Download.Events, Download> downloads, Runnable done) {
    this.round = round;
    this.downloads = downloads;
    this.done = done;
  }

  void start() {
    if (!stopped) {
      round.after(MIN_GAP_MILLIS, this::read);
    }
  }

  private void read() {
    if (!stopped && round.unsentBytes() > 0) {
      downloads.apply(this).start(0, false);
    } else {
      start();
    }
  }

  /** {@code done} follows, once what is being fetched is here. */
  void stop() {
    stopped = true;
    if (!fetching) {
      done.run();
    }
  }

  @Override
  public void fetching(long bytes) {
    fetching |= !stopped;
  }

  @Override
  public void done() {
    if (stopped && fetching) {
      done.run();
    }
    fetching = false;
    start();
  }
}
