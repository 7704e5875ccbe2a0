package org.blindrelay.fleet.report;

import static java.util.stream.Collectors.groupingBy;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.blindrelay.fleet.net.LinkFloor;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;

/**
 * How long each returning device's first sync would take if only its link took time: a {@link
 * LinkFloor}, and its outages. On a ship's link, the whole crew's bytes count.
 */
final class LinkResults {
  private LinkResults() {}

  /** For the bytes that were moved, duplicates too. */
  static JsonObject alone(Fleet fleet, List<DeviceRecord> devices) {
    return of(
        fleet,
        devices,
        one -> one.firstUsage().bytesSent(),
        one -> one.firstUsage().bytesReceived());
  }

  /** For the bytes that had to be. */
  static JsonObject floor(Fleet fleet, List<DeviceRecord> devices) {
    return of(fleet, devices, one -> one.distinct().up(), one -> one.distinct().down());
  }

  private static JsonObject of(
      Fleet fleet,
      List<DeviceRecord> devices,
      ToLongFunction<DeviceRecord> up,
      ToLongFunction<DeviceRecord> down) {
    Workload.Link link = fleet.workload().link();
    Workload.Drops drops = fleet.workload().drops();
    Function<DeviceRecord, Integer> line =
        device -> link != null && link.perShip() ? fleet.ship(device.device()) : device.device();
    Samples samples = new Samples();
    for (List<DeviceRecord> sharing : devices.stream().collect(groupingBy(line)).values()) {
      long bytesUp = sharing.stream().mapToLong(up).sum();
      long bytesDown = sharing.stream().mapToLong(down).sum();
      double seconds = link == null ? 0 : new LinkFloor(link, bytesUp, bytesDown).seconds();
      for (DeviceRecord device : sharing) {
        double outages = drops == null ? 0 : drops.outageSeconds() * device.firstUsage().drops();
        samples.add(Workload.nanos(seconds + outages));
      }
    }
    return samples.times();
  }
}
