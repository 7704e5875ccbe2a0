package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.ManualLoop;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Long> sentAt = new ArrayList<>();
  private final Heartbeats heartbeats =
      new Heartbeats(loop, true, pulse -> sentAt.add(loop.nowMillis()), () -> {});

  @Test
  void aLinkThatIsIdleFromItsFirstFrameGetsPulsesToo() {
    heartbeats.enter(Heartbeats.State.IDLE);
    loop.advance(3000);
    assertThat(sentAt).containsExactly(1000L, 2000L, 3000L);
  }

  @Test
  void aDeviceMayAskForRarerPulsesOrForQuickOnesAheadOfALongFrame() {
    heartbeats.ask(30_000);
    heartbeats.enter(Heartbeats.State.IDLE);
    loop.advance(29_500);
    assertThat(sentAt).isEmpty();

    heartbeats.ask(200);
    heartbeats.enter(Heartbeats.State.IDLE);
    loop.advance(450);
    assertThat(sentAt).containsExactly(29_700L, 29_900L);
  }

  @Test
  void pulsesInALongLineGrowRareOnlyForADeviceThatWaitsForThem() {
    List<Integer> promisedToEarlier = new ArrayList<>();
    new Heartbeats(loop, false, pulse -> promisedToEarlier.add(pulse.getNextMs()), () -> {})
        .enter(Heartbeats.State.IN_LINE);
    heartbeats.enter(Heartbeats.State.IN_LINE);
    loop.advance(90_000);
    assertThat(promisedToEarlier).hasSizeGreaterThan(90).allMatch(gap -> gap <= 1000);
    assertThat(sentAt).hasSizeBetween(30, 40);
  }

  @Test
  void onlyALinkThatWasIdleGetsAnEarlyPulseWhenItsSyncIsSlow() {
    heartbeats.enter(Heartbeats.State.SYNCING);
    loop.advance(150);
    heartbeats.enter(Heartbeats.State.IDLE);
    heartbeats.enter(Heartbeats.State.SYNCING);
    loop.advance(150);
    assertThat(sentAt).containsExactly(100L, 165L, 265L);
  }
}
