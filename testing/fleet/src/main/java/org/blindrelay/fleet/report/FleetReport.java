package org.blindrelay.fleet.report;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.fleet.check.RunCheck;
import org.blindrelay.fleet.check.Violations;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Machine;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Fleet.Role;

/**
 * The verdict and the results of one run. {@code docs/internals/fleet-simulator.md} describes the
 * JSON.
 */
public final class FleetReport {
  private static final int SUMMARY_VIOLATIONS = 10;
  private static final Gson GSON =
      new GsonBuilder().setPrettyPrinting().serializeNulls().disableHtmlEscaping().create();

  private final Violations violations;
  private final List<String> restarts;
  private final boolean hasLinks;
  private final JsonObject json = new JsonObject();

  /** Checks all of a run's records, and computes its results. */
  public FleetReport(Kit.Order order, List<WorkerRecord> records) {
    Fleet fleet = order.fleet();
    long allowance = 2 * records.stream().mapToLong(WorkerRecord::clockDoubt).max().orElse(0);
    violations = RunCheck.check(fleet, records, allowance);
    json.addProperty("workload", order.name());
    json.addProperty("seed", fleet.workload().seed());
    json.add("overrides", GSON.toJsonTree(order.overrides()));
    json.addProperty("violations", violations.count());
    json.add("violations_by_kind", GSON.toJsonTree(violations.byKind()));
    json.add("first_violations", GSON.toJsonTree(violations.examples()));
    json.addProperty("clock_allowance_ms", Samples.millis(allowance));

    ArrivalResults returning = new ArrivalResults(devices(fleet, records, Role.RETURNING));
    ArrivalResults fresh = new ArrivalResults(devices(fleet, records, Role.NEW));
    int arrivals = returning.count() + fresh.count();
    ServerResults servers = new ServerResults(records);
    restarts = servers.restarts();
    hasLinks = fleet.workload().link() != null;
    long zero = records.get(0).zero();
    json.add("returning", returning.upToDate());
    if (fleet.workload().voyage().photoShips().ships() > 0) {
      List<DeviceRecord> others = new ArrayList<>(devices(fleet, records, Role.RETURNING));
      others.removeIf(device -> fleet.isPhotoShip(fleet.ship(device.device())));
      json.add("returning_on_other_ships", new ArrivalResults(others).upToDate());
    }
    if (fleet.workload().storm().followsOutage()) {
      List<DeviceRecord> waited = new ArrayList<>(devices(fleet, records, Role.FOLLOWER));
      json.add("idle_followers", new ArrivalResults(waited).upToDate());
      waited.addAll(devices(fleet, records, Role.RETURNING));
      json.add("after_outage", new ArrivalResults(waited).upToDate());
    }
    json.addProperty("server_cpu_ms_per_device", perDevice(servers.cpuMillis(), arrivals));
    json.add("server_work", servers.work(Math.max(1, arrivals)));
    json.add("faults", faults(records, returning, zero));
    addSteps("returning", returning);
    List<DeviceRecord> returned = devices(fleet, records, Role.RETURNING);
    json.add("returning_link_alone", LinkResults.alone(fleet, returned));
    json.add("returning_link_floor", LinkResults.floor(fleet, returned));
    json.add("new", fresh.upToDate());
    addSteps("new", fresh);
    LiveResults.addTo(json, fleet, records);
    json.add("server_starts", servers.starts(WorkerRecord.Start::answering));
    json.add("server_starts_to_voting", servers.starts(WorkerRecord.Start::voting));
    json.add("servers", servers.each());
    addMachines(records, arrivals);
    json.add("returning_spent", returning.spent());
    json.add("slowest_spent", returning.waitingAtLeast(returning.waitOf(99)).spent());
    json.add("machines", MachineResults.of(fleet, records, returning));
    double window = fleet.workload().storm().windowSeconds();
    json.add("timeline", returning.timeline(zero, window));
    json.add("throughput", returning.throughput(zero, window));
    json.addProperty("longest_overtaken_ms", returning.overtakenMillis());
  }

  public int violations() {
    return violations.count();
  }

  public JsonObject json() {
    return json.deepCopy();
  }

  /** The JSON, laid out for a file. */
  public String toJson() {
    return GSON.toJson(json) + "\n";
  }

