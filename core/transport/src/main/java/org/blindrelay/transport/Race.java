package org.blindrelay.transport;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tries several ways to connect, and takes the first that works. Each starts when the one before it
 * has failed or has had its head start. The caller closes the losers' sockets, which ends them.
 */
final class Race {
  interface Way<T> {
    T open() throws IOException;
  }

  private record Outcome<T>(int way, @Nullable T opened, String failure) {}

  private Race() {}

  /** If none works, it throws with every reason. A single way runs on the calling thread. */
  static <T> T run(List<Way<T>> ways, long headStartMillis) throws IOException {
    if (ways.size() == 1) {
      return ways.get(0).open();
    }
    BlockingQueue<Outcome<T>> outcomes = new LinkedBlockingQueue<>();
    String[] failures = new String[ways.size()];
    for (int started = 0, failed = 0; failed < ways.size(); ) {
      if (started < ways.size()) {
        int way = started++;
        LinkThreads.POOL.execute(() -> outcomes.add(attempt(way, ways.get(way))));
      }
      Outcome<T> outcome = next(outcomes, started < ways.size() ? headStartMillis : Long.MAX_VALUE);
      if (outcome != null && outcome.opened != null) {
        return outcome.opened;
      } else if (outcome != null) {
        failures[outcome.way] = outcome.failure;
        failed++;
      }
    }
    throw new IOException(String.join("; or else: ", new LinkedHashSet<>(Arrays.asList(failures))));
  }

  private static <T> Outcome<T> attempt(int number, Way<T> way) {
    try {
      return new Outcome<>(number, way.open(), "");
    } catch (IOException | RuntimeException e) {
      return new Outcome<>(number, null, FramedLink.reasonOf(e));
    }
  }

  private static <T> @Nullable T next(BlockingQueue<T> queue, long millis) throws IOException {
    try {
      return queue.poll(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("connecting was interrupted");
    }
  }
}
