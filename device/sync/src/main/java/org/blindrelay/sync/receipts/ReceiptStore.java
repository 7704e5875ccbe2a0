package org.blindrelay.sync.receipts;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.ReceiptProof;
import org.blindrelay.reconcile.ReceiptWalk;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptQuorum;
import org.blindrelay.wire.ReceiptQuorum.Signed;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for each item, the first receipts that proved it saved: from an ack, a read or a shipmate.
 * They hold or keep no work until they are published as an {@link Action.Proof}.
 *
 * <p>A row's key has the last position in the log that its receipts were the first to prove. Its
 * value is empty if {@link Receipts} has them already.
 */
public final class ReceiptStore {

  /** In place of a position in an earlier log. */
  private static final long UNPLACED = 0;

  /** More would not fit in a record. The next read then gets shorter receipts. */
  private static final int MAX_QUORUM_BYTES = Item.MAX_BYTES * 3 / 4;

  private static final int MAX_QUORUMS_PER_FRAME = 64;

  public final ProvedItems proved;
  private final VerifiedStore verifiedStore;

  public ReceiptStore(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
    this.proved = new ProvedItems(verifiedStore);
  }

  /** Takes a quorum's receipts, by node, whose signatures have been checked. */
  public void keep(Hash space, Map<Integer, Receipt> receipts, SyncHost host) {
    NodeKeys.keepSuccessorsOfFounders(host);
    keep(space, quorumOf(receipts), Receipts.nameOf(receipts), ProvedItems.MAX_ITEMS_AT_ONCE);
  }

  /** Takes those of a shipmate's receipts that the cluster has signed, and returns them. */
  List<ReceiptQuorum> takeFromShipmate(Hash space, List<ReceiptQuorum> quorums, ClusterMap map) {
    List<ReceiptQuorum> genuine = new ArrayList<>();
    for (ReceiptQuorum quorum : quorums) {
      if (ReceiptProof.isGenuine(quorum, space, map, verifiedStore.verifier())) {
        keep(space, quorum, new Encoder().raw(quorum.toByteArray()).hash(), Integer.MAX_VALUE);
        genuine.add(quorum);
      }
    }
    return genuine;
  }

  private void keep(Hash space, ReceiptQuorum quorum, Hash name, int maxItems) {
    BitSet added = isUsable(quorum) ? proved.addedBy(space, quorum, maxItems) : new BitSet();
    if (!added.isEmpty()) {
      if (hasStartedOver(space)) {
        forgetPositions(space);
      }
      byte[] value = Receipts.has(engine(), name) ? new byte[0] : quorum.toByteArray();
      engine()
          .write(
              Batch.recomputable()
                  .put(PRIVATE, key(space, added.length() - 1).id(name).toBytes(), value));
      proved.add(space, added);
    }
  }

  private static boolean isUsable(ReceiptQuorum quorum) {
    return quorum.getSerializedSize() <= MAX_QUORUM_BYTES && !KnownDecisions.of(quorum).isEmpty();
  }

  public static ReceiptQuorum quorumOf(Map<Integer, Receipt> receipts) {
    ReceiptQuorum.Builder quorum = ReceiptQuorum.newBuilder();
    receipts.forEach(
        (node, receipt) ->
            quorum.addSigned(
                Signed.newBuilder().setNode(node).setReceipt(receipt.toBuilder().clearStored())));
    return quorum.build();
  }

  /**
   * Proofs that some of a device's bundles and records were saved before a decision about it.
   *
   * @param decisionRecord the removal or the lower grant; null for a revocation
   */
  public List<Action.Proof> prove(
      Hash space,
      PublicKey device,
      Hash decision,
      @Nullable Hash decisionRecord,
      Collection<Hash> items,
      ClusterMap map) {
    SpaceAccess access = verifiedStore.access(space);
    ReceiptChoice choice = new ReceiptChoice(verifiedStore, space, items, map);
    Map<Long, Deque<byte[]>> byGeneration = new TreeMap<>();
    for (byte[] key : keysFor(space, choice)) {
      ReceiptQuorum quorum = read(key);
      if (ReceiptProof.predate(quorum, access, device, decisionRecord)) {
        byGeneration
            .computeIfAbsent(ReceiptProof.generationOf(quorum), unused -> new ArrayDeque<>())
            .addFirst(key);
      }
    }
    byGeneration.values().forEach(keys -> keys.forEach(key -> choice.offer(read(key))));
    List<Action.Proof> proofs = new ArrayList<>();
    for (ReceiptChoice.Pick pick : choice.picks()) {
      byte[] receipts = pick.quorum().toByteArray();
      for (List<Hash> heads :
          Chunks.of(newestBundles(space, pick.items()), CutoffProof.MAX_HEADS)) {
        proofs.add(new Action.Proof(device, decision, heads, List.of(), receipts));
      }
      // Apart, since an admin may hold no bundles.
      List<Hash> records = pick.items().stream().filter(access::has).collect(toList());
      for (List<Hash> heads : Chunks.of(access.newestOf(records), CutoffProof.MAX_HEADS)) {
        proofs.add(new Action.Proof(device, decision, List.of(), heads, receipts));
      }
    }
    return proofs;
  }

