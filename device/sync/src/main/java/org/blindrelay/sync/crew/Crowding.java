package org.blindrelay.sync.crew;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Ping;

/**
 * Tells whether the ship's own network is full, so that a shipmate's delay is not its fault. It
 * times the quickest of a few bystanders, since the one that is waited for could feign a queue.
 */
final class Crowding {
  /** A wait runs so much slower meanwhile, and so still ends. */
  static final int SLOWDOWN = 20;

  private static final int MIN_BYSTANDERS = 2;
  private static final int MAX_BYSTANDERS = 3;
  private static final int QUEUE_MILLIS = 100;
  private static final int MIN_BELIEVED_MILLIS = 750;
  private static final int MAX_BELIEVED_MILLIS = 3000;

  private final Loop loop;
  private final List<Calls.Group> asked = new ArrayList<>();
  private long askedAt;
  private long fullUntil = Long.MIN_VALUE;

  Crowding(Loop loop) {
    this.loop = loop;
  }

  /** What a check that has seen nothing adds to a wait, whose limit counts {@link #SLOWDOWN}s. */
  int weight() {
    return loop.nowMillis() < fullUntil ? 1 : SLOWDOWN;
  }

  /** Times a round trip, unless one is under way. */
  void look(List<Shipmate> bystanders) {
    if (bystanders.size() < MIN_BYSTANDERS
        || (!asked.isEmpty() && loop.nowMillis() - askedAt < MAX_BELIEVED_MILLIS)) {
      return;
    }
    stop();
    askedAt = loop.nowMillis();
    for (Shipmate one : bystanders.subList(0, Math.min(bystanders.size(), MAX_BYSTANDERS))) {
      Calls.Group calls = one.calls.group(one::send);
      asked.add(calls);
      calls.ask(Frame.newBuilder().setPing(Ping.getDefaultInstance()), pulse -> answered());
    }
  }

  private void answered() {
    stop();
    long now = loop.nowMillis();
    long took = now - askedAt;
    long believed = Math.min(MIN_BELIEVED_MILLIS + 2 * took, MAX_BELIEVED_MILLIS);
    fullUntil = took < QUEUE_MILLIS ? now : now + believed;
  }

  void stop() {
    asked.forEach(Calls.Group::forget);
    asked.clear();
  }
}
