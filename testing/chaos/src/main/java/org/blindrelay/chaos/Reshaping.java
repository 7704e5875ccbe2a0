package org.blindrelay.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Ordered;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Administration;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;
import org.blindrelay.wire.control.Order;

/**
 * Plays the operator. It orders a change just before a burst of faults, so that they strike its
 * moves and the voters that steer them, and does not wait for it. One node at a time is leaving.
 */
final class Reshaping {
  /** Short enough for a long fault to set it off too. */
  private static final int REPLACE_AFTER_SECONDS = 6;

  /** The order of the split, which must set off no moves. */
  private static final int LONG_REPLACE_AFTER_SECONDS = 3600;

  /** Long enough for voters to give up a sitting that has no leader, and to convene another. */
  private static final Duration SPLIT = Duration.ofSeconds(20);

  private static final int FEWEST_NODES = 4;
  private static final int MAX_EXTRA_NODES = 2;

  enum Change {
    ADD,
    REMOVE,
    REPLACE,
    ROTATE,
    /** A node dies with its disk, and is left to be replaced by the cluster. */
    DIE,
    /** The same, but it is declared lost at once. */
    LOSE
  }

  private final LocalCluster cluster;
  private final Operator operator;
  private final Administration admin;
  private final Faults faults;
  private final RecordFile record;
  private final Random random;
  private final Consumer<String> progress;
  private final int mostNodes;
  private final List<Change> pack = new ArrayList<>();

  /** The deaths, each to be recorded as a fault that lasts until the end. */
  private final List<Fault> deaths = new ArrayList<>();

  private int leaving = -1;
  private boolean dead;

  Reshaping(
      LocalCluster cluster,
      Operator operator,
      Faults faults,
      RecordFile record,
      Random random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.operator = operator;
    this.admin = new Administration(operator, line -> {}, Audit.RECOVERY_LIMIT);
    this.faults = faults;
    this.record = record;
    this.random = random;
    this.progress = progress;
    this.mostNodes = faults.nodes().size() + MAX_EXTRA_NODES;
    admin.order(Order.newBuilder().setReplaceAfterSeconds(REPLACE_AFTER_SECONDS));
  }

  /** Call it with no fault active, and every node caught up. */
  void step() {
    attempt(
        () -> {
          if (hasLeft()) {
            change(deal());
          }
        });
  }

  /** Declares the dead node lost if the status asks for that, as an operator would. */
  void unblock() {
    if (dead) {
      ClusterStatus status = operator.status();
      boolean asked =
          status.troubles().stream()
              .anyMatch(trouble -> trouble.command().equals("lost --node " + leaving));
      boolean stuck =
          status.voters().contains(leaving) && 2 * status.votersReady() < status.voters().size();
      if ((asked || stuck) && !status.node(leaving).standing().isGone()) {
        progress.accept("declaring node " + leaving + " lost, since others wait for it");
        attempt(() -> admin.lose(List.of(leaving), true));
      }
    }
  }

  /** Sees the last change through, and then splits the voters. */
  void finish() {
    attempt(() -> Waiting.until(Audit.RECOVERY_LIMIT, this::hasLeft));
    attempt(this::splitVoters);
    for (Fault death : deaths) {
      record.add(new Fault(record.now(), death.since(), death.kind(), death.nodes(), true));
    }
  }

  /**
   * Gives an order while no majority of the voters can meet, and all still hear the operator. Drawn
   * faults are too short for that: a minority that decides alone takes longer to try.
   */
  private void splitVoters() {
    admin.order(Order.newBuilder().setReplaceAfterSeconds(0));
    List<Integer> voters = operator.clusterConfig().voters();
    List<Integer> cutOff = voters.subList(0, voters.size() / 2 + 1);
    progress.accept("splitting the voters " + voters);
    cutOff.forEach(cluster::isolate);
    long since = record.now();
    CompletableFuture<Void> decided = Waiting.inBackground(() -> attempt(this::giveOrder));
    Waiting.until(SPLIT, decided::isDone);
    record.add(new Fault(record.now(), since, "split", cutOff, false));
    cutOff.forEach(cluster::rejoin);
    decided.join();
  }

  private void giveOrder() {
    long since = record.now();
    operator.order(Order.newBuilder().setReplaceAfterSeconds(LONG_REPLACE_AFTER_SECONDS));
    record.add(new Ordered(record.now(), since, operator.clusterConfig().voters()));
  }

  /** Retires the node that is leaving, if it is empty by now. */
  private boolean hasLeft() {
    unblock();
    if (leaving >= 0) {
      if (operator.status().node(leaving).copies() > 0
          || operator.clusterConfig().loads()[leaving] > 0) {
        return false;
      }
      faults.forget(leaving);
      admin.retire(List.of(leaving));
      if (!Waiting.until(Duration.ofSeconds(30), () -> !cluster.isRunning(leaving))) {
        record.add(new Failed(record.now(), "node " + leaving, "it was removed, and did not stop"));
      }
      progress.accept("node " + leaving + " has left");
      cluster.refresh();
      faults.setRepairing(false);
      leaving = -1;
      dead = false;
    }
    return true;
  }

  private void change(Change change) {
    long since = record.now();
    int node = change == Change.ADD ? -1 : replicaOfSomeSpace();
    switch (change) {
      case ADD -> node = add(List.of());
      case REPLACE -> add(List.of(node));
      case REMOVE -> admin.drain(List.of(node));
      case ROTATE -> {
        admin.rotate(node);
        cluster.refresh();
        faults.admit(node); // An older backup would not know its new key.
      }
      case DIE, LOSE -> {
        faults.forget(node);
        faults.setRepairing(true);
        cluster.wipe(node);
        dead = true;
      }
    }
    leaving = change == Change.ADD || change == Change.ROTATE ? -1 : node;
    String name = change.name().toLowerCase(Locale.ROOT);
    progress.accept("change: " + name + " [" + node + "]");
    if (dead) {
      deaths.add(new Fault(record.now(), record.now(), name, List.of(node), true));
    } else {
      record.add(new Fault(record.now(), since, name, List.of(node), false));
    }
    if (change == Change.LOSE) {
      admin.lose(List.of(node), false);
    }
  }

  private int add(List<Integer> replaced) {
    int node = admin.add(cluster.spareHosts(1), replaced).get(0);
    cluster.refresh();
    faults.admit(node);
    return node;
  }

  private int replicaOfSomeSpace() {
    List<Founded> spaces = record.events(Founded.class);
    Hash space = Hash.fromHex(spaces.get(random.nextInt(spaces.size())).id());
    operator.status();
    return operator.clusterConfig().map().partitionOf(space).replicas().get(random.nextInt(3));
  }

  /** Deals from a shuffled pack, but keeps the number of nodes within bounds. */
  private Change deal() {
    if (pack.isEmpty()) {
      Collections.addAll(pack, Change.values());
      Collections.shuffle(pack, random);
    }
    Change next = pack.get(pack.size() - 1);
    boolean shrinks = next == Change.REMOVE || next == Change.DIE || next == Change.LOSE;
    if (shrinks && faults.nodes().size() < FEWEST_NODES) {
      return Change.ADD;
    }
    pack.remove(pack.size() - 1);
    return next == Change.ADD && faults.nodes().size() >= mostNodes ? Change.REMOVE : next;
  }

  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (BlindrelayException e) {
      record.add(new Failed(record.now(), "the operator", String.valueOf(e.getMessage())));
    }
  }
}
