package org.blindrelay.client;

import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;
import org.blindrelay.sync.SyncObserver;

/**
 * Hears how a sync goes. It is called with the device locked, so it must return quickly. An edit
 * that it makes is on the disk when that call returns. A sync or fetch is refused.
 */
public interface SyncListener extends SyncObserver {
  /**
   * Two replicas have given matching receipts for the item: it is saved. A bundle's attachments are
   * items of their own.
   */
  @Override
  default void acked(Item item) {}

  /** The item was received, verified and fsynced. Unless it mends damage, it follows its needs. */
  @Override
  default void stored(Item item) {}

  /** An attachment, whose header was stored before, is now whole on this device's disk. */
  @Override
  default void downloaded(AttachmentHeader attachment) {}

  /** Something is wrong with the host, though the sync goes on. */
  @Override
  default void warning(String message) {}

  /** A subscription has reached a gateway. */
  @Override
  default void connected() {}

  /** A subscription has lost its gateway, or failed to reach one. It tries the next. */
  @Override
  default void disconnected(String reason) {}
}
