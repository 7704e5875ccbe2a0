package org.blindrelay.membership.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.MapEdit;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Maps;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 have the one partition, and node 3 has none. */
class DependentsTest {
  private final ClusterConfig founded = Maps.ring(4, 1);
  private final FailureDetector heard = new FailureDetector();
  private ClusterMap map = founded.map();

  @Test
  void aReplicaWaitsForBothOthersThoughTheyNeedNotVote() {
    answers(1, false, Phase.VOTING);
    assertThat(Dependents.of(0, map, heard)).containsExactly(0);
    answers(2, true, Phase.COPYING);
    assertThat(Dependents.of(0, map, heard)).containsExactly(0);
    answers(2, false, Phase.COPYING);
    assertThat(Dependents.of(0, map, heard)).isEmpty();
    answers(2, true, Phase.VOTING);
    assertThat(Dependents.of(0, map, heard)).isEmpty();
  }

  @Test
  void itWaitsForOneThatIsFencedUntilTheThirdIsInSyncAndNotForOneThatIsLost() {
    MapEdit fenced = map.edit();
    fenced.fence(0, 2);
    answers(1, false, Phase.COPYING);
    assertThat(Dependents.of(0, fenced.build(), heard)).containsExactly(0);
    answers(1, false, Phase.VOTING);
    assertThat(Dependents.of(0, fenced.build(), heard)).containsExactly(0);
    heard.heard(1, List.of(new PartitionReport(0, 1, Phase.VOTING, List.of(), false, true, null)));
    assertThat(Dependents.of(0, fenced.build(), heard)).isEmpty();
    assertThat(Dependents.of(2, fenced.build(), heard)).containsExactly(0);
    MapEdit lost = map.edit();
    lost.setState(2, ClusterMap.State.LOST);
    assertThat(Dependents.of(0, lost.build(), heard)).isEmpty();
  }

  @Test
  void afterARestoreAnOutsiderWaitsUntilEveryQuorumHasReadIt() {
    assertThat(Dependents.of(3, map, heard)).isEmpty();
    answers(0, true, Phase.VOTING);
    answers(1, true, Phase.VOTING);
    map = new Generation(founded, 0, Instant.parse("2026-01-01T00:00:00Z")).build().map();
    assertThat(Dependents.of(3, map, heard)).as("by votes from before").containsExactly(0);
    answers(0, true, Phase.VOTING);
    assertThat(Dependents.of(3, map, heard)).containsExactly(0);
    answers(1, true, Phase.VOTING);
    assertThat(Dependents.of(3, map, heard)).isEmpty();
  }

  private void answers(int node, boolean blank, Phase phase) {
    heard.heard(node, List.of(new PartitionReport(0, map.version(), phase, List.of())));
    heard.setBlank(node, blank);
  }
}
