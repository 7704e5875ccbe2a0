package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;

/** Which nodes get a device's request, and what each of them gets. */
final class Routes {
  private Routes() {}

  /** {@code named} is the node that the device named, which only a pull's requests need. */
  static Map<Integer, Frame> of(ClusterMap map, Frame request, int named) {
    Map<Integer, Frame> routes = new TreeMap<>();
    if (request.hasRead()) {
      split(map, request.getRead())
          .forEach((node, read) -> routes.put(node, request.toBuilder().setRead(read).build()));
    } else if (request.hasPut()) {
      for (int node : map.partitionOf(Wire.hash(request.getPut().getSpace())).replicas()) {
        routes.put(node, request);
      }
    } else {
      check(Responder.serves(request), "a node does not take this kind of frame from a device");
      check(
          map.partitionOf(Responder.spaceOf(request)).replicas().contains(named),
          "the node that was asked is no replica of the space");
      routes.put(named, request);
    }
    return routes;
  }

  private static Map<Integer, Read.Builder> split(ClusterMap map, Read read) {
    check(read.getAsksCount() <= Reads.MAX_ASKS, "a read names more than 256 spaces");
    Map<Integer, Read.Builder> reads = new TreeMap<>();
    for (int index = 0; index < read.getAsksCount(); index++) {
      Ask ask = read.getAsks(index).toBuilder().setIndex(index).build();
      for (int node : map.partitionOf(Wire.hash(ask.getSpace())).replicas()) {
        reads.computeIfAbsent(node, unused -> read.toBuilder().clearAsks()).addAsks(ask);
      }
    }
    return reads;
  }
}
