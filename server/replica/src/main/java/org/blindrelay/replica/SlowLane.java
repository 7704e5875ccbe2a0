package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.reconcile.Loop;

/**
 * A shard's work on copying partitions, at either end. It runs in short slices, each behind all
 * else that has arrived. While devices call on the shard it gets a fixed share of the time, so it
 * neither crowds them out nor starves.
 */
final class SlowLane {
  private static final int IDLE_SLICE_MILLIS = 20;
  private static final int BUSY_SLICE_MILLIS = 2;
  private static final int BUSY_REST_PER_WORK = 3;
  private static final int MAX_REST_MILLIS = 200;
  private static final int BUSY_FOR_MILLIS = 1000;

  /** Far above what the pulls' windows allow. A frame that is dropped is asked for again. */
  private static final int MAX_QUEUED_BYTES = 64 * 1024 * 1024;

  private static final int BYTES_PER_TASK = 1024;

  private record Task(int bytes, Runnable work) {}

  private final Loop loop;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private long queuedBytes;
  private long busyUntil = Long.MIN_VALUE;
  private boolean due;

  SlowLane(Loop loop) {
    this.loop = loop;
  }

  /** A device has just asked something of the shard. */
  void yieldForAWhile() {
    busyUntil = loop.nowMillis() + BUSY_FOR_MILLIS;
  }

  /** If not, a peer that seems silent may only be waiting here. */
  boolean isEmpty() {
    return tasks.isEmpty();
  }

  void add(int bytes, Runnable work) {
    if (queuedBytes < MAX_QUEUED_BYTES) {
      tasks.add(new Task(bytes + BYTES_PER_TASK, work));
      queuedBytes += bytes + BYTES_PER_TASK;
    }
    if (!due) {
      due = true;
      loop.execute(this::slice);
    }
  }

  private void slice() {
    long start = loop.nowMillis();
    boolean busy = start < busyUntil;
    long end = start + (busy ? BUSY_SLICE_MILLIS : IDLE_SLICE_MILLIS);
    for (Task task = tasks.poll();
        task != null;
        task = loop.nowMillis() < end ? tasks.poll() : null) {
      queuedBytes -= task.bytes;
      task.work.run();
    }
    long rest = busy ? BUSY_REST_PER_WORK * (loop.nowMillis() - start) : 0;
    if (rest > 0) {
      loop.after(Math.min(rest, MAX_REST_MILLIS), this::resume);
    } else {
      resume();
    }
  }

  private void resume() {
    due = !tasks.isEmpty();
    if (due) {
      loop.execute(this::slice);
    }
  }
}
