package org.blindrelay.chaos.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.chaos.record.Event.Change;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Held;

/** P2: a store takes only changes that some device wrote, each after all that it depends on. */
final class Dependencies {
  private Dependencies() {}

  static void check(History history, Findings findings) {
    Map<String, Set<String>> stores = new HashMap<>();
    for (Held held : history.all(Held.class)) {
      Set<String> store = stores.computeIfAbsent(held.device(), unused -> new HashSet<>());
      Described item = history.items.get(held.item());
      findings.require(
          Promise.P2,
          item != null && store.containsAll(item.needs()),
          "%s stored item %s before what it needs",
          held.device(),
          held.item());
      store.add(held.item());
      if (item != null) {
        for (Change change : item.changes()) {
          findings.require(
              Promise.P2,
              history.writes.containsKey(change.id()) && store.containsAll(change.dependencies()),
              "%s stored change %s, which nobody wrote or whose dependencies it lacks",
              held.device(),
              change.id());
          store.add(change.id());
        }
      }
    }
  }
}
