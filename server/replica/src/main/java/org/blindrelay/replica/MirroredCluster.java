package org.blindrelay.replica;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;

/** A mirror's links to one cluster: the one that it follows, or either end of a move. */
final class MirroredCluster {
  /** Goes before a node's number in what the mirror says. */
  final String label;

  private final BlindMirror mirror;
  private final Map<Integer, MirrorLink> links = new TreeMap<>();
  private ClusterMap map;

  /** It has no links until it is told to {@link #use} a map. */
  MirroredCluster(BlindMirror mirror, ClusterMap map, String label) {
    this.mirror = mirror;
    this.map = map;
    this.label = label;
  }

  ClusterMap map() {
    return map;
  }

  /** If so, what it shows says nothing of what is acked now. */
  boolean isLeft() {
    return mirror.revocations().relocations().hasLeft(map.cluster());
  }

  /** Throws {@link FormatException} unless the operator has endorsed its nodes. */
  void learn(ClusterMap other) {
    if (other.isAfter(map)) {
      use(map.follow(other));
      mirror.mapsChanged();
    }
  }

  void use(ClusterMap next) {
    map = next;
    Map<Integer, MirrorLink> former = new TreeMap<>(links);
    links.clear();
    for (ClusterMap.Partition placement : next.partitions()) {
      for (int node : placement.replicas()) {
        if (!next.isGone(node) && !links.containsKey(node)) {
          ClusterMap.Node entry = next.nodes().get(node);
          MirrorLink link = former.get(node);
          boolean stays = link != null && link.entry.isSameHostAs(entry);
          links.put(node, stays ? former.remove(node) : new MirrorLink(mirror, this, node, entry));
        }
      }
    }
    former.values().forEach(link -> link.hangUp("it has left, or has new keys"));
  }

  Collection<MirrorLink> links() {
    return links.values();
  }

  /** To those of a partition's replicas that are not gone. A newcomer has no news. */
  List<MirrorLink> linksOf(int partition) {
    return map.partitions().get(partition).replicas().stream()
        .map(links::get)
        .filter(link -> link != null)
        .toList();
  }
}
