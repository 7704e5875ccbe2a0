package org.blindrelay.sync.download;

import org.blindrelay.store.StoreException;
import org.blindrelay.sync.SyncHost;

/**
 * Keeps one download out of the disk's reserve, which reading, uploading and freeing need. A little
 * gets in all the same, so that grants, removals and keys still arrive.
 */
public final class DownloadRoom {
  public static final String FULL =
      "this device's disk is full, so it takes no more. Free some space, or unfollow a space,"
          + " sync, and free it";

  private static final int SPARE_BYTES = 256 << 10;

  private final SyncHost host;
  private long spareBytes = SPARE_BYTES;

  public DownloadRoom(SyncHost host) {
    this.host = host;
  }

  /** Call it before storing so many bytes. It throws if there is no room for them. */
  public void take(int bytes) {
    if (!host.verifiedStore().store().engine().hasRoom() && (spareBytes -= bytes) < 0) {
      throw new StoreException(FULL);
    }
  }
}
