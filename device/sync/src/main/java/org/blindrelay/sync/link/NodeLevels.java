package org.blindrelay.sync.link;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;

/**
 * Asks every node of a map whether it can store all that a format level allows. Each is dialled by
 * itself, since a gateway of an earlier release could not pass the question on.
 */
public final class NodeLevels implements Link.Listener {
  private static final int PATIENCE_MILLIS = 20_000;

  private final ClusterMap map;
  private final FormatLevel level;
  private final Map<Link, Integer> awaited = new LinkedHashMap<>();
  private final TreeSet<Integer> behind = new TreeSet<>();
  private final Map<Integer, String> unknown = new TreeMap<>();

  /** Starts asking. Call it on the loop. */
  public NodeLevels(ClusterMap map, FormatLevel level, Loop loop, Dialer dialer) {
    this.map = map;
    this.level = level;
    for (int node = 0; node < map.nodes().size(); node++) {
      ClusterMap.Node entry = map.nodes().get(node);
      if (!map.isGone(node)) {
        Link link = dialer.dial(entry.address(), entry.tlsPin(), new LoopListener(loop, this));
        awaited.put(link, node);
        link.send(Wire.mapRequest(map, map.version()).build());
      }
    }
    loop.after(PATIENCE_MILLIS, this::giveUp);
  }

  /** Counts all that have yet to answer as unknown. */
  public void giveUp() {
    for (Link link : new ArrayList<>(awaited.keySet())) {
      closed(link, "it is silent");
      link.abort();
    }
  }

  public boolean isDone() {
    return awaited.isEmpty();
  }

  /** The nodes that would refuse what the level allows, by number and address. */
  public List<String> behind() {
    List<String> names = new ArrayList<>();
    behind.forEach(node -> names.add(name(node)));
    return names;
  }

  /** The nodes that leave it in doubt, each with the reason. */
  public List<String> unknown() {
    List<String> reasons = new ArrayList<>();
    unknown.forEach((node, why) -> reasons.add(name(node) + " " + why));
    return reasons;
  }

  private String name(int node) {
    return "node " + node + " (" + map.nodes().get(node).address() + ")";
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    Integer node = awaited.remove(link);
    if (node == null) {
      return;
    }
    link.abort();
    if (!frame.hasMapUpdate()) {
      unknown.put(node, "gave no answer");
    } else if (FormatLevel.upTo(frame.getNewestLevel()).isBelow(level)) {
      behind.add(node);
    } else if (frame.getMapVersion() > map.version()) {
      unknown.put(node, "has a newer map, which may have other nodes");
    }
  }

  @Override
  public void closed(Link link, String reason) {
    Integer node = awaited.remove(link);
    if (node != null) {
      unknown.put(node, "gave no answer: " + reason);
    }
  }
}
