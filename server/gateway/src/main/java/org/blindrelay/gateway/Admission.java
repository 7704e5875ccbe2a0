package org.blindrelay.gateway;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.blindrelay.host.TokenBucket;
import org.blindrelay.reconcile.Loop;

/**
 * The gateway's line, oldest first, and its limit on the syncs that wait for replicas at once. So
 * queues stay short under any load, and a sync that has begun finishes within its leases. A device
 * that is busy with its own slow link takes no place.
 *
 * <p>Devices that someone is editing on get every other turn. While a crowd waits, those that are
 * already online put off their upkeep, and get their turns for it when the crowd has gone.
 */
final class Admission {
  /**
   * Filled under any load. Other gateways feed this node's replicas too, so a line that stopped for
   * their backlog would starve. More would only lengthen the queue that live edits meet.
   */
  static final int MIN_PLACES_PER_SHARD = 2;

  /** Filled while the replicas keep up, as when syncs wait only for slow disks. */
  static final int MAX_PLACES = 64;

  static final int MAX_WAITING = 4096;

  /** A line fills a further place a shard in this time, since a backlog takes time to show. */
  static final int LOOK_EVERY_MILLIS = 5;

  /** A look is late by up to a round. One that is later still has found the node stalled. */
  static final int MAX_LOOKS_AT_ONCE = 4;

  /** A line that has stood this long is no passing burst. */
  static final int OVERLOADED_MILLIS = 300;

  /** With a wait this long, here or at two other gateways, there is a crowd. */
  static final int CROWDED_MILLIS = 2000;

  /** A crowd has gone once it has not been seen for this long. */
  static final int CALM_MILLIS = 1000;

  /**
   * How many may leave this line for another, at once and then each second. When half of the lines
   * have ended, all in the others would, and swamp the nodes with handshakes.
   */
  static final int MOVES_PER_SHARD = 20;

  /** A device in line. */
  interface Waiter {
    void admit();
  }

  private record Ticket(long sinceMillis, long number, Waiter waiter) {}

  private final Loop loop;
  private final int shards;
  private final BooleanSupplier keepsUp;
  private final LongSupplier othersWaitMillis;
  private final BooleanSupplier isCaughtUp;
  private final UnderWay underWay;
  private final TokenBucket moves;
  private final Map<Waiter, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> line =
      new TreeSet<>(
          Comparator.comparingLong(Ticket::sinceMillis).thenComparingLong(Ticket::number));
  private final Set<Waiter> editors = new LinkedHashSet<>();
  private final Set<Waiter> afterCrowd = new LinkedHashSet<>();
  private long calmAt = Long.MIN_VALUE;
  private boolean wasEditorsTurn;
  private long lastNumber;
  private int busy;
  private boolean admitting;
  private boolean lookDue;

  /** As of the last look. */
  private boolean isCalm;

  Admission(
      Loop loop,
      int shards,
      BooleanSupplier keepsUp,
      BooleanSupplier isCaughtUp,
      LongSupplier othersWaitMillis) {
    this.loop = loop;
    this.shards = shards;
    this.keepsUp = keepsUp;
    this.isCaughtUp = isCaughtUp;
    this.moves =
        new TokenBucket(
            MOVES_PER_SHARD * shards / 1000.0, MOVES_PER_SHARD * shards - 1, loop.nowMillis());
    this.underWay = new UnderWay(shards, loop.nowMillis());
    this.othersWaitMillis = othersWaitMillis;
  }

  /** Returns false if the line is too long to join. A wait in another line counts in this one. */
  boolean join(Waiter waiter, long waitedMillis) {
    if (line.size() == MAX_WAITING) {
      return false;
    }
    Ticket ticket = new Ticket(loop.nowMillis() - waitedMillis, ++lastNumber, waiter);
    tickets.put(waiter, ticket);
    line.add(ticket);
    advance(line.size() == 1 ? 1 : 0);
    return true;
  }

  /** Someone is editing on this device, if it is in line. */
  void hurry(Waiter waiter) {
    if (tickets.containsKey(waiter)) {
      editors.add(waiter);
    }
  }

  /** Its turn comes when there is no crowd, and nobody is in line. */
  void joinAfterCrowd(Waiter waiter) {
    afterCrowd.add(waiter);
    lookLater();
  }

  void leave(Waiter waiter) {
    editors.remove(waiter);
    afterCrowd.remove(waiter);
    Ticket ticket = tickets.remove(waiter);
    if (ticket != null) {
      line.remove(ticket);
    }
  }

  /** The sync that it was admitted for is over, if there is one. */
  void ended(Waiter waiter) {
    underWay.ended(waiter, loop.nowMillis());
  }

  /** Whether one more may leave for another gateway's line, which it is then taken to do. */
  boolean letsMove() {
    boolean lets = moves.waitMillis(loop.nowMillis()) == 0;
    moves.spend(lets ? 1 : 0, loop.nowMillis());
    return lets;
  }

  /** How long the first in line has waited. */
  long waitMillis() {
    return line.isEmpty() ? 0 : loop.nowMillis() - line.first().sinceMillis;
  }

  boolean isOverloaded() {
    return waitMillis() >= OVERLOADED_MILLIS;
  }

  boolean isCrowded() {
    long now = loop.nowMillis();
    if (waitMillis() >= CROWDED_MILLIS || othersWaitMillis.getAsLong() >= CROWDED_MILLIS) {
      calmAt = now + CALM_MILLIS;
    }
    return now < calmAt;
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    advance(0);
  }

  private void look(long since) {
    lookDue = false;
    isCalm = !afterCrowd.isEmpty() && !isCrowded();
    long looks = Math.min((loop.nowMillis() - since) / LOOK_EVERY_MILLIS, MAX_LOOKS_AT_ONCE);
    advance((int) looks * shards);
  }

  private void advance(int morePlaces) {
    if (admitting || (line.isEmpty() && afterCrowd.isEmpty())) {
      return;
    }
    long now = loop.nowMillis();
    if (!underWay.areFew(now) && !(keepsUp.getAsBoolean() && isCaughtUp.getAsBoolean())) {
      underWay.strained(now);
    }
    int places = MIN_PLACES_PER_SHARD * shards;
    if (morePlaces > 0 && busy >= places && busy < MAX_PLACES && keepsUp.getAsBoolean()) {
      places = Math.min(busy + morePlaces, MAX_PLACES);
    }
    admitting = true;
    while (busy < places && isAnyDue(now)) {
      Waiter first = next();
      underWay.began(first, now);
      leave(first);
      first.admit();
    }
    admitting = false;
    lookLater();
  }

  private boolean isAnyDue(long now) {
    return line.isEmpty()
        ? isCalm && !afterCrowd.isEmpty() && underWay.areFew(now)
        : underWay.hasRoom(now);
  }

  private Waiter next() {
    wasEditorsTurn = !wasEditorsTurn && !editors.isEmpty();
    if (wasEditorsTurn) {
      return editors.iterator().next();
    }
    return line.isEmpty() ? afterCrowd.iterator().next() : line.first().waiter;
  }

  private void lookLater() {
    if ((!line.isEmpty() || !afterCrowd.isEmpty()) && !lookDue) {
      lookDue = true;
      long since = loop.nowMillis();
      loop.after(LOOK_EVERY_MILLIS, () -> look(since));
    }
  }
}
