package org.blindrelay.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.BlindrelayException;

/** Waits for things that give no signal, such as another program's process. */
final class Polling {
  private static final long INTERVAL_MILLIS = 15;

  private Polling() {}

  /** Returns whether the condition came true in time. It is tried at least once. */
  static boolean until(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL_MILLIS);
      } catch (InterruptedException e) {
        throw interrupted(e);
      }
    }
    return true;
  }

  /** Waits for another thread's result, and throws what it threw. */
  static <T> T result(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static BlindrelayException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new BlindrelayException("interrupted while waiting for a node", e);
  }
}
