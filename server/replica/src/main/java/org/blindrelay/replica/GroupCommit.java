package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;

/**
 * A shard's view of the disk. Writes go through at once, and every reply made after one waits for
 * an fsync, so nothing is shown that a power cut could take back. The shard works on during the
 * fsync, so a task that waited may find later writes: what it then shows must wait again.
 */
final class GroupCommit extends ForwardingEngine {

  /**
   * How long the shard works ahead of one fsync. Then it waits too, so that a disk that hangs fills
   * the bounded {@link Lanes}, and not the heap with replies.
   */
  private static final int MAX_AHEAD_MILLIS = 250;

  private record Waiting(long writes, Runnable task) {}

  private final DiskSyncer syncer;
  private final Loop loop;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** Counts of this shard's writes: those made, and those fsynced. */
  private final AtomicLong written = new AtomicLong();

  private volatile long durable;

  /** Whether it waits for an fsync, and since when. */
  private volatile boolean asked;

  private long askedAtMillis;

  /** What {@link #durable} was when the waiting tasks were last looked at. */
  private long released;

  GroupCommit(Engine engine, DiskSyncer syncer, Loop loop) {
    super(engine);
    this.syncer = syncer;
    this.loop = loop;
  }

  /** Runs a task once all that this shard has written is fsynced. Tasks keep their order. */
  void whenDurable(Runnable task) {
    if (written.get() > released) {
      waiting.add(new Waiting(written.get(), task));
      if (asked && loop.nowMillis() - askedAtMillis > MAX_AHEAD_MILLIS) {
        sync();
      }
    } else {
      task.run();
    }
  }

  /** Runs the tasks whose wait is over, and asks for the next fsync. Call it between requests. */
  void advance() {
    released = durable;
    while (!waiting.isEmpty() && waiting.element().writes <= released) {
      waiting.remove().task.run();
    }
    if (!asked && written.get() > durable) {
      asked = true;
      askedAtMillis = loop.nowMillis();
      syncer.sync(this::fsyncBegins);
    }
  }

  private Runnable fsyncBegins() {
    long covered = written.get();
    return () -> {
      durable = covered;
      asked = false;
      loop.execute(this::advance);
    };
  }

  @Override
  public void write(Batch batch) {
    super.write(batch);
    if (!batch.isRecomputable() && written.getAndIncrement() == released) {
      loop.execute(this::advance);
    }
  }

  /** The engine is shared, and its owner closes it. */
  @Override
  public void close() {}
}
