package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.TokenBucket;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReceiptDigests;
import org.jspecify.annotations.Nullable;

/**
 * Read leases. While a reader may still complete its sync on an answer, receipts for what that
 * answer missed are withheld.
 *
 * <p>Readers cannot starve a writer. A receipt waits only for leases older than its items, and a
 * device is charged for the time that its leases hold receipts up, against a small allowance.
 */
final class Leases {
  private static final double STALLING_SHARE = 0.1;
  private static final double STALLING_BURST_MILLIS = 3.0 * ReceiptDigests.LEASE_CAP_MILLIS;
  private static final int MAX_REMEMBERED_DEVICES = 1 << 14;

  private final Loop loop;
  private final NodeEvents events;
  private final Map<ByteString, List<Lease>> byNonce = new HashMap<>();
  private final Map<PublicKey, TokenBucket> allowances = new LruMap<>(MAX_REMEMBERED_DEVICES);

  /** How far an answer showed a space's log. */
  record Shown(BusySpace space, long position) {}

  static final class Lease {
    final PublicKey reader;
    final ByteString nonce;

    final List<Shown> shown;

    final long expiresAt;
    final List<Runnable> onEnd = new ArrayList<>();
    Loop.@Nullable Timer expiry;
    long stallingSince;

    Lease(PublicKey reader, ByteString nonce, List<Shown> shown, long expiresAt) {
      this.expiresAt = expiresAt;
      this.reader = reader;
      this.nonce = nonce;
      this.shown = shown;
    }
  }

  Leases(Loop loop, NodeEvents events) {
    this.loop = loop;
    this.events = events;
  }

  /** How long a device must wait before it may have another lease. */
  long waitMillis(PublicKey reader) {
    TokenBucket tokenBucket = allowances.get(reader);
    return tokenBucket == null ? 0 : tokenBucket.waitMillis(loop.nowMillis());
  }

  /** Takes a lease on spaces whose logs an answer showed up to the given positions. */
  void take(PublicKey reader, ByteString nonce, List<Shown> shown, long millis) {
    Lease lease = new Lease(reader, nonce, shown, loop.nowMillis() + millis);
    for (Shown one : shown) {
      one.space.add(lease, one.position);
    }
    byNonce.computeIfAbsent(nonce, unused -> new ArrayList<>(1)).add(lease);
    lease.expiry = loop.after(millis, () -> end(lease));
  }

  void release(ByteString nonce) {
    List<Lease> ending = byNonce.remove(nonce);
    for (int i = 0; ending != null && i < ending.size(); i++) {
      end(ending.get(i));
    }
  }

  /** Whether no lease stands whose answer missed this position of the space's log. */
  boolean isClear(BusySpace space, long position) {
    return space.missing(position) == null;
  }

  /** Runs a task once that position {@link #isClear}. */
  void whenClear(BusySpace space, long position, Runnable task) {
    Lease lease = space.missing(position);
    if (lease == null) {
      task.run();
      return;
    }
    if (lease.onEnd.isEmpty()) {
      lease.stallingSince = loop.nowMillis();
    }
    lease.onEnd.add(() -> whenClear(space, position, task));
  }

  private void end(Lease lease) {
    if (lease.expiry != null) {
      lease.expiry.cancel();
    }
    for (Shown one : lease.shown) {
      one.space.remove(lease);
    }
    List<Lease> same = byNonce.get(lease.nonce);
    if (same != null && same.remove(lease) && same.isEmpty()) {
      byNonce.remove(lease.nonce);
    }
    if (!lease.onEnd.isEmpty()) {
      long now = loop.nowMillis();
      // If this node stood still, the lease ends late, and that is not the reader's doing.
      long charged = Math.max(0, Math.min(now, lease.expiresAt) - lease.stallingSince);
      allowances
          .computeIfAbsent(
              lease.reader, unused -> new TokenBucket(STALLING_SHARE, STALLING_BURST_MILLIS, now))
          .spend((double) charged, now);
      events.took(Measure.LEASE_STALL, now - lease.stallingSince);
      lease.onEnd.forEach(Runnable::run);
    }
  }
}