  /** A few lines for a person. */
  public String summary() {
    StringBuilder text = new StringBuilder();
    violations.examples().stream()
        .limit(SUMMARY_VIOLATIONS)
        .forEach(example -> text.append("VIOLATION: " + example + "\n"));
    text.append("violations: " + violations() + "\n");
    violations.byKind().entrySet().stream()
        .filter(kind -> kind.getValue() > 0)
        .forEach(kind -> text.append("  " + kind.getKey() + ": " + kind.getValue() + "\n"));
    text.append(line("returning devices, to up to date", json.get("returning")));
    if (json.has("after_outage")) {
      text.append(line("  with the idle followers", json.get("after_outage")));
      text.append(
          line("live edits from the tenth second", "edits", json.get("live_acked_from_10_s")));
    }
    if (hasLinks) {
      text.append(line("  their links' floor", json.get("returning_link_floor")));
    }
    for (JsonElement element : json.getAsJsonArray("faults")) {
      JsonObject fault = element.getAsJsonObject();
      String name = fault.get("kind").getAsString() + " of server " + fault.get("server");
      text.append(line("  caught by the " + name, fault.get("returning")));
    }
    restarts.forEach(line -> text.append(line + "\n"));
    return text
        + "server CPU for each arriving device: "
        + json.get("server_cpu_ms_per_device")
        + " ms\n";
  }

  private static String line(String label, JsonElement summary) {
    return line(label, "devices", summary);
  }

  private static String line(String label, String counted, JsonElement summary) {
    JsonObject times = summary.getAsJsonObject();
    if (times.get("count").getAsInt() == 0) {
      return label + ": none\n";
    }
    return "%s: %s %s, p50 %s ms, p99 %s ms, max %s ms\n"
        .formatted(
            label,
            times.get("count"),
            counted,
            times.get("p50_ms"),
            times.get("p99_ms"),
            times.get("max_ms"));
  }

  private void addSteps(String group, ArrivalResults results) {
    json.add(group + "_opened", results.opened());
    json.add(group + "_text_saved", results.textSaved());
    json.add(group + "_text_received", results.textReceived());
    json.add(group + "_acked", results.acked());
    json.add(group + "_completed", results.completed());
    json.add(group + "_read", results.read());
    json.add(group + "_core_wait", results.coreWait());
    json.add(group + "_second_sync", results.secondSync());
    json.add(group + "_costs", results.costs());
  }

  private void addMachines(List<WorkerRecord> records, int arrivals) {
    List<Machine> all = records.stream().map(WorkerRecord::machine).toList();
    List<Machine> ofDevices =
        records.stream().filter(r -> !r.devices().isEmpty()).map(WorkerRecord::machine).toList();
    long cpuMillis = ofDevices.stream().mapToLong(Machine::processCpuMillis).sum();
    double busiest = ofDevices.stream().mapToDouble(Machine::deviceCoresBusy).max().orElse(0);
    double others = all.stream().mapToDouble(Machine::otherCoresBusy).max().orElse(0);
    json.addProperty("device_process_cpu_ms_per_device", perDevice(cpuMillis, arrivals));
    json.addProperty("busiest_device_machine_cpu_percent", Samples.rounded(100 * busiest));
    json.addProperty("cores_used_by_other_programs", Samples.rounded(others));
    json.addProperty("confined_as_written", all.stream().allMatch(Machine::confinedAsWritten));
    json.add(
        "confinement", GSON.toJsonTree(all.stream().map(Machine::confinement).distinct().toList()));
    json.addProperty("workers", all.size());
    json.add("hardware", GSON.toJsonTree(all.stream().map(Machine::hardware).distinct().toList()));
  }

  private static JsonArray faults(List<WorkerRecord> records, ArrivalResults returning, long zero) {
    JsonArray faults = new JsonArray();
    records.stream()
        .flatMap(worker -> worker.faults().stream())
        .sorted(Comparator.comparingLong(WorkerRecord.Fault::began))
        .forEach(
            fault -> {
              JsonObject json = new JsonObject();
              json.addProperty("kind", fault.kind().key());
              json.addProperty("server", fault.server());
              json.addProperty("began_s", Samples.seconds(fault.began() - zero));
              json.addProperty("ended_s", Samples.seconds(fault.ended() - zero));
              json.add("returning", returning.caughtBy(fault));
              json.add("syncs_during", returning.during(fault));
              faults.add(json);
            });
    return faults;
  }

  private static List<DeviceRecord> devices(Fleet fleet, List<WorkerRecord> records, Role role) {
    return records.stream()
        .flatMap(worker -> worker.devices().stream())
        .filter(device -> fleet.role(device.device()) == role)
        .toList();
  }

  private static double perDevice(long total, int devices) {
    return Samples.rounded((double) total / Math.max(1, devices));
  }
}
