package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.List;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Synced;

/** A sync gets no ack and does not complete while two replicas have been silent since it began. */
final class Quorums {
  private Quorums() {}

  static void check(History history, Findings findings) {
    List<Fault> silences = history.all(Fault.class).stream().filter(Fault::silent).toList();
    List<Synced> syncs = history.all(Synced.class);
    for (Founded space : history.all(Founded.class)) {
      for (Acked ack : history.acks(space.space())) {
        findings.require(
            Promise.QUORUM,
            silentReplicas(silences, space, ack.since(), ack.at()) < 2,
            "at %.3f s, %s had item %s acked while two replicas were silent",
            seconds(ack.at()),
            ack.device(),
            ack.item());
      }
      for (Synced sync : syncs) {
        if (sync.upToDate()
            && history.isMember(new Seat(sync.device(), space.space()), sync.since())
            && history.isMember(new Seat(sync.device(), space.space()), sync.at())) {
          findings.require(
              Promise.QUORUM,
              silentReplicas(silences, space, sync.since(), sync.at()) < 2,
              "at %.3f s, %s was up to date while two replicas of %s were silent",
              seconds(sync.at()),
              sync.device(),
              space.space());
        }
      }
    }
  }

  private static long silentReplicas(List<Fault> silences, Founded space, long from, long to) {
    return silences.stream()
        .filter(fault -> fault.since() < from && to < fault.at())
        .flatMap(fault -> fault.nodes().stream())
        .filter(space.replicas()::contains)
        .distinct()
        .count();
  }
}
