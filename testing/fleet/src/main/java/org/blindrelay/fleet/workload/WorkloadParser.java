package org.blindrelay.fleet.workload;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.fleet.workload.Workload.Ashore;
import org.blindrelay.fleet.workload.Workload.Drops;
import org.blindrelay.fleet.workload.Workload.Edits;
import org.blindrelay.fleet.workload.Workload.Fault;
import org.blindrelay.fleet.workload.Workload.History;
import org.blindrelay.fleet.workload.Workload.Link;
import org.blindrelay.fleet.workload.Workload.PhotoShips;
import org.blindrelay.fleet.workload.Workload.Population;
import org.blindrelay.fleet.workload.Workload.Storm;
import org.blindrelay.fleet.workload.Workload.Voyage;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Reads a workload, refusing unknown keys, incomplete objects and impossible values. */
final class WorkloadParser {
  private static final int MAX_SERVERS = 10_000;
  private static final int MAX_SERVER_CORES = 1024;
  private static final int MAX_DEVICES = 1_000_000;
  private static final int MAX_COUNT = 100_000_000;
  private static final long MAX_HISTORY_CHANGES = 10_000_000_000L;
  private static final int MAX_VALUE_BYTES = 100_000;
  private static final int MAX_PHOTO_BYTES = 100_000_000;
  private static final int MAX_PEER_SYNCS = 10_000;
  private static final double MAX_SKEW = 100;
  private static final double MAX_MEAN_BYTES = 1e15;

  /** Below this, drawing a device's last distinct shared space would take too long. */
  private static final double MIN_FOLLOW_CHANCE = 1e-6;

  private static final String DEFAULTS =
      """
      {"seed": 1, "servers": 12, "server_cores": 4, "devices": 40000, "crew_size": 8,
       "shared_spaces": 2000, "shared_follows": 2, "space_skew": 0.5, "documents": 5000000,
       "history_changes": 259000000, "long_docs": {"count": 10, "changes": 100000},
       "shore_changes": 2000,
       "edit_mix": {"field": 550, "text": 220, "list": 160, "counter": 54, "create": 15, "photo": 1},
       "value_bytes": [4, 200], "photo_bytes": [50000, 200000], "burst_changes": [1, 40],
       "doc_skew": 1.0, "shared_edit_share": 0.02, "returning_devices": 20000,
       "backlog_changes": [2000, 2000], "peer_syncs": 2, "lost_per_ship": 0,
       "photo_ships": {"ships": 0, "photos": 0},
       "arrival": {"window_s": 3600, "curve": [1, 2, 3, 2, 1], "crew_spread_s": 300},
       "resync_s": 600, "new_devices": 100, "live": {"devices": 400, "interval_s": 5},
       "live_sync": "whole", "outage_s": 0, "board": null, "desks": 0, "idle_followers": 0,
       "link": null, "ship_lan_mbit": null, "drops": null, "faults": [], "deadline_s": 120}
      """;

  private WorkloadParser() {}

  static Workload parse(String json) {
    JsonObject values = Json.parseObject(DEFAULTS);
    String[] keys = values.keySet().toArray(String[]::new);
    try {
      values.asMap().putAll(Json.parseObject(json).asMap());
    } catch (BlindrelayException e) {
      throw new BlindrelayException("invalid workload: " + e.getMessage(), e);
    }
    Setting file = new Setting("", values).object(keys);
    int servers = file.get("servers").count(ClusterMap.REPLICAS, MAX_SERVERS);
    Population population = population(file);
    Voyage voyage = voyage(file, population);
    History history = history(file, population);
    boolean preloadsEdits =
        history.changes() > history.documents()
            || (history.longDocuments() > 0 && history.longChanges() > 0)
            || (history.shoreChanges() > 0 && voyage.devices() < population.devices());
    Storm storm = storm(file, population, voyage);
    Setting lan = file.get("ship_lan_mbit");
    return new Workload(
        file.get("seed").whole(Long.MIN_VALUE, Long.MAX_VALUE),
        servers,
        file.get("server_cores").count(0, MAX_SERVER_CORES),
        population,
        history,
        edits(file, preloadsEdits),
        voyage,
        storm,
        ashore(file, population.devices() - voyage.devices() - storm.liveDevices()),
        link(file.get("link")),
        lan.json().isJsonNull() ? null : lan.positive(),
        drops(file.get("drops")),
        faults(file.get("faults"), servers),
        file.get("deadline_s").positive());
  }

  private static Population population(Setting file) {
    int crewSize = file.get("crew_size").count(1, MAX_DEVICES);
    int devices = crews(file.get("devices"), crewSize, crewSize, MAX_DEVICES);
    int spaces = file.get("shared_spaces").count(1, MAX_DEVICES);
    int follows = file.get("shared_follows").count(1, spaces);
    double skew = file.get("space_skew").upTo(MAX_SKEW);
    file.get("space_skew")
        .require(
            Weights.skewed(spaces, skew).tail(follows - 1) >= MIN_FOLLOW_CHANCE,
            "small enough to draw " + follows + " distinct shared spaces");
    return new Population(
        devices, crewSize, spaces, follows, skew, !file.get("board").json().isJsonNull());
  }

  private static int crews(Setting devices, int crewSize, int min, int max) {
    int count = devices.count(min, max);
    devices.require(count % crewSize == 0, "a multiple of crew_size (" + crewSize + ")");
    return count;
  }

  private static History history(Setting file, Population population) {
    int documents = file.get("documents").count(population.spaces(), MAX_COUNT);
    Setting longDocuments = file.get("long_docs").object("count", "changes");
    return new History(
        documents,
        file.get("history_changes").whole(documents, MAX_HISTORY_CHANGES),
        longDocuments.get("count").count(0, population.ships()),
        longDocuments.get("changes").count(0, MAX_COUNT),
        file.get("shore_changes").count(0, MAX_COUNT));
  }

