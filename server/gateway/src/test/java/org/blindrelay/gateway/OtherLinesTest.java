package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OtherLinesTest {
  private final OtherLines lines = new OtherLines();

  @Test
  void aCrowdLastsWhileTwoLinesAreLong() {
    for (int node = 1; node < 12; node++) {
      lines.heard(node, node < 3 ? 90_000 : 0, false, 0);
    }
    assertThat(lines.secondLongestWaitMillis(0)).isEqualTo(90_000);
    lines.heard(1, 0, false, 0);
    assertThat(lines.secondLongestWaitMillis(0)).isZero();
  }

  @Test
  void aNodeLagsOnlyWhileMostGatewaysSaySo() {
    lines.heard(1, 0, true, 0);
    lines.heard(2, 0, false, 0);
    assertThat(lines.mostFindLag(0)).isFalse();
    lines.heard(3, 0, true, 0);
    assertThat(lines.mostFindLag(0)).isTrue();
    assertThat(lines.mostFindLag(OtherLines.FRESH_MILLIS)).isFalse();
    lines.heard(1, 0, false, 1);
    assertThat(lines.mostFindLag(1)).isFalse();
  }
}
