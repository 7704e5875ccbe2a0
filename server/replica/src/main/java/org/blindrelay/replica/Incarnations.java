package org.blindrelay.replica;

import static org.blindrelay.format.ClusterMap.REPLICAS;
import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.wire.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * The highest incarnation that one replica knows in each of the partition's slots, and its own
 * claim to one.
 *
 * <p>Every frame between replicas carries them all, merged by maximum; the first process to be
 * recorded under a number keeps it. A starting process hears from all its peers, claims a number
 * above all it has heard of, and is <em>established</em> once they have all echoed the claim. The
 * caller makes each change durable before it replies.
 *
 * <p>A newcomer's first number follows from the epoch. So a slot's numbers rise through all its
 * occupants, and a process from a node's earlier time in the partition never passes for the present
 * one, although everyone has forgotten it.
 */
final class Incarnations {
  /** Room for this many starts between two versions of the map. */
  private static final int NUMBERS_PER_EPOCH = 1 << 16;

  private static final Incarnation UNKNOWN = Incarnation.getDefaultInstance();

  private long process;
  private final List<Integer> peers;
  private final long floor;
  private final List<Incarnation> known = new ArrayList<>(Collections.nCopies(REPLICAS, UNKNOWN));

  /** The peers that have yet to answer or, once there is a claim, to echo it. */
  private final Set<Integer> awaited = new HashSet<>();

  private int self;

  /** The node in the fourth slot, if there is one. */
  private int newcomer = -1;

  private boolean claimed;
  private boolean superseded;

  Incarnations(
      ClusterMap.Partition placement,
      int self,
      List<Integer> peers,
      long process,
      byte @Nullable [] saved) {
    this.process = process;
    this.peers = peers;
    this.floor = self == NEWCOMER ? (placement.epoch() - 1) * NUMBERS_PER_EPOCH : 0;
    if (saved != null) {
      Decoder in = new Decoder(saved);
      known.replaceAll(unused -> incarnation(in.varint(), in.varint()));
      if (in.remaining() > 0) {
        known.add(incarnation(in.varint(), in.varint()));
        newcomer = in.varint(Integer.MAX_VALUE);
      }
    }
    reseat(placement, self);
    awaited.addAll(peers);
    if (peers.isEmpty()) {
      claim(own() + 1);
    }
  }

  /**
   * Goes on as the process that last held this slot on this disk. That one must have been
   * established, have ended, and have shown nothing that the disk lacks.
   */
  void resume() {
    process = known.get(self).getProcess();
    claimed = true;
    awaited.clear();
  }

  byte[] encode() {
    Encoder out = new Encoder();
    known.forEach(one -> out.varint(one.getNumber()).varint(one.getProcess()));
    return (newcomer < 0 ? out : out.varint(newcomer)).toBytes();
  }

  /** Carries the numbers over to a later epoch, which need not be the next. */
  void reseat(ClusterMap.Partition placement, int ownSlot) {
    self = ownSlot;
    Incarnation joined = newcomer < 0 ? UNKNOWN : known.remove(NEWCOMER);
    int slot = placement.members().indexOf(newcomer);
    ClusterMap.Move move = placement.move();
    newcomer = move == null ? -1 : move.to();
    if (move != null) {
      known.add(UNKNOWN);
    }
    if (slot >= 0 && joined.getNumber() > known.get(slot).getNumber()) {
      known.set(slot, joined);
    }
  }

  List<Incarnation> known() {
    return List.copyOf(known);
  }

  List<Long> numbers() {
    return numbers(known);
  }

  static List<Long> numbers(List<Incarnation> incarnations) {
    Long[] numbers = new Long[incarnations.size()];
    for (int slot = 0; slot < numbers.length; slot++) {
      numbers[slot] = incarnations.get(slot).getNumber();
    }
    return Arrays.asList(numbers);
  }

  long own() {
    return known.get(self).getNumber();
  }

  boolean isEstablished() {
    return claimed && awaited.isEmpty();
  }

  boolean isSuperseded() {
    return superseded || (isEstablished() && known.get(self).getProcess() != process);
  }

  /** Takes in what a peer knows in the same epoch, and returns whether anything changed. */
  boolean merge(List<Incarnation> theirs) {
    boolean changed = false;
    for (int slot = 0; slot < known.size(); slot++) {
      Incarnation their = theirs.get(slot);
      boolean higher = their.getNumber() > known.get(slot).getNumber();
      if (slot != self || !claimed) {
        if (higher) {
          known.set(slot, their);
          changed = true;
        }
      } else if (isEstablished()) {
        superseded |= higher;
      } else if (higher || (their.getNumber() == own() && their.getProcess() != process)) {
        claim(their.getNumber() + 1);
        changed = true;
      }
    }
    return changed;
  }

  /** Notes a peer's reply, after merging it, and returns whether that led to a claim. */
  boolean answered(int slot, List<Incarnation> theirs) {
    if (!claimed || theirs.get(self).equals(known.get(self))) {
      awaited.remove(slot);
    }
    boolean claims = !claimed && awaited.isEmpty();
    if (claims) {
      claim(own() + 1);
    }
    return claims;
  }

  /** Whether a starting process must hear from this peer, or hear again, before it can go on. */
  boolean awaits(int slot) {
    return awaited.contains(slot);
  }

  private void claim(long number) {
    claimed = true;
    known.set(self, incarnation(Math.max(floor, number), process));
    awaited.addAll(peers);
  }

  static Incarnation incarnation(long number, long process) {
    return Incarnation.newBuilder().setNumber(number).setProcess(process).build();
  }
}
