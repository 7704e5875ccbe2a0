package org.blindrelay.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.BlindrelayException;

/** Waits for things that give no signal, such as another program's process. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(15);

  private Polling() {}

  /** Returns whether the condition came true in time. It is tried at least once. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      pause(INTERVAL);
    }
    return true;
  }

  public static void pause(Duration time) {
    try {
      Thread.sleep(time.toMillis());
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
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
