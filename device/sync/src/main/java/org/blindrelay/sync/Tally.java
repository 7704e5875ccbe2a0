package org.blindrelay.sync;

import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/** Counts what a sync has moved, and tells the listener of items once they are durable. */
final class Tally {
  private final Arrivals arrivals;
  private final SyncObserver listener;

  long changesSent;
  long changesReceived;

  /** Rises whenever the sync gets anywhere. */
  long progress;

  Tally(Arrivals arrivals, SyncObserver listener) {
    this.arrivals = arrivals;
    this.listener = listener;
  }

  void stored(Item item) {
    progress++;
    changesReceived += item.changeCount();
    arrivals.add(item, listener::stored);
  }

  void downloaded(AttachmentHeader attachment) {
    progress++;
    arrivals.add(attachment, listener::downloaded);
  }

  boolean isDurable() {
    return arrivals.isEmpty();
  }

  void makeDurable() {
    arrivals.report();
  }
}
