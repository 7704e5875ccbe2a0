package org.blindrelay.fleet.report;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.DeviceRecord.Times;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.workload.Workload;

/**
 * The times and costs of a group of arriving devices. A time runs from when the device was due
 * until its call returned, which is no earlier than the moment of completion.
 */
final class ArrivalResults {
  private static final long FAULT_WAKE_NANOS = Workload.nanos(5);
  private static final int TIMELINE_SLOTS = 120;

  private record Arrival(DeviceRecord device, Times times) {}

  private final List<Arrival> arrivals = new ArrayList<>();

  ArrivalResults(List<DeviceRecord> devices) {
    for (DeviceRecord device : devices) {
      syncs(device, Purpose.FIRST).forEach(sync -> arrivals.add(new Arrival(device, sync.times())));
    }
  }

  int count() {
    return arrivals.size();
  }

  JsonObject upToDate() {
    return upToDate(times -> true);
  }

  /** For those that were due but unfinished when the fault began, or arrived soon after. */
  JsonObject caughtBy(WorkerRecord.Fault fault) {
    return upToDate(
        times ->
            times.returned() > fault.began() && times.due() <= fault.began() + FAULT_WAKE_NANOS);
  }

  /** A device that has nothing to upload has it all acked on arrival. */
  JsonObject acked() {
    return samples(arrival -> Math.max(0, arrival.times.lastAck() - arrival.times.due())).times();
  }

  JsonObject read() {
    Samples samples = new Samples();
    arrivals.stream()
        .filter(arrival -> arrival.device.readsDone() != 0)
        .forEach(arrival -> samples.add(arrival.device.readsDone() - arrival.times.due()));
    return samples.times();
  }

  /** To the moment of completion that the client claims, which is what the checks use. */
  JsonObject completed() {
    Samples samples = new Samples();
    arrivals.stream()
        .map(Arrival::times)
        .filter(times -> times.completed() >= times.started())
        .forEach(times -> samples.add(times.completed() - times.due()));
    return samples.times();
  }

  /** How late the simulator began, plus opening the store. The other times include it. */
  JsonObject opened() {
    return samples(arrival -> arrival.times.started() - arrival.times.due()).times();
  }

  /**
   * How much of the wait for "up to date" the calling thread spent ready to run, but without a
   * core. A device with cores of its own would not have.
   */
  JsonObject coreWait() {
    return samples(arrival -> arrival.device.coreWaitNanos()).times();
  }

  JsonObject secondSync() {
    Samples samples = new Samples();
    for (Arrival arrival : arrivals) {
      syncs(arrival.device, Purpose.SECOND)
          .forEach(sync -> samples.add(sync.times().returned() - sync.times().due()));
    }
    return samples.times();
  }

  /** What each device moved and spent in the timed phase. */
  JsonObject costs() {
    JsonObject json = new JsonObject();
    json.add("changes_sent", changes(Sync::changesSent));
    json.add("changes_received", changes(Sync::changesReceived));
    json.add("bytes_sent", samples(arrival -> arrival.device.usage().bytesSent()).amounts());
    json.add(
        "bytes_received", samples(arrival -> arrival.device.usage().bytesReceived()).amounts());
    json.add("drops", samples(arrival -> arrival.device.usage().drops()).amounts());
    json.add("calling_thread_cpu", samples(arrival -> arrival.device.cpuNanos()).times());
    return json;
  }

  /** The wait for "up to date" by time of arrival, in whole seconds. */
  JsonArray timeline(long zero, double windowSeconds) {
    long slotSeconds = Math.max(1, (long) Math.ceil(windowSeconds / TIMELINE_SLOTS));
    Map<Long, Samples> slots = new TreeMap<>();
    for (Arrival arrival : arrivals) {
      long slot = (arrival.times.due() - zero) / Workload.nanos((double) slotSeconds);
      slots
          .computeIfAbsent(slot * slotSeconds, unused -> new Samples())
          .add(arrival.times.returned() - arrival.times.due());
    }
    JsonArray timeline = new JsonArray();
    slots.forEach(
        (second, samples) -> {
          JsonObject slot = new JsonObject();
          slot.addProperty("from_s", second);
          slot.asMap().putAll(samples.times().asMap());
          timeline.add(slot);
        });
    return timeline;
  }

  private JsonObject upToDate(Predicate<Times> filter) {
    Samples samples = new Samples();
    arrivals.stream()
        .map(Arrival::times)
        .filter(filter)
        .forEach(times -> samples.add(times.returned() - times.due()));
    return samples.times();
  }

  private JsonObject changes(ToLongFunction<Sync> count) {
    return samples(
            arrival ->
                arrival.device.syncs().stream()
                    .filter(sync -> sync.purpose() != Purpose.FINAL)
                    .mapToLong(count)
                    .sum())
        .amounts();
  }

  private Samples samples(ToLongFunction<Arrival> measure) {
    Samples samples = new Samples();
    arrivals.forEach(arrival -> samples.add(measure.applyAsLong(arrival)));
    return samples;
  }

  private static List<Sync> syncs(DeviceRecord device, Purpose purpose) {
    return device.syncs().stream().filter(sync -> sync.purpose() == purpose).toList();
  }
}
