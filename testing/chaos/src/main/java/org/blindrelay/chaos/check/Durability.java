package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.List;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Audited;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Warned;

/**
 * P1, and catching up before voting. Devices upload again what the host has lost, which would hide
 * a loss from the final audit, so their warnings count as violations too.
 */
final class Durability {
  private Durability() {}

  static void check(History history, Findings findings) {
    for (Warned warning : history.all(Warned.class)) {
      findings.require(
          Promise.P1,
          false,
          "at %.3f s, %s was warned: %s",
          seconds(warning.at()),
          warning.device(),
          warning.message());
    }
    List<Audited> audits = history.all(Audited.class);
    for (Audited audit : audits) {
      findings.require(
          audit.restarted() ? Promise.CATCH_UP : Promise.P1,
          audit.missing().isEmpty(),
          "at %.3f s, node %d voted but lacked %d acked items of %s, such as %s",
          seconds(audit.at()),
          audit.node(),
          audit.missing().size(),
          audit.space(),
          audit.missing().stream().limit(1).toList());
    }
    for (Founded space : history.all(Founded.class)) {
      long lastAck = history.acks(space.space()).stream().mapToLong(Acked::at).max().orElse(0);
      long audited =
          audits.stream()
              .filter(a -> a.space().equals(space.space()) && a.since() > lastAck)
              .map(Audited::node)
              .distinct()
              .count();
      findings.require(
          Promise.P1,
          audited == 3,
          "%d replicas of %s were audited after its last ack, not three",
          audited,
          space.space());
    }
  }
}
