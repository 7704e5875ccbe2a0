package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * A shard's view of the disk. Writes go through at once, and every reply made after one waits for
 * an fsync, so nothing is shown that a power cut could take back. The fsync queues behind the
 * requests that have already arrived, and they share it.
 */
final class GroupCommit extends ForwardingEngine {
  /** With eight shards, at most an eighth of what the JVM allows outside its heap. */
  private static final long BODY_CACHE_BYTES =
      Math.min(48L << 20, Runtime.getRuntime().maxMemory() / 64);

  private final RecentRows rows;
  private final Loop loop;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private boolean dirty;

  GroupCommit(Engine engine, Loop loop) {
    this(new RecentRows(engine, BODY_CACHE_BYTES), loop);
  }

  private GroupCommit(RecentRows rows, Loop loop) {
    super(rows);
    this.rows = rows;
    this.loop = loop;
  }

  /** Runs a task once all that this shard has written is fsynced. Tasks keep their order. */
  void whenDurable(Runnable task) {
    if (dirty) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public byte @Nullable [] bodyToSend(byte[] key) {
    return rows.bodyToSend(key);
  }

  @Override
  public void write(Batch batch) {
    super.write(batch);
    if (!dirty && !batch.isRecomputable()) {
      dirty = true;
      loop.execute(this::sync);
    }
  }

  @Override
  public void sync() {
    super.sync();
    dirty = false;
    while (!dirty && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  /** The engine is shared, and its owner closes it. */
  @Override
  public void close() {}
}
