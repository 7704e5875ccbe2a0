package org.blindrelay.sync.link;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.reconcile.Link;

/** What has gone wrong with links since a sync last got somewhere. It decides only advice. */
final class Symptoms {
  private static final String STALLS =
      "connections to the cluster open and then stall. Unless its nodes are overloaded, this link"
          + " may be dropping large packets: set the network interface's MTU to 1280, or have the"
          + " router clamp TCP's segment size";
  private static final String NO_NODE =
      "no node can be reached. Check the link, and set https_proxy if the only way out is a proxy"
          + MapNews.ADVICE;

  /** Longer than a handshake by satellite. */
  private static final int STALLED_HANDSHAKE_MILLIS = 2000;

  private final Set<Integer> stalledNodes = new HashSet<>();

  /** A link that has sent bytes has connected, so its small packets got through. */
  void unopened(int node, Link link, long ageMillis) {
    if (link.bytesSent() > 0 && ageMillis > STALLED_HANDSHAKE_MILLIS) {
      stalled(node);
    }
  }

  /** A connection to that node was made, and then did not carry what it should have. */
  void stalled(int node) {
    stalledNodes.add(node);
  }

  void forget() {
    stalledNodes.clear();
  }

  /** One node that stalls is frozen. Several point to the link. */
  List<String> advice(boolean noneOpens) {
    return stalledNodes.size() > 1 ? List.of(STALLS) : noneOpens ? List.of(NO_NODE) : List.of();
  }
}
