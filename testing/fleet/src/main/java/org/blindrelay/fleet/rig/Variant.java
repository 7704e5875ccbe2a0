package org.blindrelay.fleet.rig;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.merge.Json;

/** A workload with some of its keys changed. */
public final class Variant {
  private final JsonObject keys;

  public Variant(Path file) {
    String text = Workload.text(file);
    Workload.parse(text);
    keys = Json.parseObject(text);
  }

  public void set(String key, String json) {
    keys.add(key, Json.parseObject("{\"value\": " + json + "}").get("value"));
  }

  public void link(double upMbit, double downMbit, double roundTripMillis) {
    String link = "{\"up_mbit\": %s, \"down_mbit\": %s, \"rtt_ms\": %s, \"per\": \"ship\"}";
    set("link", link.formatted(upMbit, downMbit, roundTripMillis));
  }

  /** Has each crew arrive within so many seconds. */
  public void spread(double seconds) {
    String arrival = "{\"window_s\": %s, \"curve\": [1], \"crew_spread_s\": %s}";
    set("arrival", arrival.formatted(seconds, seconds));
  }

  /** Keeps the number of returning ships, and at least as many devices ashore. */
  public void crew(int size) {
    Workload old = Workload.parse(json());
    int returning = size * (old.voyage().devices() / old.population().crewSize());
    int ashore = old.population().devices() - old.voyage().devices();
    keys.addProperty("crew_size", size);
    keys.addProperty("returning_devices", returning);
    keys.addProperty("devices", returning + (ashore + size - 1) / size * size);
  }

  public String json() {
    return keys.toString();
  }
}
