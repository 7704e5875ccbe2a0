package org.blindrelay.fleet.report;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Server;
import org.blindrelay.fleet.record.WorkerRecord.Start;
import org.blindrelay.fleet.record.WorkerRecord.Work;
import org.blindrelay.fleet.workload.Workload.Fault.Kind;
import org.jspecify.annotations.Nullable;

/** What the servers used, and how long they took to start. */
final class ServerResults {
  private static final double BYTES_PER_MB = 1e6;
  private static final Set<String> AFTER_FAULTS = Set.of(Kind.KILL.key(), Kind.WIPE.key());

  private final List<Server> servers;

  ServerResults(List<WorkerRecord> records) {
    servers =
        records.stream()
            .flatMap(worker -> worker.servers().stream())
            .sorted(Comparator.comparingInt(Server::server))
            .toList();
  }

  long cpuMillis() {
    return servers.stream().mapToLong(Server::cpuMillis).sum();
  }

  JsonObject starts(ToLongFunction<Start> until) {
    Samples samples = new Samples();
    servers.stream()
        .flatMap(server -> server.starts().stream())
        .filter(start -> until.applyAsLong(start) != 0)
        .forEach(start -> samples.add(until.applyAsLong(start) - start.began()));
    return samples.times();
  }

  /**
   * Each measure for an arriving device, and what is left of that without what the servers would
   * have done anyway, at their rate just before time 0.
   */
  JsonObject work(int arrivals) {
    double idleNanos = servers.stream().mapToDouble(server -> server.idle().nanos()).sum();
    double timedNanos = servers.stream().mapToDouble(server -> server.timed().nanos()).sum();
    Map<String, Long> idle = sums(Server::idle);
    JsonObject all = new JsonObject();
    sums(Server::timed)
        .forEach(
            (name, total) -> {
              JsonObject json = new JsonObject();
              json.addProperty("per_device", Samples.rounded((double) total / arrivals));
              if (idleNanos > 0) {
                double rate = idle.getOrDefault(name, 0L) / idleNanos;
                json.addProperty("idle_per_server_second", Samples.rounded(rate * 1e9));
                json.addProperty(
                    "per_device_above_idle",
                    Samples.rounded((total - rate * timedNanos) / arrivals));
              }
              all.add(name, json);
            });
    return all;
  }

  private Map<String, Long> sums(Function<Server, Work> period) {
    Map<String, Long> sums = new TreeMap<>();
    for (Server server : servers) {
      period.apply(server).amounts().forEach((name, amount) -> sums.merge(name, amount, Long::sum));
    }
    return sums;
  }

  /** A line for each start after a fault. */
  List<String> restarts() {
    List<String> lines = new ArrayList<>();
    for (Server server : servers) {
      for (Start start : server.starts()) {
        if (start.caughtUp() != 0 && AFTER_FAULTS.contains(start.reason())) {
          lines.add(
              "server %d after the %s: voted %s ms after it listened, and had caught up after %s ms"
                  .formatted(
                      server.server(),
                      start.reason(),
                      Samples.millis(start.voting() - start.listening()),
                      Samples.millis(start.caughtUp() - start.listening())));
        }
      }
    }
    return lines;
  }

  JsonArray each() {
    JsonArray all = new JsonArray();
    for (Server server : servers) {
      JsonObject json = new JsonObject();
      json.addProperty("server", server.server());
      json.addProperty("cpu_ms", server.cpuMillis());
      for (String measure :
          List.of("links_accepted", "links_refused", "frames_received", "answer")) {
        json.addProperty(measure, server.timed().amounts().getOrDefault(measure, 0L));
      }
      json.addProperty("peak_memory_mb", Samples.rounded(server.peakMemoryBytes() / BYTES_PER_MB));
      JsonArray memory = new JsonArray();
      server.memoryByMinute().forEach(bytes -> memory.add(Math.round(bytes / BYTES_PER_MB)));
      json.add("memory_mb_by_minute", memory);
      json.addProperty("peak_disk_mb", Samples.rounded(server.peakDiskBytes() / BYTES_PER_MB));
      JsonArray starts = new JsonArray();
      server.starts().forEach(start -> starts.add(describe(start)));
      json.add("starts", starts);
      all.add(json);
    }
    return all;
  }

  private static JsonObject describe(Start start) {
    JsonObject json = new JsonObject();
    json.addProperty("after", start.reason());
    json.addProperty("listening_ms", millisUntil(start, start.listening()));
    json.addProperty("serving_ms", millisUntil(start, start.answering()));
    json.addProperty("voting_ms", millisUntil(start, start.voting()));
    json.addProperty(
        "listening_to_voting_ms",
        start.voting() == 0 ? null : Samples.millis(start.voting() - start.listening()));
    json.addProperty("caught_up_ms", millisUntil(start, start.caughtUp()));
    return json;
  }

  private static @Nullable Double millisUntil(Start start, long time) {
    return time == 0 ? null : Samples.millis(time - start.began());
  }
}
