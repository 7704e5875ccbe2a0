package org.blindrelay.membership.steward;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.Build;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Maps;
import org.blindrelay.membership.TestLoop;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Note;
import org.junit.jupiter.api.Test;

/** A node that was restored or lacks its store, among others that answer as they are told to. */
class ProbationTest implements MembershipAgent.Host {
  private static final Condition SETTLED = Condition.newBuilder().setRelease(Build.VERSION).build();
  private static final Condition TOO_OLD = SETTLED.toBuilder().setRelease("0.5.0").build();
  private static final Condition RESTORED = SETTLED.toBuilder().setRestored(true).build();

  private final TestLoop loop = new TestLoop();
  private final Map<Integer, Condition> running = new HashMap<>();
  private final List<Integer> asked = new ArrayList<>();

  private boolean restored;
  private boolean confirmed;

  @Test
  void aRestoredNodeWaitsForAMajorityOfFiveVoters() {
    restored = true;
    List.of(3, 4, 5, 6).forEach(node -> running.put(node, SETTLED));
    running.put(1, RESTORED);
    running.put(2, TOO_OLD);
    start(Maps.ring(7, 7), 0);
    loop.run(10_000);
    assertThat(restored).isTrue();

    running.put(2, SETTLED);
    loop.run(1000);
    assertThat(restored).isFalse();
  }

  @Test
  void aNodeThatWaitsAsksAFewOthersAndTheVotersAndOneThatFindsItsStoreAsksNoMore() {
    restored = true;
    ClusterConfig clusterConfig = Maps.ring(200, 200);
    start(clusterConfig, 100);
    assertThat(asked)
        .containsAll(clusterConfig.voters())
        .hasSize(clusterConfig.voters().size() + 3);
    restored = false;
    asked.clear();
    loop.run(10_000);
    assertThat(asked).isEmpty();
  }

  @Test
  void oneOfThreeVotersIsNotEnoughAndNoOtherNodeCounts() {
    restored = true;
    running.put(1, SETTLED);
    running.put(3, SETTLED);
    start(Maps.ring(4, 4), 0);
    loop.run(10_000);
    assertThat(restored).isTrue();

    running.put(2, SETTLED);
    loop.run(1000);
    assertThat(restored).isFalse();
  }

  @Test
  void aNewGenerationEndsTheWaitOnlyIfItConfirmsThisRestore() {
    ClusterConfig first =
        new Generation(Maps.ring(7, 7), 6, Instant.parse("2026-01-01T00:00:00Z")).build();
    restored = true;

    running.put(6, SETTLED);
    start(first, 0);
    loop.run(10_000);
    assertThat(restored).isTrue();

    confirmed = true;
    loop.run(1000);
    assertThat(restored).isFalse();
  }

  private void start(ClusterConfig clusterConfig, int self) {
    Calls calls =
        (node, request, timeout, reply) -> {
          asked.add(node);
          Condition condition = running.get(node);
          Note.Builder note =
              condition == null ? Calls.failure("down") : Note.newBuilder().setCondition(condition);
          loop.after(10, () -> reply.accept(note.setVersion(1).build()));
        };
    ConfigStore configStore = new ConfigStore(clusterConfig, next -> {});
    Voter.Surroundings world =
        new Voter.Surroundings(loop, calls, null, configStore, new Random(1));
    new Probation(self, world, this, () -> {}).ask();
  }

  @Override
  public boolean isRestored() {
    return restored;
  }

  @Override
  public boolean isConfirmed() {
    return confirmed;
  }

  @Override
  public void vouchedFor(long version) {
    restored = false;
  }

  @Override
  public Condition.Builder condition(boolean withLag) {
    throw new AssertionError();
  }

  @Override
  public boolean isServing() {
    throw new AssertionError();
  }

  @Override
  public Keys makeKeys() {
    throw new AssertionError();
  }

  @Override
  public Keys makeUnusedKeys() {
    throw new AssertionError();
  }

  @Override
  public boolean trustDisk() {
    return false;
  }

  @Override
  public boolean begin() {
    return false;
  }
}
