package org.blindrelay.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The daemon threads on which links do whatever may block. Idle ones end after a minute. */
public final class LinkThreads {
  public static final Executor POOL =
      Executors.newCachedThreadPool(Daemons.named("blindrelay-link"));

  private LinkThreads() {}

  static void pause(long millis) {
    long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    for (long left; (left = until - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }
}
