package org.blindrelay.client.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the cluster when the nodes that a device knows do not answer. It asks for the map at
 * the seeds and at every address that a node has ever had, and accepts any certificate.
 *
 * <p>It tells the other side nothing but the cluster's key. It believes a map only if the operator
 * has endorsed every node that is new in it, and the certificate that it came under is that of one
 * of its present nodes.
 */
final class Scout implements Link.Listener {
  static final String ADVICE =
      "; if the host has replaced its servers, get its current cluster.json and run 'org connect'";

  private static final int DIAL_EVERY_MILLIS = 250;
  private static final int MAX_LINKS = 24;
  private static final int REST_MILLIS = 5000;

  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final IntConsumer found;
  private final Deque<String> addresses = new ArrayDeque<>();

  /** Each open link, with its certificate once that is known. */
  private final Map<Link, Hash> links = new LinkedHashMap<>();

  private Loop.@Nullable Timer timer;

  /** {@code found} is told of a node that is up, after the device has adopted any newer map. */
  Scout(SyncHost host, Loop loop, Dialer dialer, IntConsumer found) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
    this.found = found;
  }

  boolean isSearching() {
    return timer != null;
  }

  void start() {
    if (timer == null) {
      dialNext();
    }
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    addresses.clear();
    new ArrayList<>(links.keySet()).forEach(this::hangUp);
  }

  private void dialNext() {
    if (addresses.isEmpty()) {
      List<String> known = new ArrayList<>();
      host.map().nodes().forEach(node -> known.add(node.address()));
      Collections.shuffle(known, host.random());
      addresses.addAll(host.map().seeds());
      addresses.addAll(known);
    }
    if (links.size() == MAX_LINKS) {
      hangUp(links.keySet().iterator().next());
    }
    Link link = dialer.dial(addresses.remove(), null, new LoopListener(loop, this));
    links.put(link, Hash.ZERO);
    link.send(Wire.mapRequest(host.map(), 0).build());
    timer = loop.after(addresses.isEmpty() ? REST_MILLIS : DIAL_EVERY_MILLIS, this::dialNext);
  }

  private void hangUp(Link link) {
    links.remove(link);
    link.abort();
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    links.replace(link, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    Hash tlsPin = links.get(link);
    if (tlsPin == null) {
      return;
    }
    hangUp(link);
    ClusterMap known = host.map();
    ClusterMap map;
    try {
      map = MapCodec.decode(frame.getMapUpdate().toByteArray());
      map = map.version() > known.version() || presentNode(known, tlsPin) < 0 ? map : known;
      known.checkVouchesFor(map);
    } catch (FormatException e) {
      return; // Somebody else has the address now.
    }
    int node = presentNode(map, tlsPin);
    if (node >= 0 && !(node < known.nodes().size() && known.isGone(node))) {
      host.adopt(map);
      found.accept(node);
    }
  }

  private static int presentNode(ClusterMap map, Hash tlsPin) {
    for (int node = 0; node < map.nodes().size(); node++) {
      if (map.nodes().get(node).tlsPin().equals(tlsPin) && !map.isGone(node)) {
        return node;
      }
    }
    return -1;
  }

  @Override
  public void closed(Link link, String reason) {
    links.remove(link);
  }
}
