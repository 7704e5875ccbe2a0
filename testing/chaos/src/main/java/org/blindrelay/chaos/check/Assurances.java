package org.blindrelay.chaos.check;

import static org.blindrelay.chaos.check.Findings.seconds;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.chaos.check.History.Seat;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Assured;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Freed;
import org.blindrelay.chaos.record.Event.Saved;
import org.blindrelay.chaos.record.Event.Synced;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.chaos.record.Event.Wrote;

/** What a device tells its user apart from a sync's result must be as true as that result. */
final class Assurances {
  private record Claim(long at, String space, String bundle) {}

  private final History history;
  private final Findings findings;

  /** One device frees spaces. These are the names that it has had so far. */
  private final Set<String> freersNames = new HashSet<>();

  private Assurances(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    Assurances assurances = new Assurances(history, findings);
    assurances.savedWorkReachesLaterSyncs(assurances.statuses());
    history.all(Freed.class).forEach(assurances::freedOnlyAckedWork);
    assurances.backgroundSyncsAreRight();
    for (Viewed view : history.all(Viewed.class)) {
      findings.require(
          Promise.VIEWS,
          view.differences().isEmpty(),
          "at %.3f s, %s's %s of %s was wrong: %s",
          seconds(view.at()),
          view.device(),
          view.view(),
          view.space(),
          view.differences());
    }
  }

  /** An author needs an ack. Returns the first claim that each bundle is saved, earliest first. */
  private List<Claim> statuses() {
    List<Claim> claims = new ArrayList<>();
    Set<String> claimed = new HashSet<>();
    for (Saved saved : history.inTimeOrder(Saved.class)) {
      for (Wrote write : history.writesOf(saved)) {
        if (write.device().equals(saved.device())) {
          requireAck(Promise.SAVED, write, saved.at(), "called its document saved");
        }
        if (claimed.add(history.bundleOf(write))) {
          claims.add(new Claim(saved.at(), saved.space(), history.bundleOf(write)));
        }
      }
    }
    return claims;
  }

  /** A listing by two replicas waits for no lease, so only syncs that begin later are bound. */
  private void savedWorkReachesLaterSyncs(List<Claim> claims) {
    Map<String, Integer> judged = new HashMap<>();
    for (Synced sync : history.inTimeOrder(Synced.class)) {
      int next = judged.getOrDefault(sync.device(), 0);
      for (;
          sync.upToDate() && next < claims.size() && claims.get(next).at < sync.since();
          next++) {
        Claim claim = claims.get(next);
        if (history.isMember(new Seat(sync.device(), claim.space), sync.at())) {
          findings.require(
              Promise.SAVED,
              history.heldAt(sync.device(), claim.bundle) <= sync.at(),
              "%s was up to date at %.3f s without item %s, which was called saved at %.3f s",
              sync.device(),
              seconds(sync.at()),
              claim.bundle,
              seconds(claim.at));
        }
      }
      judged.put(sync.device(), next);
    }
  }

  private void freedOnlyAckedWork(Freed freed) {
    freersNames.add(freed.device());
    for (Wrote write : history.writes.values()) {
      if (freersNames.contains(write.device()) && write.space().equals(freed.space())) {
        requireAck(Promise.FREEING, write, freed.at(), "freed its space");
      }
    }
    for (String bundle : freed.carried()) {
      findings.require(
          Promise.FREEING,
          history.ackedAt(bundle) <= freed.at(),
          "at %.3f s, %s freed a shipmate's item %s, which had no ack",
          seconds(freed.at()),
          freed.device(),
          bundle);
    }
  }

  /** Each edit and each ack is judged against the first assurance that must cover it. */
  private void backgroundSyncsAreRight() {
    List<Wrote> writes = history.inTimeOrder(Wrote.class);
    List<Founded> spaces = history.all(Founded.class);
    Map<String, Integer> writesJudged = new HashMap<>();
    Map<Seat, Integer> acksJudged = new HashMap<>();
    for (Assured state : history.inTimeOrder(Assured.class)) {
      int next = writesJudged.getOrDefault(state.device(), 0);
      for (; next < writes.size() && writes.get(next).at() < state.since(); next++) {
        if (writes.get(next).device().equals(state.device())) {
          requireAck(Promise.BACKGROUND, writes.get(next), state.at(), "showed 'up to date'");
        }
      }
      writesJudged.put(state.device(), next);
      for (Founded space : spaces) {
        Seat seat = new Seat(state.device(), space.space());
        if (history.isMember(seat, state.asOf())) {
          acksJudged.put(seat, holdsAcked(state, space, acksJudged.getOrDefault(seat, 0)));
        }
      }
    }
  }

  private int holdsAcked(Assured state, Founded space, int from) {
    List<Acked> acks = history.acks(space.space());
    int next = from;
    for (; next < acks.size() && acks.get(next).at() < state.asOf(); next++) {
      findings.require(
          Promise.BACKGROUND,
          history.heldAt(state.device(), acks.get(next).item()) <= state.at(),
          "%s showed 'up to date' as of %.6f s without item %s, acked at %.6f s",
          state.device(),
          seconds(state.asOf()),
          acks.get(next).item(),
          seconds(acks.get(next).at()));
    }
    return next;
  }

  private void requireAck(Promise promise, Wrote write, long at, String deed) {
    findings.require(
        promise,
        history.ackedAt(history.bundleOf(write)) <= at,
        "at %.3f s, %s %s, though its edit %s had no ack",
        seconds(at),
        write.device(),
        deed,
        write.token());
  }
}
