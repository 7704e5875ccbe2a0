package org.blindrelay.reconcile;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.wire.Frame;

/** The way into a loop for frames from the network, bounded in bytes. Thread-safe. */
public final class Mailbox {
  /** What a frame costs in memory besides its bytes, so that a flood of small ones also counts. */
  private static final int FRAME_OVERHEAD_BYTES = 1024;

  private final Executor loop;
  private final long maxBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicInteger queuedFrames = new AtomicInteger();

  public Mailbox(Executor loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** Queues the task that handles a frame, or returns false if there is no room. */
  public boolean offer(Frame frame, Runnable task) {
    return offer(frame.getSerializedSize(), task);
  }

  /** The same, but the task takes another way into the loop. Its room is free once it runs. */
  public boolean offer(Frame frame, Executor way, Runnable task) {
    return offer(frame.getSerializedSize(), way, task);
  }

  boolean offer(int frameBytes, Runnable task) {
    return offer(frameBytes, loop, task);
  }

  private boolean offer(int frameBytes, Executor way, Runnable task) {
    long bytes = (long) frameBytes + FRAME_OVERHEAD_BYTES;
    if (queuedBytes.addAndGet(bytes) > maxBytes) {
      queuedBytes.addAndGet(-bytes);
      return false;
    }
    queuedFrames.incrementAndGet();
    way.execute(
        () -> {
          queuedFrames.decrementAndGet();
          queuedBytes.addAndGet(-bytes);
          task.run();
        });
    return true;
  }

  public int queuedFrames() {
    return queuedFrames.get();
  }
}
