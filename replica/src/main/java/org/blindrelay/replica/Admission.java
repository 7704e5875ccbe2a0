package org.blindrelay.replica;

import java.util.EnumMap;
import java.util.LinkedHashMap;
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
 * would otherwise spend the replicas that other gateways are waiting for.
 */
final class Admission {
  static final int MAX_WAITING = 4096;
  private static final int MAX_BUSY_FOR_EARLY = 4;

  enum Line {
    /** It was being served on a link that broke, so it has had its wait. */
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

  /** In each line, when each device's turn is due. */
  private final Map<Line, Map<Runnable, Long>> lines = new EnumMap<>(Line.class);

  private final Places places = new Places();
  private final Loop loop;
  private final Lag lag;
  private int busy;
  private boolean admitting;

  Admission(Loop loop, Lag lag) {
    this.loop = loop;
    this.lag = lag;
  }

  /** Runs {@code admit} when its turn comes. Returns false if the line is too long to join. */
  boolean join(Runnable admit, Line line) {
    Map<Runnable, Long> waiting = lines.computeIfAbsent(line, unused -> new LinkedHashMap<>());
    if (waiting.size() == MAX_WAITING) {
      return false;
    }
    waiting.put(admit, loop.nowMillis() + line.handicapMillis);
    admitNext();
    return true;
  }

  void leave(Runnable admit) {
    lines.values().forEach(waiting -> waiting.remove(admit));
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    admitNext();
  }

  /** How long the first in line is overdue. One that resumes goes first, and so shows nothing. */
  int waitMillis() {
    long now = loop.nowMillis();
    long due = Math.min(dueOfFirst(Line.NEEDY), dueOfFirst(Line.REFRESHING));
    return due < now ? (int) Math.min(now - due, Integer.MAX_VALUE) : 0;
  }

  /** Takes another gateway's {@link #waitMillis}. May be called from any thread. */
  void heardOfWait(int millis) {
    places.heard(millis, loop.nowMillis());
  }

  private long dueOfFirst(Line line) {
    Map<Runnable, Long> waiting = lines.getOrDefault(line, Map.of());
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.values().iterator().next();
  }

  /** Quick replicas need no yielding, and a node that is behind could not use more places. */
  private boolean hasPlace() {
    long now = loop.nowMillis();
    int share = places.share(waitMillis(), now);
    return busy < Places.USUAL
        ? busy < share || !lag.isAnySlow()
        : busy < share && !lag.isBehind(now);
  }

  private void admitNext() {
    if (!admitting) {
      admitting = true;
      for (Runnable next; (next = next()) != null && hasPlace(); ) {
        leave(next);
        next.run();
      }
      admitting = false;
    }
  }

  private @Nullable Runnable next() {
    Runnable earliest = null;
    long due = Long.MAX_VALUE;
    for (Map<Runnable, Long> waiting : lines.values()) {
      if (!waiting.isEmpty()) {
        Map.Entry<Runnable, Long> first = waiting.entrySet().iterator().next();
        if (first.getValue() < due) {
          earliest = first.getKey();
          due = first.getValue();
        }
      }
    }
    boolean early = due > loop.nowMillis();
    return early && busy >= MAX_BUSY_FOR_EARLY && lag.isAnySlow() ? null : earliest;
  }
}
