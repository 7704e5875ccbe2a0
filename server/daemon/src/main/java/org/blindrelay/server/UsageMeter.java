package org.blindrelay.server;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.server.store.StoreFolder;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.wire.control.Usage;
import org.jspecify.annotations.Nullable;

/** Adds up each partition's size, a page of the index at a time, over and over. */
final class UsageMeter {
  /** A few milliseconds' work. */
  private static final int BODIES_PER_STEP = 4096;

  private static final int BODIES_PER_STEP_IN_A_RUSH = 512;

  /** Roughly what a body's rows take in the index. */
  private static final int INDEX_BYTES_PER_BODY = 200;

  /** It rests for so many steps for each that a pass took, up to a minute. */
  private static final int RESTS_PER_STEP = 20;

  private static final int MAX_RESTING_STEPS = 120;

  private final RocksEngine engine;
  private final Path data;
  private final long maxBytes;
  private final Deque<Integer> partitionsLeft = new ArrayDeque<>();
  private final Usage.Builder pass = Usage.newBuilder();
  private byte @Nullable [] resumeAt;
  private int restingSteps = RESTS_PER_STEP;
  private int steps;
  private int bodiesLeft;
  private long bytes;
  private volatile Usage latest = Usage.getDefaultInstance();

  UsageMeter(RocksEngine engine, Path data, long maxBytes) {
    this.engine = engine;
    this.data = data;
    this.maxBytes = maxBytes;
  }

  /** The last whole pass's result. Any thread may call. */
  Usage latest() {
    return latest;
  }

  void step() {
    if (partitionsLeft.isEmpty()) {
      if (--restingSteps > 0) {
        return;
      }
      partitionsLeft.addAll(Store.namespaces(engine));
    }
    steps++;
    bodiesLeft = engine.isInRush() ? BODIES_PER_STEP_IN_A_RUSH : BODIES_PER_STEP;
    while (bodiesLeft > 0 && !partitionsLeft.isEmpty()) {
      measure(partitionsLeft.element());
    }
    if (partitionsLeft.isEmpty()) {
      // What other programs keep on the disk is not the store's to use.
      long room = new StoreFolder(data).bytes() + data.toFile().getUsableSpace();
      latest = pass.setCapacityBytes(Math.min(maxBytes, room)).build();
      pass.clear();
      restingSteps = Math.min(RESTS_PER_STEP * steps, MAX_RESTING_STEPS);
      steps = 0;
    }
  }

  private void measure(int partition) {
    byte[] from = resumeAt == null ? Store.firstKey(partition) : resumeAt;
    resumeAt = null;
    engine.scanBodyLengths(from, Store.endKey(partition), this::count);
    if (resumeAt == null) {
      pass.putPartitionBytes(partitionsLeft.remove(), bytes);
      bytes = 0;
    }
  }

  private boolean count(byte[] key, int length) {
    if (bodiesLeft-- <= 0) {
      resumeAt = key;
      return false;
    }
    bytes += length + INDEX_BYTES_PER_BODY;
    return true;
  }
}
