package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.State;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.wire.control.Condition.Hindrance;
import org.blindrelay.wire.control.Order;
import org.blindrelay.wire.control.Usage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller, orders and explanations, on nodes that do at once what the map says. */
class ControllerTest {
  private static final long LONG_MILLIS = 1000 * ClusterConfig.DEFAULT_REPLACE_AFTER_SECONDS;

  private Controller controller = new Controller();
  private final FailureDetector failureDetector = new FailureDetector();
  private final Set<Integer> silent = new HashSet<>();
  private final Set<Integer> copying = new HashSet<>();
  private final Set<Integer> settling = new HashSet<>();
  private final Set<Integer> lacking = new HashSet<>();
  private ClusterConfig clusterConfig = Maps.ring(6, 120);
  private long now;

  @Test
  void aNewNodeGetsItsShareInBoundedBatches() {
    copying.add(6);
    order(add(6));
    settle();
    assertThat(moving()).isEqualTo(Controller.MAX_MOVES_TO_NODE);

    copying.clear();
    settle();
    assertThat(moving()).isZero();
    assertThat(clusterConfig.loads()).containsOnly(51, 52);
  }

  @Test
  void noVoterUndoesTheEndThatAnotherVotersPlanReached() {
    for (int partitions = 60; partitions < 80; partitions++) {
      clusterConfig = Maps.ring(3, partitions);
      order(add(3));
      List<Controller> voters = new ArrayList<>();
      for (ClusterConfig next = clusterConfig; next != null; ) {
        clusterConfig = next;
        IntStream.range(0, 4).forEach(this::survey);
        Controller restarted = new Controller();
        voters.add(restarted);
        next = restarted.next(clusterConfig, failureDetector, now);
      }

      assertThat(clusterConfig.loads()[3]).isGreaterThan(40);
      assertThat(voters).noneMatch(voter -> voter.hasWork(clusterConfig));
    }
  }

  @Test
  void aMoveIsCalledOffWhenItsNewcomerFallsSilent() {
    copying.add(6);
    order(add(6));
    settle();
    silent.add(6);
    pass(Controller.ABORT_AFTER_MILLIS);
    assertThat(clusterConfig.loads()[6]).isZero();
  }

  @Test
  void aMoveWhoseCopyIsMadeOutlastsASilentStayerButNotForLong() {
    settling.add(6);
    order(add(6));
    settle();
    List<ClusterMap.Partition> begun = clusterConfig.map().partitions();
    silent.add(3);
    assertThat(stayers()).contains(3);
    pass(Controller.ABORT_AFTER_MILLIS + 4000);
    assertThat(clusterConfig.map().partitions()).isEqualTo(begun);

    ClusterConfig waiting = clusterConfig;
    pass(4000);
    assertThat(stayers()).doesNotContain(3);

    clusterConfig = waiting;
    settling.clear();
    survey(6);
    settle();
    assertThat(clusterConfig.map().partitions())
        .anyMatch(p -> p.move() == null && p.replicas().containsAll(List.of(3, 6)));
  }

  @Test
  void aVoterThatLeavesKeepsItsSeatWhileItIsAReplica() {
    clusterConfig = Maps.ring(3, 12);
    copying.add(3);
    order(add(3).addDrain(2));
    settle();
    assertThat(moving()).isPositive();
    assertThat(clusterConfig.voters()).containsExactly(0, 1, 2);

    copying.clear();
    settle();
    assertThat(clusterConfig.voters()).containsExactly(0, 1, 3);
  }

  @Test
  void inAClusterOfFourAnyTwoOldReplicasCanCallAMoveOff() {
    for (int leaver = 0; leaver < 4; leaver++) {
      clusterConfig = Maps.ring(4, 64);
      for (Order.Builder order :
          List.of(Order.newBuilder().addDrain(leaver), Order.newBuilder().addResume(leaver))) {
        order(order);
        settle(
            () ->
                assertThat(clusterConfig.map().partitions())
                    .filteredOn(p -> p.move() != null)
                    .allMatch(p -> p.replicas().containsAll(clusterConfig.voters())));
        assertThat(clusterConfig.loads()[leaver]).isEqualTo(48 * order.getResumeCount());
      }
    }
  }

  @Test
  void seatsComeToRestThoughEachNewVoterPlansAfresh() {
    Random random = new Random(1);
    for (int run = 0; run < 60; run++) {
      int nodes = 4 + random.nextInt(3);
      clusterConfig = Maps.ring(nodes, 8 + random.nextInt(60)).nextWithVoters(List.of(0, 1, 2));
      int node = random.nextInt(nodes);
      for (Order.Builder order :
          List.of(Order.newBuilder().addDrain(node), Order.newBuilder().addResume(node))) {
        order(order);
        settle(() -> controller = new Controller());
        assertThat(controller.hasWork(clusterConfig)).isFalse();
      }
    }
  }

