package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.Build;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes that vote everywhere, of which node 2 has just been restarted. */
class ClusterStatusTest {
  @TempDir Path dir;

  @Test
  void anyOneOfThreeReadyNodesMayStop() {
    ClusterStatus status = status(condition -> condition);

    assertThat(status.nodes()).allMatch(Member::mayStop);
    assertThat(status.isSettled()).isTrue();
  }

  @Test
  void noOtherNodeMayStopWhileOneStillFetchesWhatItMissed() {
    ClusterStatus status = status(condition -> condition.setUnready(true));

    assertThat(status.nodes()).map(Member::mayStop).containsExactly(false, false, true);
    assertThat(status.node(2).state()).isEqualTo(LocalCluster.State.CATCHING_UP);
    assertThat(status.isSettled()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0.4.0", "0.5.0"})
  void aNodeThatIsTooOldIsNoReplicaAndIsToBeUpgraded(String release) {
    ClusterStatus status = status(condition -> condition.setRelease(release));

    assertThat(status.node(2).state()).isEqualTo(LocalCluster.State.INCOMPATIBLE);
    assertThat(status.votersReady()).isEqualTo(2);
    assertThat(status.nodes()).map(Member::mayStop).containsExactly(false, false, true);
    assertThat(status.troubles())
        .map(Trouble::remedy)
        .singleElement(STRING)
        .contains("upgrade node 2");
  }

  @Test
  void oneOfTheLastReleaseIsLikeAnyOther() {
    assertThat(status(condition -> condition.setRelease(Build.OLDEST_PEER)).isSettled()).isTrue();
  }

  @Test
  void theClusterIsNotSettledUntilARestartedVoterHasRejoined() {
    assertThat(status(condition -> condition.setSeat(Condition.Seat.RETURNING)).isSettled())
        .isFalse();
  }

  @Test
  void aSeatAmongTheFormerVotersIsNoneAmongTheNew() {
    assertThat(status(2, condition -> condition).votersReady()).isZero();
  }

  @Test
  void aNodeThatAdmitsNoDeviceIsNotServing() {
    ClusterStatus status = status(condition -> condition.setAdmitsNoDevice(true));

    assertThat(status.node(2).state()).isEqualTo(LocalCluster.State.CATCHING_UP);
    assertThat(status.isSettled()).isFalse();
  }

  @Test
  void aNodeWhoseBucketsFailIsNamed() {
    assertThat(status(condition -> condition.setBucketsFailing(true)).nodes())
        .map(Member::bucketsFailing)
        .containsExactly(false, false, true);
  }

  private ClusterStatus status(UnaryOperator<Condition.Builder> restarted) {
    return status(1, restarted);
  }

  private ClusterStatus status(long votersSince, UnaryOperator<Condition.Builder> restarted) {
    List<Host> hosts =
        Stream.of(1, 2, 3)
            .map(port -> "127.0.0.1:" + port)
            .map(at -> new Host(at, at, ""))
            .toList();
    ClusterLayout.create(dir, hosts, LocalClusterTest.ORGANIZATION);
    ClusterConfig founding = CharterFile.read(dir);
    ClusterConfig clusterConfig =
        votersSince == 1
            ? founding
            : new ClusterConfig(
                founding.map().edit().build(), List.of(0, 2), votersSince, 0, List.of());
    List<PartitionReport> voting =
        IntStream.range(0, clusterConfig.map().partitions().size())
            .mapToObj(
                number -> new PartitionReport(number, 1, PartitionReport.Phase.VOTING, List.of()))
            .toList();
    Calls calls =
        (node, request, timeout, reply) -> {
          Condition.Builder sound = Watch.describe(voting).setSeat(Condition.Seat.READY);
          reply.accept(
              Note.newBuilder()
                  .setVersion(1)
                  .setCondition(node == 2 ? restarted.apply(sound) : sound)
                  .build());
        };
    Loops loops = new Loops(failure -> {});
    Watch watch =
        new Watch(loops.add("survey"), calls, new ConfigStore(clusterConfig, next -> {}), () -> {});
    watch.survey();
    loops.stop();
    return ClusterStatus.of(dir, 1, clusterConfig, watch);
  }
}
