package org.blindrelay.sync.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.download.Denials;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;

/**
 * One round's check of the documents that came {@link Ahead} in spaces that the device was removed
 * from. It can no longer have them listed, but still gets receipts for their heads. A document that
 * gets none is stale, or in doubt, until the next sync.
 */
final class LeftAhead {
  private static final int MAX_IDS_PER_OFFER = 1024;

  private final Round round;
  private final Ahead ahead;
  private final List<Hash> spaces;
  private final Hash generation;
  private final Runnable done;
  private final Set<Hash> awaited = new HashSet<>();
  private final Denials denials = new Denials();
  private int replies;

  /** {@code done} must end the round. */
  LeftAhead(Round round, List<Hash> spaces, Runnable done) {
    this.round = round;
    this.ahead = round.host.following().ahead();
    this.spaces = spaces;
    this.generation = Restores.generationOf(round.host.map());
    this.done = done;
  }

  void start() {
    for (Hash space : spaces) {
      List<Hash> heads = new ArrayList<>(ahead.heads(space));
      awaited.addAll(heads);
      ReceiptCount count = new ReceiptCount(round.host.map(), space);
      for (List<Hash> some : Chunks.of(heads, MAX_IDS_PER_OFFER)) {
        Put.Builder offer = Put.newBuilder().setSpace(Wire.bytes(space)).setWithContext(true);
        offer.setEpoch(round.quorums(space).epoch()).setOfferedItems(Wire.bytes(some));
        round.calls.ask(Frame.newBuilder().setPut(offer), reply -> heard(count, reply));
      }
    }
    round.onUnreachable(node -> replies++);
    finishWhenSilent();
  }

  /** A wait in the gateway's line is no answer. */
  private void finishWhenSilent() {
    round.whenSilent(
        () -> replies,
        () -> {
          if (round.wasHeld && replies == 0) {
            finishWhenSilent();
          } else {
            finish();
          }
        });
  }

  private void heard(ReceiptCount count, Frame reply) {
    replies++;
    try {
      denials.add(
          reply.getNode(), reply.hasStored() ? reply.getStored() : reply.getReceipt().getStored());
      if (reply.hasReceipt()) {
        count
            .add(reply.getNode(), reply.getReceipt(), awaited::contains)
            .forEach(ack -> ack.items().forEach(awaited::remove));
      }
    } catch (FormatException e) {
      round.wronglySigned(reply.getNode(), "receipt");
    }
    if (awaited.isEmpty()) {
      round.soon(this::finish);
    }
  }

  private void finish() {
    for (Hash space : spaces) {
      denials.mark(ahead, space, awaited::contains);
      for (Topic document : ahead.documents(space)) {
        if (ahead.heads(space, document).stream().noneMatch(awaited::contains)) {
          ahead.vouch(space, document, generation);
        }
      }
    }
    done.run();
  }
}
