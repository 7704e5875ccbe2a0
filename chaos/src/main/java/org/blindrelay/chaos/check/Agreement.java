package org.blindrelay.chaos.check;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.chaos.record.Event.Decided;

/** No version of the map is decided twice. */
final class Agreement {
  private Agreement() {}

  static void check(History history, Findings findings) {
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
