package org.blindrelay.sync;

import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/** Tells two observers everything, in that order. */
public record BothObservers(SyncObserver first, SyncObserver second) implements SyncObserver {
  @Override
  public void acked(Item item) {
    first.acked(item);
    second.acked(item);
  }

  @Override
  public void stored(Item item) {
    first.stored(item);
    second.stored(item);
  }

  @Override
  public void downloaded(AttachmentHeader attachment) {
    first.downloaded(attachment);
    second.downloaded(attachment);
  }

  @Override
  public void warning(String message) {
    first.warning(message);
    second.warning(message);
  }

  @Override
  public void connected() {
    first.connected();
    second.connected();
  }

  @Override
  public void disconnected(String reason) {
    first.disconnected(reason);
    second.disconnected(reason);
  }

  @Override
  public void crowded(boolean now) {
    first.crowded(now);
    second.crowded(now);
  }
}
