package org.blindrelay.sync.link;

import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Frame;

/**
 * Keeps a device's cluster map in step with its gateways'.
 *
 * <p>No promise rests on the map being new, since replicas refuse an old epoch. So when one gateway
 * after another knows only an older map, as after the whole cluster was restored from a backup, the
 * device goes back to theirs. It never takes a node that the operator has not endorsed.
 */
final class MapNews {
  static final String ADVICE =
      "; if the host has replaced its servers, get its current cluster.json and run 'org connect'";

  private static final int GATEWAYS_TO_GO_BACK = 4;
  private static final int DOUBTS_PER_COMPARISON = 16;

  /** What the connection must do. */
  interface Events {
    void send(Frame.Builder frame);

    void drop(String reason);

    void mapChanged();
  }

  private final SyncHost host;
  private final Events events;
  private int gatewaysBehind;
  private boolean asking;
  private long doubts;

  MapNews(SyncHost host, Events events) {
    this.host = host;
    this.events = events;
  }

  void connected() {
    doubts = 0;
    asking = false;
  }

  /** The gateway has turned a request down, because its map of that version does not fit it. */
  void refused(long version) {
    if (asking) {
      return;
    }
    if (version > host.map().version()) {
      ask(host.map().version());
    } else if (++gatewaysBehind < GATEWAYS_TO_GO_BACK) {
      events.drop("its cluster map is older than this device's");
    } else {
      ask(0);
    }
  }

  /**
   * A signature does not fit the map, which a lying gateway may have left behind. Now and then it
   * is compared with the gateway's, at some 100 bytes if they are the same: that reply may lie too.
   */
  void doubt() {
    if (doubts++ % DOUBTS_PER_COMPARISON == 0) {
      ask(host.map().version());
    }
  }

  private void ask(long since) {
    asking = true;
    events.send(Wire.mapRequest(host.map(), since));
  }

  void updated(Frame frame) {
    ClusterMap known = host.map();
    byte[] update = frame.getMapUpdate().toByteArray();
    boolean mayGoBack = asking && (doubts > 0 || gatewaysBehind >= GATEWAYS_TO_GO_BACK);
    asking = false;
    if (frame.getMapVersion() > known.version() || mayGoBack) {
      ClusterMap map;
      try {
        map = known.follow(MapCodec.apply(known, update));
      } catch (FormatException e) {
        if (MapCodec.isWhole(update)) {
          events.drop("its cluster map cannot be used: " + e.getMessage() + ADVICE);
        } else {
          ask(0);
        }
        return;
      }
      gatewaysBehind = 0;
      host.adopt(map);
    }
    // Also if another connection of this device has brought the same map first.
    events.mapChanged();
  }
}
