package org.blindrelay.chaos.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Sequel;
import org.blindrelay.chaos.record.Event.Synced;

/**
 * The judgement of one record.
 *
 * @param examples the first few violations of each promise
 * @param checked how many comparisons were made for each promise
 * @param faults how many there were of each kind
 */
public record Verdict(
    long violations,
    List<Violation> examples,
    Map<Promise, Long> checked,
    Map<String, Long> faults,
    long changes,
    long ackedItems,
    long removals,
    long demotions,
    long syncs,
    long syncsUpToDate) {

  public static Verdict of(List<Event> record) {
    List<Event> main = new ArrayList<>();
    List<Event> sequel = new ArrayList<>();
    for (Event event : record) {
      boolean late = event instanceof Sequel || !sequel.isEmpty();
      (late && !(event instanceof Failed) ? sequel : main).add(event);
    }
    History history = new History(main);
    Findings findings = new Findings();
    Healing.check(new History(sequel), findings);
    Durability.check(history, findings);
    Dependencies.check(history, findings);
    States.check(history, findings);
    Freshness.check(history, findings);
    Quorums.check(history, findings);
    Assurances.check(history, findings);
    Agreement.check(history, findings);
    Progress.check(history, findings);
    Map<String, Long> faults = new TreeMap<>();
    for (Event event : record) {
      if (event instanceof Fault fault) {
        faults.merge(fault.kind(), 1L, Long::sum);
      }
    }
    List<Synced> syncs = history.all(Synced.class);
    return new Verdict(
        findings.broken.values().stream().mapToLong(Long::longValue).sum(),
        findings.examples,
        findings.checked,
        faults,
        history.writes.size(),
        history.ackedItems(),
        history.all(Access.class).stream().filter(access -> !access.member()).count(),
        history.all(Access.class).stream().filter(Access::demoted).count(),
        syncs.size(),
        syncs.stream().filter(Synced::upToDate).count());
  }
}
