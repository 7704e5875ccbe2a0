package org.blindrelay.sync.link;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.SiteRanks;
import org.jspecify.annotations.Nullable;

/**
 * What a device knows of where the cluster's zones are. Gateways say which zones are far from them,
 * and a race between dials shows which is nearest to the device. All of it is advice: it orders the
 * nodes that are tried, and rules none out. It needs the device's lock.
 */
public final class Sites {
  private static final byte[] ROW = PrivateRow.SITES.key();

  /** A race costs up to two handshakes more, and a ship does not get far in this time. */
  private static final int RACE_EVERY_MILLIS = 300_000;

  private final SyncHost host;

  /** By a gateway's zone, what it said. Empty while the cluster is at one site. */
  private final Map<String, Map<String, Integer>> told = new TreeMap<>();

  private @Nullable String nearest;
  private long raceAt = Long.MIN_VALUE;
  private boolean isLoaded;

  public Sites(SyncHost host) {
    this.host = host;
  }

  /** Orders nodes by their distance from a gateway. Those at its site have 0. */
  public int rank(ClusterMap map, int gateway, int node) {
    return areSeveral() && gateway >= 0 && gateway < map.nodes().size()
        ? rank(map.nodes().get(gateway).zone(), map.nodes().get(node).zone())
        : 0;
  }

  /** The same from the device. */
  int rank(ClusterMap map, int node) {
    return areSeveral() && nearest != null ? rank(nearest, map.nodes().get(node).zone()) : 0;
  }

  private int rank(String from, String to) {
    Map<String, Integer> ranks = told.get(from);
    return from.equals(to) ? 0 : ranks == null ? 1 : ranks.getOrDefault(to, 0);
  }

  boolean areSeveral() {
    load();
    return !told.isEmpty();
  }

  /** What it would go by at that gateway, which corrects it if need be. */
  SiteRanks assumedAt(ClusterMap map, int gateway) {
    SiteRanks.Builder ranks = SiteRanks.newBuilder();
    for (int node = 0; areSeveral() && node < map.nodes().size(); node++) {
      int rank = rank(map, gateway, node);
      if (rank > 0) {
        ranks.putFarZones(map.nodes().get(node).zone(), rank);
      }
    }
    return ranks.build();
  }

  void heard(ClusterMap map, int gateway, SiteRanks said) {
    if (gateway >= map.nodes().size()) {
      return;
    }
    Map<String, Integer> ranks = new TreeMap<>();
    for (ClusterMap.Node node : map.nodes()) {
      int rank = said.getFarZonesOrDefault(node.zone(), 0);
      if (rank > 0) {
        ranks.put(node.zone(), rank);
      }
    }
    boolean wereSeveral = areSeveral();
    if (ranks.isEmpty()) {
      told.clear();
    } else if (ranks.equals(told.put(map.nodes().get(gateway).zone(), ranks))) {
      return;
    }
    if (wereSeveral || areSeveral()) {
      raceAt = Long.MIN_VALUE;
      save();
    }
  }

  /** A device that has never raced cannot know that the cluster is at one site. */
  boolean startsRace(long now) {
    boolean starts = (areSeveral() || nearest == null) && now >= raceAt;
    if (starts && host.following().coverage().isMetered()) {
      raceAt = now + RACE_EVERY_MILLIS; // Or each attempt in an outage would be one.
    }
    return starts;
  }

  void raceWonBy(ClusterMap.Node winner, long now) {
    raceAt = now + RACE_EVERY_MILLIS;
    if (!winner.zone().equals(nearest)) {
      nearest = winner.zone();
      save();
    }
  }

  private Engine engine() {
    return host.verifiedStore().store().engine();
  }

  private void load() {
    byte[] row = isLoaded ? null : engine().getUnlessDamaged(PRIVATE, ROW);
    isLoaded = true;
    if (row != null) {
      Decoder in = new Decoder(row);
      nearest = in.u8() == 0 ? null : in.string();
      while (in.remaining() > 0) {
        told.computeIfAbsent(in.string(), unused -> new TreeMap<>())
            .put(in.string(), in.varint(Integer.MAX_VALUE));
      }
    }
  }

  private void save() {
    Encoder out = nearest == null ? new Encoder().u8(0) : new Encoder().u8(1).string(nearest);
    told.forEach(
        (from, ranks) -> ranks.forEach((to, rank) -> out.string(from).string(to).varint(rank)));
    engine().write(Batch.recomputable().put(PRIVATE, ROW, out.toBytes()));
  }
}
