package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Ask;

/**
 * The two replicas of a partition that a device reads while both are well. It leaves out the same
 * zone everywhere, the farthest if there is one, so a read concerns only two thirds of the nodes.
 * And its spaces become level at the same two, so that one brief ask covers them all.
 */
public final class UsualReplicas {
  /** The slot that streams and pushes: the gateway's if that is one of the two, or the nearer. */
  final int source;

  /** Whether the other of the two is at a farther site. */
  final boolean sourceIsNearer;

  /** The slot that is asked only if another fails. */
  final int reserve;

  private final Quorums quorums;
  private final List<Integer> nodes;

  public UsualReplicas(SyncHost host, Quorums quorums, int gateway) {
    this.quorums = quorums;
    this.nodes = inOrder(quorums.map(), quorums.placement(), host.signer().publicKey());
    ToIntFunction<Integer> rank = node -> host.sites().rank(quorums.map(), gateway, node);
    nodes.sort(Comparator.comparingInt(rank));
    this.source = slotOf(nodes.get(1) == gateway ? 1 : 0);
    this.sourceIsNearer = rank.applyAsInt(nodes.get(0)) < rank.applyAsInt(nodes.get(1));
    this.reserve = slotOf(2);
  }

  /**
   * A partition's replicas, as a device prefers them at one site. Each of the six orders is as
   * common.
   */
  public static List<Integer> inOrder(
      ClusterMap map, ClusterMap.Partition partition, PublicKey device) {
    List<Integer> nodes = new ArrayList<>(partition.replicas());
    nodes.sort(
        Comparator.comparing((Integer node) -> map.nodes().get(node).zone())
            .thenComparing(Comparator.naturalOrder()));
    int order = Math.floorMod(device.hashCode(), 2 * ClusterMap.REPLICAS);
    Collections.rotate(nodes, order / 2);
    Collections.swap(nodes, 0, order % 2);
    return nodes;
  }

  private int slotOf(int rank) {
    return quorums.members().indexOf(nodes.get(rank));
  }

  /** Starts an ask that goes to these two. */
  public Ask.Builder ask(Hash space) {
    Ask.Builder ask = Ask.newBuilder().setSpace(Wire.bytes(space)).setEpoch(quorums.epoch());
    return ask.setSource(source).setReserve(reserve);
  }

  /** A slot on which pushes through that gateway do not depend. */
  public int besides(int gateway) {
    return slotOf(nodes.get(2) == gateway ? 1 : 2);
  }
}
