package org.blindrelay.simulation.check;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Violation;
import org.jspecify.annotations.Nullable;

/** P1, judged from what is on the replicas' disks. */
public final class Durability {
  /** One node, across all the disks and processes that it has had. */
  public interface Replica {
    Disk disk();

    /** Whether it has lost a disk, and has not yet said that it has caught up. */
    boolean isRecovering();

    boolean everFsynced(ByteString body);

    boolean hasBuckets();
  }

  /** The buckets, which stand in for a part on each replica that has the part's item. */
  public interface ColdTier {
    /** Whether both have it, or one does and a fault has destroyed the other's copy. */
    boolean keeps(ByteString part);

    boolean hasTwoCopies(ByteString part);
  }

  private @Nullable ColdTier cold;
  private final Function<Hash, List<? extends Replica>> replicasOf;
  private final Set<ByteString> rotted = new HashSet<>();

  public Durability(Function<Hash, List<? extends Replica>> replicasOf) {
    this.replicasOf = replicasOf;
  }

  public void use(ColdTier tier) {
    cold = tier;
  }

  /** Whether a replica has one of an entry's bodies, on its disk or in the cold tier. */
  public boolean has(Replica replica, Ledger.Entry entry, ByteString body) {
    return replica.disk().bodies().contains(body) || isCold(replica, entry, body);
  }

  private boolean isCold(Replica replica, Ledger.Entry entry, ByteString body) {
    return cold != null && cold.keeps(body) && replica.disk().bodies().contains(entry.body());
  }

  /** Rot goes unnoticed until it is read, so one sound copy is all that this body must keep. */
  public void rotted(ByteString body) {
    rotted.add(body);
  }

  public boolean hasRotted(ByteString body) {
    return rotted.contains(body);
  }

  public boolean hasSeenRot() {
    return !rotted.isEmpty();
  }

  /** Two replicas must have fsynced an item and its parts before its ack. */
  public void checkAck(Ledger.Entry entry) {
    for (ByteString body : entry.bodies()) {
      long fsyncs = fsyncs(entry, body);
      if (fsyncs < 2) {
        throw new Violation("P1: " + entry.name() + " was acked after " + fsyncs + " fsyncs");
      }
    }
    checkSurvival(entry);
  }

  /** An acked item must exist, and survive the next lost disk once all replicas have caught up. */
  public void checkSurvival(Ledger.Entry entry) {
    for (ByteString body : entry.bodies()) {
      if (count(entry, r -> r.disk().holdsIntact(body) || isCold(r, entry, body)) == 0) {
        throw new Violation("P1: " + entry.name() + " was acked, and is on no replica");
      }
      long lacking = count(entry, r -> !r.isRecovering() && !has(r, entry, body));
      if (lacking > 1 && !rotted.contains(body)) {
        throw new Violation("P1: " + entry.name() + " was acked, but two sound replicas lack it");
      }
    }
  }

  /** A node may drop its copy only once two of the replicas have had a readable one. */
  public void checkDrop(Ledger.Entry entry, List<? extends Replica> takers) {
    for (ByteString body : entry.bodies()) {
      if (takers.stream().filter(taker -> hasFsynced(taker, entry, body)).count() < 2) {
        throw new Violation("P1: " + entry.name() + " was dropped before two replicas had it");
      }
    }
  }

  public boolean hasTwoFsyncs(Ledger.Entry entry) {
    return entry.bodies().stream().allMatch(body -> fsyncs(entry, body) >= 2);
  }

  private long fsyncs(Ledger.Entry entry, ByteString body) {
    return count(entry, replica -> hasFsynced(replica, entry, body));
  }

  /** A replica that was told of a cold part has fsynced only where it is. */
  private boolean hasFsynced(Replica replica, Ledger.Entry entry, ByteString body) {
    boolean isCold = cold != null && replica.hasBuckets() && cold.keeps(body);
    return replica.everFsynced(body) || (isCold && replica.everFsynced(entry.body()));
  }

  public boolean hasThreeCopies(Ledger.Entry entry) {
    List<ByteString> hot = entry.bodies();
    hot.removeIf(body -> cold != null && cold.hasTwoCopies(body));
    return count(entry, replica -> replica.disk().bodies().containsAll(hot)) == 3;
  }

  private long count(Ledger.Entry entry, Predicate<Replica> test) {
    return replicasOf.apply(entry.item().space()).stream().filter(test).count();
  }
}
