package org.blindrelay.gateway;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.SiteRanks;
import org.jspecify.annotations.Nullable;

/**
 * The round trip from this node to each other zone, by the quickest ping of any node there. So one
 * slow node does not make its zone seem far. A queue looks like distance too, so only pings that
 * were timed in a quiet moment can lengthen it.
 */
final class Distances {
  /** Zones this near are at one site. */
  private static final int SAME_SITE_MILLIS = 15;

  /** Sites whose distances differ by less than that and this fraction have one rank. */
  private static final int SAME_RANK_FRACTION = 4;

  private static final int PINGS_TO_SETTLE = 4;

  private static final class Zone {
    long millis = Long.MAX_VALUE;
    long leastOfQuiet = Long.MAX_VALUE;
    int quietPings;
    boolean isSettled;
  }

  private final int self;
  private final Supplier<ClusterMap> maps;
  private final Map<String, Zone> zones = new TreeMap<>();

  Distances(int self, Supplier<ClusterMap> maps) {
    this.self = self;
    this.maps = maps;
  }

  void timed(int node, long millis, boolean isQuiet) {
    Zone zone = zones.computeIfAbsent(zoneOf(node), unused -> new Zone());
    zone.millis = Math.min(zone.millis, millis);
    zone.leastOfQuiet = Math.min(zone.leastOfQuiet, millis);
    if (isQuiet && ++zone.quietPings == PINGS_TO_SETTLE) {
      zone.millis = zone.leastOfQuiet;
      zone.leastOfQuiet = Long.MAX_VALUE;
      zone.quietPings = 0;
      zone.isSettled = true;
    }
  }

  /** Zero for a node at this site, or if it is not known. */
  long millis(int node) {
    Zone zone = zones.isEmpty() ? null : zones.get(zoneOf(node));
    return zone == null || zone.millis <= SAME_SITE_MILLIS ? 0 : zone.millis;
  }

  /** Null until it knows some distance. A zone that has never answered comes last. */
  @Nullable SiteRanks ranks() {
    List<Map.Entry<String, Zone>> settled = new ArrayList<>(zones.entrySet());
    settled.removeIf(zone -> !zone.getValue().isSettled);
    if (settled.isEmpty()) {
      return null;
    }
    settled.sort(comparingLong(zone -> zone.getValue().millis));
    Map<String, Integer> byZone = new TreeMap<>(Map.of(zoneOf(self), 0));
    int rank = 0;
    long least = 0;
    for (Map.Entry<String, Zone> zone : settled) {
      if (zone.getValue().millis > least + least / SAME_RANK_FRACTION + SAME_SITE_MILLIS) {
        rank++;
        least = zone.getValue().millis;
      }
      byZone.put(zone.getKey(), rank);
    }
    if (rank > 0) {
      for (ClusterMap.Node node : maps.get().nodes()) {
        byZone.putIfAbsent(node.zone(), rank + 1);
      }
    }
    byZone.values().removeIf(each -> each == 0);
    return SiteRanks.newBuilder().putAllFarZones(byZone).build();
  }

  private String zoneOf(int node) {
    return maps.get().nodes().get(node).zone();
  }
}
