package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Synced;
import org.blindrelay.chaos.record.Event.Warned;

/**
 * After a rollback of the whole cluster, a device's first complete sync gives back all that was
 * acked to it. So every sync that begins later, on any device with that space, brings that too.
 */
final class Healing {
  private Healing() {}

  static void check(History sequel, Findings findings) {
    List<Synced> syncs = sequel.inTimeOrder(Synced.class);
    for (Synced sync : syncs) {
      findings.require(
          Promise.PROGRESS,
          sync.upToDate(),
          "at %.3f s, %s could not sync with a healthy cluster: %s",
          seconds(sync.at()),
          sync.device(),
          sync.problems());
    }
    for (Fault rollback : sequel.all(Fault.class)) {
      List<Synced> after =
          syncs.stream().filter(sync -> sync.upToDate() && sync.since() > rollback.at()).toList();
      for (Acked ack : sequel.all(Acked.class)) {
        if (ack.at() < rollback.since() && !sequel.isSnapshot(ack.item())) {
          after.stream()
              .filter(sync -> sync.device().equals(ack.device()))
              .findFirst()
              .ifPresent(healing -> judge(sequel, findings, ack, healing, after));
        }
      }
      findings.require(
          Promise.HEALING,
          sequel.all(Warned.class).stream().anyMatch(warning -> warning.at() > rollback.at()),
          "nobody was warned of the rollback at %.3f s",
          seconds(rollback.at()));
    }
  }

  private static void judge(
      History sequel, Findings findings, Acked ack, Synced healing, List<Synced> syncs) {
    Set<String> members =
        sequel.all(Held.class).stream()
            .filter(held -> held.space().equals(ack.space()))
            .map(Held::device)
            .collect(Collectors.toSet());
    for (Synced later : syncs) {
      if (later.since() > healing.at() && members.contains(later.device())) {
        findings.require(
            Promise.HEALING,
            sequel.heldAt(later.device(), ack.item()) <= later.at(),
            "%s was up to date at %.3f s, but its acked item %s of %s had not reached %s at %.3f s",
            healing.device(),
            seconds(healing.at()),
            ack.item(),
            ack.space(),
            later.device(),
            seconds(later.at()));
      }
    }
  }
}
