package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.chaos.record.Event.Decided;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Ordered;

/** No version of the map is decided twice, and none without a majority of the voters. */
final class Agreement {
  private Agreement() {}

  static void check(History history, Findings findings) {
    checkVersions(history, findings);
    history.all(Ordered.class).forEach(order -> checkMajority(history, findings, order));
  }

  /** Every kind of fault that lasts keeps its nodes from all the others. */
  private static void checkMajority(History history, Findings findings, Ordered order) {
    Set<Integer> together = new TreeSet<>(order.voters());
    history.all(Fault.class).stream()
        .filter(fault -> fault.since() < order.since() && order.at() < fault.at())
        .forEach(fault -> fault.nodes().forEach(together::remove));
    findings.require(
        Promise.MAP,
        2 * together.size() > order.voters().size(),
        "at %.3f s, an order was decided while only %s of the voters %s could meet",
        seconds(order.at()),
        together,
        order.voters());
  }

  private static void checkVersions(History history, Findings findings) {
    Map<Long, Decided> firsts = new HashMap<>();
    for (Decided decided : history.all(Decided.class)) {
      Decided first = firsts.putIfAbsent(decided.version(), decided);
      if (first != null) {
        findings.require(
            Promise.MAP,
            first.digest().equals(decided.digest()),
            "nodes %d and %d had different maps as version %d",
            first.node(),
            decided.node(),
            decided.version());
      }
    }
  }
}
