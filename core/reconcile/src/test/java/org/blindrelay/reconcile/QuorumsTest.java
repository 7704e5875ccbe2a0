package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.junit.jupiter.api.Test;

class QuorumsTest {
  private final Random random = new Random(1);
  private final ClusterMap founded =
      new ClusterMap(
          Signer.generate(random).publicKey(),
          Stream.generate(() -> Signer.generate(random).publicKey())
              .limit(4)
              .map(key -> new ClusterMap.Node("a:1", "", key, Hash.ZERO))
              .toList(),
          List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
  private final ClusterMap moving = founded.edit().startMove(0, 1, 3).build();

  private static boolean formQuorum(ClusterMap map, Vote... votes) {
    return !new Quorums(map, 0).find(List.of(votes), vote -> vote).isEmpty();
  }

  @Test
  void votesMustAgreeOnTheirTwoSignersAndMayDifferOnTheThird() {
    Vote fromA = new Vote(0, List.of(1L, 1L, 1L));
    assertThat(formQuorum(founded, fromA, new Vote(1, List.of(1L, 1L, 9L)))).isTrue();
    assertThat(formQuorum(founded, fromA, new Vote(1, List.of(2L, 1L, 1L)))).isFalse();
    assertThat(formQuorum(founded, fromA, new Vote(1, List.of(1L, 2L, 1L)))).isFalse();
    assertThat(formQuorum(founded, fromA, fromA)).isFalse();
  }

  @Test
  void duringAMoveAQuorumHasTwoOfTheOldReplicasAndTwoOfTheNew() {
    for (int subset = 0; subset < 16; subset++) {
      int bits = subset;
      Vote[] votes =
          IntStream.range(0, 4)
              .filter(slot -> (bits >> slot & 1) == 1)
              .mapToObj(slot -> new Vote(slot, Collections.nCopies(4, 1L)))
              .toArray(Vote[]::new);
      boolean enough = Integer.bitCount(bits & 0b0111) >= 2 && Integer.bitCount(bits & 0b1101) >= 2;
      assertThat(formQuorum(moving, votes)).as("slots %s", bits).isEqualTo(enough);
      assertThat(new Quorums(moving, 0).canForm(slot -> (bits >> slot & 1) == 1)).isEqualTo(enough);
    }
  }

  @Test
  void aNewcomerCopiesFromTheLeaverOnlyIfAStayerIsLost() {
    assertThat(new Quorums(moving, 0).peersOf(Quorums.NEWCOMER)).containsExactly(0, 2);
    ClusterMap lost = moving.edit().setState(0, ClusterMap.State.LOST).build();
    assertThat(new Quorums(lost, 0).peersOf(Quorums.NEWCOMER)).containsExactly(1, 2);
  }

  @Test
  void aLostNodeIsNobodysPeerAndItsVoteCountsForNothing() {
    ClusterMap lost = founded.edit().setState(2, ClusterMap.State.LOST).build();
    List<Long> same = List.of(1L, 1L, 1L);
    assertThat(new Quorums(lost, 0).peersOf(0)).containsExactly(1);
    assertThat(formQuorum(lost, new Vote(0, same), new Vote(2, same))).isFalse();
    assertThat(formQuorum(lost, new Vote(0, same), new Vote(1, same))).isTrue();
  }
}
