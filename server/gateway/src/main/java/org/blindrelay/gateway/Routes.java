package org.blindrelay.gateway;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;

/** Which nodes get a device's request. A read has {@link ReadFanOut} instead. */
final class Routes {
  private Routes() {}

  /**
   * Throws {@link Refused} if the request was made by a map that places its space differently.
   *
   * @param named the node that the device named, which only a query and a pull's requests need
   */
  static Map<Integer, Frame> of(ClusterMap map, Frame request, int named) {
    Map<Integer, Frame> routes = new TreeMap<>();
    if (request.hasPut()) {
      List<Integer> members =
          members(map, request.getPut().getSpace(), request.getPut().getEpoch());
      check(
          !request.getPut().getQuery() || (named >= 0 && named < map.nodes().size()),
          "a query names a node that is not in the map");
      boolean toOne = request.getPut().getQuery() && members.contains(named);
      for (int node : toOne ? List.of(named) : members) {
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

  static List<Integer> members(ClusterMap map, ByteString space, long epoch) {
    ClusterMap.Partition placement = map.partitionOf(Wire.hash(space));
    if (placement.epoch() != epoch) {
      throw Refused.wrongEpoch();
    }
    return placement.members();
  }
}
