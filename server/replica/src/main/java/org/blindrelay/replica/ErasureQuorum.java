package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;

/**
 * Finds out whether a quorum has fsynced the erasures that this replica has. Until then one lost
 * disk could take an erasure with it, so nothing that the replicas share may be deleted for it.
 */
final class ErasureQuorum {
  private static final int TIMEOUT_MILLIS = 4000;

  private final Replica replica;
  private final Set<Hash> saved = new HashSet<>();

  ErasureQuorum(Replica replica) {
    this.replica = replica;
  }

  /** Answers once, perhaps after the replica has stopped. */
  void check(Hash space, Consumer<Boolean> isSaved) {
    if (replica.verifiedStore.isAccessDamaged(space)) {
      isSaved.accept(false);
      return;
    }
    for (Hash erasure : replica.verifiedStore.access(space).erasures().records()) {
      if (!saved.contains(erasure)) {
        ask(space, erasure, isSaved);
        return;
      }
    }
    isSaved.accept(true);
  }

  /** A replica sends neither a request nor a reply before what it has written is durable. */
  private void ask(Hash space, Hash erasure, Consumer<Boolean> isSaved) {
    Quorums quorums = replica.quorums();
    Set<Integer> holders = new HashSet<>(Set.of(replica.slot()));
    Get get =
        Get.newBuilder().setSpace(Wire.bytes(space)).setItems(Wire.bytes(List.of(erasure))).build();
    List<Calls.Group> open = new ArrayList<>();
    Loop.Timer timeout =
        replica.shard.loop.after(
            TIMEOUT_MILLIS,
            () -> {
              open.forEach(Calls.Group::forget);
              isSaved.accept(false);
            });
    for (int peer : quorums.peersOf(replica.slot())) {
      int node = quorums.members().get(peer);
      Calls.Group calls = replica.shard.calls.group(request -> replica.sendToPeer(node, request));
      open.add(calls);
      calls.ask(
          Frame.newBuilder().setGet(get),
          reply -> {
            if (hasItem(reply) && holders.add(peer) && quorums.canForm(holders::contains)) {
              timeout.cancel();
              open.forEach(Calls.Group::forget);
              saved.add(erasure);
              check(space, isSaved);
            }
          });
    }
  }

  private static boolean hasItem(Frame reply) {
    return reply.getObjects().getBodiesList().stream()
        .anyMatch(body -> !body.getEncoded().isEmpty());
  }
}
