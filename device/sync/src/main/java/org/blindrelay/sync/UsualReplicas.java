package org.blindrelay.sync;

import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;

/**
 * The two replicas of a partition at which a device with many spaces reads them all. So they become
 * level at the same two, and one brief ask covers them. Each device leaves out another slot.
 */
final class UsualReplicas {
  /** The slot that is asked only if another fails. */
  final int reserve;

  /** The slot that streams and pushes: the gateway's, if it can be. */
  final int source;

  private final Quorums quorums;

  UsualReplicas(SyncHost host, Quorums quorums, int gateway) {
    this.quorums = quorums;
    this.reserve = Math.floorMod(host.signer().publicKey().hashCode(), ClusterMap.REPLICAS);
    int other = (reserve + 2) % ClusterMap.REPLICAS;
    this.source =
        quorums.members().get(other) == gateway ? other : (reserve + 1) % ClusterMap.REPLICAS;
  }

  /** Starts an ask that goes to these two. */
  Ask.Builder ask(Hash space) {
    Ask.Builder ask = Ask.newBuilder().setSpace(Wire.bytes(space)).setEpoch(quorums.epoch());
    return ask.setSource(source).setReserve(reserve);
  }

  /** A slot on which pushes through that gateway do not depend. */
  int besides(int gateway) {
    List<Integer> members = quorums.members();
    return members.get(reserve) != gateway ? reserve : (reserve + 2) % ClusterMap.REPLICAS;
  }
}
