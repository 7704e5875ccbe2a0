package org.blindrelay.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;

/**
 * A round in which a restored device reads spaces from each of their replicas. An upload that broke
 * off before the restore may have reached only one, which a quorum need not include. A replica that
 * fails or is silent does not stop the sync. Its spaces are left for the next.
 */
final class EveryReplica {
  private static final int SILENCE_MILLIS = 10_000;

  private final Round round;
  private final ClusterIntake intake;
  private final Runnable done;
  private final Deque<Hash> waiting = new ArrayDeque<>();
  private final Map<Hash, Reading> running = new HashMap<>();
  private final Set<Integer> givenUp = new HashSet<>();
  private long heardAt;

  private record Reading(int node, Pull pull) {}

  EveryReplica(Round round, ClusterIntake intake, Runnable done) {
    this.round = round;
    this.intake = intake;
    this.done = done;
  }

  void start(List<Hash> spaces) {
    waiting.addAll(spaces);
    intake.shareWindow(Math.min(spaces.size(), Download.MAX_SPACES_FETCHING));
    round.onUnreachable(this::giveUpOn);
    round.after(SILENCE_MILLIS, this::watchForSilence);
    readMore();
  }

  private void readMore() {
    while (running.size() < Download.MAX_SPACES_FETCHING && !waiting.isEmpty()) {
      read(waiting.remove(), 0);
    }
    if (running.isEmpty()) {
      done.run();
    }
  }

  private void read(Hash space, int slot) {
    List<Integer> replicas = round.replicas(space);
    if (intake.isOutdated() || replicas.stream().anyMatch(givenUp::contains)) {
      return;
    }
    if (slot == replicas.size()) {
      round.host.readEveryReplica(space);
      return;
    }
    int node = replicas.get(slot);
    Set<Listing.Status> said = EnumSet.noneOf(Listing.Status.class);
    Consumer<Frame> note =
        reply -> {
          heardAt = round.nowMillis();
          said.add(reply.getListing().getStatus());
        };
    Pull pull =
        new Pull(
            intake,
            new Pull.Target(space, round.quorums(space).node(slot).key(), null),
            (request, replies) -> round.calls.ask(request.setNode(node), note.andThen(replies)),
            ended -> round.soon(() -> pulled(space, slot, ended, said)));
    running.put(space, new Reading(node, pull));
    heardAt = round.nowMillis();
    pull.start();
  }

  private void pulled(Hash space, int slot, Pull pull, Set<Listing.Status> said) {
    running.remove(space);
    // A replica that has no grant of this device's has taken none of its changes.
    if (pull.outcome() == Pull.Outcome.COMPLETE || said.contains(Listing.Status.NO_GRANT)) {
      read(space, slot + 1);
    }
    readMore();
  }

  private void giveUpOn(int node) {
    givenUp.add(node);
    running.values().stream()
        .filter(each -> each.node == node)
        .forEach(each -> each.pull.fail("it does not answer"));
  }

  private void watchForSilence() {
    long left = heardAt + SILENCE_MILLIS + 2 * round.roundTripMillis - round.nowMillis();
    if (left <= 0) {
      running.values().stream()
          .filter(each -> each.pull.outcome() == null)
          .forEach(each -> giveUpOn(each.node));
    }
    round.after(left > 0 ? left : SILENCE_MILLIS, this::watchForSilence);
  }
}
