package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Mailbox;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;

/**
 * The ways into a shard. A live edit, and the leased round that ends a sync, overtake the bulk
 * that is queued, and so do replies that have become durable. The bulk runs in between, so neither
 * starves. {@link SpareCopies} come last.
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
  private final Mailbox spare;
  private final SpareCopies spareCopies;
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();

  /** No bulk that is queued came before this. */
  private volatile long backlogSince;

  Lanes(Loop loop, GroupCommit disk, long bufferBytes) {
    this.loop = loop;
    this.disk = disk;
    this.bulk = new Mailbox(loop, Math.min(MAX_BULK_BYTES, bufferBytes / BULK_FRACTION));
    this.urgent = new Mailbox(this::queueUrgent, MAX_URGENT_BYTES);
    this.spare = new Mailbox(loop, Math.min(MAX_BULK_BYTES, bufferBytes / BULK_FRACTION) / 2);
    this.spareCopies = new SpareCopies(loop);
  }

  /** Queues the task that handles a frame, or returns false if there is no room. Thread-safe. */
  boolean offer(Frame frame, Runnable task) {
    if (!frame.hasPut()) {
      return queue(frame, task);
    }
    ByteString space = frame.getPut().getSpace();
    if (frame.getSpareCopy()) {
      Runnable upload =
          () -> {
            disk.advance();
            task.run();
          };
      return spare.offer(frame, each -> loop.execute(() -> spareCopies.add(space, each)), upload);
    }
    return queue(
        frame,
        () -> {
          spareCopies.runAllOf(space);
          task.run();
        });
  }

  private boolean queue(Frame frame, Runnable task) {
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
        || (frame.getPut().getAlone() && frame.getSerializedSize() <= Wire.MAX_LIGHT_BYTES);
  }

  private void queueUrgent(Runnable task) {
    urgentTasks.add(task);
    loop.execute(this::runUrgent);
  }

  private boolean runUrgent() {
    Runnable task = urgentTasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  private void giveWay() {
    int ran = 0;
    while (ran < MAX_OVERTAKING && runUrgent()) {
      ran++;
    }
    disk.advance();
  }
}
