package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;

/** Which nodes get a device's request, and what each of them gets. */
final class Routes {
  private Routes() {}

  /**
   * Throws {@link Refused} if the request was made by a map that places its space differently.
   *
   * @param named the node that the device named, which only a pull's requests need
   */
  static Map<Integer, Frame> of(ClusterMap map, Frame request, int named) {
    Map<Integer, Frame> routes = new TreeMap<>();
    if (request.hasRead()) {
      split(map, request.getRead())
          .forEach((node, read) -> routes.put(node, request.toBuilder().setRead(read).build()));
    } else if (request.hasPut()) {
      for (int node : members(map, request.getPut().getSpace(), request.getPut().getEpoch())) {
        routes.put(node, request);
      }
    } else {
      check(Responder.serves(request), "a node does not take this kind of frame from a device");
      if (!map.partitionOf(Responder.spaceOf(request)).members().contains(named)) {
        throw Refused.wrongEpoch();
      }
      routes.put(named, request);
    }
    return routes;
  }

  private static List<Integer> members(ClusterMap map, ByteString space, long epoch) {
    ClusterMap.Partition placement = map.partitionOf(Wire.hash(space));
    if (placement.epoch() != epoch) {
      throw Refused.wrongEpoch();
    }
    return placement.members();
  }

  private static Map<Integer, Read.Builder> split(ClusterMap map, Read read) {
    check(read.getAsksCount() <= Reads.MAX_ASKS, "a read names more than 256 spaces");
    Map<Integer, Read.Builder> reads = new TreeMap<>();
    for (int index = 0; index < read.getAsksCount(); index++) {
      Ask ask = read.getAsks(index).toBuilder().setIndex(index).build();
      for (int node : members(map, ask.getSpace(), ask.getEpoch())) {
        reads.computeIfAbsent(node, unused -> read.toBuilder().clearAsks()).addAsks(ask);
      }
    }
    return reads;
  }
}
