package org.blindrelay.gateway;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.blindrelay.reconcile.Loop;

/**
 * The gateway's line. It lets syncs in, oldest first, while few of the admitted ones are waiting
 * for replicas and the node's own replicas are keeping up. So queues stay short under any load, and
 * a sync that has begun finishes within its leases. A device that is busy with its own slow link
 * takes no place.
 *
 * <p>Only this node can store its copy of an upload, but any of a device's three replicas can be
 * its gateway. So a slow machine admits fewer, and its devices move to {@link PeerQueueDelays
 * shorter lines}.
 */
final class Admission {
  static final int PLACES = 64;

  /** These are filled whatever the backlog, so that the oldest line always moves. */
  static final int SURE_PLACES = 2;

  /** Long enough for the replicas to show that the last doubling has swamped them. */
  static final int DOUBLE_EVERY_MILLIS = 2 * ReplyTimes.SWAMPED_MILLIS;

  static final int MAX_WAITING = 4096;
  static final int LOOK_EVERY_MILLIS = 5;

  /** A reply may wait for several fsyncs, and with these that alone looks like being swamped. */
  static final int SLOW_FSYNC_MILLIS = 100;

  /** A look that is this late shows that the process is short of CPU. */
  private static final int LATE_LOOK_MILLIS = 100;

  /** Bounds the work of one look. */
  private static final int MAX_ASKED_TO_MOVE = 64;

  /** A device in line. */
  interface Waiter {
    void admit();

    /** Tells the device of a line that it would head by now, and returns whether there is one. */
    boolean offerShorterLine(long waitedMillis);
  }

  /** How this node's replicas are doing. */
  interface Load {
    boolean keepsUp();

    /** Whether they are so slow that syncs which share them would end in no particular order. */
    boolean isSwamped();

    /** How long an fsync takes at present. */
    long fsyncMillis();

    /** Whether a device that is clearly older than this waits for them at another gateway. */
    boolean hasOlderElsewhere(long waitedMillis);
  }

  private record Ticket(long sinceMillis, long number, Waiter waiter) {}

  private final Loop loop;
  private final Load load;
  private final Map<Waiter, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> line =
      new TreeSet<>(
          Comparator.comparingLong(Ticket::sinceMillis).thenComparingLong(Ticket::number));
  private long lastNumber;
  private int places = PLACES;
  private long placesSince;
  private long lookedAt;

  /** For how long the looks at the line have come on time. */
  private long punctualMillis;

  private int busy;
  private boolean admitting;
  private boolean looking;

  Admission(Loop loop, Load load) {
    this.loop = loop;
    this.load = load;
  }

  /** Returns false if the line is too long to join. A wait in another line counts in this one. */
  boolean join(Waiter waiter, long waitedMillis) {
    if (line.size() == MAX_WAITING) {
      return false;
    }
    Ticket ticket = new Ticket(loop.nowMillis() - waitedMillis, ++lastNumber, waiter);
    tickets.put(waiter, ticket);
    line.add(ticket);
    admitNext();
    return true;
  }

  void leave(Waiter waiter) {
    Ticket ticket = tickets.remove(waiter);
    if (ticket != null) {
      line.remove(ticket);
    }
  }

  /** How long the first in line has waited. */
  long waitMillis() {
    return line.isEmpty() ? 0 : loop.nowMillis() - line.first().sinceMillis;
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    admitNext();
  }

  private void admitNext() {
    if (admitting) {
      return;
    }
    admitting = true;
    while (!line.isEmpty() && hasRoom()) {
      Waiter first = line.first().waiter;
      leave(first);
      first.admit();
    }
    admitting = false;
    if (!line.isEmpty() && !looking) {
      looking = true;
      lookedAt = loop.nowMillis();
      loop.after(LOOK_EVERY_MILLIS, this::look);
    }
  }

  private boolean hasRoom() {
    countPlaces();
    if (places < PLACES && load.hasOlderElsewhere(waitMillis())) {
      placesSince = loop.nowMillis(); // Places that stand empty have not been tried.
      return false;
    }
    return busy < SURE_PLACES || (busy < places && load.keepsUp());
  }

  /** Replicas that were swamped may be quick only because they have been given little to do. */
  private void countPlaces() {
    long now = loop.nowMillis();
    if (waitsOnlyForTheDisk()) {
      places = PLACES;
    } else if (load.isSwamped()) {
      places = SURE_PLACES;
      placesSince = now;
    }
    while (places < PLACES && now - placesSince >= DOUBLE_EVERY_MILLIS) {
      places *= 2;
      placesSince += DOUBLE_EVERY_MILLIS;
    }
  }

  /**
   * Syncs share an fsync, so fewer of them would be no quicker. A starved process also sees slow
   * fsyncs, but it is late for everything else too.
   */
  private boolean waitsOnlyForTheDisk() {
    return punctualMillis >= ReplyTimes.SWAMPED_MILLIS && load.fsyncMillis() >= SLOW_FSYNC_MILLIS;
  }

  /** One device moves at a time, so that the other line is heard of again before it is swamped. */
  private void look() {
    looking = false;
    long took = loop.nowMillis() - lookedAt;
    punctualMillis = took < LATE_LOOK_MILLIS ? punctualMillis + took : 0;
    admitNext();
    int asked = 0;
    for (Ticket ticket : line) {
      if (asked++ == MAX_ASKED_TO_MOVE
          || ticket.waiter.offerShorterLine(loop.nowMillis() - ticket.sinceMillis)) {
        break;
      }
    }
  }
}
