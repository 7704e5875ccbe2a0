package org.blindrelay.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.chaos.Faults.Active;
import org.blindrelay.chaos.Faults.Kind;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.server.Administration;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.server.Operator;

/**
 * One node stays dead for long enough to be fenced. A second then reboots on an old disk, and must
 * serve again with no help. Last, all lose power, and must serve once the operator has vouched.
 */
final class Outage {
  private final Faults faults;
  private final Operator operator;
  private final Consumer<String> progress;

  Outage(Faults faults, Operator operator, Consumer<String> progress) {
    this.faults = faults;
    this.operator = operator;
    this.progress = progress;
  }

  /** Returns with no fault active. */
  void run(Random random) {
    List<Integer> nodes = new ArrayList<>(faults.nodes());
    Collections.shuffle(nodes, random);
    int dead = nodes.remove(0);
    // The first backups restart all voters, and those can decide no fence until they have met.
    if (!await(ClusterStatus::votersCanRestart)) {
      faults.noticeNoRecovery();
      return;
    }
    progress.accept("outage: node " + dead + " dies");
    Active death = faults.cutPower(Kind.KILL, List.of(dead));
    boolean served = rebootBeside(dead, nodes.get(0)) && cutPowerAndVouch(nodes);
    faults.lift(death);
    if (!served || !Waiting.until(Audit.RECOVERY_LIMIT, faults::allCaughtUp)) {
      faults.noticeNoRecovery();
    }
  }

  private boolean rebootBeside(int dead, int node) {
    if (!await(status -> status.node(dead).fenced() && status.votersCanRestart())) {
      return false;
    }
    progress.accept("outage: node " + node + " reboots on an old disk");
    faults.lift(faults.cutPower(Kind.ROLL_BACK, List.of(node)));
    return await(status -> status.votersCanRestart() && faults.hasCaughtUp(node));
  }

  private boolean cutPowerAndVouch(List<Integer> nodes) {
    progress.accept("outage: nodes " + nodes + " lose power");
    faults.lift(faults.cutPower(Kind.KILL, nodes));
    if (!await(status -> nodes.stream().allMatch(node -> status.node(node).answers()))) {
      return false;
    }
    new Administration(operator, line -> {}, Audit.RECOVERY_LIMIT).vouch(List.of());
    return await(
        status ->
            nodes.stream()
                .allMatch(
                    node ->
                        status.node(node).state() == State.SERVING && faults.hasCaughtUp(node)));
  }

  private boolean await(Predicate<ClusterStatus> condition) {
    return Waiting.until(Audit.RECOVERY_LIMIT, () -> condition.test(operator.status()));
  }
}
