package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.List;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Moved;
import org.blindrelay.chaos.record.Event.Saved;
import org.blindrelay.chaos.record.Event.Synced;
import org.blindrelay.chaos.record.Event.Wrote;

/** A sync gets no ack and does not complete while two replicas have been silent since it began. */
final class Quorums {
  private static final List<Wrote> NONE = List.of();

  private Quorums() {}

  static void check(History history, Findings findings) {
    List<Fault> silences = history.all(Fault.class).stream().filter(Fault::silent).toList();
    List<Synced> syncs = history.all(Synced.class);
    for (Founded space : history.all(Founded.class)) {
      List<Moved> moves =
          history.inTimeOrder(Moved.class).stream()
              .filter(move -> move.space().equals(space.space()))
              .toList();
      for (Saved saved : history.all(Saved.class)) {
        for (Wrote write : saved.space().equals(space.space()) ? history.writesOf(saved) : NONE) {
          findings.require(
              Promise.SAVED,
              hadQuorum(silences, space, moves, write.at(), saved.at()),
              "at %.3f s, %s called %s saved, though two replicas were silent since it was made",
              seconds(saved.at()),
              saved.device(),
              write.token());
        }
      }
      for (Acked ack : history.acks(space.space())) {
        findings.require(
            Promise.QUORUM,
            hadQuorum(silences, space, moves, ack.since(), ack.at()),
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
              hadQuorum(silences, space, moves, sync.since(), sync.at()),
              "at %.3f s, %s was up to date while two replicas of %s were silent",
              seconds(sync.at()),
              sync.device(),
              space.space());
        }
      }
    }
  }

  /** Whether some three replicas that the space may have had in that time could answer. */
  private static boolean hadQuorum(
      List<Fault> silences, Founded space, List<Moved> moves, long from, long to) {
    List<Integer> replicas = space.replicas();
    for (Moved move : moves) {
      if (move.since() > to) {
        break;
      } else if (move.at() >= from && silentReplicas(silences, replicas, from, to) < 2) {
        return true;
      }
      replicas = move.replicas();
    }
    return silentReplicas(silences, replicas, from, to) < 2;
  }

  private static long silentReplicas(
      List<Fault> silences, List<Integer> replicas, long from, long to) {
    return silences.stream()
        .filter(fault -> fault.since() < from && to < fault.at())
        .flatMap(fault -> fault.nodes().stream())
        .filter(replicas::contains)
        .distinct()
        .count();
  }
}
