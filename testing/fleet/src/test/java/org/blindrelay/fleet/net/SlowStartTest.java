package org.blindrelay.fleet.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.fleet.net.SlowStart.FIRST_WINDOW_BYTES;

import org.junit.jupiter.api.Test;

class SlowStartTest {
  private static final long ROUND_TRIP = 600_000_000;

  private final SlowStart sender = new SlowStart(ROUND_TRIP);
  private long now = -7 * ROUND_TRIP;

  @Test
  void theWindowDoublesEachRoundTrip() {
    for (int round = 0; round < 8; round++) {
      assertThat(fillWindow()).isEqualTo((long) FIRST_WINDOW_BYTES << round);
    }
  }

  @Test
  void aTrickleDoesNotOpenIt() {
    for (int round = 0; round < 100; round++) {
      assertThat(sender.room(now)).isEqualTo(FIRST_WINDOW_BYTES);
      sender.sent(1_000, now);
      now += ROUND_TRIP;
    }
  }

  @Test
  void eachTimeoutInSilenceHalvesIt() {
    for (int round = 0; round < 5; round++) {
      fillWindow();
    }
    now += 1_100_000_000;
    assertThat(sender.room(now)).isEqualTo(8L * FIRST_WINDOW_BYTES);
    now += 1000 * ROUND_TRIP;
    assertThat(sender.room(now)).isEqualTo(FIRST_WINDOW_BYTES);
  }

  private long fillWindow() {
    long room = sender.room(now);
    sender.sent((int) room, now);
    assertThat(sender.room(now + ROUND_TRIP - 1)).isZero();
    now = sender.nextAcknowledgement();
    return room;
  }
}
