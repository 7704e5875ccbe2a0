package org.blindrelay.fleet.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  private record Arrival(DeviceRecord device, Times times) {
    long waited() {
      return times.returned() - times.due();
    }
  }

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

  /** The moment by which that share of them was up to date. */
  long finishedBy(int percent) {
    return samples(arrival -> arrival.times.returned()).percentile(percent);
  }

  /** The wait that that share of them did not exceed. */
  long waitOf(int percent) {
    return samples(Arrival::waited).percentile(percent);
  }

  ArrivalResults waitingAtLeast(long nanos) {
    return new ArrivalResults(
        arrivals.stream().filter(one -> one.waited() >= nanos).map(Arrival::device).toList());
  }

  /** Divides the mean wait by what the calling thread was doing. */
  JsonObject spent() {
    JsonObject json = new JsonObject();
    json.addProperty("count", count());
    json.add("computing_ms", mean(one -> one.device.firstCpuNanos()));
    json.add("core_wait_ms", mean(one -> one.device.coreWaitNanos()));
    json.add(
        "other_wait_ms",
        mean(one -> one.waited() - one.device.firstCpuNanos() - one.device.coreWaitNanos()));
    json.add(
        "bytes_received",
        samples(one -> one.device.firstUsage().bytesReceived()).amounts().get("mean"));
    return json;
  }

  private JsonElement mean(ToLongFunction<Arrival> nanos) {
    return samples(nanos).times().get("mean_ms");
  }

  /** For those that were due but unfinished when the fault began, or arrived soon after. */
  JsonObject caughtBy(WorkerRecord.Fault fault) {
    return upToDate(
        times ->
            times.returned() > fault.began() && times.due() <= fault.began() + FAULT_WAKE_NANOS);
  }

  /**
   * For first and second syncs that ran at any time from a fault's start until soon after its end.
   */
  JsonObject during(WorkerRecord.Fault fault) {
    Samples samples = new Samples();
    Stream.of(Purpose.FIRST, Purpose.SECOND)
        .flatMap(this::times)
        .filter(times -> times.returned() > fault.began())
        .filter(times -> times.due() <= fault.ended() + FAULT_WAKE_NANOS)
        .forEach(times -> samples.add(times.returned() - times.due()));
    return samples.times();
  }

  private Stream<Times> times(Purpose purpose) {
    return arrivals.stream().flatMap(one -> syncs(one.device, purpose).stream()).map(Sync::times);
  }

  /** A device that has nothing to upload has it all acked on arrival. */
  JsonObject acked() {
    return samples(arrival -> Math.max(0, arrival.times.lastAck() - arrival.times.due())).times();
  }

  JsonObject textSaved() {
    return samples(arrival -> Math.max(0, arrival.times.textAcked() - arrival.times.due())).times();
  }

  JsonObject textReceived() {
    return samples(arrival -> Math.max(0, arrival.times.textStored() - arrival.times.due()))
        .times();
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
    times(Purpose.SECOND).forEach(times -> samples.add(times.returned() - times.due()));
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
    long slotSeconds = slotSeconds(windowSeconds);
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

  /**
   * How many devices arrived, and how many syncs ended, in each of the timeline's slots and after.
   */
  JsonObject throughput(long zero, double windowSeconds) {
    long slotSeconds = slotSeconds(windowSeconds);
    long slot = Workload.nanos((double) slotSeconds);
    JsonObject json = new JsonObject();
    json.addProperty("slot_s", slotSeconds);
    json.add("arrived", counts(times(Purpose.FIRST).map(Times::due), zero, slot));
    json.add("first_syncs", counts(times(Purpose.FIRST).map(Times::returned), zero, slot));
    json.add("second_syncs", counts(times(Purpose.SECOND).map(Times::returned), zero, slot));
    return json;
  }

  private static JsonArray counts(Stream<Long> moments, long zero, long slotNanos) {
    Map<Long, Long> bySlot = moments.collect(groupingBy(at -> (at - zero) / slotNanos, counting()));
    long last = bySlot.keySet().stream().max(Long::compare).orElse(-1L);
    JsonArray counts = new JsonArray();
    LongStream.rangeClosed(0, last).forEach(slot -> counts.add(bySlot.getOrDefault(slot, 0L)));
    return counts;
  }

  /** The longest that a device went on waiting after one that arrived later had finished. */
  double overtakenMillis() {
    List<Times> latestFirst =
        times(Purpose.FIRST).sorted(Comparator.comparingLong(Times::due).reversed()).toList();
    long soonest = Long.MAX_VALUE;
    long longest = 0;
    for (Times times : latestFirst) {
      soonest = Math.min(soonest, times.returned());
      longest = Math.max(longest, times.returned() - soonest);
    }
    return Samples.millis(longest);
  }

  private static long slotSeconds(double windowSeconds) {
    return Math.max(1, (long) Math.ceil(windowSeconds / TIMELINE_SLOTS));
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
