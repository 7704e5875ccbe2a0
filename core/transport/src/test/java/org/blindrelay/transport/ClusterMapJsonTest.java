package org.blindrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.junit.jupiter.api.Test;

class ClusterMapJsonTest {
  private static final Random RANDOM = new Random(1);
  private static final Signer OPERATOR = Signer.generate(RANDOM);
  private static final PublicKey KEY = OPERATOR.publicKey();
  private static final ClusterMap MAP =
      new ClusterMap(
          KEY,
          7,
          Stream.of("a.example:7400", "192.0.2.1:1", "[2001:db8::1]:65535")
              .map(ClusterMapJsonTest::node)
              .toList(),
          List.of(new ClusterMap.Partition(7, List.of(2, 0, 1))),
          List.of());

  private static ClusterMap.Node node(String address) {
    return new ClusterMap.Node(address, "north", Signer.generate(RANDOM).publicKey(), Hash.ZERO);
  }

  @Test
  void aMapInTheMiddleOfAMoveSurvivesPrinting() {
    ClusterMap moving =
        MAP.edit()
            .putNode(3, node("d.example:1").endorsed(OPERATOR, 3, 1))
            .setState(0, ClusterMap.State.LOST)
            .startMove(0, 0, 3)
            .setSeeds(List.of("any.example:7400"))
            .build();
    assertThat(ClusterMapJson.parse(ClusterMapJson.print(moving))).isEqualTo(moving);
  }

  @Test
  void aMapSurvivesPrinting() {
    assertThat(ClusterMapJson.parse(ClusterMapJson.print(MAP))).isEqualTo(MAP);
  }

  @Test
  void membersThatAreUnknownOrNullArePassedOver() {
    String later = ClusterMapJson.print(MAP).replace("{", "{\"new\":[{}],\"to\":null,");
    assertThat(ClusterMapJson.parse(later)).isEqualTo(MAP);
  }

  @Test
  void anythingButAWholeMapIsRefusedWithAdvice() {
    String good = ClusterMapJson.print(MAP);
    for (String bad :
        List.of(
            "",
            "[]",
            "{}",
            "<html>",
            good + "x",
            good + "{}",
            good.replace("\"epoch\":7", "\"epoch\":7.5"),
            good.replace("[2,0,1]", "[2,0,3]"),
            good.replace("[2,0,1]", "[2,0,null]"),
            good.replace("\"epoch\":7,", ""),
            good.replace("tls_pin", "pin"),
            good.replace(":7400", ""),
            good.replace(KEY.toString(), "abc"))) {
      assertThatThrownBy(() -> ClusterMapJson.parse(bad))
          .isInstanceOf(FormatException.class)
          .hasMessageContaining("cluster.json");
    }
  }
}
