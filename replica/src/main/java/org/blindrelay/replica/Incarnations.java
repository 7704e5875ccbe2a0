package org.blindrelay.replica;

import static org.blindrelay.format.ClusterMap.REPLICAS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.wire.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * The highest incarnation that one replica knows of each of the partition's three, and its own
 * claim to one.
 *
 * <p>Every frame between replicas carries all three, merged by maximum; the first process to be
 * recorded under a number keeps it. A starting process hears from both peers, claims a number above
 * all it has heard of, and is <em>established</em> once both have echoed the claim. The caller
 * makes each change durable before it replies.
 */
final class Incarnations {
  private final int self;
  private final long process;
  private final List<Incarnation> known =
      new ArrayList<>(Collections.nCopies(REPLICAS, Incarnation.getDefaultInstance()));
  private final boolean[] heard = new boolean[REPLICAS];
  private final boolean[] granted = new boolean[REPLICAS];
  private boolean claimed;
  private boolean superseded;

  Incarnations(int self, long process, byte @Nullable [] saved) {
    this.self = self;
    this.process = process;
    if (saved != null) {
      Decoder in = new Decoder(saved);
      known.replaceAll(unused -> incarnation(in.varint(), in.varint()));
    }
    heard[self] = true;
    granted[self] = true;
  }

  byte[] encode() {
    Encoder out = new Encoder();
    known.forEach(one -> out.varint(one.getNumber()).varint(one.getProcess()));
    return out.toBytes();
  }

  List<Incarnation> known() {
    return List.copyOf(known);
  }

  long own() {
    return known.get(self).getNumber();
  }

  boolean isEstablished() {
    return claimed && all(granted);
  }

  boolean isSuperseded() {
    return superseded;
  }

  /** Takes in what a peer knows, and returns whether anything changed. */
  boolean merge(List<Incarnation> theirs) {
    boolean changed = false;
    for (int slot = 0; slot < REPLICAS; slot++) {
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
    heard[slot] = true;
    if (claimed) {
      granted[slot] |= theirs.get(self).equals(known.get(self));
    } else if (all(heard)) {
      claim(own() + 1);
      return true;
    }
    return false;
  }

  /** Whether a starting process must hear from this peer, or hear again, before it can go on. */
  boolean awaits(int slot) {
    return claimed ? !granted[slot] : !heard[slot];
  }

  private void claim(long number) {
    claimed = true;
    known.set(self, incarnation(number, process));
    for (int slot = 0; slot < REPLICAS; slot++) {
      granted[slot] = slot == self;
    }
  }

  private static Incarnation incarnation(long number, long process) {
    return Incarnation.newBuilder().setNumber(number).setProcess(process).build();
  }

  private static boolean all(boolean[] flags) {
    return flags[0] && flags[1] && flags[2];
  }
}
