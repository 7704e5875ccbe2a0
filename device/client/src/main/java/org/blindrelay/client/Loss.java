package org.blindrelay.client;

import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Receipt;

/**
 * An item that the host acked and later lacked.
 *
 * @param receipts the two receipts that name it, by the number of the node that signed each
 * @param signers those nodes' entries in the map at the time, with the keys that check the receipts
 */
public record Loss(
    Hash space, Hash item, Map<Integer, Receipt> receipts, Map<Integer, ClusterMap.Node> signers) {}