  @Test
  void aDeadOrFullLeaverGetsNoSeatAndHoldsUpNoMove() {
    for (boolean dead : List.of(false, true)) {
      clusterConfig = Maps.ring(4, 64);
      failureDetector.setHindrance(3, Hindrance.DISK_FULL);
      silent.addAll(dead ? List.of(3) : List.of());
      order(Order.newBuilder().addDrain(3));
      settle(() -> assertThat(clusterConfig.voters()).containsExactly(0, 1, 2));
      assertThat(clusterConfig.loads()[3]).isZero();
    }
  }

  @Test
  void givingUpANodeThatRestoredReplicasWaitForIsARiskThoughItIsNoReplica() {
    order(Order.newBuilder().addDrain(2));
    settle();
    silent.add(2);
    settle();
    assertThat(new Endangered(clusterConfig.map(), failureDetector, List.of(2)).reasons())
        .isEmpty();

    for (int node : List.of(0, 1, 3, 4, 5)) {
      failureDetector.heard(
          node,
          IntStream.range(0, 120)
              .mapToObj(
                  p -> new PartitionReport(p, clusterConfig.version(), Phase.COPYING, List.of(2)))
              .toList());
    }

    assertThat(new Endangered(clusterConfig.map(), failureDetector, List.of(2)).reasons())
        .hasSize(1);
    assertThat(Trouble.find(clusterConfig, failureDetector))
        .isNotEmpty()
        .allMatch(trouble -> trouble.remedy().contains("--accept-data-loss"));
  }

  @Test
  void aSilentNodeIsNotRetiredWhileRestoredReplicasWaitForIt() {
    order(Order.newBuilder().addDrain(2));
    settle();
    silent.add(2);
    pass(Controller.ABORT_AFTER_MILLIS);
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    for (int node : List.of(0, 1, 3, 4, 5)) {
      failureDetector.heard(
          node,
          IntStream.range(0, 120)
              .mapToObj(
                  p -> new PartitionReport(p, clusterConfig.version(), Phase.COPYING, List.of(2)))
              .toList());
    }

    assertThat(controller.next(clusterConfig, failureDetector, now)).isNull();

    settle();
    assertThat(clusterConfig.map().isGone(2)).isTrue();
  }

