package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.ReceiptContext;

/** Gives a shard's receipts their {@linkplain KnownDecisions contexts}. */
final class ReceiptContexts {
  private static final int MAX_CACHED_SPACES = 4096;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Cached(Object accessStamp, Hash revocations, long generation, byte[] context) {}

  private final KnownRevocations revocations;
  private final Map<Hash, Cached> cache = new LruMap<>(MAX_CACHED_SPACES);

  private long clockSeconds;
  private byte[] encodedClock = {};

  ReceiptContexts(KnownRevocations revocations) {
    this.revocations = revocations;
  }

  /**
   * Call it once the items are stored. It is empty if this replica may have missed a revocation, or
   * cannot read a record.
   */
  ByteString of(Replica replica, Hash space) {
    VerifiedStore verifiedStore = replica.verifiedStore;
    if (!revocations.isCurrent() || verifiedStore.isAccessDamaged(space)) {
      return ByteString.EMPTY;
    }
    RevocationList list = revocations.list();
    SpaceAccess access = verifiedStore.access(space);
    long generation = replica.quorums().generation();
    Cached known = cache.get(space);
    if (known == null
        || !known.accessStamp.equals(access.stamp())
        || !known.revocations.equals(list.hash())
        || known.generation != generation) {
      byte[] context = KnownDecisions.encode(access, list, generation).toByteArray();
      known = new Cached(access.stamp(), list.hash(), generation, context);
      cache.put(space, known);
    }
    if (known.context.length == 0) {
      return ByteString.EMPTY;
    }
    // Messages that are joined end to end are read as one.
    byte[] clock = clock(replica.shard.unixSeconds.getAsLong());
    return Wire.bytes(new Encoder().raw(known.context).raw(clock).toBytes());
  }

  private byte[] clock(long seconds) {
    if (seconds != clockSeconds) {
      clockSeconds = seconds;
      encodedClock = ReceiptContext.newBuilder().setUnixSeconds(seconds).build().toByteArray();
    }
    return encodedClock;
  }
}
