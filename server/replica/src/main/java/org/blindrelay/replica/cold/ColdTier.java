package org.blindrelay.replica.cold;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.host.Bucket;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.BucketOffer;
import org.blindrelay.wire.BucketReply;
import org.blindrelay.wire.BucketRequest;

/**
 * A node's two buckets, and what its replicas share of them. All of that belongs to one loop, which
 * never waits for a bucket and hashes nothing that comes from one.
 */
public final class ColdTier {
  private static final int MOVES_AT_ONCE = 4;

  final ColdPolicy policy;
  final Loop loop;
  final NodeEvents events;
  final BucketPair buckets;
  final PackCache cache;
  final Probe probe;
  final Pacer moves;
  final Pacer scrubs;
  private final ByteString id;

  public ColdTier(
      Bucket first,
      Bucket second,
      ColdPolicy policy,
      long cacheBytes,
      Loop loop,
      Random random,
      NodeEvents events) {
    this.policy = policy;
    this.loop = loop;
    this.events = events;
    List<CheckedBucket> both =
        Stream.of(first, second).map(bucket -> new CheckedBucket(bucket, loop, events)).toList();
    this.buckets = new BucketPair(both, loop, events);
    this.cache = new PackCache(buckets, loop, events, cacheBytes);
    this.probe = new Probe(both, loop, random);
    this.moves = new Pacer(loop, MOVES_AT_ONCE, policy.moveBytesPerSecond());
    this.scrubs = new Pacer(loop, 1, policy.scrubBytesPerSecond());
    Encoder names = Domain.BUCKETS.begin();
    Stream.of(first.name(), second.name()).sorted().forEach(names::string);
    this.id = Wire.bytes(names.hash());
    loop.execute(probe::start);
  }

  /** Whether two different buckets answer. Any thread may call. */
  public boolean isUsable() {
    return probe.pair() != null;
  }

  public BucketOffer offer(int self) {
    return BucketOffer.newBuilder()
        .setNode(self)
        .setScrubPeriodMs(policy.scrubPeriodMillis())
        .build();
  }

  /** Does what a {@link Borrower} asks. Any thread may call. */
  public void lend(BucketRequest request, Consumer<BucketReply> reply) {
    BorrowedPacks.serve(new OwnPacks(this), request, reply);
  }

  /** The same on two nodes only if they have the same buckets. */
  public ByteString id() {
    return id;
  }
}
