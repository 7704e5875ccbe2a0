package org.blindrelay.sync.upload;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Stored;

/**
 * One space's dealings with the replica that shares its upload out among shipmates. Silence does
 * not end a wait for them: one may be slow, or the replica's word stuck behind this device's
 * download. So it asks, and the reply comes behind any such word.
 */
final class Sharing {
  /** A replica hands a quiet shipmate's share over sooner than this. */
  private static final int FIRST_SILENCE_MILLIS = 50_000;

  private static final int LATER_SILENCE_MILLIS = 15_000;

  /** After so many, it waits for no shipmate. */
  private static final int MAX_SHARINGS_OUT = 3;

  private final SpaceUpload space;
  private final Upload upload;
  private final Round round;
  private final PutPlan plan;

  /** The queries of {@link #shareOut} that have yet to be answered. */
  private final List<Put> unanswered = new ArrayList<>();

  private int node = -1;
  private int sharingsOut;
  private Loop.Timer timer = () -> {};
  private long waits;
  private boolean ended;

  Sharing(SpaceUpload space, Upload upload, PutPlan plan) {
    this.space = space;
    this.upload = upload;
    this.round = upload.round;
    this.plan = plan;
  }

  /** An offer reserves at this node, or at none if it is -1. */
  void reservesAt(int replica) {
    node = replica;
  }

  boolean hasReserved() {
    return node >= 0;
  }

  /**
   * Reserves all that the plan awaits, and goes on waiting only for what shipmates have reserved.
   * So a crew that meets trouble does not all send everything.
   */
  void shareOut() {
    forgetQueries();
    node = space.crewsReplica();
    if (node < 0 || ++sharingsOut > MAX_SHARINGS_OUT) {
      awaitNothing();
      return;
    }
    boolean believesArrivals = upload.acks.believesArrivalsIn(space.space);
    List<Hash> ids = plan.awaited();
    ids.sort(Comparator.comparing(id -> !space.isItem(id)));
    for (Put.Builder offer :
        space.offersOf(ids, (int) ids.stream().filter(space::isItem).count())) {
      Put query = offer.setReserve(true).build();
      List<Hash> offered = SpaceUpload.offered(query);
      unanswered.add(query);
      upload.inFlight(query.getSerializedSize());
      ask(
          offer,
          reply -> {
            if (!heard(offered, reply) && unanswered.remove(query)) {
              upload.inFlight(-query.getSerializedSize());
              sortOut(offered, reply, believesArrivals);
              space.release();
            }
          });
    }
    space.release();
  }

  /** On a thin link, much may have arrived since the replicas said that they lacked it. */
  private void sortOut(List<Hash> offered, Stored reply, boolean believesArrivals) {
    if (believesArrivals && reply.getIncarnationsCount() > 0 && !reply.getWithheld()) {
      Set<Hash> missing =
          new HashSet<>(Wire.hashes(reply.getMissingItems().concat(reply.getMissingParts())));
      plan.stopAwaiting(without(offered, missing), true);
    }
    Set<Hash> others = new HashSet<>(SpaceUpload.at(offered, reply.getReservedByOthersList()));
    plan.stopAwaiting(without(offered, others), false);
  }

  private static List<Hash> without(List<Hash> ids, Set<Hash> some) {
    return ids.stream().filter(id -> !some.contains(id)).collect(toList());
  }

  private void forgetQueries() {
    unanswered.forEach(query -> upload.inFlight(-query.getSerializedSize()));
    unanswered.clear();
  }

  /** Takes a reply to an offer of these ids, and returns whether it was word of shipmates. */
  boolean heard(List<Hash> offered, Stored word) {
    List<Hash> arrived = SpaceUpload.at(offered, word.getArrivedList());
    arrived.forEach(id -> upload.trial.shipmateSent(space.mostBytesOf(id)));
    boolean awaited = plan.stopAwaiting(arrived, true);
    awaited |= plan.stopAwaiting(SpaceUpload.at(offered, word.getHandedOverList()), false);
    if (awaited) {
      round.tally.progress++;
      upload.shipmateIsSending();
      space.release();
    }
    return word.getArrivedCount() + word.getHandedOverCount() > 0;
  }

  void restartWait() {
    long wait = ++waits;
    timer.cancel();
    if (plan.awaitsShipmates()) {
      timer = round.after(FIRST_SILENCE_MILLIS, () -> askIfMoreIsToCome(wait));
    }
  }

  private void askIfMoreIsToCome(long wait) {
    timer = round.after(LATER_SILENCE_MILLIS, () -> askIfMoreIsToCome(wait)); // It may be lost.
    ask(
        space.newPut().setReserve(true),
        reply -> {
          if (wait == waits && reply.getMoreToCome()) {
            round.tally.progress++;
          } else if (wait == waits) {
            shareOut();
          }
        });
  }

  /** The gateway then does the same for the device's other spaces. */
  void renew() {
    ask(space.newPut().setRenews(true), reply -> {});
  }

  /** Asks about one awaited id so many times, only to see how long that takes. */
  void askIdly(int times, Runnable answered) {
    List<Hash> ids = Collections.nCopies(times, plan.awaited().get(0));
    ask(space.newPut().setOfferedParts(Wire.bytes(ids)), reply -> answered.run());
  }

  /** Sends what it has waited for, unless a shipmate has just begun to do the same. */
  void takeOver() {
    ask(
        space.newPut().setReserve(true).setTakesOver(true),
        reply -> {
          if (!reply.getMoreToCome()) {
            awaitNothing();
          }
        });
  }

  private void awaitNothing() {
    plan.stopAwaiting(plan.awaited(), false);
    space.release();
  }

  void unreachable(int lost) {
    if (!ended && lost == node) {
      forgetQueries();
      plan.awaitAllUnsent(); // Its own share is no longer reserved either.
      if (plan.awaitsShipmates()) {
        shareOut();
      }
    }
  }

  void end() {
    ended = true;
    timer.cancel();
    forgetQueries();
  }

  /** A refusal is passed on as a reply that says nothing. */
  private void ask(Put.Builder query, Consumer<Stored> replies) {
    round.calls.ask(
        Frame.newBuilder().setPut(query.setQuery(true)).setNode(Math.max(0, node)),
        reply -> {
          if (!ended) {
            replies.accept(reply.getStored());
          }
        });
  }
}
