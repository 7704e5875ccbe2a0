package org.blindrelay.membership;

import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The operator's latest word that the cluster may go on from certain stores.
 *
 * @param at tells two words apart, and never decides what either covers
 * @param administrator the one device whose revocation list may stand in for the nodes' lost ones
 * @param stores their ids, by node
 */
public record Confirmed(Instant at, @Nullable PublicKey administrator, Map<Integer, Long> stores) {
  public static final Confirmed NEVER = new Confirmed(Instant.EPOCH, null, Map.of());

  public Confirmed {
    stores = Collections.unmodifiableMap(new TreeMap<>(stores));
  }

  public boolean names(long store) {
    return stores.containsValue(store);
  }
}
