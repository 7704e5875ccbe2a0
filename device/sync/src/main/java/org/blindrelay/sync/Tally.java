package org.blindrelay.sync;

import java.util.function.Consumer;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/** Counts what a sync has moved, and tells the listener of items once they are durable. */
public final class Tally {
  private final Arrivals arrivals;
  private final SyncObserver listener;
  private Consumer<AttachmentHeader> downloads = attachment -> {};

  public long changesSent;
  public long changesReceived;

  /** Rises whenever the sync gets anywhere. */
  public long progress;

  public Tally(Arrivals arrivals, SyncObserver listener) {
    this.arrivals = arrivals;
    this.listener = listener;
  }

  public void stored(Item item) {
    progress++;
    changesReceived += item.changeCount();
    arrivals.add(item, listener::stored);
  }

  public void downloaded(AttachmentHeader attachment) {
    progress++;
    arrivals.add(attachment, listener::downloaded);
    downloads.accept(attachment);
  }

  /** Sets who else hears of each attachment, as soon as it is whole. */
  public void observeDownloads(Consumer<AttachmentHeader> observer) {
    downloads = observer;
  }

  public boolean isDurable() {
    return arrivals.isEmpty();
  }

  public void makeDurable() {
    arrivals.report();
  }
}
