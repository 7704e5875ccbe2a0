package org.blindrelay.store;

import java.io.File;
import java.util.concurrent.TimeUnit;

/**
 * Whether a disk has more than a reserve free. A yes is kept for 20 ms. A no is never kept, so a
 * write works as soon as room has been made.
 */
public final class DiskRoom {
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final File place;
  private final long reserveBytes;
  private volatile long askedNanos = System.nanoTime() - MAX_AGE_NANOS;
  private volatile boolean room;

  /** The reserve is at most a tenth of the disk, so that a small one stays usable. */
  public DiskRoom(File place, long reserveBytes) {
    this(place, reserveBytes, 10);
  }

  /** The reserve is at most one of so many equal shares of the disk. */
  public DiskRoom(File place, long reserveBytes, int shares) {
    this.place = place;
    this.reserveBytes = Math.min(reserveBytes, place.getTotalSpace() / shares);
  }

  public boolean hasRoom() {
    long now = System.nanoTime();
    if (!room || now - askedNanos >= MAX_AGE_NANOS) {
      room = place.getUsableSpace() > reserveBytes;
      askedNanos = now;
    }
    return room;
  }
}
