package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;

/**
 * Finds out whether a quorum has fsynced the erasures that this replica has. Until then one lost
 * disk could take an erasure with it, so nothing that the replicas share may be deleted for it.
 *
 * <p>A peer counts only once this replica has pulled the space from it. A voter may lack an acked
 * item, and that item may need the very parts that the erasure lists.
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
        new Question(space, erasure, isSaved).ask();
        return;
      }
    }
    isSaved.accept(true);
  }

  private final class Question {
    private final Hash space;
    private final Hash erasure;
    private final Consumer<Boolean> isSaved;
    private final Quorums quorums = replica.quorums();
    private final Set<Integer> holders = new HashSet<>(Set.of(replica.slot()));
    private final List<Calls.Group> open = new ArrayList<>();
    private boolean isOver;

    Question(Hash space, Hash erasure, Consumer<Boolean> isSaved) {
      this.space = space;
      this.erasure = erasure;
      this.isSaved = isSaved;
    }

    /** A replica sends neither a request nor a reply before what it has written is durable. */
    void ask() {
      Get get =
          Get.newBuilder()
              .setSpace(Wire.bytes(space))
              .setItems(Wire.bytes(List.of(erasure)))
              .build();
      replica.shard.loop.after(TIMEOUT_MILLIS, () -> end(() -> isSaved.accept(false)));
      for (int peer : quorums.peersOf(replica.slot())) {
        int node = quorums.members().get(peer);
        Calls.Group calls = replica.shard.calls.group(request -> replica.sendToPeer(node, request));
        open.add(calls);
        calls.ask(Frame.newBuilder().setGet(get), reply -> heard(peer, reply));
      }
    }

    private void heard(int peer, Frame reply) {
      if (!hasItem(reply)) {
        return;
      }
      if (peer == Quorums.NEWCOMER) {
        count(peer); // All that is acked during a move is on two old replicas.
      } else {
        replica.pullFrom(quorums.members().get(peer), space, () -> count(peer));
      }
    }

    private void count(int peer) {
      if (holders.add(peer) && quorums.canForm(holders::contains)) {
        saved.add(erasure);
        end(() -> check(space, isSaved));
      }
    }

    private void end(Runnable answer) {
      if (!isOver) {
        isOver = true;
        open.forEach(Calls.Group::forget);
        answer.run();
      }
    }
  }

  private static boolean hasItem(Frame reply) {
    return reply.getObjects().getBodiesList().stream()
        .anyMatch(body -> !body.getEncoded().isEmpty());
  }
}
