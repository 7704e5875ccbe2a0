package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Freed;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Refused;
import org.blindrelay.chaos.record.Event.Settled;

/** Nothing fails for good: once the faults are lifted, every device saves all its work. */
final class Progress {
  private Progress() {}

  static void check(History history, Findings findings) {
    for (Failed failure : history.all(Failed.class)) {
      findings.require(
          Promise.PROGRESS,
          false,
          "at %.3f s, %s failed: %s",
          seconds(failure.at()),
          failure.who(),
          failure.what());
    }
    for (Refused refusal : history.all(Refused.class)) {
      Seat seat = new Seat(refusal.device(), refusal.space());
      findings.require(
          Promise.PROGRESS,
          history.knewItWasRemoved(seat, refusal.since(), refusal.at()),
          "at %.3f s, %s refused a change to %s, of which it was a member",
          seconds(refusal.at()),
          refusal.device(),
          refusal.space());
    }
    List<Settled> ends = history.all(Settled.class);
    Set<String> devices = new LinkedHashSet<>();
    history.all(Held.class).forEach(held -> devices.add(held.device()));
    history.all(Freed.class).forEach(freed -> devices.remove(freed.device()));
    for (String device : devices) {
      List<Settled> own = ends.stream().filter(end -> end.device().equals(device)).toList();
      findings.require(
          Promise.PROGRESS,
          !own.isEmpty()
              && own.stream().allMatch(end -> end.upToDate() && end.unackedChanges() == 0),
          "%s did not settle on a healthy cluster: %s",
          device,
          own);
    }
    findings.require(Promise.PROGRESS, history.ackedItems() > 0, "nothing was ever acked");
  }
}
