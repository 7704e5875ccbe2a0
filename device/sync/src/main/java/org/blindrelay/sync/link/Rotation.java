package org.blindrelay.sync.link;

import java.util.List;
import java.util.Objects;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is to be dialled. It goes round the {@link Gateways}, and starts afresh whenever
 * the device has another map.
 *
 * <p>If a node sends the device on and the next two are no use either, it goes back and insists. So
 * a node that is only catching up is never out of reach for a device that has no other.
 */
final class Rotation {
  private static final int NOBODY = -1;
  private static final int OTHERS_BEFORE_INSISTING = 2;

  /**
   * One dial.
   *
   * @param goOnFrom the place from which the round goes on if this dial wins
   */
  record Turn(int node, boolean insists, int goOnFrom) {}

  private final SyncHost host;
  private @Nullable ClusterMap map;
  private List<Integer> nodes = List.of();
  private int place;
  private int avoided = NOBODY;
  private int referrer = NOBODY;
  private int othersLeft;

  Rotation(SyncHost host) {
    this.host = host;
  }

  Turn next() {
    followMap();
    if (referrer != NOBODY && othersLeft-- == 0) {
      // Going on from the referrer would try the same two others for ever.
      Turn back = new Turn(referrer, true, place);
      forgetReferrer();
      return back;
    }
    int node = nodes.get(place++ % nodes.size());
    node = node != avoided ? node : nodes.get(place++ % nodes.size());
    // Unless the device insists, the referrer would only send it on again.
    node = node != referrer ? node : nodes.get(place++ % nodes.size());
    return new Turn(node, false, place);
  }

  /** If a race is due, puts the replicas first, and returns how many dials are to start at once. */
  int startRace(long now) {
    if (avoidsAny() || !host.map().hasZones() || !host.sites().startsRace(now)) {
      return 0;
    }
    order(true);
    return Math.min(ClusterMap.REPLICAS, nodes.size());
  }

  /** The round goes on with the nodes that are near the winner. */
  void wonRace(int node, ClusterMap.Node winner, long now) {
    host.sites().raceWonBy(winner, now);
    startAgainWithout(node);
  }

  /** A link has lasted. Going on from its node would lead ever farther away, restart by restart. */
  void lostAfterLong(int node) {
    if (host.sites().areSeveral()) {
      startAgainWithout(node);
    }
  }

  private void startAgainWithout(int node) {
    order(false);
    if (nodes.remove(Integer.valueOf(node))) {
      nodes.add(0, node);
      place = 1;
    }
  }

  private void order(boolean forRace) {
    map = host.map();
    nodes = Gateways.inOrder(host, forRace);
    place = 0;
  }

  /** Those that were dialled after it, and lost, have their turns again. */
  void won(Turn turn) {
    place = turn.goOnFrom;
  }

  void goOnFrom(int node) {
    followMap();
    place = Math.max(0, nodes.indexOf(node));
    forgetReferrer();
  }

  void avoid(int node) {
    avoided = node;
  }

  /** Only a standby link does, which keeps off the first link's gateway. */
  boolean avoidsAny() {
    return avoided != NOBODY;
  }

  void sentOnBy(int node) {
    if (referrer == NOBODY) {
      referrer = node;
      othersLeft = OTHERS_BEFORE_INSISTING;
    }
  }

  void forgetReferrer() {
    referrer = NOBODY;
  }

  private void followMap() {
    if (!Objects.equals(map, host.map())) {
      order(false);
    }
    if (!nodes.contains(referrer)) {
      forgetReferrer();
    }
  }
}
