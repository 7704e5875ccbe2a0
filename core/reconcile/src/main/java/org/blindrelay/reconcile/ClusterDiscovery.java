package org.blindrelay.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the cluster when the nodes that a device, or a node, knows do not answer. It asks for
 * the map at the seeds and at every address that a node has ever had, and accepts any certificate.
 *
 * <p>It tells the other side nothing but the cluster's key. It believes a map only if the operator
 * has endorsed every node that is new in it, and the certificate that it came under is that of one
 * of its present nodes. Under that of a node that has left, the map only adds addresses to ask at.
 */
public final class ClusterDiscovery implements Link.Listener {
  private static final int MAX_LINKS = 24;
  private static final int REST_MILLIS = 5000;

  /** Whoever is looking. */
  public interface Seeker {
    ClusterMap map();

    Random random();

    /** How much longer than usual to rest after asking at every address. */
    default long extraRestMillis() {
      return 0;
    }

    /** The clusters that the organization has left, since it may have gone back to one. */
    default List<ClusterMap> formerClusters() {
      return List.of();
    }

    /** Another cluster has answered. It may throw {@link FormatException}. */
    default void heardOfRelocation(Revocations notices) {}

    /** That node of that map is up. The map may be the seeker's own. */
    void found(ClusterMap map, int node);
  }

  private final Seeker seeker;
  private final int dialEveryMillis;
  private final Loop loop;
  private final Dialer dialer;
  private final Deque<String> addresses = new ArrayDeque<>();

  /** Each open link, with its certificate once that is known. */
  private final Map<Link, Hash> links = new LinkedHashMap<>();

  private Loop.@Nullable Timer timer;
  private boolean directed;

  public ClusterDiscovery(Seeker seeker, Loop loop, Dialer dialer, int dialEveryMillis) {
    this.seeker = seeker;
    this.loop = loop;
    this.dialer = dialer;
    this.dialEveryMillis = dialEveryMillis;
  }

  /** Whether every address has been asked, and has answered or hung up. */
  public boolean isResting() {
    return addresses.isEmpty() && links.isEmpty();
  }

  public void start() {
    if (timer == null) {
      dialNext();
    }
  }

  public void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    addresses.clear();
    new ArrayList<>(links.keySet()).forEach(this::hangUp);
  }

  private void dialNext() {
    if (addresses.isEmpty()) {
      directed = false;
      List<String> known = new ArrayList<>();
      seeker.map().nodes().forEach(node -> known.add(node.address()));
      for (ClusterMap former : seeker.formerClusters()) {
        former.nodes().forEach(node -> known.add(node.address()));
      }
      Collections.shuffle(known, seeker.random());
      addresses.addAll(seeker.map().seeds());
      addresses.addAll(known);
    }
    if (links.size() == MAX_LINKS) {
      hangUp(links.keySet().iterator().next());
    }
    Link link = dialer.dial(addresses.remove(), null, new LoopListener(loop, this));
    links.put(link, Hash.ZERO);
    link.send(Wire.mapRequest(seeker.map(), 0).build());
    long rest = addresses.isEmpty() ? REST_MILLIS + seeker.extraRestMillis() : 0;
    timer = loop.after(dialEveryMillis + rest, this::dialNext);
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
    ClusterMap known = seeker.map();
    ClusterMap map;
    try {
      if (frame.hasRevocations()) {
        seeker.heardOfRelocation(frame.getRevocations());
        return;
      }
      map = MapCodec.decode(frame.getMapUpdate().toByteArray());
      boolean presentInBoth = presentNode(known, tlsPin) >= 0 && presentNode(map, tlsPin) >= 0;
      map = presentInBoth && map.version() <= known.version() ? known : map;
      known.checkVouchesFor(map.withLaterEndorsementsOf(known));
    } catch (FormatException e) {
      return; // Somebody else has the address now.
    }
    int node = presentNode(map, tlsPin);
    if (node >= 0 && !hasLeft(node, known, map)) {
      seeker.found(map, node);
    } else if (!directed && map.nodes().stream().anyMatch(one -> one.tlsPin().equals(tlsPin))) {
      followDirections(map);
    }
  }

  /** Only the operator can bring such a node back, by endorsing it anew after a restore. */
  private static boolean hasLeft(int node, ClusterMap known, ClusterMap its) {
    return node < known.nodes().size()
        && known.isGone(node)
        && its.nodes().get(node).serial() <= known.nodes().get(node).serial();
  }

  /** A node that has left is not believed, but it knows where to ask. Once for each pass. */
  private void followDirections(ClusterMap map) {
    for (int node = 0; node < map.nodes().size(); node++) {
      if (!map.isGone(node)) {
        addresses.addFirst(map.nodes().get(node).address());
      }
    }
    directed = true;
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
