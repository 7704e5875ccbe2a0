package org.blindrelay.fleet.host;

import java.util.Collection;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.blindrelay.transport.Daemons;

/** A group of concurrent tasks. The first to fail fails the group, and none outlives it. */
public final class Tasks implements AutoCloseable {
  private static final int STOP_SECONDS = 60;
  private static final ThreadFactory THREADS = Daemons.named("fleet");

  private final ExecutorService threads;
  private final CompletionService<Boolean> finished;
  private final AtomicInteger unjoined = new AtomicInteger();

  private Tasks(ExecutorService threads) {
    this.threads = threads;
    this.finished = new ExecutorCompletionService<>(threads);
  }

  /** Every task starts at once, whatever the load. */
  public static Tasks unbounded() {
    return new Tasks(Executors.newCachedThreadPool(THREADS));
  }

  /** Runs an action for each item, on as many threads as there are cores. */
  public static <T> void forEach(Collection<T> items, Consumer<T> action) {
    int cores = Runtime.getRuntime().availableProcessors();
    forEach(new Tasks(Executors.newFixedThreadPool(cores, THREADS)), items, action);
  }

  private static <T> void forEach(Tasks group, Collection<T> items, Consumer<T> action) {
    try (group) {
      items.forEach(item -> group.start(() -> action.accept(item)));
      group.join();
    }
  }

  /** Runs an action for all items at once. */
  public static <T> void allAtOnce(Collection<T> items, Consumer<T> action) {
    forEach(unbounded(), items, action);
  }

  /** May be called from a task of the group. */
  @SuppressWarnings("FutureReturnValueIgnored") // join takes it from the queue.
  public void start(Runnable task) {
    unjoined.incrementAndGet();
    finished.submit(task, true);
  }

  /** Waits for all tasks, or throws what the first to fail threw. */
  public void join() {
    try {
      for (; unjoined.get() > 0; unjoined.decrementAndGet()) {
        finished.take().get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** Interrupts what still runs. */
  @Override
  public void close() {
    threads.shutdownNow();
    try {
      threads.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
