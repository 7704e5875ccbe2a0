package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.wire.Revocations;
import org.blindrelay.wire.Revocations.Doubt;
import org.junit.jupiter.api.Test;

/** On whose word a restored node may trust its list of revocations. */
class RevocationLeaseTest {
  private static final Revocations RESTORED =
      Revocations.newBuilder().setDoubt(Doubt.RESTORED).build();
  private static final Revocations KEPT = Revocations.newBuilder().setDoubt(Doubt.KEPT).build();
  private static final Revocations FRESH = Revocations.newBuilder().setFresh(true).build();

  /** What a node with no lease says, and all that one of 0.2.0 ever does. */
  private static final Revocations SURE = Revocations.getDefaultInstance();

  private final Random random = new Random(1);
  private final ClusterMap founded =
      new ClusterMap(
          Signer.generate(random).publicKey(),
          Stream.generate(() -> Signer.generate(random).publicKey())
              .limit(4)
              .map(key -> new ClusterMap.Node("a:1", "", key, Hash.ZERO))
              .toList(),
          List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));

  @Test
  void oneSurvivorIsEnoughOnlyIfItSaysThatItHasMissedNothing() {
    assertThat(suffice(founded, RESTORED, RESTORED, SURE)).isFalse();
    assertThat(suffice(founded, RESTORED, RESTORED, FRESH)).isTrue();
    assertThat(suffice(founded, RESTORED, KEPT, SURE)).isTrue();
  }

  @Test
  void theLeaverAndTheNewcomerOfAMoveAreNotEnough() {
    ClusterMap moving = founded.edit().startMove(0, 2, 3).build();
    assertThat(suffice(moving, RESTORED, RESTORED, SURE, SURE)).isFalse();
    assertThat(suffice(moving, KEPT, SURE, RESTORED, RESTORED)).isTrue();
  }

  private static boolean suffice(ClusterMap map, Revocations... words) {
    Map<Integer, Revocations> byNode =
        IntStream.range(0, words.length).boxed().collect(Collectors.toMap(n -> n, n -> words[n]));
    return RevocationLease.haveEveryAck(map, new Quorums(map, 0), byNode);
  }
}
