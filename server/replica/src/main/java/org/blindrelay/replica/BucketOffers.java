package org.blindrelay.replica;

import org.blindrelay.format.ClusterMap;
import org.blindrelay.replica.cold.ColdTier;
import org.blindrelay.wire.Frame;

/**
 * Tells each other node in turn that this one has buckets. So a replica that has none learns where
 * to have erased packs deleted, and a cluster with no cold tier says nothing of it.
 */
final class BucketOffers {
  private static final int EVERY_MILLIS = 1000;

  private final Shard shard;
  private final ColdTier tier;
  private final int self;
  private int last;

  BucketOffers(Shard shard, ColdTier tier) {
    this.shard = shard;
    this.tier = tier;
    this.self = shard.host.config().self();
    this.last = self;
  }

  void offerLater() {
    shard.loop.after(EVERY_MILLIS, this::offer);
  }

  private void offer() {
    ClusterMap map = shard.seats.map();
    for (int left = map.nodes().size(); left > 0 && tier.isUsable(); left--) {
      last = (last + 1) % map.nodes().size();
      if (last != self && !map.isGone(last)) {
        shard.host.sendToPeer().accept(last, Frame.newBuilder().setBucketOffer(tier.offer(self)));
        break;
      }
    }
    offerLater();
  }
}
