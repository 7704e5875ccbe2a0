package org.blindrelay.fleet.net;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one connection. Bytes come out in order, once they have had their turn on the
 * line and then crossed it. The writer blocks as it would on a full socket buffer, and until TCP's
 * window has grown.
 */
final class DelayPipe extends OutputStream {
  private static final int SEGMENT_BYTES = 8 * 1024;

  /** How far a writer runs ahead of the line, on average. */
  private static final int QUEUE_BYTES = 64 * 1024;

  /** A writer that has to wait gets that far ahead, and waits until it is as far behind. */
  private static final int QUEUE_SWING_BYTES = 24 * 1024;

  /** A reader in mid-stream sleeps so much longer, to take several segments at one wake-up. */
  private static final long COALESCE_NANOS = 3_000_000;

  /** How much may be on its way or unread, like a TCP window. */
  private static final int WINDOW_BYTES = 6 * 1024 * 1024;

  /** Bytes on their way. None at all marks the end of the stream. */
  private record Segment(ByteBuffer bytes, long due) {}

  private final Pacer pacer;
  private final long delayNanos;
  private final SlowStart slowStart;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private int heldBytes;
  private long lastDeparture = System.nanoTime();
  private @Nullable String failure;
  private @Nullable String failureAtEnd;
  private boolean ended;

  DelayPipe(Pacer pacer, long delayNanos) {
    this.pacer = pacer;
    this.delayNanos = delayNanos;
    this.slowStart = new SlowStart(2 * delayNanos);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    lock.lock();
    try {
      for (int from = offset, end = offset + length; from < end; ) {
        checkIntact();
        if (ended) {
          throw new SocketException("Socket closed");
        }
        long now = System.nanoTime();
        long ahead = lastDeparture - now;
        long room = slowStart.room(now);
        if (ahead > pacer.nanosFor(QUEUE_BYTES + QUEUE_SWING_BYTES)) {
          await(ahead - pacer.nanosFor(QUEUE_BYTES - QUEUE_SWING_BYTES));
        } else if (heldBytes >= WINDOW_BYTES) {
          await(Long.MAX_VALUE);
        } else if (room <= 0) {
          await(slowStart.nextAcknowledgement() - now);
        } else {
          int to = from + (int) Math.min(room, Math.min(end - from, SEGMENT_BYTES));
          enqueue(Arrays.copyOfRange(bytes, from, to));
          from = to;
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Ends the stream behind what is on its way, with an error if one is given. */
  void end(@Nullable String error) {
    lock.lock();
    try {
      if (!ended) {
        ended = true;
        failureAtEnd = error;
        enqueue(new byte[0]);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Loses what is on its way, and fails both ends at once. */
  void sever(String reason) {
    lock.lock();
    try {
      failure = reason;
      segments.clear();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Reads as from a socket with that timeout, where 0 means none. */
  int read(byte[] into, int offset, int length, int timeoutMillis) throws IOException {
    long start = System.nanoTime();
    long patience = timeoutMillis == 0 ? Long.MAX_VALUE : timeoutMillis * 1_000_000L;
    lock.lock();
    try {
      while (true) {
        checkIntact();
        long now = System.nanoTime();
        Segment next = segments.peek();
        if (next != null && next.due - now <= 0) {
          return take(next.bytes, into, offset, length);
        }
        long left = patience - (now - start);
        if (left <= 0) {
          throw new SocketTimeoutException("Read timed out");
        }
        await(next == null ? left : Math.min(left, lastDueBy(next.due + COALESCE_NANOS) - now));
      }
    } finally {
      lock.unlock();
    }
  }

  private long lastDueBy(long moment) {
    long due = moment;
    for (Segment segment : segments) {
      if (segment.due - moment > 0) {
        break;
      }
      due = segment.due;
    }
    return due;
  }

  private int take(ByteBuffer bytes, byte[] into, int offset, int length) throws IOException {
    if (!bytes.hasRemaining()) {
      failure = failureAtEnd;
      checkIntact();
      return -1;
    }
    int count = Math.min(length, bytes.remaining());
    bytes.get(into, offset, count);
    if (!bytes.hasRemaining()) {
      segments.remove();
    }
    if (heldBytes >= WINDOW_BYTES) {
      changed.signalAll();
    }
    heldBytes -= count;
    return count;
  }

  private void enqueue(byte[] bytes) {
    lastDeparture = pacer.reserve(bytes.length, System.nanoTime());
    slowStart.sent(bytes.length, lastDeparture);
    heldBytes += bytes.length;
    segments.add(new Segment(ByteBuffer.wrap(bytes), lastDeparture + delayNanos));
    if (segments.size() == 1 || ended) {
      changed.signalAll(); // Otherwise the reader already waits for an earlier segment.
    }
  }

  private void checkIntact() throws SocketException {
    if (failure != null) {
      throw new SocketException(failure);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Both callers loop.
  private void await(long nanos) throws InterruptedIOException {
    try {
      boolean unused = changed.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted on a simulated link");
    }
  }
}
