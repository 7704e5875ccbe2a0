package org.blindrelay.chaos.check;

import java.util.List;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Read;
import org.blindrelay.chaos.record.Event.Wrote;

/**
 * Which changes a removal or a demotion may leave without effect, and that it never does unseen.
 */
final class Holds {
  private Holds() {}

  /** Judges the changes that a reading did not show, though its device held them. */
  static void check(
      History history, Findings findings, Read read, List<Wrote> hidden, String what) {
    List<Wrote> kept = hidden.stream().filter(write -> !mayBeHeld(history, write, read)).toList();
    findings.require(
        Promise.KEPT,
        kept.isEmpty(),
        "%s hid %s, which no removal or demotion may hold",
        what,
        tokens(kept));
    findings.require(
        Promise.HELD,
        hidden.isEmpty() || read.saysHeld(),
        "%s hid %s, and did not say so",
        what,
        tokens(hidden));
  }

  private static boolean mayBeHeld(History history, Wrote write, Read read) {
    return history.access(new Seat(write.device(), write.space())).stream()
        .anyMatch(one -> !one.writes() && one.at() < read.at() && !keeps(history, one, write));
  }

  /**
   * Both keep what the administrator held, and a demotion keeps all that was acked. An author who
   * knew of either can only have written under a later grant.
   */
  private static boolean keeps(History history, Access access, Wrote write) {
    String bundle = history.bundleOf(write);
    return history.heldAt(access.by(), bundle) < access.at()
        || (access.member() && history.ackedAt(bundle) < access.at())
        || history.heldAt(write.device(), access.records().get(0)) < write.at();
  }

  private static List<String> tokens(List<Wrote> writes) {
    return writes.stream().map(Wrote::token).toList();
  }
}
