package org.blindrelay.gateway;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The syncs that have had their turn and are not over. A sync's first requests are its cheapest,
 * and it holds no place between them, so places alone let in far more than can finish.
 */
final class UnderWay {
  /** Enough to keep a core busy with devices that are a few round trips from it. */
  static final int USUAL_PER_SHARD = 12;

  /** Past that, their number grows by one a shard in this time, since a backlog is slow to show. */
  static final int PACE_MILLIS = 40;

  /** And only when the replicas have kept up for this long. */
  static final int STEADY_MILLIS = 500;

  /** After this long with no strain, and since the node's start, only the places limit them. */
  static final int WARY_MILLIS = 20_000;

  /** A sync that takes longer is waiting for its own link. */
  static final int COUNTS_MILLIS = 10_000;

  private final int shards;
  private final Map<Admission.Waiter, Long> countsUntil = new LinkedHashMap<>();
  private long steadyAt = Long.MIN_VALUE;
  private long waryUntil;
  private double nextAt = Double.NEGATIVE_INFINITY;

  /** How many have ended that may be replaced at once. */
  private int vacancies;

  UnderWay(int shards, long now) {
    this.waryUntil = now + WARY_MILLIS;
    this.shards = shards;
  }

  void began(Admission.Waiter sync, long now) {
    countsUntil.remove(sync);
    countsUntil.put(sync, now + COUNTS_MILLIS);
    if (vacancies > 0) {
      vacancies--;
    } else {
      double late = Math.min(Math.max(0, (double) now - nextAt), PACE_MILLIS);
      nextAt = (double) now - late + (double) PACE_MILLIS / shards;
    }
  }

  void ended(Admission.Waiter sync, long now) {
    if (countsUntil.remove(sync) != null) {
      vacancies = now < steadyAt || now >= waryUntil || areFew(now) ? 0 : vacancies + 1;
    }
  }

  boolean areFew(long now) {
    Iterator<Long> oldest = countsUntil.values().iterator();
    while (oldest.hasNext() && oldest.next() <= now) {
      oldest.remove();
    }
    return countsUntil.size() < USUAL_PER_SHARD * shards;
  }

  /** The replicas have been seen not to keep up. */
  void strained(long now) {
    steadyAt = now + STEADY_MILLIS;
    waryUntil = now + WARY_MILLIS;
    vacancies = 0;
  }

  boolean hasRoom(long now) {
    return areFew(now)
        || now >= waryUntil
        || vacancies > 0
        || (now >= steadyAt && (double) now >= nextAt);
  }
}
