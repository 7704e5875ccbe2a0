package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;

/** One shard's part of the answer to a device's Read. */
final class Reads {
  private static final int MAX_NONCE_BYTES = 32;
  private static final int MAX_DAMAGED_IDS = 128;
  private static final int MAX_STREAM_BYTES = 8 * 1024 * 1024;

  private record Entry(Replica replica, Ask ask, Responder.Listed listed, Set<Hash> spaces) {}

  private final Shard shard;
  private final PublicKey device;
  private final Frame request;
  private final Read read;
  private final DeviceReplies reply;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, Long> shown = new LinkedHashMap<>();
  private int idsLeft;
  private int streamBytesLeft = MAX_STREAM_BYTES;

  Reads(Shard shard, PublicKey device, Frame request, int maxIds, DeviceReplies reply) {
    this.idsLeft = maxIds;
    this.shard = shard;
    this.device = device;
    this.request = request;
    this.read = request.getRead();
    this.reply = reply;
  }

  /** Takes the leases now. {@code vouched} is called once, when all that is listed is durable. */
  void answer(List<Ask> asks, Consumer<List<JointAnswer.Entry>> vouched) {
    int lease = read.getLeaseMs();
    check(
        lease >= 0 && lease <= ReceiptDigests.LEASE_CAP_MILLIS, "the lease is longer than the cap");
    check(read.getNonce().size() <= MAX_NONCE_BYTES, "the nonce is too long");
    check(Briefs.spacesIn(read) <= Briefs.MAX_SPACES, "a read names too many spaces");
    long leaseWait =
        lease > ReceiptDigests.TOKEN_LEASE_MILLIS ? shard.leases.waitMillis(device) : 0;
    for (Ask ask : asks) {
      if (leaseWait > 0) {
        refuse(ask, Wire.busy("this device's reads have held up too many writes", leaseWait));
      } else {
        shard.refusing(() -> list(ask), refusal -> refuse(ask, refusal));
      }
    }
    if (read.getWatch()) {
      Map<Hash, Boolean> watched = new LinkedHashMap<>();
      entries.forEach(
          one -> one.spaces.forEach(each -> watched.put(each, !one.ask.getUnwatched())));
      shard.watchers.watch(request, device, watched, firstPath(), reply);
    }
    if (lease > 0 && !entries.isEmpty()) {
      shard.leases.take(device, read.getNonce(), shown, lease);
      shard.host.engine().marked.leased(lease);
    }
    shard.disk.whenDurable(
        shown.keySet(),
        () -> {
          List<JointAnswer.Entry> now = vouch();
          // Incarnations may have risen since.
          shard.disk.whenDurable(List.of(), () -> vouched.accept(now));
        });
  }

  /** For a standby link, the nodes that may carry the first link's pushes. Otherwise none. */
  private Set<Integer> firstPath() {
    Set<Integer> nodes = new HashSet<>();
    if (read.hasStandbyFor()) {
      nodes.add(read.getStandbyFor());
      entries.forEach(one -> nodes.addAll(one.replica.quorums().members()));
    }
    return nodes;
  }

  private void refuse(Ask ask, Frame.Builder refusal) {
    reply.accept(refusal.setRefusal(refusal.getRefusal().toBuilder().addAsks(ask.getIndex())));
  }

  private void list(Ask ask) {
    Hash space = Wire.hash(ask.getSpace());
    Replica replica = shard.replica(space);
    replica.requireVoting(ask.getEpoch());
    Responder responder =
        new Responder(replica.verifiedStore, device, shard.popularParts.cacheFor(request));
    if (Briefs.isBrief(ask)) {
      BriefListing brief =
          new BriefListing(replica.verifiedStore.store(), responder, ask, replica.slot());
      entries.add(
          new Entry(replica, ask, new Responder.Listed(brief.listing, List.of()), brief.readable));
      brief.shown.forEach(shown::putIfAbsent);
      return;
    }
    Responder.Budget budget =
        new Responder.Budget(
            Math.max(0, Math.min(idsLeft, Responder.MAX_LISTED_IDS)), streamBytesLeft);
    Responder.Listed listed = responder.list(ask, replica.slot(), budget);
    idsLeft -= listed.listing().getWeightsCount();
    Listing.Status status = listed.listing().getStatus();
    if (status == Listing.Status.FOLLOWS || status == Listing.Status.DIVERGED) {
      nameDamage(replica.verifiedStore.store().space(space), listed.listing());
      addReceipt(replica, space, ask, listed.listing());
    }
    streamBytesLeft -= listed.listing().getStreamedBytes();
    entries.add(new Entry(replica, ask, listed, Set.of(space)));
    shown.putIfAbsent(space, replica.verifiedStore.store().space(space).end().position());
  }

  /** A damaged item is listed like any other, but a device that has it must not call it saved. */
  private void nameDamage(SpaceStore space, Listing.Builder listing) {
    int limit = Math.max(0, Math.min(idsLeft, MAX_DAMAGED_IDS));
    List<Store.Damage> damage = space.damage(limit + 1);
    if (damage.isEmpty()) {
      return;
    }
    List<Hash> named = damage.stream().limit(limit).map(Store.Damage::id).toList();
    listing.setDamaged(Wire.bytes(named)).setMoreDamaged(damage.size() > limit);
    idsLeft -= named.size();
  }

  /** A reader that has nothing new gets none. */
  private void addReceipt(Replica replica, Hash space, Ask ask, Listing.Builder listing) {
    if (!read.getWithReceipts() || (ask.getUnproved().isEmpty() && listing.getIds().isEmpty())) {
      return;
    }
    List<Hash> unproved = Wire.hashes(ask.getUnproved());
    check(unproved.size() <= Wire.MAX_UNPROVED_IDS, "a read asks for too long a receipt");
    for (int index = 0; index < unproved.size(); index++) {
      if (!replica.verifiedStore.store().space(space).holds(unproved.get(index))) {
        listing.addLacking(index);
      }
    }
    listing.setContext(shard.contexts.of(replica, space));
  }

  private List<JointAnswer.Entry> vouch() {
    List<JointAnswer.Entry> vouched = new ArrayList<>();
    for (Entry entry : entries) {
      shard.refusing(() -> vouched.add(vouch(entry)), refusal -> refuse(entry.ask, refusal));
    }
    return vouched;
  }

  private static JointAnswer.Entry vouch(Entry entry) {
    Replica replica = entry.replica;
    replica.requireVoting(entry.ask.getEpoch());
    Listing.Builder listing = entry.listed.listing().setIndex(entry.ask.getIndex());
    listing.addAllIncarnations(replica.incarnations());
    return new JointAnswer.Entry(
        entry.ask, replica.quorums(), replica.slot(), listing.build(), entry.listed.stream());
  }
}
