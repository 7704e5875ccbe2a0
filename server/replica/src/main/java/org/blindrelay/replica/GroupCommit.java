package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Noting;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * A shard's view of the disk. Writes go through at once, and every reply that may show one waits
 * for an fsync and for its notaries, so nothing is shown that a power cut or an older copy could
 * take back unnoticed. The shard works on during the fsync, so a task that waited may find later
 * writes: what it then shows must wait again.
 */
final class GroupCommit extends ForwardingEngine {

  /** What a waiting task takes of the heap, besides any bodies. */
  private static final int TASK_BYTES = 512;

  private record Waiting(long writes, long number, long bytes, Runnable task)
      implements Comparable<Waiting> {
    @Override
    public int compareTo(Waiting other) {
      return writes == other.writes
          ? Long.compare(number, other.number)
          : Long.compare(writes, other.writes);
    }
  }

  private final DiskSyncer syncer;
  private final Noting noting;
  private final Loop loop;
  private final Queue<Waiting> waiting = new PriorityQueue<>();
  private final long maxWaitingBytes;
  private final List<Runnable> awaitingRoom = new ArrayList<>();
  private long waitingBytes;
  private long lastNumber;

  /** The count of each space's last upload, until that is fsynced. */
  private final Map<Hash, Long> lastUploads = new HashMap<>();

  /** The count of the last other write. Any reply may show those. */
  private long lastShared;

  private @Nullable Hash uploadingTo;

  /** Counts of this shard's writes: those made, those fsynced, and those noted too. */
  private final AtomicLong written = new AtomicLong();

  private volatile long synced;

  private volatile long durable;

  /** Whether it waits for an fsync. */
  private volatile boolean asked;

  /** What {@link #durable} was when the waiting tasks were last looked at. */
  private long released;

  /** Whether all tasks wait, since the notaries were late. */
  private boolean shut;

  GroupCommit(Engine engine, DiskSyncer syncer, Noting noting, Loop loop, long maxWaitingBytes) {
    super(engine);
    this.maxWaitingBytes = maxWaitingBytes;
    this.noting = noting;
    this.syncer = syncer;
    this.loop = loop;
  }

  /** Runs a task once all that this shard has written is fsynced. Tasks keep their order. */
  void whenDurable(Runnable task) {
    whenDurable(0, task);
  }

  /** The same for a task that holds so many bytes of bodies. */
  void whenDurable(long bodyBytes, Runnable task) {
    await(written.get(), bodyBytes, task);
  }

  /** The same for a task that shows only these spaces, and so waits for no upload to another. */
  void whenDurable(Collection<Hash> spaces, Runnable task) {
    long writes = lastShared;
    for (Hash space : spaces) {
      writes = Math.max(writes, lastUploads.getOrDefault(space, 0L));
    }
    await(writes, 0, task);
  }

  /**
   * Whether so much waits that the shard must take on no more. A disk or a notary that hangs then
   * fills the bounded {@link Lanes}, and not the heap with replies.
   */
  boolean isFull() {
    return waitingBytes > maxWaitingBytes;
  }

  /** Runs a task once it is no longer full, though it may be again by then. */
  void whenRoom(Runnable task) {
    awaitingRoom.add(task);
  }

  /** Runs work whose writes change nothing that a device is shown of any other space. */
  void uploadTo(Hash space, Runnable work) {
    uploadingTo = space;
    try {
      work.run();
    } finally {
      uploadingTo = null;
    }
  }

  private void await(long writes, long bodyBytes, Runnable task) {
    if (writes > released || !isOpen()) {
      waiting.add(new Waiting(writes, ++lastNumber, TASK_BYTES + bodyBytes, task));
      waitingBytes += TASK_BYTES + bodyBytes;
    } else {
      task.run();
    }
  }

  private boolean isOpen() {
    if (!shut && !noting.isOpen()) {
      shut = true;
      noting.whenNoted(() -> loop.execute(this::reopen));
    }
    return !shut;
  }

  private void reopen() {
    shut = false;
    advance();
  }

  /** Runs the tasks whose wait is over, and asks for the next fsync. Call it between requests. */
  void advance() {
    if (released != durable) {
      released = durable;
      lastUploads.values().removeIf(writes -> writes <= released);
    }
    while (!waiting.isEmpty() && waiting.element().writes <= released && isOpen()) {
      Waiting next = waiting.remove();
      waitingBytes -= next.bytes;
      next.task.run();
    }
    if (!awaitingRoom.isEmpty() && !isFull()) {
      awaitingRoom.forEach(loop::execute);
      awaitingRoom.clear();
    }
    if (!asked && written.get() > synced) {
      asked = true;
      syncer.sync(this::fsyncBegins);
    }
  }

  private Runnable fsyncBegins() {
    long covered = written.get();
    return () -> {
      synced = covered;
      asked = false;
      noting.whenNoted(
          () -> {
            durable = covered;
            loop.execute(this::advance);
          });
      if (durable < covered && written.get() > covered) {
        loop.execute(this::advance);
      }
    };
  }

  @Override
  public void write(Batch batch) {
    super.write(batch);
    if (!batch.isRecomputable()) {
      countWrite();
    }
  }

  /** Later replies wait as they would for a write. That has another thread's writes noted too. */
  void countWrite() {
    long count = written.incrementAndGet();
    if (uploadingTo == null) {
      lastShared = count;
    } else {
      lastUploads.put(uploadingTo, count);
    }
    if (count == synced + 1) {
      loop.execute(this::advance);
    }
  }

  /** The engine is shared, and its owner closes it. */
  @Override
  public void close() {}
}
