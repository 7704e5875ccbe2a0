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
      map = host.map();
      nodes = Gateways.inOrder(host);
      place = 0;
    }
    if (!nodes.contains(referrer)) {
      forgetReferrer();
    }
  }
}