  @Test
  void anOrderToRemoveANodeThatHasJustLeftIsDone() {
    Order.Builder remove =
        Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire());
    order(remove);
    settle();
    assertThat(AdminCommands.apply(clusterConfig, remove.build(), failureDetector))
        .isSameAs(clusterConfig);
    refuses(Order.newBuilder().addDrain(2), "has left for good");
  }

  @Test
  void aNodeWhoseDiskHangsIsRetiredThoughItCannotDropItsCopies() {
    order(Order.newBuilder().addDrain(2));
    settle();
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    failureDetector.heard(2, List.of(new PartitionReport(0, 1, Phase.VOTING, List.of())));
    assertThat(controller.next(clusterConfig, failureDetector, now)).isNull();

    failureDetector.setHindrance(2, Hindrance.STUCK);

    assertThat(controller.next(clusterConfig, failureDetector, now))
        .matches(next -> next.map().isGone(2));
  }

  @Test
  void aSilentOrStuckLeaverStaysWhileAReplicaLacksSomething() {
    order(Order.newBuilder().addDrain(2));
    settle();
    lacking.add(3);
    silent.add(2);
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    pass(LONG_MILLIS);
    assertThat(clusterConfig.map().isGone(2)).isFalse();
    assertThat(new Endangered(clusterConfig.map(), failureDetector, List.of(2)).reasons())
        .hasSize(1);

    failureDetector.heard(2, List.of(new PartitionReport(0, 1, Phase.LEAVING, List.of())));
    failureDetector.setHindrance(2, Hindrance.STUCK);
    assertThat(controller.next(clusterConfig, failureDetector, now)).isNull();

    lacking.clear();
    settle();
    pass(Controller.ABORT_AFTER_MILLIS);
    assertThat(clusterConfig.map().isGone(2)).isTrue();
  }

  @Test
  void aLeaverThatAnswersWithNoCopiesStaysTooSinceItMayHaveStartedWithoutItsDisk() {
    order(Order.newBuilder().addDrain(2));
    settle();
    lacking.add(3);
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    pass(LONG_MILLIS);
    assertThat(failureDetector.answers(2)).isTrue();
    assertThat(failureDetector.holds(2)).isZero();
    assertThat(clusterConfig.map().isGone(2)).isFalse();

    lacking.clear();
    settle();
    assertThat(clusterConfig.map().isGone(2)).isTrue();
  }

  @Test
  void oneReplicasWordIsTooLittleToRetireASilentLeaver() {
    clusterConfig = Maps.ring(4, 12);
    order(Order.newBuilder().addDrain(2));
    settle();
    silent.addAll(List.of(2, 3));
    copying.add(1);
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    pass(Controller.ABORT_AFTER_MILLIS);
    assertThat(clusterConfig.map().isGone(2)).isFalse();

    copying.clear();
    settle();
    assertThat(clusterConfig.map().isGone(2)).isTrue();
  }

  @Test
  void losingAReplicaIsARiskWhileAnotherLacksSomething() {
    silent.add(2);
    settle();
    assertThat(new Endangered(clusterConfig.map(), failureDetector, List.of(2)).reasons())
        .isEmpty();

    lacking.add(3);
    settle();
    assertThat(new Endangered(clusterConfig.map(), failureDetector, List.of(2)).reasons())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"VOTING, false, lost", "VOTING, true, vouch", "UNVOUCHED, false, vouch"})
  void aFencedReplicaBesideADeadOneNeedsNoLossIfAVouchWouldDo(
      Phase third, boolean votersRebooted, String command) {
    settle();
    List<Integer> replicas = clusterConfig.map().partitions().get(0).replicas();
    failureDetector.missed(replicas.get(0), 0);
    failureDetector.heard(
        replicas.get(1), List.of(new PartitionReport(0, 1, Phase.FENCED, List.of())));
    failureDetector.heard(replicas.get(2), List.of(new PartitionReport(0, 1, third, List.of())));
    clusterConfig.voters().forEach(voter -> failureDetector.setReturning(voter, votersRebooted));

    assertThat(Trouble.find(clusterConfig, failureDetector))
        .filteredOn(trouble -> trouble.partitions().contains(0))
        .singleElement()
        .matches(trouble -> trouble.command().startsWith(command));
  }

  @Test
  void aVoteFromBeforeAGenerationIsNoVoteInIt() {
    settle();

    clusterConfig = new Generation(clusterConfig, 0, Instant.parse("2027-01-01T00:00:00Z")).build();

    assertThat(Trouble.find(clusterConfig, failureDetector))
        .isNotEmpty()
        .allMatch(Trouble::waiting);
    IntStream.range(0, 6).forEach(this::survey);
    assertThat(Trouble.find(clusterConfig, failureDetector)).isEmpty();
  }

  @Test
  void noMoveNeedsAFullNodeToAckWhileTheOtherTwoReplicasCan() {
    copying.add(6);
    order(add(6));
    settle();
    assertThat(stayers()).contains(3);

    failureDetector.setHindrance(3, Hindrance.DISK_FULL);
    settle();
    assertThat(stayers()).isNotEmpty().doesNotContain(3);
    assertThat(Trouble.find(clusterConfig, failureDetector))
        .anyMatch(t -> t.reason().contains("full at node 3"));

    copying.clear();
    failureDetector.setHindrance(3, Hindrance.UNHINDERED);
    settle();
    assertThat(clusterConfig.loads()).containsOnly(51, 52);
  }

  private List<Integer> stayers() {
    return clusterConfig.map().partitions().stream()
        .filter(p -> p.move() != null)
        .flatMap(p -> p.replicas().stream().filter(node -> node != p.move().from()))
        .toList();
  }

  @Test
  void aDeadNodesPartitionsGoToNodesThatHaveRoom() {
    failureDetector.setHindrance(4, Hindrance.DISK_FULL);
    silent.add(2);
    pass(LONG_MILLIS);

    assertThat(clusterConfig.loads()[2]).isZero();
    assertThat(clusterConfig.loads()[4]).isEqualTo(60);
  }

  @Test
  void aNodeThatIsToDepartIsRetiredWithNoFurtherOrder() {
    order(Order.newBuilder().addDrain(2).addDepart(new ClusterConfig.Departure(2, null).toWire()));
    clusterConfig = ClusterConfig.of(clusterConfig.whole());
    settle();
    assertThat(clusterConfig.map().nodes().get(2).state()).isEqualTo(State.RETIRED);
    assertThat(clusterConfig.departures()).isEmpty();
  }

  @Test
  void aReplacedNodeStaysUntilItsSuccessorHasCome() {
    silent.add(6);
    order(add(6).addDrain(2).addDepart(new ClusterConfig.Departure(2, 6).toWire()));
    pass(LONG_MILLIS);
    assertThat(clusterConfig.map().nodes().get(2).state()).isEqualTo(State.DRAINING);

    silent.clear();
    settle();
    assertThat(clusterConfig.map().nodes().get(2).state()).isEqualTo(State.RETIRED);
  }

  @Test
  void theCommandForTwoDeadVotersOfThreeNamesBoth() {
    clusterConfig = Maps.ring(3, 12);
    silent.addAll(List.of(1, 2));
    settle();
    assertThat(Trouble.find(clusterConfig, failureDetector))
        .extracting(Trouble::command)
        .containsExactly("lost --node 1,2");
  }

  @Test
  void aReportFromAnEarlierAttemptFinishesNoMove() {
    copying.add(6);
    order(add(6));
    settle();
    failureDetector.heard(
        6,
        IntStream.range(0, 120)
            .mapToObj(
                p -> new PartitionReport(p, clusterConfig.version() - 1, Phase.VOTING, List.of()))
            .toList());
    assertThat(controller.next(clusterConfig, failureDetector, now)).isNull();
  }

  @Test
  void aSilentNodeLosesItsPartitionsAndItsVoteOnlyAfterTheSetTimeAndMayReturn() {
    silent.add(2);
    pass(LONG_MILLIS - 1);
    assertThat(clusterConfig.loads()[2]).isEqualTo(60);

    pass(1);
    assertThat(clusterConfig.loads()).containsExactly(72, 72, 0, 72, 72, 72);
    assertThat(clusterConfig.voters()).containsExactly(0, 1, 3, 4, 5);
    assertThat(Trouble.find(clusterConfig, failureDetector)).isEmpty();

    silent.clear();
    settle();
    assertThat(clusterConfig.loads()).containsOnly(60);
  }

  @Test
  void aNodeDrainedByOrderStaysEmptyWhenItAnswers() {
    silent.add(2);
    pass(LONG_MILLIS);
    order(Order.newBuilder().addDrain(2));
    silent.clear();
    settle();
    assertThat(clusterConfig.loads()[2]).isZero();
  }

  @Test
  void aDiskThatFillsIsRelievedOnceAndSmallChangesThenMoveNothing() {
    measure(10);
    pass(LONG_MILLIS);
    assertThat(clusterConfig.version()).isOne();

    measure(400);
    pass(LONG_MILLIS);
    assertThat(clusterConfig.loads()[0]).isLessThan(50);
    assertThat(ClusterConfig.of(clusterConfig.whole())).isEqualTo(clusterConfig);
    assertThat(new Controller().hasWork(clusterConfig)).isFalse();

    ClusterConfig relieved = clusterConfig;
    measure(410);
    pass(LONG_MILLIS);
    assertThat(clusterConfig).isSameAs(relieved);
  }

  private void measure(long firstPartitionBytes) {
    Usage.Builder usage = Usage.newBuilder().setCapacityBytes(2000);
    IntStream.range(0, 120)
        .forEach(p -> usage.putPartitionBytes(p, p == 0 ? firstPartitionBytes : 10));
    IntStream.range(0, 6).forEach(node -> failureDetector.setUsage(node, usage.build()));
  }

  @Test
  void anOutageMovesNothing() {
    clusterConfig = Maps.ring(12, 120);
    silent.addAll(List.of(5, 8, 11));
    pass(2 * LONG_MILLIS);
    assertThat(clusterConfig.map().partitions()).allMatch(partition -> partition.epoch() == 1);
    assertThat(clusterConfig.map().nodes()).allMatch(node -> node.changed() == 1);
    assertThat(Trouble.find(clusterConfig, failureDetector))
        .allMatch(t -> t.remedy().contains("not happen by itself"));
  }

  @Test
  void aSilentNodeIsFencedUntilItHasCaughtUp() {
    silent.add(4);
    pass(Controller.FENCE_AFTER_MILLIS - 1);
    assertThat(clusterConfig.version()).isOne();
    pass(1);
    assertThat(clusterConfig.map().fences().fenced()).hasSize(60);
    assertThat(ClusterConfig.of(clusterConfig.whole())).isEqualTo(clusterConfig);

    silent.clear();
    copying.add(4);
    settle();
    assertThat(clusterConfig.map().fences().fenced()).hasSize(60);
    copying.clear();
    settle();
    assertThat(clusterConfig.map().fences().isEmpty()).isTrue();
  }

  @Test
  void silentVotersGiveUpTheirSeatsOnceNoOtherCouldRestart() {
    silent.add(0);
    pass(Controller.FENCE_AFTER_MILLIS);
    assertThat(clusterConfig.voters()).containsExactly(0, 1, 2, 3, 4);
    silent.add(4);
    survey(4);
    pass(Controller.FENCE_AFTER_MILLIS);
    assertThat(clusterConfig.voters()).containsExactly(1, 2, 3);

    clusterConfig = Maps.ring(3, 12);
    settle();
    assertThat(clusterConfig.voters()).containsExactly(1, 2);
    silent.clear();
    settle();
    assertThat(clusterConfig.voters()).containsExactly(0, 1, 2);
  }

  @Test
  void aPartitionWithOneCaughtUpReplicaWaitsAndNamesTheCommand() {
    silent.add(2);
    copying.add(3);
    pass(LONG_MILLIS);

    Trouble first = Trouble.find(clusterConfig, failureDetector).get(0);
    assertThat(first.waiting()).isTrue();
    assertThat(first.reason()).contains("no answer from node 2", "node 3 cannot catch up");
    assertThat(first.command()).isEqualTo("lost --node 2");
    assertThat(first.partitions())
        .hasSize(40)
        .allMatch(p -> clusterConfig.map().partitions().get(p).epoch() == 1);
    assertThat(clusterConfig.map().nodes().get(2).state()).isNotEqualTo(State.LOST);
  }

  @Test
  void anOrderThatIsRepeatedChangesNothing() {
    Order.Builder order = add(6).addDrain(0).setReplaceAfterSeconds(60);
    order(order);
    assertThat(AdminCommands.apply(clusterConfig, order.build(), failureDetector))
        .isSameAs(clusterConfig);
  }

  @Test
  void ordersThatWouldHarmTheClusterAreRefused() {
    settle();
    refuses(Order.newBuilder().addAllDrain(List.of(0, 1, 2, 3)), "three zones");
    refuses(Order.newBuilder().addRetire(5), "still holds partitions");
    refuses(Order.newBuilder().addLose(5), "still answers");
    refuses(Order.newBuilder().addDrain(-1), "there is no node -1");
    refuses(Order.newBuilder().setReplaceAfterSeconds(-1), "a year at most");
    refuses(put(6, Maps.node(6, "").endorsed(Maps.signer(0), 6, 1)), "not endorsed");
    refuses(put(5, Maps.node(7, "").endorsed(Maps.OPERATOR, 5, 1)), "changed meanwhile");
    ClusterMap.Node fresh = Maps.node(6, "");
    ClusterMap.Node twin = new ClusterMap.Node("host-0:7400", "", fresh.key(), fresh.tlsPin());
    refuses(put(6, twin.endorsed(Maps.OPERATOR, 6, 1)), "two nodes would have the address");
  }

  private void refuses(Order.Builder order, String why) {
    assertThatThrownBy(() -> order(order)).hasMessageContaining(why);
  }

  private static Order.Builder add(int node) {
    return put(node, Maps.node(node, "").endorsed(Maps.OPERATOR, node, 1));
  }

  private static Order.Builder put(int node, ClusterMap.Node entry) {
    return Order.newBuilder().addPut(AdminCommands.entry(node, entry));
  }

  private void order(Order.Builder order) {
    clusterConfig = AdminCommands.apply(clusterConfig, order.build(), failureDetector);
  }

  private long moving() {
    return clusterConfig.map().partitions().stream().filter(p -> p.move() != null).count();
  }

  private void pass(long millis) {
    settle();
    now += millis;
    settle();
  }

  private void settle() {
    settle(() -> {});
  }

  private void settle(Runnable afterEachDecision) {
    for (ClusterConfig next = clusterConfig;
        next != null;
        next = controller.next(clusterConfig, failureDetector, now)) {
      clusterConfig = next;
      assertThat(clusterConfig.version()).isLessThan(200);
      afterEachDecision.run();
      IntStream.range(0, clusterConfig.map().nodes().size()).forEach(this::survey);
    }
  }

  private void survey(int node) {
    List<PartitionReport> reports = new ArrayList<>();
    Phase phase = copying.contains(node) ? Phase.COPYING : Phase.VOTING;
    phase = settling.contains(node) ? Phase.SETTLING : phase;
    for (int p = 0; p < clusterConfig.map().partitions().size(); p++) {
      ClusterMap.Partition partition = clusterConfig.map().partitions().get(p);
      if (partition.members().contains(node)) {
        reports.add(
            new PartitionReport(p, partition.epoch(), phase, List.of(), lacking.contains(node)));
      }
    }
    if (silent.contains(node)) {
      failureDetector.missed(node, now);
    } else {
      failureDetector.heard(node, reports);
    }
  }
}