  private static Edits edits(Setting file, boolean preloadsEdits) {
    String[] kinds = Arrays.stream(Edit.Kind.values()).map(Edit.Kind::key).toArray(String[]::new);
    Setting mix = file.get("edit_mix").object(kinds);
    List<Double> weights = Arrays.stream(kinds).map(kind -> mix.get(kind).number()).toList();
    requireWeight(mix, weights);
    mix.require(
        !preloadsEdits || weights.stream().limit(Edit.HISTORY_KINDS).anyMatch(w -> w > 0),
        "weights that allow a field, text, list or counter edit, which the history needs");
    return new Edits(
        weights,
        file.get("value_bytes").range(MAX_VALUE_BYTES),
        file.get("photo_bytes").range(MAX_PHOTO_BYTES),
        file.get("burst_changes").range(MAX_COUNT),
        file.get("doc_skew").upTo(MAX_SKEW),
        file.get("shared_edit_share").upTo(1));
  }

  private static void requireWeight(Setting setting, List<Double> weights) {
    setting.require(weights.stream().anyMatch(w -> w > 0), "weights of which one is above 0");
  }

  private static Voyage voyage(Setting file, Population population) {
    int devices =
        crews(file.get("returning_devices"), population.crewSize(), 0, population.devices());
    Setting photoShips = file.get("photo_ships").object("ships", "photos");
    return new Voyage(
        devices,
        file.get("backlog_changes").range(MAX_COUNT),
        file.get("peer_syncs").count(0, MAX_PEER_SYNCS),
        file.get("lost_per_ship").count(0, population.crewSize()),
        new PhotoShips(
            photoShips.get("ships").count(0, devices / population.crewSize()),
            photoShips.get("photos").count(0, MAX_COUNT)));
  }

  private static Storm storm(Setting file, Population population, Voyage voyage) {
    Setting arrival = file.get("arrival").object("window_s", "curve", "crew_spread_s");
    double window = arrival.get("window_s").number();
    List<Double> curve = arrival.get("curve").list().stream().map(Setting::number).toList();
    requireWeight(arrival.get("curve"), curve);
    int newDevices = file.get("new_devices").count(0, MAX_DEVICES);
    file.get("new_devices")
        .require(newDevices == 0 || voyage.devices() > 0, "0 when no ship returns");
    Setting live = file.get("live").object("devices", "interval_s");
    Setting liveSync = file.get("live_sync");
    liveSync.require(
        liveSync.is("whole") || liveSync.is("background"), "\"whole\" or \"background\"");
    return new Storm(
        window,
        curve,
        arrival.get("crew_spread_s").upTo(window),
        file.get("resync_s").number(),
        newDevices,
        live.get("devices").count(0, population.devices() - voyage.devices()),
        live.get("interval_s").positive(),
        liveSync.is("background"),
        file.get("outage_s").number());
  }

  private static Ashore ashore(Setting file, int devices) {
    Setting board = file.get("board");
    boolean hasBoard = !board.json().isJsonNull();
    int posters =
        hasBoard ? board.object("writers", "interval_s").get("writers").count(1, devices) : 0;
    int desks = file.get("desks").count(0, devices - posters);
    return new Ashore(
        posters,
        hasBoard ? board.get("interval_s").positive() : 0,
        desks,
        file.get("idle_followers").count(0, devices - posters - desks));
  }

  private static @Nullable Link link(Setting link) {
    if (link.json().isJsonNull()) {
      return null;
    }
    Setting per = link.object("up_mbit", "down_mbit", "rtt_ms", "per").get("per");
    per.require(per.is("device") || per.is("ship"), "\"device\" or \"ship\"");
    return new Link(
        link.get("up_mbit").positive(),
        link.get("down_mbit").positive(),
        link.get("rtt_ms").number(),
        per.is("ship"));
  }

  private static @Nullable Drops drops(Setting drops) {
    if (drops.json().isJsonNull()) {
      return null;
    }
    drops.object("mean_bytes", "outage_s");
    return new Drops(
        drops.get("mean_bytes").positive(MAX_MEAN_BYTES), drops.get("outage_s").number());
  }

  private static List<Fault> faults(Setting list, int servers) {
    List<Fault> faults = new ArrayList<>();
    for (Setting item : list.list()) {
      Fault fault = fault(item, servers);
      item.require(
          faults.stream().noneMatch(earlier -> clash(earlier, fault)),
          "a fault that its server is not already in");
      faults.add(fault);
    }
    return List.copyOf(faults);
  }

  private static Fault fault(Setting fault, int servers) {
    Setting kind = fault.object("at_s", "kind", "server", "for_s").get("kind");
    List<Fault.Kind> named =
        Arrays.stream(Fault.Kind.values()).filter(known -> kind.is(known.key())).toList();
    kind.require(
        !named.isEmpty(),
        "\"kill\", \"pause\", \"isolate\", \"wipe\", \"slow_cpu\" or \"slow_disk\"");
    Setting server = fault.get("server");
    return new Fault(
        fault.get("at_s").number(),
        named.get(0),
        server.is("busiest") ? Fault.BUSIEST : server.count(0, servers - 1),
        fault.get("for_s").number());
  }

  /** A stopped server cannot be stopped again, nor an isolated one isolated again. */
  private static boolean clash(Fault a, Fault b) {
    return a.server() != Fault.BUSIEST
        && a.server() == b.server()
        && (a.kind() == Fault.Kind.ISOLATE) == (b.kind() == Fault.Kind.ISOLATE)
        && a.atSeconds() < b.atSeconds() + b.forSeconds()
        && b.atSeconds() < a.atSeconds() + a.forSeconds();
  }
}
