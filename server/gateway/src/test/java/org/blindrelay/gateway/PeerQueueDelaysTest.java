package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.wire.ShorterLine;
import org.junit.jupiter.api.Test;

class PeerQueueDelaysTest {
  private final PeerQueueDelays lines = new PeerQueueDelays();

  @Test
  void theShortestOfADevicesAlternativesIsOfferedIfTheGainIsWorthAHandshake() {
    lines.heard(1, 900, 0);
    lines.heard(2, 600, 0);
    lines.heard(3, 0, 0);

    assertThat(lines.shorter(List.of(0, 1, 2), 2000, 0))
        .isEqualTo(ShorterLine.newBuilder().setNode(2).setByMs(1400).build());
    assertThat(lines.shorter(List.of(0, 1, 2), 600 + PeerQueueDelays.MIN_GAIN_MILLIS, 0)).isNull();
  }

  @Test
  void theLongerTheWaitTheMoreAMoveMustGain() {
    lines.heard(1, 9000, 0);
    assertThat(lines.shorter(List.of(1), 10_000, 0)).isNull();
    assertThat(lines.shorter(List.of(1), 12_000, 0)).isNotNull();
  }

  @Test
  void aLineIsTakenToHaveStoodStillSinceItWasHeardOf() {
    lines.heard(1, 0, 0);
    assertThat(lines.shorter(List.of(1), 400, 400)).isNull();
  }

  @Test
  void onlyALineWithAClearlyOlderDeviceIsWaitedForAndOnlyWhileItIsHeardOf() {
    lines.heard(1, 0, 0);
    assertThat(lines.haveOlder(0, 2000)).isFalse();

    lines.heard(1, 9000, 0);
    assertThat(lines.haveOlder(9000, 0)).isFalse();
    assertThat(lines.haveOlder(9000, 2000)).isTrue();
    assertThat(lines.haveOlder(0, PeerQueueDelays.REMEMBERED_MILLIS)).isFalse();
  }

  @Test
  void aGatewayThatHasFallenSilentIsNotOffered() {
    lines.heard(1, 0, 0);
    assertThat(lines.shorter(List.of(1, 2), 2000, PeerQueueDelays.FRESH_MILLIS)).isNull();
  }
}
