package org.blindrelay.simulation.machine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;

/**
 * One direction of a thin link, which sockets share as TCP does: each keeps the queue full, and
 * their segments take turns.
 */
public final class Line {
  private static final int SEGMENT_BYTES = 1400;

  private final Scheduler scheduler;
  private final long kilobits;
  private final long queueMicros;
  private long busyUntil;
  private long carriedBytes;

  /** The rate is in kbit/s. */
  public Line(Scheduler scheduler, long kilobits, long queueMicros) {
    this.scheduler = scheduler;
    this.kilobits = kilobits;
    this.queueMicros = queueMicros;
  }

  public long carriedBytes() {
    return carriedBytes;
  }

  /** How long a new segment would wait. */
  public long queuedMicros() {
    return Math.max(0, busyUntil - scheduler.now());
  }

  /** What one socket sends over the line. */
  final class Flow {
    private record Segment(int bytes, IntConsumer crossed, boolean endsFrame, boolean isAhead) {}

    private final Deque<Segment> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private boolean sending;

    long waitingBytes() {
      return waitingBytes;
    }

    /**
     * {@code some} hears of each segment that has crossed but the last, and {@code all} of that.
     */
    void send(int bytes, IntConsumer some, Runnable all) {
      add(bytes, some, all, false);
      start();
    }

    /** The same, ahead of ordinary frames that begin after so many waiting bytes. */
    void sendAhead(int bytes, IntConsumer some, Runnable all, int bufferBytes) {
      Deque<Segment> overtaken = new ArrayDeque<>();
      Deque<Segment> frame = new ArrayDeque<>();
      for (long before = waitingBytes; !waiting.isEmpty() && !waiting.getLast().isAhead; ) {
        frame.push(waiting.removeLast());
        before -= frame.element().bytes;
        if (before < bufferBytes) {
          break;
        } else if (waiting.getLast().endsFrame) {
          frame.descendingIterator().forEachRemaining(overtaken::push);
          frame.clear();
        }
      }
      waiting.addAll(frame);
      add(bytes, some, all, true);
      waiting.addAll(overtaken);
      start();
    }

    private void add(int bytes, IntConsumer some, Runnable all, boolean isAhead) {
      waitingBytes += bytes;
      int left = bytes;
      for (; left > SEGMENT_BYTES; left -= SEGMENT_BYTES) {
        waiting.add(new Segment(SEGMENT_BYTES, some, false, isAhead));
      }
      waiting.add(new Segment(left, unused -> all.run(), true, isAhead));
    }

    private void start() {
      if (!sending) {
        sendNext();
      }
    }

    void discard() {
      waiting.clear();
      waitingBytes = 0;
    }

    private void sendNext() {
      Segment next = waiting.poll();
      sending = next != null;
      if (next != null) {
        waitingBytes -= next.bytes;
        carriedBytes += next.bytes;
        busyUntil = scheduler.now() + queuedMicros() + next.bytes * 8000L / kilobits + 1;
        scheduler.at(busyUntil, () -> next.crossed.accept(next.bytes));
        scheduler.at(Math.max(scheduler.now(), busyUntil - queueMicros), this::sendNext);
      }
    }
  }
}
