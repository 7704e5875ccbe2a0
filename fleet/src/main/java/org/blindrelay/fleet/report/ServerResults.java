package org.blindrelay.fleet.report;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Server;
import org.blindrelay.fleet.record.WorkerRecord.Start;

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

  JsonObject starts() {
    Samples samples = new Samples();
    servers.stream()
        .flatMap(server -> server.starts().stream())
        .filter(start -> start.serving() != 0)
        .forEach(start -> samples.add(start.serving() - start.began()));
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
    json.addProperty("listening_ms", Samples.millis(start.listening() - start.began()));
    json.addProperty(
        "serving_ms",
        start.serving() == 0 ? null : Samples.millis(start.serving() - start.began()));
    return json;
  }
}
