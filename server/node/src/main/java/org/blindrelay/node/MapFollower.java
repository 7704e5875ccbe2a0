package org.blindrelay.node;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.MapCodec;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;

/**
 * Fetches newer maps from other nodes, so that a node depends on no authority to learn one. Every
 * frame between nodes names its sender's version. Once a process has heard from a stranger, nothing
 * is sent while there is no sign of news.
 */
final class MapFollower {
  private static final int MIN_ASK_GAP_MILLIS = 100;

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Maps maps;
  private final BiConsumer<Integer, Frame.Builder> send;
  private final Consumer<ClusterMap> adopted;
  private final Loop loop;
  private long mayAskAt = Long.MIN_VALUE;
  private long mayAskAroundAt = Long.MIN_VALUE;
  private int lastAsked;
  private int lastStranger;
  private boolean heardStranger;

  MapFollower(
      NodeConfig config,
      NodeEnvironment environment,
      Maps maps,
      BiConsumer<Integer, Frame.Builder> send,
      Consumer<ClusterMap> adopted) {
    this.config = config;
    this.environment = environment;
    this.maps = maps;
    this.send = send;
    this.adopted = adopted;
    this.loop = environment.gateway();
    this.lastAsked = config.self();
    this.lastStranger = config.self();
  }

  /** Notes the version on a frame from a node. May be called from any thread. */
  void heard(int node, long version) {
    if (version > maps.current().version()) {
      loop.execute(
          () -> {
            if (version > maps.newest().version() && loop.nowMillis() >= mayAskAt) {
              mayAskAt = loop.nowMillis() + MIN_ASK_GAP_MILLIS;
              ask(node, maps.newest().version());
            }
          });
    }
  }

  /** There may be a newer map, but no node is known to have it. May be called from any thread. */
  void askAround() {
    loop.execute(
        () -> {
          if (loop.nowMillis() >= mayAskAroundAt) {
            mayAskAroundAt = loop.nowMillis() + MIN_ASK_GAP_MILLIS;
            askNext(maps.current());
          }
        });
  }

  /**
   * Asks the next <em>stranger</em>, a node that shares no partition with this one, unless one has
   * replied. Returns whether it asked. Peers that were all restored together agree on an old map,
   * and if they have left the cluster since, nobody would ever tell them.
   */
  boolean askStranger() {
    if (heardStranger) {
      return false;
    }
    ClusterMap map = maps.current();
    NavigableSet<Integer> strangers = strangers(map);
    if (strangers.isEmpty()) {
      return false;
    }
    Integer next = strangers.higher(lastStranger);
    lastStranger = next == null ? strangers.first() : next;
    ask(lastStranger, maps.newest().version());
    return true;
  }

  /** A node that holds no partition vouches for nothing, and needs none. */
  private NavigableSet<Integer> strangers(ClusterMap map) {
    Set<Integer> circle = new HashSet<>();
    map.partitions().stream()
        .map(ClusterMap.Partition::members)
        .filter(members -> members.contains(config.self()))
        .forEach(circle::addAll);
    NavigableSet<Integer> strangers = new TreeSet<>();
    if (!circle.isEmpty()) {
      IntStream.range(0, map.nodes().size()).filter(n -> !map.isGone(n)).forEach(strangers::add);
      strangers.removeAll(circle);
    }
    return strangers;
  }

  private void askNext(ClusterMap map) {
    for (int tried = 0; tried < map.nodes().size(); tried++) {
      lastAsked = (lastAsked + 1) % map.nodes().size();
      if (lastAsked != config.self() && !map.isGone(lastAsked)) {
        ask(lastAsked, maps.newest().version());
        return;
      }
    }
  }

  private void ask(int node, long since) {
    send.accept(node, Wire.mapRequest(maps.newest(), since));
  }

  /** Takes a node's reply. */
  void updated(int node, Frame frame) {
    heardStranger = heardStranger || strangers(maps.current()).contains(node);
    if (frame.getMapVersion() > maps.newest().version()) {
      try {
        adopt(MapCodec.apply(maps.newest(), frame.getMapUpdate().toByteArray()));
      } catch (FormatException e) {
        environment.events().log("node " + node + " sent a bad map: " + e.getMessage());
        if (!MapCodec.isWhole(frame.getMapUpdate().toByteArray())) {
          ask(node, 0);
        }
      }
    }
  }

  void adopt(ClusterMap map) {
    try {
      maps.adopt(map, adopted);
    } catch (FormatException e) {
      environment.events().log("refused version " + map.version() + " of the map: " + e);
    }
  }
}
