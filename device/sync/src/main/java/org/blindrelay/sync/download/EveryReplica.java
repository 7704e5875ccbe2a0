package org.blindrelay.sync.download;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;

/**
 * A round in which a restored device reads spaces from each of their replicas. An upload that broke
 * off before the restore may have reached only one, which a quorum need not include. A replica that
 * fails or is silent does not stop the sync. Its spaces are left for the next. A space's replicas
 * are asked together, since a brief link may have only one round trip left.
 */
public final class EveryReplica {
  private static final int SILENCE_MILLIS = 10_000;

  private final Round round;
  private final ClusterIntake intake;
  private final Runnable done;
  private final Deque<Hash> waiting = new ArrayDeque<>();
  private final Map<Hash, List<Reading>> running = new HashMap<>();
  private final Set<Integer> givenUp = new HashSet<>();
  private long heardAt;

  private record Reading(int node, Pull pull, Set<Listing.Status> said) {
    boolean hasEnded() {
      return pull.outcome() != null;
    }

    /** A replica that has no grant of this device's has taken none of its changes. */
    boolean hasSufficed() {
      return pull.outcome() == Pull.Outcome.COMPLETE || said.contains(Listing.Status.NO_GRANT);
    }
  }

  public EveryReplica(Round round, ClusterIntake intake, Runnable done) {
    this.round = round;
    this.intake = intake;
    this.done = done;
  }

  public void start(List<Hash> spaces) {
    waiting.addAll(spaces);
    int pulls = spaces.stream().mapToInt(space -> round.replicas(space).size()).sum();
    intake.shareWindow(Math.min(pulls, Download.MAX_SPACES_FETCHING));
    round.onUnreachable(this::giveUpOn);
    round.after(SILENCE_MILLIS, this::watchForSilence);
    readMore();
  }

  private void readMore() {
    while (readings().count() < Download.MAX_SPACES_FETCHING && !waiting.isEmpty()) {
      read(waiting.remove());
    }
    if (running.isEmpty()) {
      done.run();
    }
  }

  private void read(Hash space) {
    List<Integer> replicas = round.replicas(space);
    if (intake.isOutdated() || replicas.stream().anyMatch(givenUp::contains)) {
      return;
    }
    List<Reading> all = new ArrayList<>();
    for (int slot = 0; slot < replicas.size(); slot++) {
      all.add(reading(space, slot, replicas.get(slot)));
    }
    running.put(space, all);
    heardAt = round.nowMillis();
    all.forEach(each -> each.pull.start());
  }

  private Reading reading(Hash space, int slot, int node) {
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
            ended -> round.soon(() -> pulled(space)));
    return new Reading(node, pull, said);
  }

  private void pulled(Hash space) {
    List<Reading> all = running.get(space);
    if (all == null) {
      return;
    }
    if (all.stream().anyMatch(each -> each.hasEnded() && !each.hasSufficed())) {
      all.forEach(each -> each.pull.fail("another replica has failed"));
    }
    if (!all.stream().allMatch(Reading::hasEnded)) {
      return;
    }
    running.remove(space);
    if (!intake.isOutdated() && all.stream().allMatch(Reading::hasSufficed)) {
      round.host.readEveryReplica(space);
    }
    readMore();
  }

  private Stream<Reading> readings() {
    return running.values().stream().flatMap(List::stream);
  }

  private void giveUpOn(int node) {
    givenUp.add(node);
    readings()
        .filter(each -> each.node == node)
        .forEach(each -> each.pull.fail("it does not answer"));
  }

  private void watchForSilence() {
    long left = heardAt + SILENCE_MILLIS + 2 * round.roundTripMillis - round.nowMillis();
    if (left <= 0) {
      readings().filter(each -> !each.hasEnded()).forEach(each -> giveUpOn(each.node));
    }
    round.after(left > 0 ? left : SILENCE_MILLIS, this::watchForSilence);
  }
}
