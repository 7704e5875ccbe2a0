package org.blindrelay.fleet.report;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.blindrelay.fleet.record.CoreTimes;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Machine;
import org.blindrelay.fleet.workload.Fleet;

/** Where each machine's time went, and how its devices fared. */
final class MachineResults {
  private MachineResults() {}

  /** Those with most of the slowest devices come first. */
  static JsonArray of(Fleet fleet, List<WorkerRecord> records, ArrivalResults returning) {
    long mostFinished = returning.finishedBy(90);
    long slow = returning.waitOf(99);
    JsonArray machines = new JsonArray();
    records.stream()
        .map(worker -> one(fleet, worker, mostFinished, slow))
        .sorted(Comparator.comparingLong(json -> -json.get("among_slowest").getAsLong()))
        .forEach(machines::add);
    return machines;
  }

  private static JsonObject one(Fleet fleet, WorkerRecord worker, long until, long slow) {
    Machine machine = worker.machine();
    List<DeviceRecord> devices =
        worker.devices().stream()
            .filter(device -> fleet.role(device.device()) == Fleet.Role.RETURNING)
            .toList();
    ArrivalResults own = new ArrivalResults(devices);
    JsonObject json = new JsonObject();
    json.addProperty("worker", machine.worker());
    json.add("returning", own.upToDate());
    json.addProperty("among_slowest", own.waitingAtLeast(slow).count());
    json.addProperty(
        "last_up_to_date_s",
        own.count() == 0 ? null : Samples.seconds(own.finishedBy(100) - worker.zero()));
    List<CoreTimes> readings = machine.readings();
    List<CoreTimes> early = readings.stream().filter(reading -> reading.at() <= until).toList();
    if (early.size() > 1) {
      json.add("percent", shares(early.get(early.size() - 1).since(early.get(0))));
    }
    json.add("busy_percent_by_second", bySecond(readings, CoreTimes::busy));
    json.add("stolen_percent_by_second", bySecond(readings, CoreTimes::stolen));
    json.add("disk_percent_by_second", bySecond(readings, CoreTimes::disk));
    return json;
  }

  private static JsonObject shares(CoreTimes times) {
    JsonObject json = new JsonObject();
    json.addProperty("programs", percent(times, CoreTimes::programs));
    json.addProperty("kernel", percent(times, CoreTimes::kernel));
    json.addProperty("disk", percent(times, CoreTimes::disk));
    json.addProperty("stolen", percent(times, CoreTimes::stolen));
    json.addProperty("idle", percent(times, CoreTimes::idle));
    return json;
  }

  private static JsonArray bySecond(List<CoreTimes> readings, ToLongFunction<CoreTimes> part) {
    JsonArray seconds = new JsonArray();
    IntStream.range(1, readings.size())
        .mapToObj(i -> readings.get(i).since(readings.get(i - 1)))
        .forEach(second -> seconds.add(Math.round(percent(second, part))));
    return seconds;
  }

  private static double percent(CoreTimes times, ToLongFunction<CoreTimes> part) {
    return Samples.rounded(100.0 * part.applyAsLong(times) / Math.max(1, times.all()));
  }
}
