package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;

/**
 * Read leases. While a reader may still complete its sync on an answer, receipts for what that
 * answer missed are withheld. A receipt waits only for leases older than its items, so readers
 * cannot starve a writer.
 */
final class Leases {
  private final Loop loop;
  private final Map<Hash, Set<Lease>> bySpace = new HashMap<>();
  private final Map<ByteString, List<Lease>> byNonce = new HashMap<>();

  private static final class Lease {
    final Hash space;
    final long shownPosition;
    final List<Runnable> onEnd = new ArrayList<>();

    Lease(Hash space, long shownPosition) {
      this.space = space;
      this.shownPosition = shownPosition;
    }
  }

  Leases(Loop loop) {
    this.loop = loop;
  }

  /** Takes leases on spaces whose logs an answer showed up to the given positions. */
  void take(ByteString nonce, Map<Hash, Long> shown, long millis) {
    List<Lease> taken = new ArrayList<>();
    shown.forEach((space, position) -> taken.add(new Lease(space, position)));
    for (Lease lease : taken) {
      bySpace.computeIfAbsent(lease.space, unused -> new LinkedHashSet<>()).add(lease);
    }
    byNonce.computeIfAbsent(nonce, unused -> new ArrayList<>()).addAll(taken);
    loop.after(
        millis,
        () -> {
          List<Lease> left = byNonce.get(nonce);
          if (left != null && left.removeAll(new LinkedHashSet<>(taken)) && left.isEmpty()) {
            byNonce.remove(nonce);
          }
          taken.forEach(this::end);
        });
  }

  void release(ByteString nonce) {
    List<Lease> leases = byNonce.remove(nonce);
    if (leases != null) {
      leases.forEach(this::end);
    }
  }

  /** Runs a task once no lease stands whose answer missed this position of the space's log. */
  void whenClear(Hash space, long position, Runnable task) {
    for (Lease lease : bySpace.getOrDefault(space, Set.of())) {
      if (lease.shownPosition < position) {
        lease.onEnd.add(() -> whenClear(space, position, task));
        return;
      }
    }
    task.run();
  }

  private void end(Lease lease) {
    Set<Lease> leases = bySpace.get(lease.space);
    if (leases != null && leases.remove(lease)) {
      if (leases.isEmpty()) {
        bySpace.remove(lease.space);
      }
      lease.onEnd.forEach(Runnable::run);
      lease.onEnd.clear();
    }
  }
}
