package org.blindrelay.sync.receipts;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.AskReceipts;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.KeptReceipts;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.ReceiptQuorum;

/**
 * Passes kept receipts between shipmates, behind the items that they prove. As the source of one
 * pull, it learns from the listings for how many items the shipmate keeps any.
 */
public final class ReceiptExchange implements Source {
  private final SyncHost host;
  private final Calls.Group shipmate;
  private final Hash space;
  private long provedThere;
  private final Set<Hash> lastProvedThere = new HashSet<>();

  public ReceiptExchange(SyncHost host, Calls.Group shipmate, Hash space) {
    this.host = host;
    this.shipmate = shipmate;
    this.space = space;
  }

  /** Adds that number and the newest such item to a reply, if it is a listing for a member. */
  public static Frame.Builder announce(SyncHost host, Frame request, Frame.Builder reply) {
    Listing.Status status = reply.getListing().getStatus();
    if (!reply.hasListing()
        || status == Listing.Status.NO_GRANT
        || status == Listing.Status.REMOVED) {
      return reply;
    }
    ProvedItems proved = host.outbox().receipts().proved;
    Hash space = Responder.spaceOf(request);
    Hash last = proved.last(space);
    Listing.Builder listing = reply.getListing().toBuilder().setProved(proved.in(space).size());
    return reply.setListing(last == null ? listing : listing.setLastProved(Wire.bytes(last)));
  }

  @Override
  public void ask(Frame.Builder request, Consumer<Frame> replies) {
    shipmate.ask(
        request,
        reply -> {
          provedThere = Math.max(provedThere, reply.getListing().getProved());
          if (reply.getListing().getLastProved().size() == Hash.BYTES) {
            lastProvedThere.add(Wire.hash(reply.getListing().getLastProved()));
          }
          replies.accept(reply);
        });
  }

  /**
   * Asks about the unproved items that the pull has listed, and then runs {@code done}. At sea most
   * shipmates keep receipts for the same items, and are not asked.
   */
  public void fetch(Runnable done) {
    ProvedItems proved = host.outbox().receipts().proved;
    PositionSet here = proved.in(space);
    SpaceStore stored = host.verifiedStore().store().space(space);
    // Two copies of a cluster may each have signed for as many.
    boolean mayHaveMore =
        (provedThere != 0 && provedThere != here.size())
            || lastProvedThere.stream().anyMatch(id -> !here.contains(stored.position(id)));
    List<Hash> items = mayHaveMore ? proved.unproved(space, new PositionSet(), true) : List.of();
    if (items.isEmpty()) {
      done.run();
      return;
    }
    AskReceipts.Builder request = AskReceipts.newBuilder().setSpace(Wire.bytes(space));
    shipmate.ask(
        Frame.newBuilder().setAskReceipts(request.setItems(Wire.bytes(items))),
        reply -> {
          take(host, space, reply.getKeptReceipts().getReceiptsList());
          if (!reply.getKeptReceipts().getMore()) {
            shipmate.forget();
            done.run();
          }
        });
  }

  /** Throws {@code Refused} unless the asker is a member. */
  public static void answer(
      SyncHost host, PublicKey asker, AskReceipts request, Consumer<Frame.Builder> reply) {
    Hash space = Wire.hash(request.getSpace());
    host.verifiedStore().requireMember(space, asker);
    for (List<ReceiptQuorum> some : toPassOn(host, space, Wire.hashes(request.getItems()))) {
      KeptReceipts.Builder page = KeptReceipts.newBuilder().addAllReceipts(some).setMore(true);
      reply.accept(Frame.newBuilder().setKeptReceipts(page));
    }
    reply.accept(Frame.newBuilder().setKeptReceipts(KeptReceipts.getDefaultInstance()));
  }

  public static List<List<ReceiptQuorum>> toPassOn(SyncHost host, Hash space, List<Hash> items) {
    ClusterMap map = host.mapForProofs();
    return map == null ? List.of() : host.outbox().receipts().toPassOn(space, items, map);
  }

  public static void take(SyncHost host, Hash space, List<ReceiptQuorum> quorums) {
    ClusterMap map = quorums.isEmpty() ? null : host.mapForProofs();
    if (map != null) {
      List<ReceiptQuorum> genuine = host.outbox().receipts().takeFromShipmate(space, quorums, map);
      genuine.removeIf(
          quorum -> !arePresent(quorum, map) || !UnheardDecisions.areNoneIn(quorum, host, space));
      host.outbox().saved().vouchBy(space, genuine);
    }
  }

  /** Whether the cluster can have lost nothing since they were signed, as far as the map says. */
  private static boolean arePresent(ReceiptQuorum quorum, ClusterMap map) {
    return quorum.getSignedList().stream()
        .allMatch(
            signed ->
                KnownDecisions.generationOf(signed.getReceipt()) == map.generation()
                    && signed.getNode() < map.nodes().size()
                    && !map.isGone(signed.getNode()));
  }
}
