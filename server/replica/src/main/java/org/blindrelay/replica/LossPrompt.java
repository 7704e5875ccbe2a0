package org.blindrelay.replica;

import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Place;

/**
 * Decides when a replica tells a device before 0.5.0 that it may lack more than it can name.
 *
 * <p>Such a device looks for lost work only once it has taken all that is listed, so never where an
 * item is of a later kind. Told this, it offers whatever the other replica of its quorum has not
 * listed. The ask's source keeps quiet, since the word of both has the whole space offered.
 */
final class LossPrompt {
  private LossPrompt() {}

  static boolean isDue(Replica replica, Ask ask, ClusterMap map) {
    boolean isOfSync = ask.getTopic().isEmpty() || ask.getTopic().equals(Wire.bytes(Topic.ACCESS));
    if (!isOfSync || replica.slot() == ask.getSource()) {
      return false;
    }
    Hash space = Wire.hash(ask.getSpace());
    Place place = ask.getPlaces(replica.slot());
    if (!place.getHash().isEmpty()
        && !replica.verifiedStore.store().space(space).passes(Wire.cursor(place))) {
      return true;
    }
    // Its cursor stays before the Upgrade record, and so shows no loss of what it took since.
    return mayHaveLostWork(map)
        && replica.verifiedStore.access(space).isUpgradedTo(FormatVersion.V0_5);
  }

  private static boolean mayHaveLostWork(ClusterMap map) {
    return map.generation() > 0
        || map.nodes().stream().anyMatch(node -> node.state() == ClusterMap.State.LOST);
  }
}
