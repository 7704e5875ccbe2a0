package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.reconcile.Vouching.Vote;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private final Incarnations b = new Incarnations(1, 200, null);
  private final Incarnations c = new Incarnations(2, 300, null);

  /** One request from a starting process, and its reply. */
  private static void exchange(Incarnations starting, Incarnations peer, int peerSlot) {
    peer.merge(starting.known());
    starting.merge(peer.known());
    if (!starting.isEstablished()) {
      starting.answered(peerSlot, peer.known());
    }
  }

  private Incarnations start(long process) {
    Incarnations a = new Incarnations(0, process, null);
    for (int round = 0; round < 2; round++) {
      exchange(a, b, 1);
      exchange(a, c, 2);
    }
    return a;
  }

  @Test
  void aWipedReplicaTakesANumberAboveWhatItsPeersKnow() {
    assertThat(start(1).own()).isEqualTo(1);
    Incarnations wiped = start(2);
    assertThat(wiped.isEstablished()).isTrue();
    assertThat(wiped.own()).isEqualTo(2);
  }

  @Test
  void onePeerIsNotEnoughHoweverOftenItAnswers() {
    Incarnations a = new Incarnations(0, 1, null);
    for (int round = 0; round < 5; round++) {
      exchange(a, b, 1);
    }
    assertThat(a.isEstablished()).isFalse();
    assertThat(a.awaits(2)).isTrue();
  }

  @Test
  void twoProcessesNeverHoldOneNumber() {
    Incarnations first = new Incarnations(0, 1, null);
    Incarnations second = new Incarnations(0, 2, null);
    for (Incarnations process : List.of(first, second)) {
      exchange(process, b, 1);
      exchange(process, c, 2);
    }
    assertThat(first.own()).isEqualTo(second.own());
    exchange(first, b, 1);
    exchange(second, c, 2);
    exchange(first, c, 2);
    assertThat(first.isEstablished()).isFalse();
    assertThat(first.own()).isEqualTo(2);
  }

  @Test
  void aProcessThatOutlivesItsReplacementStopsWhenItHearsOfIt() {
    Incarnations old = start(1);
    start(2);
    assertThat(old.isSuperseded()).isFalse();
    old.merge(b.known());
    assertThat(old.isSuperseded()).isTrue();
  }

  @Test
  void votesMustAgreeOnTheirTwoSignersAndMayDifferOnTheThird() {
    Vote fromA = new Vote(0, List.of(1L, 1L, 1L));
    assertThat(fromA.formsQuorumWith(new Vote(1, List.of(1L, 1L, 9L)))).isTrue();
    assertThat(fromA.formsQuorumWith(new Vote(1, List.of(2L, 1L, 1L)))).isFalse();
    assertThat(fromA.formsQuorumWith(new Vote(1, List.of(1L, 2L, 1L)))).isFalse();
    assertThat(fromA.formsQuorumWith(fromA)).isFalse();
  }
}
