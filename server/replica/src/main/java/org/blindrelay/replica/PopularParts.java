package org.blindrelay.replica;

import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.GatewayCache;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;

/**
 * Finds the parts that a shard sends to many devices, and remembers when it last had each gateway
 * keep one. A request says how far back its gateway's cache goes, so nothing else has to be agreed.
 * See journal/notice-board.md.
 */
final class PopularParts {
  /** Half a gigabyte of photos. A part that is read less often than that passes is not popular. */
  private static final int MAX_PARTS = 8192;

  private static final int MAX_COPIES = 32_768;

  private static final class Demand {
    int sends;
    int bytes;
  }

  private record Copy(Hash part, int gateway) {}

  private final Loop loop;
  private final int popularSends;
  private final Map<Hash, Demand> demands = new LruMap<>(MAX_PARTS);
  private final Map<Copy, Long> sentAt = new LruMap<>(MAX_COPIES);

  PopularParts(Loop loop, int popularSends) {
    this.loop = loop;
    this.popularSends = popularSends;
  }

  GatewayCache cacheFor(Frame request) {
    int gateway = request.getNode();
    long keptMillis = Integer.toUnsignedLong(request.getPartsKeptMs());
    if (keptMillis == 0) {
      return GatewayCache.NONE;
    }
    return new GatewayCache() {
      @Override
      public int bytesOf(Hash part) {
        Demand demand = demands.get(part);
        if (demand == null || demand.sends < popularSends) {
          return 0;
        }
        Long at = sentAt.get(new Copy(part, gateway));
        return at != null && loop.nowMillis() - at < keptMillis ? demand.bytes : 0;
      }

      @Override
      public boolean sending(Hash part, int bytes) {
        Demand demand = demands.computeIfAbsent(part, unused -> new Demand());
        demand.bytes = bytes;
        demand.sends = Math.min(demand.sends + 1, popularSends);
        boolean keeps = demand.sends == popularSends && bytes > 0;
        if (keeps) {
          sentAt.put(new Copy(part, gateway), loop.nowMillis());
        }
        return keeps;
      }
    };
  }
}
