package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/** All that a shard's requests need of one space, behind one lookup. */
final class BusySpace {
  private static final int READERS = 128;

  final Hash id;
  final List<Watchers.Watcher> watchers = new ArrayList<>();
  private Leases.Lease[] leases = {};
  private long[] shown = {};
  private int leaseCount;
  private final @Nullable PublicKey[] readers = new PublicKey[READERS];
  private @Nullable VerifiedStore owner;
  private @Nullable SpaceStore store;
  private long version;
  @Nullable ByteString context;
  Hash contextRevocations = Hash.ZERO;
  long contextGeneration;
  long contextSeconds;

  BusySpace(Hash id) {
    this.id = id;
  }

  /** Forgets what an access record, damage or a move may have outdated. */
  BusySpace in(VerifiedStore verifiedStore) {
    long now = verifiedStore.accessVersion() + verifiedStore.store().drops();
    if (now != version || !verifiedStore.equals(owner)) {
      store = verifiedStore.store().space(id);
      owner = verifiedStore;
      version = now;
      context = null;
      Arrays.fill(readers, null);
    }
    return this;
  }

  SpaceStore store() {
    return requireNonNull(store);
  }

  boolean mayBeReadBy(PublicKey device) {
    int slot = device.hashCode() & (READERS - 1);
    if (device.equals(readers[slot])) {
      return true;
    }
    boolean may = new Responder(requireNonNull(owner), device).mayRead(id);
    readers[slot] = may ? device : readers[slot];
    return may;
  }

  boolean isUnused() {
    return leaseCount == 0 && watchers.isEmpty();
  }

  void add(Leases.Lease lease, long position) {
    if (leaseCount == leases.length) {
      leases = Arrays.copyOf(leases, 2 * leaseCount + 4);
      shown = Arrays.copyOf(shown, leases.length);
    }
    leases[leaseCount] = lease;
    shown[leaseCount++] = position;
  }

  void remove(Leases.Lease lease) {
    for (int i = leaseCount - 1; i >= 0; i--) {
      if (leases[i].equals(lease)) {
        leaseCount--;
        System.arraycopy(leases, i + 1, leases, i, leaseCount - i);
        System.arraycopy(shown, i + 1, shown, i, leaseCount - i);
      }
    }
  }

  /** The oldest lease whose answer missed a position. */
  Leases.@Nullable Lease missing(long position) {
    for (int i = 0; i < leaseCount; i++) {
      if (shown[i] < position) {
        return leases[i];
      }
    }
    return null;
  }
}
