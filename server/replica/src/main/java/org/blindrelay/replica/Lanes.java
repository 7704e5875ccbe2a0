package org.blindrelay.replica;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Mailbox;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;

/**
 * The two ways into a shard. A live edit, and the leased round that ends a sync, overtake the bulk
 * that is queued, and so do replies that have become durable. The bulk runs in between, so neither
 * starves. Neither lane moves while too many replies wait for the disk.
 */
final class Lanes {
  private static final int MAX_BULK_BYTES = 64 * 1024 * 1024;
  private static final int MAX_URGENT_BYTES = 16 * 1024 * 1024;

  /** Of the node's budget, so that eight full shards fit a small heap. */
  private static final int BULK_FRACTION = 4;

  private static final int MAX_OVERTAKING = 64;

  private final Loop loop;
  private final GroupCommit disk;
  private final Mailbox bulk;
  private final Mailbox urgent;
  private final Queue<Runnable> bulkTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();

  /** No bulk that is queued came before this. */
  private volatile long backlogSince;

  Lanes(Loop loop, GroupCommit disk, long bufferBytes) {
    this.loop = loop;
    this.disk = disk;
    this.bulk =
        new Mailbox(
            task -> queue(bulkTasks, task), Math.min(MAX_BULK_BYTES, bufferBytes / BULK_FRACTION));
    this.urgent = new Mailbox(task -> queue(urgentTasks, task), MAX_URGENT_BYTES);
  }

  /** Queues the task that handles a frame, or returns false if there is no room. Thread-safe. */
  boolean offer(Frame frame, Runnable task) {
    if (isUrgent(frame)) {
      return urgent.offer(frame, task);
    }
    long now = loop.nowMillis();
    if (bulk.queuedFrames() == 0) {
      backlogSince = now;
    }
    return bulk.offer(
        frame,
        () -> {
          backlogSince = now;
          giveWay();
          task.run();
        });
  }

  /** About how long the oldest bulk has waited. Thread-safe. */
  long backlogMillis() {
    return bulk.queuedFrames() == 0 ? 0 : loop.nowMillis() - backlogSince;
  }

  /** A read that watches or leases keeps its order with the release that undoes it. */
  private static boolean isUrgent(Frame frame) {
    return frame.hasRelease()
        || frame.getRead().getLeaseMs() > 0
        || frame.getRead().getWatch()
        || Wire.isLiveEdit(frame)
        || (frame.getPut().getAlone() && frame.getSerializedSize() <= Wire.MAX_LIGHT_BYTES);
  }

  private void queue(Queue<Runnable> lane, Runnable task) {
    lane.add(task);
    loop.execute(() -> takeTurn(lane));
  }

  private void takeTurn(Queue<Runnable> lane) {
    if (disk.isFull()) {
      disk.whenRoom(() -> takeTurn(lane));
    } else {
      runNext(lane);
    }
  }

  private static boolean runNext(Queue<Runnable> lane) {
    Runnable task = lane.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  private void giveWay() {
    int ran = 0;
    while (ran < MAX_OVERTAKING && runNext(urgentTasks)) {
      ran++;
    }
    disk.advance();
  }
}
