package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;

/** One shard's signed answer to a device's Read. */
final class Reads {
  static final int MAX_ASKS = 256;
  private static final int MAX_NONCE_BYTES = 32;
  private static final int MAX_IDS = 8192;

  /** Only the device's gateway sends much along, since its bytes cross no second link. */
  private static final int GATEWAY_INLINE_BYTES = 64 * 1024;

  private static final int OTHER_INLINE_BYTES = 8 * 1024;

  private record Entry(Replica replica, Ask ask, Listing.Builder listing) {}

  private final Shard shard;
  private final Node.Config config;
  private final PublicKey device;
  private final Frame request;
  private final Read read;
  private final Consumer<Frame.Builder> reply;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, Long> shown = new LinkedHashMap<>();
  private int idsLeft = MAX_IDS;
  private int inlineBytesLeft;

  Reads(Shard shard, PublicKey device, Frame request, Consumer<Frame.Builder> reply) {
    this.shard = shard;
    this.config = shard.host.config();
    this.device = device;
    this.request = request;
    this.read = request.getRead();
    this.reply = reply;
    boolean isGateway = request.getNode() == config.self();
    this.inlineBytesLeft = isGateway ? GATEWAY_INLINE_BYTES : OTHER_INLINE_BYTES;
  }

  void answer() {
    int lease = read.getLeaseMs();
    check(lease >= 0 && lease <= Vouching.LEASE_CAP_MILLIS, "the lease is longer than the cap");
    check(read.getNonce().size() <= MAX_NONCE_BYTES, "the nonce is too long");
    long leaseWait = lease > 0 ? shard.leases.waitMillis(device) : 0;
    for (Ask ask : read.getAsksList()) {
      if (leaseWait > 0) {
        refuse(ask, Wire.busy("this device's reads have held up too many writes", leaseWait));
      } else {
        shard.refusing(() -> list(ask), refusal -> refuse(ask, refusal));
      }
    }
    if (read.getWatch()) {
      shard.watchers.watch(request, device, shown.keySet(), reply);
    }
    if (!entries.isEmpty()) {
      if (lease > 0) {
        shard.leases.take(device, read.getNonce(), shown, lease);
      }
      shard.disk.whenDurable(this::sign);
    }
  }

  private void refuse(Ask ask, Frame.Builder refusal) {
    reply.accept(refusal.setRefusal(refusal.getRefusal().toBuilder().addAsks(ask.getIndex())));
  }

  private void list(Ask ask) {
    Hash space = Wire.hash(ask.getSpace());
    Replica replica = shard.replica(space);
    replica.requireVoting(ask.getEpoch());
    Responder.Budget budget =
        new Responder.Budget(
            Math.max(0, Math.min(idsLeft, Responder.MAX_LISTED_IDS)), inlineBytesLeft);
    Listing.Builder listing =
        new Responder(replica.holdings, device).list(ask, replica.slot(), budget);
    idsLeft -= listing.getWeightsCount();
    listing.getItemsList().forEach(item -> inlineBytesLeft -= item.size());
    entries.add(new Entry(replica, ask, listing.setIndex(ask.getIndex())));
    shown.putIfAbsent(space, replica.holdings.store().space(space).end().position());
  }

  private void sign() {
    Answer.Builder answer = Answer.newBuilder();
    Encoder signed = Vouching.beginAnswer(config.map().cluster(), device, read);
    for (Entry entry : entries) {
      shard.refusing(() -> vouch(entry, signed, answer), refusal -> refuse(entry.ask, refusal));
    }
    if (answer.getListingsCount() == 0) {
      return;
    }
    answer.setSignature(Wire.bytes(config.signer().sign(signed.hash())));
    reply.accept(Frame.newBuilder().setAnswer(answer));
  }

  private static void vouch(Entry entry, Encoder signed, Answer.Builder answer) {
    Replica replica = entry.replica;
    replica.requireVoting(entry.ask.getEpoch());
    Listing listing = entry.listing.addAllIncarnations(replica.incarnations()).build();
    Vouching.addListing(signed, entry.ask, replica.quorums(), replica.slot(), listing);
    answer.addListings(listing);
  }
}
