package org.blindrelay.client.internal;

import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;

/** The cluster that a device syncs with: its stored description, and the map. Needs the lock. */
final class ClusterPin {
  private final Engine engine;
  private final Identity identity;
  private @Nullable ClusterMap map;

  ClusterPin(Engine engine, Identity identity) {
    this.engine = engine;
    this.identity = identity;
  }

  /** Throws if none is pinned. */
  ClusterMap map() {
    if (map == null) {
      String json = identity.clusterJson();
      if (json.isEmpty()) {
        throw new BlindrelayException(
            "This device knows no cluster. Pin one with 'org connect CLUSTER_FILE'.");
      }
      map = ClusterMapJson.parse(json);
    }
    return map;
  }

  /** Pins a cluster in one write with the batch. If the text is no map, nothing is written. */
  void pin(String clusterJson, Batch batch) {
    ClusterMap parsed = ClusterMapJson.parse(clusterJson);
    engine.write(Identity.putCluster(batch, clusterJson));
    map = parsed;
  }

  void adopt(ClusterMap other) {
    if (!other.equals(map())) {
      engine.write(Identity.putCluster(new Batch(), ClusterMapJson.print(other)));
      map = other;
    }
  }

  /** Reads it from the store again at its next use. */
  void reload() {
    map = null;
  }
}
