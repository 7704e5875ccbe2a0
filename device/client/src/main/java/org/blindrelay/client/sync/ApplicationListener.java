package org.blindrelay.client.sync;

import org.blindrelay.client.storage.DeviceLock;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;
import org.blindrelay.sync.SyncObserver;

/** Tells the lock when a listener runs, so that its calls are not taken for part of the sync. */
record ApplicationListener(DeviceLock lock, SyncObserver listener) implements SyncObserver {
  @Override
  public void acked(Item item) {
    lock.callListener(() -> listener.acked(item));
  }

  @Override
  public void stored(Item item) {
    lock.callListener(() -> listener.stored(item));
  }

  @Override
  public void downloaded(AttachmentHeader attachment) {
    lock.callListener(() -> listener.downloaded(attachment));
  }

  @Override
  public void warning(String message) {
    lock.callListener(() -> listener.warning(message));
  }

  @Override
  public void connected() {
    lock.callListener(listener::connected);
  }

  @Override
  public void disconnected(String reason) {
    lock.callListener(() -> listener.disconnected(reason));
  }

  @Override
  public void crowded(boolean now) {
    lock.callListener(() -> listener.crowded(now));
  }
}
