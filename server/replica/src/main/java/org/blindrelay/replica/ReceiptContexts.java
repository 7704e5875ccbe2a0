package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.wire.ReceiptContext;

/** Gives a shard's receipts their {@linkplain KnownDecisions contexts}. */
final class ReceiptContexts {
  private static final int MAX_CACHED_SPACES = 4096;

  private record Cached(List<Object> inputs, ByteString context) {}

  private final KnownRevocations revocations;
  private final Map<Hash, Cached> cache = new LruMap<>(MAX_CACHED_SPACES);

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
    List<Object> inputs = List.of(access.stamp(), list.hash(), generation);
    Cached known = cache.get(space);
    if (known == null || !known.inputs.equals(inputs)) {
      known = new Cached(inputs, KnownDecisions.encode(access, list, generation));
      cache.put(space, known);
    }
    if (known.context.isEmpty()) {
      return known.context;
    }
    // Messages that are joined end to end are read as one.
    long now = replica.shard.unixSeconds.getAsLong();
    return known.context.concat(
        ReceiptContext.newBuilder().setUnixSeconds(now).build().toByteString());
  }
}
