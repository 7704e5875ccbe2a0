package org.blindrelay.fleet.report;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Server;
import org.blindrelay.fleet.record.WorkerRecord.Start;
import org.jspecify.annotations.Nullable;

/** What the servers used, and how long they took to start. */
final class ServerResults {
  private static final double BYTES_PER_MB = 1e6;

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

  JsonArray each() {
    JsonArray all = new JsonArray();
    for (Server server : servers) {
      JsonObject json = new JsonObject();
      json.addProperty("server", server.server());
      json.addProperty("cpu_ms", server.cpuMillis());
      json.addProperty("peak_memory_mb", Samples.rounded(server.peakMemoryBytes() / BYTES_PER_MB));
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
    json.addProperty("serving_ms", millisUntil(start, start.answering()));
    json.addProperty("voting_ms", millisUntil(start, start.voting()));
    return json;
  }

  private static @Nullable Double millisUntil(Start start, long time) {
    return time == 0 ? null : Samples.millis(time - start.began());
  }
}
