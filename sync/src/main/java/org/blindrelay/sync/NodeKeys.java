package org.blindrelay.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.wire.Receipt;

/**
 * The nodes' entries that are not in the device's present map, but may have signed its receipts.
 * They serve only as proof: nothing is believed for their sake.
 */
public final class NodeKeys {
  private static final byte[] PREFIX = {'r', 12};

  private NodeKeys() {}

  /** Keeps those of a map's entries whose keys the present one lacks. */
  public static Batch keep(Batch batch, ClusterMap other, ClusterMap present) {
    for (int number = 0; number < other.nodes().size(); number++) {
      ClusterMap.Node node = other.nodes().get(number);
      if (number >= present.nodes().size() || !present.nodes().get(number).isSameHostAs(node)) {
        Encoder entry = new Encoder();
        MapCodec.node(entry, node);
        batch.put(PRIVATE, key(number).id(node.key()).toBytes(), entry.toBytes());
      }
    }
    return batch;
  }

  /** The entry under which each node signed its receipt, where that is known. */
  static Map<Integer, ClusterMap.Node> signers(
      Engine engine, ClusterMap present, Map<Integer, Receipt> receipts) {
    Map<Integer, ClusterMap.Node> signers = new TreeMap<>();
    receipts.forEach(
        (number, receipt) -> {
          List<ClusterMap.Node> entries = new ArrayList<>();
          engine.scan(
              PRIVATE,
              key(number).toBytes(),
              (key, value) -> entries.add(MapCodec.node(new Decoder(value))));
          if (number < present.nodes().size()) {
            entries.add(present.nodes().get(number));
          }
          Hash digest = Vouching.receiptDigest(present.cluster(), receipt);
          for (ClusterMap.Node entry : entries) {
            if (entry.key().signed(digest, receipt.getSignature().toByteArray())) {
              signers.put(number, entry);
            }
          }
        });
    return signers;
  }

  private static Encoder key(int number) {
    return new Encoder().raw(PREFIX).varint(number);
  }
}