  private List<Hash> newestBundles(Hash space, List<Hash> inOrder) {
    Set<Hash> heads = new LinkedHashSet<>();
    for (Hash id : inOrder) {
      byte[] body = verifiedStore.store().space(space).body(id);
      if (body != null && Bundle.isBundle(body)) {
        heads.remove(BundleHeader.ofStored(space, body).previous());
        heads.add(id);
      }
    }
    return new ArrayList<>(heads);
  }

  /**
   * The receipts that go with these items to a shipmate, a frame's worth at a time. Of those signed
   * in one context the newest prove most, but an earlier context knows of fewer decisions.
   */
  List<List<ReceiptQuorum>> toPassOn(Hash space, Collection<Hash> items, ClusterMap map) {
    ReceiptChoice choice = new ReceiptChoice(verifiedStore, space, items, map);
    choice.keepTo(proved.in(space));
    Map<Set<KnownDecisions>, Deque<byte[]>> byContext = new LinkedHashMap<>();
    for (byte[] key : keysFor(space, choice)) {
      Set<KnownDecisions> contexts = new HashSet<>(KnownDecisions.of(read(key)));
      byContext.computeIfAbsent(contexts, unused -> new ArrayDeque<>()).addFirst(key);
    }
    byContext.values().forEach(keys -> keys.forEach(key -> choice.offer(read(key))));
    List<ReceiptQuorum> quorums =
        choice.picks().stream().map(ReceiptChoice.Pick::quorum).collect(toList());
    return Chunks.of(
        quorums, MAX_QUORUMS_PER_FRAME, Wire.MAX_BATCH_BYTES, ReceiptQuorum::getSerializedSize);
  }

  /** An item, with the receipts that prove it, as another device can check them. */
  public record Receipted(Hash item, ReceiptQuorum receipts) {}

  /**
   * One of these items that this cluster's receipts prove, or null. An ack since a restore or a
   * move goes before the first receipts, which that would excuse.
   */
  public @Nullable Receipted oneOf(Hash space, Collection<Hash> items, ClusterMap map) {
    return orLaterAck(firstProved(space, items, map), space, items, map);
  }

  /** The same for items that were freed. With no log to follow, receipts must name the item. */
  public @Nullable Receipted oneOfFreed(Hash space, Collection<Hash> items, ClusterMap map) {
    ReceiptChoice choice = new ReceiptChoice(verifiedStore, space, List.of(), map);
    Receipted found = null;
    for (byte[] key : keys(space, UNPLACED, Long.MAX_VALUE)) {
      found = later(found, read(key), items, choice);
    }
    return orLaterAck(found, space, items, map);
  }

  private @Nullable Receipted orLaterAck(
      @Nullable Receipted first, Hash space, Collection<Hash> items, ClusterMap map) {
    ReceiptChoice choice = new ReceiptChoice(verifiedStore, space, List.of(), map);
    Set<Hash> seen = new HashSet<>();
    Receipted found = first;
    for (Hash item : items) {
      Hash name = Receipts.ackOf(engine(), item);
      if (name != null && seen.add(name)) {
        found = later(found, named(name), List.of(item), choice);
      }
    }
    return found;
  }

  /** Prefers the quorum if it is this cluster's, of a later generation, and names an item. */
  private static @Nullable Receipted later(
      @Nullable Receipted found,
      ReceiptQuorum quorum,
      Collection<Hash> items,
      ReceiptChoice choice) {
    if (found != null
        && ReceiptProof.generationOf(quorum) <= ReceiptProof.generationOf(found.receipts())) {
      return found;
    }
    List<Hash> named = namedBy(quorum, items);
    ReceiptQuorum whole = named.isEmpty() ? null : choice.withEntries(quorum);
    return whole == null ? found : new Receipted(named.get(0), whole);
  }

  private static List<Hash> namedBy(ReceiptQuorum quorum, Collection<Hash> items) {
    List<Hash> named = new ArrayList<>(items);
    for (Signed signed : quorum.getSignedList()) {
      named.retainAll(new HashSet<>(Wire.hashes(signed.getReceipt().getIds())));
    }
    return named;
  }

