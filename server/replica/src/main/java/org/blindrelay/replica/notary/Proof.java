package org.blindrelay.replica.notary;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.blindrelay.wire.NoteReply;
import org.blindrelay.wire.NoteRequest;
import org.blindrelay.wire.TrustRow;
import org.blindrelay.wire.Watermark;

/**
 * A start's request that its notaries prove the store. Enough of them must know no later watermark,
 * and promise to refuse the notes of earlier runs. A twin then shows nothing new, and nothing at
 * all once its lease has run out.
 */
final class Proof {
  final Watermark found;
  final Notaries notaries;

  private final long process;
  private final Set<Integer> promised = new HashSet<>();
  private final Set<Integer> abstained = new HashSet<>();
  private long run;

  Proof(TrustRow row, long process) {
    this.found = row.getWatermark();
    this.notaries = Notaries.in(row);
    this.process = process;
    this.run = found.getRun() + 1;
  }

  /** The run that the promises are for. */
  long run() {
    return run;
  }

  /** Where a start that has this proof goes on from. */
  Watermark nextWatermark() {
    Watermark.Builder next = found.toBuilder().setRun(run).setLife(found.getLife() + 1);
    return next.setProcess(process).clearCount().build();
  }

  NoteRequest.Builder request(int node) {
    NoteRequest.Builder request = NoteRequest.newBuilder().setFound(found).setProcess(process);
    return notaries.includes(node) ? request.setClaim(run) : request;
  }

  boolean lacksPromiseOf(int node) {
    return notaries.includes(node) && !promised.contains(node);
  }

  void heard(int node, NoteReply reply) {
    if (reply.getRequest().getClaim() != run) {
      return;
    }
    if (reply.getAgrees()) {
      promised.add(node);
    } else if (reply.getPromised() >= run) {
      run = reply.getPromised() + 1;
      promised.clear();
    } else {
      abstained.add(node);
    }
  }

  boolean isGiven(IntPredicate gone) {
    return notaries.areProvedBy(node -> promised.contains(node) && !gone.test(node));
  }

  boolean isPossible(IntPredicate gone) {
    return notaries.areProvedBy(
        node -> !gone.test(node) && (promised.contains(node) || !abstained.contains(node)));
  }
}
