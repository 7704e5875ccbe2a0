package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.LocalCluster.State;
import org.junit.jupiter.api.Test;

class ClusterStatusTextTest {
  @Test
  void nobodyIsToldToGiveUpALeaverThatWaitsForItsBuckets() {
    assertThat(ofALeaver(1, true))
        .contains("a bucket fails", "Keep the node")
        .doesNotContain("lost");
    assertThat(ofALeaver(1, false)).contains("its buckets", "the only copy", "what is at risk");
  }

  @Test
  void norOneThatHasHandedOverItsCopies() {
    assertThat(ofALeaver(0, true))
        .contains("a bucket fails", "Keep the node")
        .doesNotContain("lost");
    assertThat(ofALeaver(0, false)).contains("the only copy", "what is at risk");
  }

  @Test
  void twoVotersThatWaitForADeadNodeAreToldOfTheVouch() {
    assertThat(ofThree(0, State.DOWN)).contains("wait for node 2", "'cluster vouch'");
    assertThat(ofThree(2, State.DOWN)).doesNotContain("vouch");
  }

  private static String ofThree(int votersReady, State third) {
    List<Member> nodes =
        List.of(member(0, State.SERVING), member(1, State.SERVING), member(2, third));
    ClusterStatus status =
        new ClusterStatus(
            2, nodes, 1, List.of(0, 1), votersReady, 0, List.of(), 0, 0, 0, 0, List.of());
    return String.join("\n", ClusterStatusText.lines(status, Path.of("c")));
  }

  private static Member member(int node, State state) {
    return new Member(
        node,
        "127.0.0.1:1",
        "",
        state,
        "",
        ClusterMap.State.ACTIVE,
        false,
        false,
        0,
        1,
        1,
        1,
        false,
        false,
        true,
        0,
        0,
        0);
  }

  private static String ofALeaver(int copies, boolean bucketsFailing) {
    Member leaver =
        new Member(
            0,
            "127.0.0.1:1",
            "",
            State.SERVING,
            "",
            ClusterMap.State.DRAINING,
            false,
            false,
            0,
            0,
            0,
            copies,
            copies == 0,
            bucketsFailing,
            true,
            0,
            0,
            0);
    ClusterStatus status =
        new ClusterStatus(
            1, List.of(leaver), 1, List.of(0), 1, 0, List.of(), 0, 0, 0, 0, List.of());
    return String.join("\n", ClusterStatusText.lines(status, Path.of("c")));
  }
}
