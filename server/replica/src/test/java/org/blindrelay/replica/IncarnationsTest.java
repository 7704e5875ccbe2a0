package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.ClusterMap.Partition;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private static final Partition FOUNDED = new Partition(1, List.of(0, 1, 2));

  private final Incarnations b = replica(1, 200);
  private final Incarnations c = replica(2, 300);

  private static Incarnations replica(int slot, long process) {
    return new Incarnations(FOUNDED, slot, List.of((slot + 1) % 3, (slot + 2) % 3), process, null);
  }

  /** One request from a starting process, and its reply. */
  private static void exchange(Incarnations starting, Incarnations peer, int peerSlot) {
    peer.merge(starting.known());
    starting.merge(peer.known());
    if (!starting.isEstablished()) {
      starting.answered(peerSlot, peer.known());
    }
  }

  private Incarnations start(long process) {
    Incarnations a = replica(0, process);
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
    Incarnations a = replica(0, 1);
    for (int round = 0; round < 5; round++) {
      exchange(a, b, 1);
    }
    assertThat(a.isEstablished()).isFalse();
    assertThat(a.awaits(2)).isTrue();
  }

  @Test
  void twoProcessesNeverHoldOneNumber() {
    Incarnations first = replica(0, 1);
    Incarnations second = replica(0, 2);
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
  void aNewcomerOutranksWhoeverHadItsSlotEvenIfNobodyRemembersThem() {
    Incarnations leaver = start(1);
    for (int process = 2; process < 10; process++) {
      leaver = start(process);
    }
    Partition joint = new Partition(2, FOUNDED.replicas(), new Move(0, 7));
    Incarnations newcomer = new Incarnations(joint, 3, List.of(), 99, null);
    assertThat(newcomer.own()).isGreaterThan(leaver.own());
  }

  @Test
  void aNewcomersNumberFollowsItToItsSlotButIsForgottenIfTheMoveIsCalledOff() {
    Partition joint = new Partition(2, FOUNDED.replicas(), new Move(0, 7));
    Incarnations newcomer = new Incarnations(joint, 3, List.of(), 99, null);
    b.reseat(joint, 1);
    b.merge(newcomer.known());

    Partition finished = new Partition(3, joint.next());
    assertThat(new Incarnations(finished, 1, List.of(0, 2), 5, b.encode()).known())
        .hasSize(3)
        .first()
        .isEqualTo(newcomer.known().get(3));
    b.reseat(new Partition(4, FOUNDED.replicas(), new Move(0, 8)), 1);
    assertThat(Incarnations.numbers(b.known())).containsExactly(0L, 0L, 0L, 0L);
  }
}
