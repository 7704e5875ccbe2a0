package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Synced;

/**
 * P4 as written, with no allowance for messages in flight: at a sync's moment of completion the
 * device holds every item of its spaces that any device had been told is saved.
 */
final class Freshness {
  private Freshness() {}

  static void check(History history, Findings findings) {
    List<Founded> spaces = history.all(Founded.class);
    // Stores only grow, so each ack is judged against a device's first sync to complete after it.
    Map<Seat, Integer> judged = new HashMap<>();
    for (Synced sync : history.inTimeOrder(Synced.class)) {
      for (Founded space : spaces) {
        Seat seat = new Seat(sync.device(), space.space());
        if (sync.upToDate() && history.isMember(seat, sync.at())) {
          List<Acked> acks = history.acks(space.space());
          int next = judged.getOrDefault(seat, 0);
          for (; next < acks.size() && acks.get(next).at() < sync.at(); next++) {
            judge(history, findings, sync, acks.get(next));
          }
          judged.put(seat, next);
        }
      }
    }
  }

  private static void judge(History history, Findings findings, Synced sync, Acked ack) {
    findings.require(
        Promise.P4,
        history.heldAt(sync.device(), ack.item()) <= sync.at(),
        "%s was up to date at %.6f s without item %s of %s, acked to %s at %.6f s",
        sync.device(),
        seconds(sync.at()),
        ack.item(),
        ack.space(),
        ack.device(),
        seconds(ack.at()));
  }
}
