package org.blindrelay.gateway;

import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;

/**
 * How far a gateway reads one device's link. An upload that cannot go on yet stays on the device,
 * held back by TCP, and takes none of the heap.
 */
final class ReadAhead {
  /** Enough for a sync's first requests, or a live edit. */
  static final int BYTES = 32 * 1024;

  private final Link link;
  private final Runnable reached;
  private long limit = BYTES;
  private boolean stopped;

  /** Call it as the link's first frame is read. {@code onStop} runs on the loop. */
  ReadAhead(Link link, Loop loop, Runnable onStop) {
    this.link = link;
    this.reached =
        () ->
            loop.execute(
                () -> {
                  if (link.bytesReceived() >= limit) {
                    stopped = true;
                    onStop.run();
                  }
                });
    link.readUpTo(limit, reached);
  }

  /** Whether the device has sent more than is being read. */
  boolean isStopped() {
    return stopped;
  }

  boolean isUnlimited() {
    return limit == Long.MAX_VALUE;
  }

  void unlimit() {
    set(Long.MAX_VALUE);
  }

  /** Reads only a little more from here on. */
  void renew() {
    set(link.bytesReceived() + BYTES);
  }

  /** So many of the bytes that were read have gone on, and do not count. */
  void allow(int bytes) {
    if (!isUnlimited() && !stopped) {
      set(limit + bytes);
    }
  }

  private void set(long next) {
    if (next != limit) {
      limit = next;
      stopped = false;
      link.readUpTo(limit, reached);
    }
  }
}
