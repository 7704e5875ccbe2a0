package org.blindrelay.client.auth.identity;

import org.blindrelay.access.Relocations;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.receipts.NodeKeys;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;

/** The cluster that a device syncs with: its stored description, and the map. Needs the lock. */
public final class ClusterPin {
  private final Engine engine;
  private final Identity identity;
  private @Nullable ClusterMap map;
  private @Nullable ClusterMap forDates;

  public ClusterPin(Engine engine, Identity identity) {
    this.engine = engine;
    this.identity = identity;
  }

  /** Throws if none is pinned. */
  public ClusterMap map() {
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

  /**
   * The map, if any, under which dates are checked. A date counts under every key that its node
   * ever had, or members would differ by whether they have heard of a rotation.
   */
  public @Nullable ClusterMap forDates() {
    if (forDates == null && !identity.clusterJson().isEmpty()) {
      forDates = ClusterMapJson.parseWithFoundingKeys(identity.clusterJson());
    }
    return forDates;
  }

  /** The map to pin in place of one that the organization has left, or of none; otherwise null. */
  public @Nullable ClusterMap successor(Relocations relocations) {
    RevocationEntry.Relocate notice = relocations.latest();
    return notice != null
            && (identity.clusterJson().isEmpty() || relocations.hasLeft(map().cluster()))
        ? notice.to()
        : null;
  }

  /** False if none is pinned, or its description cannot be read. */
  public boolean isOtherThan(PublicKey cluster) {
    try {
      return !map().cluster().equals(cluster);
    } catch (BlindrelayException e) {
      return false;
    }
  }

  /** Pins a cluster in one write with the batch. If the text is no map, nothing is written. */
  public void pin(String clusterJson, Batch batch) {
    ClusterMap parsed = ClusterMapJson.parse(clusterJson);
    try {
      NodeKeys.keep(batch, map(), parsed);
    } catch (BlindrelayException ignored) {
      // None is pinned, or this is to replace one that cannot be read.
    }
    engine.write(Identity.putCluster(batch, clusterJson));
    map = parsed;
    forDates = null;
  }

  /**
   * Writes the batch, and pins an invite's cluster unless one is pinned. Any administrator, revoked
   * or not, can sign an invite, so it must move no device to other servers.
   */
  public void pinIfNone(String clusterJson, Batch batch) {
    if (clusterJson.isEmpty()) {
      engine.write(batch);
    } else if (identity.clusterJson().isEmpty()) {
      pin(clusterJson, batch);
    } else if (ClusterMapJson.parse(clusterJson).cluster().equals(map().cluster())) {
      engine.write(batch);
    } else {
      throw new BlindrelayException(
          "That invite names another cluster than the one that this device syncs with, so nothing"
              + " was changed. If the organization has really moved, get its cluster.json from an"
              + " administrator whom you trust, and run 'org connect'.");
    }
  }

  public void adopt(ClusterMap other) {
    if (!other.equals(map())) {
      String json = ClusterMapJson.printAfter(identity.clusterJson(), other);
      engine.write(Identity.putCluster(NodeKeys.keep(new Batch(), map(), other), json));
      map = other;
      forDates = null;
    }
  }

  /** Reads it from the store again at its next use. */
  public void reload() {
    map = null;
    forDates = null;
  }
}
