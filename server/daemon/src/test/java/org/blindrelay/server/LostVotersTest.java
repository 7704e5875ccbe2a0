package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.blindrelay.format.MapEdit;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real nodes that must go on with too few of their voters. */
@Tag("slow")
class LostVotersTest extends WithRestorableCluster {
  @Test
  void aVoterResumesFromTheMiddleOfASittingOnlyWithItsWholeLog() {
    await(dir, now -> now.votersReady() == 3);
    cluster.kill(2);
    try (Operator operator = new Operator(dir)) {
      operator.order(Order.newBuilder().setReplaceAfterSeconds(700));
      cluster.kill(1);
      cluster.start(1);
      operator.order(Order.newBuilder().setReplaceAfterSeconds(800));
      cluster.kill(0);
      cluster.kill(1);
      Disk.deleteTree(node(1).consensus().resolve("ratis"));
      cluster.start(1);
      await(dir, now -> now.node(1).answers() && now.votersReady() == 0);
    }
  }

  @Test
  void aFencedNodeTakesTheSeatOfAStoppedVoterWhichCanStillComeBack() {
    await(dir, now -> now.votersReady() == 3);
    stopAndFenceTheThird();
    cluster.loseMark(1);
    cluster.start(0);
    cluster.start(2);
    await(
        dir,
        now ->
            now.troubles().stream().anyMatch(each -> each.command().equals("vouch --stopped 1")));

    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      assertThatThrownBy(() -> admin.vouch(List.of())).hasMessageContaining("--stopped 1");
      admin.vouch(List.of(1));
    }

    cluster.start(1);
    await(dir, now -> now.serving() == 3 && now.votersReady() == 3);
  }

  @Test
  void anEmptiedVoterReturnsByAVouchThoughTheOtherRestartedMeanwhile() {

    stopAndFenceTheThird();
    cluster.start(0);
    cluster.start(1);
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      await(dir, now -> now.node(0).answers() && now.node(1).answers());
      admin.vouch(List.of());
      admin.order(Order.newBuilder().setReplaceAfterSeconds(700));
      await(dir, now -> now.node(2).fenced());
      cluster.kill(0);
      cluster.loseMark(0);
      Disk.deleteTree(node(0).data());
      cluster.kill(1);
      cluster.start(1);
      cluster.start(0);
      await(dir, now -> now.troubles().stream().anyMatch(each -> each.command().equals("vouch")));

      admin.vouch(List.of());
    }

    await(dir, now -> now.serving() == 2);
  }

  private void stopAndFenceTheThird() {
    cluster.down();
    MapEdit edit = cluster.map().edit();
    for (int partition = 0; partition < cluster.map().partitions().size(); partition++) {
      edit.fence(partition, 2);
    }
    ClusterConfig fenced = new ClusterConfig(edit.build(), List.of(0, 1), 2, 0, List.of());
    FOUNDERS.forEach(number -> CharterFile.write(node(number).path(), fenced));
  }

  @Test
  void allVotersCanBeDeclaredLost() {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.add(cluster.spareHosts(1), List.of());
      cluster.refresh();
      admin.drain(List.of(3));
      cluster.start(3);
      awaitWhole(3);
      cluster.stop(3);
      FOUNDERS.forEach(cluster::kill);
      assertThatThrownBy(() -> admin.lose(FOUNDERS, true)).hasMessageContaining("must run");
      cluster.start(3);
      await(dir, now -> now.node(3).answers());

      admin.lose(FOUNDERS, true);
    }
    await(dir, now -> FOUNDERS.stream().allMatch(node -> now.node(node).standing().isGone()));
  }

  @Test
  void aVouchIsAwaitedForAsLongAsItLasts() {
    cluster.down();
    for (int number : List.of(0, 1)) {
      cluster.loseMark(number);
      cluster.start(number);
    }
    await(dir, now -> now.node(0).answers() && now.node(1).answers());
    AtomicBoolean frozen = new AtomicBoolean();
    Consumer<String> freezeOnce =
        line -> {
          if (!frozen.getAndSet(true)) {
            cluster.pause(1);
            CompletableFuture.delayedExecutor(20, TimeUnit.SECONDS)
                .execute(() -> cluster.resume(1));
          }
        };
    try (Operator operator = new Operator(dir)) {
      assertThat(new Administration(operator, freezeOnce, PATIENCE).vouch(List.of()))
          .containsExactly(0, 1);
    }
  }
}
