package org.blindrelay.client;

import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Receipt;

/**
 * An item that the host acked and later lacked.
 *
 * @param receipts the two receipts that name it, by the number of the node that signed each
 */
public record Loss(Hash space, Hash item, Map<Integer, Receipt> receipts) {}
