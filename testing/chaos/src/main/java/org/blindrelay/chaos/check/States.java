package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Read;
import org.blindrelay.chaos.record.Event.Wrote;

/**
 * P3, by replaying each device's holdings. Every change leaves a unique token in its document, so a
 * reading tells exactly which changes took effect. Only a removed author's may be without effect.
 */
final class States {
  private record Page(String space, String document) {}

  private record Copy(String device, Page page) {}

  /** All that may decide a state. */
  private record Holding(Page page, Set<Wrote> changes, Set<String> accessRecords) {}

  private final History history;
  private final Findings findings;
  private final Map<Copy, Set<Wrote>> copies = new HashMap<>();
  private final Map<Seat, Set<String>> accessRecords = new HashMap<>();
  private final Map<Page, Set<String>> written = new HashMap<>();
  private final Map<Holding, Read> firstReads = new HashMap<>();

  private States(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    States states = new States(history, findings);
    history.events.forEach(states::replay);
  }

  private void replay(Event event) {
    if (event instanceof Wrote write) {
      written.computeIfAbsent(pageOf(write), unused -> new HashSet<>()).add(write.token());
      copy(write.device(), pageOf(write)).add(write);
    } else if (event instanceof Held held) {
      hold(held);
    } else if (event instanceof Read read) {
      judge(read);
    }
  }

  private void hold(Held held) {
    Described item = history.items.get(held.item());
    if (item == null) {
      return;
    }
    if (item.kind() == Described.Kind.ACCESS) {
      accessRecords
          .computeIfAbsent(new Seat(held.device(), held.space()), unused -> new HashSet<>())
          .add(held.item());
    }
    for (Event.Change change : item.changes()) {
      Wrote write = history.writes.get(change.id());
      if (write != null) {
        copy(held.device(), pageOf(write)).add(write);
      }
    }
  }

  private void judge(Read read) {
    Page page = new Page(read.space(), read.document());
    Set<Wrote> held = copy(read.device(), page);
    Set<String> tokens = new HashSet<>(read.tokens());
    List<Wrote> shown = held.stream().filter(write -> tokens.contains(write.token())).toList();
    String what =
        "at %.3f s, %s's %s".formatted(seconds(read.at()), read.device(), page.toString());
    findings.require(
        Promise.P2,
        shown.size() == read.tokens().size(),
        "%s showed something that is in none of the changes it held",
        what);
    findings.require(
        Promise.P3,
        shown.stream().mapToLong(Wrote::tally).sum() == read.tally(),
        "%s counted %d, which is not once for each change shown",
        what,
        read.tally());
    history
        .access(new Seat(read.device(), read.space()), read.at())
        .filter(access -> !access.member())
        .ifPresent(removal -> judgeRemoved(removal, shown, what));
    if (read.last()) {
      Set<String> lost = new HashSet<>(written.getOrDefault(page, Set.of()));
      lost.removeAll(tokens);
      findings.require(Promise.P1, lost.isEmpty(), "%s finally lacked %s", what, lost);
    }
    if (!read.warned()) {
      judgeComplete(read, page, tokens, what);
    }
  }

  private void judgeComplete(Read read, Page page, Set<String> tokens, String what) {
    Set<Wrote> held = copy(read.device(), page);
    List<String> hidden = new ArrayList<>();
    List<Wrote> ofRemoved = new ArrayList<>();
    for (Wrote write : held) {
      if (tokens.contains(write.token())) {
        continue;
      }
      if (history.wasRemovedBefore(new Seat(write.device(), write.space()), read.at())) {
        ofRemoved.add(write);
      } else {
        hidden.add(write.token());
      }
    }
    Holds.check(history, findings, read, ofRemoved, what);
    findings.require(Promise.P3, hidden.isEmpty(), "%s held but did not show %s", what, hidden);
    Set<String> records =
        Set.copyOf(accessRecords.getOrDefault(new Seat(read.device(), read.space()), Set.of()));
    Read first = firstReads.putIfAbsent(new Holding(page, Set.copyOf(held), records), read);
    if (first != null) {
      findings.require(
          Promise.P3,
          first.digest().equals(read.digest()),
          "%s differed from %s's at %.3f s, with the same changes",
          what,
          first.device(),
          seconds(first.at()));
    }
  }

  private void judgeRemoved(Access removal, List<Wrote> shown, String what) {
    List<String> leaked =
        shown.stream().filter(write -> knewOf(removal, write)).map(Wrote::token).toList();
    findings.require(Promise.REMOVAL, leaked.isEmpty(), "%s showed %s", what, leaked);
  }

  private boolean knewOf(Access removal, Wrote write) {
    return removal.records().stream()
        .allMatch(record -> history.heldAt(write.device(), record) < write.at());
  }

  private Set<Wrote> copy(String device, Page page) {
    return copies.computeIfAbsent(new Copy(device, page), unused -> new HashSet<>());
  }

  private static Page pageOf(Wrote write) {
    return new Page(write.space(), write.document());
  }
}
