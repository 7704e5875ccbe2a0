package org.blindrelay.membership.steward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.membership.Maps;
import org.blindrelay.membership.TestLoop;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.wire.control.Note;
import org.junit.jupiter.api.Test;

class WatchTest {
  @Test
  void aLargeClusterIsSurveyedInWavesAndEachNodeOnce() {
    TestLoop loop = new TestLoop();
    int[] asked = new int[200];
    Note sound = Note.newBuilder().setCondition(Watch.describe(List.of())).build();
    Calls calls =
        (node, request, timeout, reply) -> {
          asked[node]++;
          loop.after(10, () -> reply.accept(node == 150 ? Calls.failure("down").build() : sound));
        };
    Watch watch = new Watch(loop, calls, new ConfigStore(Maps.ring(200, 8), next -> {}), () -> {});

    watch.survey();
    watch.survey();
    assertThat(asked).contains(0);

    loop.run(100);
    assertThat(asked).containsOnly(1);
    assertThat(watch.isIdle()).isTrue();
    assertThat(watch.failureDetector().silent()).containsExactly(150);
  }
}
