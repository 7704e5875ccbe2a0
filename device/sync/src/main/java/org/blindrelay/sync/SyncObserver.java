package org.blindrelay.sync;

import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/** Hears how a sync goes. It is called with the device locked, so it must return quickly. */
public interface SyncObserver {
  /** Two replicas have given matching receipts for the item: it is saved. */
  default void acked(Item item) {}

  /** The item was received, verified and fsynced. */
  default void stored(Item item) {}

  /** All the parts of an attachment have been received, verified and fsynced. */
  default void downloaded(AttachmentHeader attachment) {}

  /** Something is wrong with the host, though the sync goes on. */
  default void warning(String message) {}

  /** A subscription has reached a gateway. */
  default void connected() {}

  /** A subscription has lost its gateway, or failed to reach one. It tries the next. */
  default void disconnected(String reason) {}

  /**
   * A subscription's gateway has a crowd to serve, and asks it to put off its upkeep; or no longer.
   */
  default void crowded(boolean now) {}
}
