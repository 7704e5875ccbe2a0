package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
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
  private final Map<Hash, Set<Lease>> bySpace = new HashMap<>();
  private final Map<ByteString, Set<Lease>> byNonce = new HashMap<>();
  private final Map<PublicKey, TokenBucket> allowances = new LruMap<>(MAX_REMEMBERED_DEVICES);

  private static final class Lease {
    final PublicKey reader;
    final ByteString nonce;

    /** For each space, how far the answer showed its log. */
    final Map<Hash, Long> shown;

    final long expiresAt;
    final List<Runnable> onEnd = new ArrayList<>();
    Loop.@Nullable Timer expiry;
    long stallingSince;

    Lease(PublicKey reader, ByteString nonce, Map<Hash, Long> shown, long expiresAt) {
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
  void take(PublicKey reader, ByteString nonce, Map<Hash, Long> shown, long millis) {
    Lease lease = new Lease(reader, nonce, shown, loop.nowMillis() + millis);
    shown.keySet().forEach(space -> index(bySpace, space, lease));
    index(byNonce, nonce, lease);
    lease.expiry = loop.after(millis, () -> end(lease));
  }

  void release(ByteString nonce) {
    new ArrayList<>(byNonce.getOrDefault(nonce, Set.of())).forEach(this::end);
  }

  /** Whether no lease stands whose answer missed this position of the space's log. */
  boolean isClear(Hash space, long position) {
    return missing(space, position) == null;
  }

  private @Nullable Lease missing(Hash space, long position) {
    for (Lease lease : bySpace.getOrDefault(space, Set.of())) {
      if (lease.shown.getOrDefault(space, 0L) < position) {
        return lease;
      }
    }
    return null;
  }

  /** Runs a task once that position {@link #isClear}. */
  void whenClear(Hash space, long position, Runnable task) {
    Lease lease = missing(space, position);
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
    lease.shown.keySet().forEach(space -> unindex(bySpace, space, lease));
    unindex(byNonce, lease.nonce, lease);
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

  private static <K> void index(Map<K, Set<Lease>> map, K key, Lease lease) {
    map.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(lease);
  }

  private static <K> void unindex(Map<K, Set<Lease>> map, K key, Lease lease) {
    Set<Lease> leases = map.get(key);
    if (leases != null && leases.remove(lease) && leases.isEmpty()) {
      map.remove(key);
    }
  }
}
