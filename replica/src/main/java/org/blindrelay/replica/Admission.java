package org.blindrelay.replica;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/**
 * Lets new syncs in while few of the admitted ones are waiting for replicas. So the replicas'
 * queues stay short under any load, and a sync that has begun finishes within its leases. A device
 * that is busy with its own slow link takes no place.
 *
 * <p>Devices go in order of arrival, with a handicap for the line that they stand in. While the
 * replicas are slow, few places go to one whose turn is not yet due: a gateway with nobody needier
 * would otherwise spend the replicas that other gateways are waiting for. A device that has waited
 * far longer than those at other gateways is sent on to one of them.
 */
final class Admission {
  static final int MAX_WAITING = 4096;
  private static final int MAX_BUSY_FOR_EARLY = 4;
  private static final int MAX_MILLIS_BEHIND_OTHER_LINES = 1500;
  private static final int SWAMPED_MILLIS = 1000;
  private static final List<Line> ALL = List.of(Line.values());
  private static final List<Line> IN_TURN = List.of(Line.NEEDY, Line.REFRESHING);

  enum Line {
    /**
     * It was being served on a link that broke, or was sent on from a line, so it has had its wait.
     */
    RESUMING(-3_600_000),
    /** It holds work that may exist nowhere else, or has never read anything. */
    NEEDY(0),
    /** It has nothing to save, and only looks for news. */
    REFRESHING(30_000);

    private final int handicapMillis;

    Line(int handicapMillis) {
      this.handicapMillis = handicapMillis;
    }

    /** By a connection's first read, which takes a lease only if there is nothing to upload. */
    static Line of(Read first) {
      if (first.getResumes()) {
        return RESUMING;
      }
      boolean hasRead =
          first.getAsksList().stream()
              .flatMap(ask -> ask.getPlacesList().stream())
              .anyMatch(place -> place.getPosition() > 0);
      return first.getLeaseMs() > 0 && hasRead ? REFRESHING : NEEDY;
    }
  }

  /** A device in line. Just one of these is called, unless it leaves first. */
  interface Waiter {
    void admit();

    /** Its turn would have come at another gateway, where it will now go first. */
    void sendOn();
  }

  private record Turn(Waiter waiter, long dueMillis) {}

  private final Map<Line, Map<Waiter, Turn>> lines = new EnumMap<>(Line.class);
  private final Places places = new Places();
  private final Loop loop;
  private final Lag lag;
  private int busy;
  private boolean admitting;
  private volatile long swampedUntil = Long.MIN_VALUE;

  Admission(Loop loop, Lag lag) {
    this.loop = loop;
    this.lag = lag;
  }

  /** Returns false if the line is too long to join. */
  boolean join(Waiter waiter, Line line) {
    Map<Waiter, Turn> waiting = lines.computeIfAbsent(line, unused -> new LinkedHashMap<>());
    if (waiting.size() == MAX_WAITING) {
      return false;
    }
    waiting.put(waiter, new Turn(waiter, loop.nowMillis() + line.handicapMillis));
    admitNext();
    return true;
  }

  void leave(Waiter waiter) {
    lines.values().forEach(waiting -> waiting.remove(waiter));
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    admitNext();
  }

  /** How long the first in line is overdue. One that resumes goes first, and so shows nothing. */
  int waitMillis() {
    Turn first = firstOf(IN_TURN);
    long overdue = first == null ? 0 : loop.nowMillis() - first.dueMillis;
    return (int) Math.max(0, Math.min(overdue, Integer.MAX_VALUE));
  }

  /** Takes another gateway's {@link #waitMillis}. May be called from any thread. */
  void heardOfWait(int millis) {
    places.heard(millis, loop.nowMillis());
  }

  /** Whether it has just had to send a device on from its line. May be called from any thread. */
  boolean isSwamped() {
    return loop.nowMillis() < swampedUntil;
  }

  private void admitNext() {
    if (!admitting) {
      admitting = true;
      for (Turn next; (next = firstOf(ALL)) != null && hasPlaceFor(next); ) {
        leave(next.waiter);
        next.waiter.admit();
      }
      for (Turn next; (next = firstOf(IN_TURN)) != null && isFarBehindOtherLines(); ) {
        swampedUntil = loop.nowMillis() + SWAMPED_MILLIS;
        leave(next.waiter);
        next.waiter.sendOn();
      }
      admitting = false;
    }
  }

  private boolean isFarBehindOtherLines() {
    return places.olderBy(waitMillis(), loop.nowMillis()) > MAX_MILLIS_BEHIND_OTHER_LINES;
  }

  /** Quick replicas need no yielding, and a node that is behind could not use more places. */
  private boolean hasPlaceFor(Turn turn) {
    long now = loop.nowMillis();
    int share = places.share(waitMillis(), now);
    if (turn.dueMillis > now && lag.isAnySlow()) {
      return busy < MAX_BUSY_FOR_EARLY;
    }
    return busy < Places.USUAL
        ? busy < share || !lag.isAnySlow()
        : busy < share && !lag.isBehind(now);
  }

  private @Nullable Turn firstOf(List<Line> some) {
    Turn earliest = null;
    for (Line line : some) {
      Map<Waiter, Turn> waiting = lines.getOrDefault(line, Map.of());
      if (!waiting.isEmpty()) {
        Turn first = waiting.values().iterator().next();
        earliest = earliest == null || first.dueMillis < earliest.dueMillis ? first : earliest;
      }
    }
    return earliest;
  }
}
