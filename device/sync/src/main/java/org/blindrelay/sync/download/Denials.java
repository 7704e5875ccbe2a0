package org.blindrelay.sync.download;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.wire.Stored;

/**
 * Which replicas say that they lack the heads of documents that came {@link Ahead}. One alone may
 * merely lag, and silence says nothing.
 */
public final class Denials {
  private static final int QUORUM = 2;

  private final Map<Hash, Set<Integer>> deniers = new HashMap<>();

  /** Returns the items that the reply denies. */
  public List<Hash> add(int node, Stored reply) {
    List<Hash> absent = Wire.hashes(reply.getMissingItems());
    absent.forEach(id -> deniers.computeIfAbsent(id, unused -> new HashSet<>()).add(node));
    return absent;
  }

  /** A document is in doubt if a quorum denies a head, and stale if one is merely unconfirmed. */
  public void mark(Ahead ahead, Hash space, Predicate<Hash> isUnconfirmed) {
    for (Topic document : ahead.documents(space)) {
      List<Hash> heads = ahead.heads(space, document);
      heads.removeIf(isUnconfirmed.negate());
      if (heads.stream().anyMatch(id -> deniers.getOrDefault(id, Set.of()).size() >= QUORUM)) {
        ahead.doubt(space, document);
      } else if (!heads.isEmpty()) {
        ahead.markStale(space, document);
      }
    }
  }
}
