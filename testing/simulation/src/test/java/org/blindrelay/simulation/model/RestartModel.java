package org.blindrelay.simulation.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.simulation.model.Machine.Disk;
import org.blindrelay.simulation.model.Machine.Mark;
import org.blindrelay.simulation.model.Machine.Phase;

/**
 * Tries every order of events for the restart rules: three replicas, one bundle, one leased read
 * and a few restarts. A node may restart with its mark or without. Node 0 may also get any disk
 * that it ever had, or start on a second machine while its process lives on, and move back. An
 * exchange between two replicas is one step, and there are no moves.
 *
 * <p>The answer is wrong if the read can complete without the bundle after the bundle was acked.
 * The lease never expires here, since the read could not complete after that.
 */
final class RestartModel {
  enum Flaw {
    NONE,
    MISSING_MARK_BELIEVED,
    RUN_IGNORED,
    COUNT_IGNORED,
    LINEAGE_IGNORED,
    MARK_AFTER_RECEIPT,
    LEASES_FORGOTTEN
  }

  record Result(int states, boolean wrongAnswer) {}

  /** Receipts, or answers without the bundle: none, the first of a quorum, or a quorum. */
  private record Tally(int signer, List<Integer> known, boolean isQuorum) {
    static final Tally EMPTY = new Tally(-1, List.of(), false);
    static final Tally QUORUM = new Tally(-1, List.of(), true);

    Tally add(Machine next) {
      List<Integer> theirs = next.disk().known();
      if (equals(EMPTY)) {
        return new Tally(next.node(), theirs, false);
      }
      boolean agree =
          !isQuorum
              && signer != next.node()
              && known.get(signer).equals(theirs.get(signer))
              && known.get(next.node()).equals(next.incarnation());
      return agree ? QUORUM : this;
    }
  }

  /** Machines 0 to 2 are the nodes' present ones. A fourth is the one that node 0 has left. */
  private record State(
      List<Machine> machines, Disk backup, int restarts, Tally receipts, Tally answers) {
    State with(int index, Machine machine) {
      List<Machine> next = new ArrayList<>(machines);
      if (index == next.size()) {
        next.add(machine);
      } else {
        next.set(index, machine);
      }
      return new State(List.copyOf(next), backup, restarts, receipts, answers);
    }
  }

  private final Flaw flaw;
  private final int maxRestarts;
  private final int restartingNodes;
  private final Set<State> seen = new HashSet<>();
  private final Deque<State> unexplored = new ArrayDeque<>();

  RestartModel(Flaw flaw, int maxRestarts, int restartingNodes) {
    this.restartingNodes = restartingNodes;
    this.flaw = flaw;
    this.maxRestarts = maxRestarts;
  }

  Result search() {
    List<Machine> first = List.of(Machine.first(0), Machine.first(1), Machine.first(2));
    reach(new State(first, first.get(0).disk(), 0, Tally.EMPTY, Tally.EMPTY));
    while (!unexplored.isEmpty()) {
      State state = unexplored.remove();
      if (state.receipts.isQuorum && state.answers.isQuorum) {
        return new Result(seen.size(), true);
      }
      if (state.restarts < maxRestarts) {
        restarts(state);
      }
      for (int index = 0; index < state.machines.size(); index++) {
        steps(state, index);
      }
    }
    return new Result(seen.size(), false);
  }

  private void reach(State state) {
    // Two processes that start at once can outbid each other for ever.
    boolean bounded = state.machines.stream().allMatch(one -> one.incarnation() <= maxRestarts + 2);
    State next = state.restarts < maxRestarts ? state : withoutPast(state);
    if (bounded && seen.add(next)) {
      unexplored.add(next);
    }
  }

  /** After the last restart, states that differ only in what a start would read are the same. */
  private static State withoutPast(State state) {
    List<Machine> machines = state.machines.stream().map(Machine::withoutPast).toList();
    return new State(
        machines, Machine.first(0).disk(), state.restarts, state.receipts, state.answers);
  }

  private void restarts(State state) {
    Machine own = state.machines.get(0);
    reach(new State(state.machines, own.disk(), state.restarts, state.receipts, state.answers));
    for (int node = 0; node < restartingNodes; node++) {
      Machine old = state.machines.get(node);
      for (Disk disk : node == 0 ? List.of(old.disk(), state.backup) : List.of(old.disk())) {
        restart(state, node, disk, old.mark());
        restart(state, node, disk, Mark.DELETED);
      }
    }
    if (state.machines.size() == 3) {
      restart(state.with(3, own), 0, state.backup, Mark.DELETED);
    } else {
      Machine left = state.machines.get(3);
      restart(state.with(3, own), 0, left.disk(), left.mark());
    }
  }

  private void restart(State state, int node, Disk disk, Mark mark) {
    int run = state.restarts + 1;
    Machine started = Machine.start(node, node == 0 ? run : 0, disk, mark, flaw);
    reach(
        new State(
            state.with(node, started).machines, state.backup, run, state.receipts, state.answers));
  }

  private void steps(State state, int index) {
    Machine self = state.machines.get(index);
    if (self.phase() == Phase.ENDED) {
      return;
    }
    reach(state.with(index, self.setMark()));
    if (self.phase() == Phase.VOTING) {
      serve(state, index);
    } else if (self.hasCopiedBoth() && !self.holdsBack()) {
      reach(state.with(index, self.vote()));
    }
    for (int other = 0; other < state.machines.size(); other++) {
      Machine peer = state.machines.get(other);
      if (peer.node() != self.node() && peer.phase() != Phase.ENDED) {
        exchange(state, index, other);
      }
    }
  }

  private void serve(State state, int index) {
    Machine self = state.machines.get(index);
    if (!self.disk().hasBundle()) {
      reach(state.with(index, self.store()));
      List<Machine> leased = state.with(index, self.lease()).machines;
      reach(
          new State(leased, state.backup, state.restarts, state.receipts, state.answers.add(self)));
    } else if (!self.holdsBack() && (self.isMarked() || flaw == Flaw.MARK_AFTER_RECEIPT)) {
      reach(
          new State(
              state.machines,
              state.backup,
              state.restarts,
              state.receipts.add(self),
              state.answers));
    }
  }

  private void exchange(State state, int index, int other) {
    Machine self = state.machines.get(index);
    Machine peer = state.machines.get(other);
    boolean claiming = !self.isEstablished() && !self.isRecordedAt(peer.node());
    int taken = peer.disk().known().get(self.node());
    if (claiming && taken >= self.incarnation()) {
      reach(state.with(index, self.claimAbove(taken)));
      return;
    }
    Machine told = peer.hear(self).setMark();
    Machine answered = told.phase() == Phase.ENDED ? self : self.hear(told);
    if (told.phase() != Phase.ENDED
        && answered.phase() == Phase.STARTING
        && answered.incarnation() == self.incarnation()) {
      answered =
          self.isEstablished() ? answered.copiedFrom(told) : answered.recordedAt(peer.node());
      // It waits out the lease cap from here, and so any read that has begun.
      if (!self.isEstablished() && answered.isEstablished() && !state.answers.equals(Tally.EMPTY)) {
        answered = answered.holdBack();
      }
    }
    reach(state.with(index, answered).with(other, told));
  }
}
