package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Pure functions that idle cores start on while the caller is still adding more. The caller does
 * what they have not begun, so a busy pool cannot hold it up. Not thread-safe.
 */
public final class SharedWork<T> {
  /** Fewer jobs are done sooner than another thread wakes. */
  private static final int SHARE_JOBS = 32;

  private final List<Share<T>> shares = new ArrayList<>();
  private Share<T> open = new Share<>();

  private static final class Share<T> implements Runnable {
    final List<Supplier<T>> jobs = new ArrayList<>();
    final List<T> results = new ArrayList<>();
    final AtomicBoolean begun = new AtomicBoolean();
    final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    @Override
    public void run() {
      if (!begun.getAndSet(true)) {
        try {
          jobs.forEach(job -> results.add(job.get()));
        } catch (RuntimeException e) {
          // The caller does the rest, and so meets the failure on its own thread.
        } finally {
          finished.complete(true);
        }
      }
    }
  }

  public void add(Supplier<T> job) {
    open.jobs.add(job);
    if (open.jobs.size() == SHARE_JOBS) {
      ForkJoinPool.commonPool().execute(open);
      shares.add(open);
      open = new Share<>();
    }
  }

  /** Waits for all, and returns them in order. Call it once. */
  public List<T> results() {
    shares.add(open);
    for (int i = shares.size() - 1; i >= 0; i--) {
      shares.get(i).run();
    }
    List<T> all = new ArrayList<>();
    for (Share<T> share : shares) {
      share.finished.join();
      all.addAll(share.results);
      share
          .jobs
          .subList(share.results.size(), share.jobs.size())
          .forEach(job -> all.add(job.get()));
    }
    return all;
  }
}
