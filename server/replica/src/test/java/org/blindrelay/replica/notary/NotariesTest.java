package org.blindrelay.replica.notary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NotariesTest {
  /** A letter for each node's zone, or a dash for none. Nodes 0 to 2 hold the one partition. */
  static ClusterMap map(String zones) {
    Random random = new Random(1);
    List<ClusterMap.Node> nodes =
        Stream.of(zones.split(""))
            .map(zone -> zone.replace("-", ""))
            .map(
                zone ->
                    new ClusterMap.Node(
                        "n:1", zone, Signer.generate(random).publicKey(), Hash.ZERO))
            .toList();
    return new ClusterMap(
        Signer.generate(random).publicKey(),
        nodes,
        List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ---          | -1 | []
          ----         | -1 | [1, 2, 3]
          ----         |  1 | [2, 3]
          -----        |  1 | [2, 3, 4]
          ---------    |  2 | [1, 3, 4, 5, 6]
          abcd         | -1 | [1, 2, 3]
          abcb         | -1 | []
          abcabc       | -1 | [3, 3, 1, 2, 4, 5]
          abcabc       |  3 | [1, 2, 4, 5]
          abcabcabc    | -1 | [3, 6, 1, 2, 4]
          abcabcabcabc | -1 | [3, 6, 9, 1, 2]
          """)
  void theNearestComeFirst(String zones, int silent, String chosen) {
    Notaries present = new Notaries(List.of(1, 2), null);
    assertThat(present.choose(map(zones), 0, any -> true, node -> node != silent))
        .hasToString(chosen);
  }

  @ParameterizedTest
  @CsvSource({"----,0", "-----,4", "abcde,0", "abca,0", "abcab,5", "cabab,0"})
  void whereAllHoldDataTheyCostNoFarRoundTripAndOutliveAnyTwoDeaths(String zones, int size) {
    ClusterMap few = map(zones);
    ClusterMap full =
        new ClusterMap(
            few.cluster(),
            few.nodes(),
            List.of(
                few.partitions().get(0),
                new ClusterMap.Partition(1, List.of(2, 3, zones.length() > 4 ? 4 : 1))));
    List<Integer> chosen = Notaries.NONE.choose(full, 0, any -> true, any -> true);

    assertThat(chosen).hasSize(size);
    for (int dead = 0; dead < 25; dead++) {
      List<Integer> two = List.of(dead / 5, dead % 5);
      assertThat(new Notaries(chosen, null).areEnoughToNote(n -> !two.contains(n))).isTrue();
    }
  }

  @Test
  void aFirstSetDoesNotWaitForADeadNode() {
    assertThat(Notaries.NONE.choose(map("-----"), 0, any -> true, node -> node != 3))
        .containsExactly(1, 2, 4);
    assertThat(Notaries.NONE.choose(map("-----"), 0, any -> true, node -> node == 3)).isNull();
  }

  @Test
  void aNodeThatIsBeingReplacedDoesNotMakeThreeNodesFour() {
    assertThat(Notaries.NONE.choose(map("----"), 0, node -> node != 1, any -> true)).isEmpty();
  }

  @Test
  void oneOfThreeIsNeverEnough() {
    Notaries notaries = new Notaries(List.of(1, 2, 3), null);
    assertThat(notaries.noted(node -> node == 1 ? 7 : 0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"01", "012", "0012", "0123", "01234", "001234"})
  void anyThatProveAStoreIncludeOneOfAnyThatNoted(String members) {
    Notaries notaries = new Notaries(members.chars().map(c -> c - '0').boxed().toList(), null);
    for (int noting = 0; noting < 32; noting++) {
      int bits = noting;
      boolean noted = notaries.noted(node -> bits >> node & 1) == 1;
      assertThat(notaries.areProvedBy(node -> (bits >> node & 1) == 0)).isEqualTo(!noted);
    }
  }
}