  /** It is the newest that its first receipts name themselves, if there is one. */
  private @Nullable Receipted firstProved(Hash space, Collection<Hash> items, ClusterMap map) {
    ReceiptChoice choice = new ReceiptChoice(verifiedStore, space, items, map);
    choice.keepTo(proved.in(space));
    List<byte[]> keys = keysFor(space, choice);
    Receipted found = null;
    int seen = 0;
    for (int i = keys.size() - 1; i >= 0 && !choice.isComplete(); i--) {
      choice.offer(read(keys.get(i)));
      for (; seen < choice.picks().size(); seen++) {
        ReceiptChoice.Pick pick = choice.picks().get(seen);
        List<Hash> named = namedBy(pick.quorum(), pick.items());
        if (!named.isEmpty()) {
          return new Receipted(named.get(named.size() - 1), pick.quorum());
        }
        found = new Receipted(pick.items().get(0), pick.quorum());
      }
    }
    return found;
  }

  /**
   * For the items at these ascending positions, the latest clock in the first receipts that prove
   * each. Those without receipts are left out.
   */
  public Map<Hash, Instant> times(Hash space, List<Long> positions) {
    Map<Hash, Instant> times = new HashMap<>();
    if (positions.isEmpty()) {
      return times;
    }
    SpaceStore log = verifiedStore.store().space(space);
    long first = positions.get(0);
    BitSet wanted = new BitSet();
    positions.forEach(position -> wanted.set(Math.toIntExact(position)));
    BitSet covered = new BitSet();
    ReceiptWalk walk = new ReceiptWalk(log, at -> at >= first && !covered.get((int) at));
    for (Iterator<byte[]> keys = keysFrom(space, first).iterator();
        keys.hasNext() && times.size() < positions.size(); ) {
      ReceiptQuorum quorum = read(keys.next());
      BitSet added = walk.proved(quorum, Integer.MAX_VALUE);
      covered.or(added);
      KnownDecisions.timeOf(quorum)
          .ifPresent(
              time ->
                  added.stream()
                      .filter(wanted::get)
                      .forEach(at -> times.put(log.entry(at).id(), time)));
    }
    return times;
  }

  /** A log that was freed or salvaged has no proved item, and its positions mean something else. */
  private boolean hasStartedOver(Hash space) {
    return proved.in(space).size() == 0;
  }

  private void forgetPositions(Hash space) {
    Batch batch = Batch.recomputable();
    for (byte[] key : keys(space, UNPLACED + 1, Long.MAX_VALUE)) {
      byte[] value = engine().getUnlessDamaged(PRIVATE, key);
      batch.delete(PRIVATE, key);
      if (value != null) {
        batch.put(PRIVATE, key(space, UNPLACED).id(nameIn(key)).toBytes(), value);
      }
    }
    engine().write(batch);
  }

  /** Oldest first, the rows that may prove a wanted item. */
  private List<byte[]> keysFor(Hash space, ReceiptChoice choice) {
    return choice.isComplete() ? List.of() : keysFrom(space, choice.firstPosition());
  }

  private List<byte[]> keysFrom(Hash space, long position) {
    List<byte[]> keys = keys(space, UNPLACED, UNPLACED + 1);
    long first = hasStartedOver(space) ? UNPLACED + 1 : position;
    keys.addAll(keys(space, first, Long.MAX_VALUE));
    return keys;
  }

  private List<byte[]> keys(Hash space, long from, long to) {
    List<byte[]> keys = new ArrayList<>();
    engine().scanKeys(PRIVATE, key(space, from).toBytes(), key(space, to).toBytes(), keys::add);
    return keys;
  }

  private static Hash nameIn(byte[] key) {
    return new Decoder(key, key.length - Hash.BYTES, Hash.BYTES).hash();
  }

  /** A damaged row has no receipts, and so proves nothing. */
  private ReceiptQuorum read(byte[] key) {
    try {
      byte[] value = engine().get(PRIVATE, key);
      return value == null || value.length == 0
          ? named(nameIn(key))
          : ReceiptQuorum.parseFrom(value);
    } catch (InvalidProtocolBufferException | DamagedException | FormatException e) {
      return ReceiptQuorum.getDefaultInstance();
    }
  }

  private ReceiptQuorum named(Hash name) {
    try {
      return quorumOf(Receipts.named(engine(), name));
    } catch (DamagedException | FormatException e) {
      return ReceiptQuorum.getDefaultInstance();
    }
  }

  private static Encoder key(Hash space, long position) {
    return PrivateRow.KEPT_RECEIPTS.begin(space).fixed(position, Long.BYTES);
  }

  private Engine engine() {
    return verifiedStore.store().engine();
  }
}
