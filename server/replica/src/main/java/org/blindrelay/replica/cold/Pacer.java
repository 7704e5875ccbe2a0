package org.blindrelay.replica.cold;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.blindrelay.reconcile.Loop;

/** Runs jobs in order, a few at once and at a pace in bytes. It runs on the tier's loop. */
final class Pacer {
  /** What a job's requests cost, in bytes, so that tiny packs and failures are paced too. */
  private static final int JOB_COST = 32 * 1024;

  private final Loop loop;
  private final long bytesPerSecond;
  private final Deque<Consumer<IntConsumer>> waiting = new ArrayDeque<>();
  private int places;
  private double nextAt;
  private boolean wakes;

  Pacer(Loop loop, int places, long bytesPerSecond) {
    this.loop = loop;
    this.places = places;
    this.bytesPerSecond = bytesPerSecond;
    this.nextAt = (double) loop.nowMillis();
  }

  /** The job must end by saying how many bytes it moved. */
  void add(Consumer<IntConsumer> job) {
    waiting.add(job);
    pump();
  }

  private void pump() {
    while (places > 0 && !waiting.isEmpty() && !wakes) {
      long now = loop.nowMillis();
      if (nextAt - now >= 1) {
        wakes = true;
        loop.after((long) (nextAt - now), this::wake);
      } else {
        places--;
        waiting.remove().accept(bytes -> ended(now, bytes));
      }
    }
  }

  private void wake() {
    wakes = false;
    pump();
  }

  private void ended(long startedAt, int bytes) {
    places++;
    nextAt = Math.max(nextAt, (double) startedAt) + 1000.0 * (JOB_COST + bytes) / bytesPerSecond;
    pump();
  }
}
