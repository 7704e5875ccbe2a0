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
  private static final PublicKey KEY = Signer.generate(new Random(1)).publicKey();
  private static final ClusterMap MAP =
      new ClusterMap(
          KEY,
          Stream.of("a.example:7400", "192.0.2.1:1", "[2001:db8::1]:65535")
              .map(address -> new ClusterMap.Node(address, "north", KEY, Hash.ZERO))
              .toList(),
          List.of(new ClusterMap.Partition(7, List.of(2, 0, 1))));

  @Test
  void aMapSurvivesPrinting() {
    assertThat(ClusterMapJson.parse(ClusterMapJson.print(MAP))).isEqualTo(MAP);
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
