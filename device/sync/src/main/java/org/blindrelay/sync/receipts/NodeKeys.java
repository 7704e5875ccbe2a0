package org.blindrelay.sync.receipts;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.ReceiptProof;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' entries that are not in the device's present map, but may have signed its receipts.
 * They serve only as proof: nothing is believed for their sake.
 */
public final class NodeKeys {

  private NodeKeys() {}

  /** Keeps those of a map's entries whose keys the present one lacks. */
  public static Batch keep(Batch batch, ClusterMap other, ClusterMap present) {
    for (int number = 0; number < other.nodes().size(); number++) {
      ClusterMap.Node node = other.nodes().get(number);
      if (number >= present.nodes().size() || !present.nodes().get(number).isSameHostAs(node)) {
        batch.put(PRIVATE, key(number).id(node.key()).toBytes(), encode(node));
      }
    }
    return batch;
  }

  /** The map for proofs has a founding key in place of each of these, which sign receipts now. */
  static void keepSuccessorsOfFounders(SyncHost host) {
    ClusterMap founded = host.mapForProofs();
    if (founded != null) {
      Batch batch = keep(Batch.recomputable(), host.map(), founded);
      if (!batch.writes().isEmpty()) {
        host.verifiedStore().store().engine().write(batch);
      }
    }
  }

  public static byte[] encode(ClusterMap.Node node) {
    Encoder entry = new Encoder();
    MapCodec.node(entry, node);
    return entry.toBytes();
  }

  /** The entry under which each node signed its receipt, where that is known. */
  public static Map<Integer, ClusterMap.Node> signers(
      VerifiedStore verifiedStore, ClusterMap present, Map<Integer, Receipt> receipts) {
    Map<Integer, ClusterMap.Node> signers = new TreeMap<>();
    receipts.forEach(
        (number, receipt) ->
            signers.computeIfAbsent(number, node -> signer(verifiedStore, present, node, receipt)));
    return signers;
  }

  static ClusterMap.@Nullable Node signer(
      VerifiedStore verifiedStore, ClusterMap present, int number, Receipt receipt) {
    Deque<ClusterMap.Node> entries = new ArrayDeque<>();
    verifiedStore
        .store()
        .engine()
        .scan(
            PRIVATE,
            key(number).toBytes(),
            (key, value) -> entries.add(MapCodec.node(new Decoder(value))));
    if (number < present.nodes().size()) {
      entries.addFirst(present.nodes().get(number));
    }
    return entries.stream()
        .filter(
            entry ->
                ReceiptProof.isSignedBy(
                    entry.key(), present.cluster(), receipt, verifiedStore.verifier()))
        .findFirst()
        .orElse(null);
  }

  private static Encoder key(int number) {
    return PrivateRow.NODE_KEY.begin().varint(number);
  }
}
