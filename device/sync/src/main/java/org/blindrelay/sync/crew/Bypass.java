package org.blindrelay.sync.crew;

import java.util.BitSet;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.crew.Supply.Order;
import org.blindrelay.sync.download.ReplicaCursors;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/**
 * Fetches from the cluster what a rider has long been waiting for from its carrier, one request at
 * a time and only while the ship's link has room and the crew's upload is over. A large crew on a
 * slow network then uses both. Bodies are checked against their ids either way, and whatever fails
 * is left to the carrier.
 */
final class Bypass {
  private static final int REST_MILLIS = 100;

  /** An upload that loses packets leaves no queue, and a download's queue would slow it. */
  private static final int AFTER_RECEIPTS_MILLIS = 500;

  private final CrewSync sync;
  private final Round round;
  private long receipts;
  private long uploadsUntil = Long.MIN_VALUE;
  private boolean hasRoom;
  private boolean isTiming;
  private boolean isBusy;

  Bypass(CrewSync sync, Round round) {
    this.sync = sync;
    this.round = round;
  }

  /** A far link is mostly thin and dear, and would add little. */
  void advance() {
    if (receipts != sync.receiptsHeard) {
      receipts = sync.receiptsHeard;
      uploadsUntil = round.nowMillis() + AFTER_RECEIPTS_MILLIS;
    }
    boolean isFree = !isBusy && !isTiming && round.nowMillis() >= uploadsUntil;
    Supply supply = isFree && !round.isFar() && !round.isMetered ? sync.overloadedSupply() : null;
    if (supply == null) {
      return;
    }
    Order order = hasRoom ? supply.lend() : null;
    isTiming = true;
    LinkTimer.askIfLinkHasRoom(round, this::timed);
    if (order != null) {
      isBusy = true;
      Hash space = Wire.hash(order.get.getSpace());
      int node = round.replicas(space).get(new ReplicaCursors(round, space, null).source());
      round.calls.ask(
          Frame.newBuilder().setNode(node).setGet(order.get.toBuilder().clearWithParts()),
          new Delivery(supply, order));
    }
  }

  private void timed(boolean room) {
    hasRoom = room;
    round.after(
        room ? 0 : REST_MILLIS,
        () -> {
          isTiming = false;
          advance();
        });
  }

  /** Passes on only the bodies that the replica has. */
  private final class Delivery implements Consumer<Frame> {
    private final Supply supply;
    private final Order order;
    private final BitSet unanswered;
    private boolean lacksAny;

    Delivery(Supply supply, Order order) {
      this.supply = supply;
      this.order = order;
      this.unanswered = order.indexes();
    }

    @Override
    public void accept(Frame reply) {
      if (unanswered.isEmpty()) {
        return;
      } else if (!reply.hasObjects()) {
        lacksAny = true;
        unanswered.clear();
      }
      Objects.Builder found = Objects.newBuilder();
      for (Objects.Body body : reply.getObjects().getBodiesList()) {
        if (body.getIndex() >= 0 && unanswered.get(body.getIndex())) {
          unanswered.clear(body.getIndex());
          lacksAny |= body.getEncoded().isEmpty();
          if (!body.getEncoded().isEmpty()) {
            found.addBodies(
                Objects.Body.newBuilder().setIndex(body.getIndex()).setEncoded(body.getEncoded()));
          }
        }
      }
      if (found.getBodiesCount() > 0 && order.isWanted()) {
        order.replies.accept(Frame.newBuilder().setObjects(found).build());
      }
      if (unanswered.isEmpty()) {
        supply.takeBack(order, !lacksAny);
        round.after(
            lacksAny ? REST_MILLIS : 0,
            () -> {
              isBusy = false;
              advance();
            });
      }
    }
  }
}
