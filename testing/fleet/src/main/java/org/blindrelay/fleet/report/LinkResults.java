package org.blindrelay.fleet.report;

import static java.util.stream.Collectors.groupingBy;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;

/**
 * How long each returning device's first sync would take if only its link took time: five round
 * trips, the bytes of the slower direction, and its outages. On a ship's link, the crew's bytes.
 */
final class LinkAlone {
  private static final int ROUND_TRIPS = 5;
  private static final double BYTES_PER_MEGABIT = 125_000;

  private LinkAlone() {}

  static JsonObject of(Fleet fleet, List<DeviceRecord> devices) {
    Workload.Link link = fleet.workload().link();
    Workload.Drops drops = fleet.workload().drops();
    Function<DeviceRecord, Integer> line =
        device -> link != null && link.perShip() ? fleet.ship(device.device()) : device.device();
    Samples samples = new Samples();
    for (List<DeviceRecord> sharing : devices.stream().collect(groupingBy(line)).values()) {
      double seconds = link == null ? 0 : seconds(link, sharing);
      for (DeviceRecord device : sharing) {
        double outages = drops == null ? 0 : drops.outageSeconds() * device.firstUsage().drops();
        samples.add(Workload.nanos(seconds + outages));
      }
    }
    return samples.times();
  }

  private static double seconds(Workload.Link link, List<DeviceRecord> sharing) {
    long sent = sharing.stream().mapToLong(one -> one.firstUsage().bytesSent()).sum();
    long received = sharing.stream().mapToLong(one -> one.firstUsage().bytesReceived()).sum();
    return ROUND_TRIPS * link.roundTripMillis() / 1000
        + Math.max(sent / link.upMbit(), received / link.downMbit()) / BYTES_PER_MEGABIT;
  }
}
