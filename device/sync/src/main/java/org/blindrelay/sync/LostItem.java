package org.blindrelay.sync;

import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Receipt;

/** An item that the host acked and later lacked, with the receipts of the nodes that acked it. */
public record LostItem(
    Hash space, Hash item, Map<Integer, Receipt> receipts, Map<Integer, ClusterMap.Node> signers) {}
