package org.blindrelay.server;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Confirmed;
import org.blindrelay.membership.Weights;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.JsonFiles;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/**
 * The newest decided charter in a node's or an operator's directory. There is no such file until
 * the first decision: the charter then follows from cluster.json.
 */
public final class CharterFile {
  public static final String NAME = "membership.json";

  /** What 'backup confirm' left for a node, up to 0.5.0. */
  private static final String CONFIRMED = "confirmed.json";

  private static final Gson GSON = JsonFiles.gson().create();

  private record Text(
      @Nullable List<Integer> voters,
      long votersSince,
      long replaceAfterSeconds,
      @Nullable List<Integer> absent,
      @Nullable List<ClusterConfig.Departure> departures,
      @Nullable List<Integer> lostSafely,
      long confirmedAt,
      @Nullable Map<Integer, String> confirmedStores,
      @Nullable String administrator,
      @Nullable Weights weights,
      @Nullable List<Elector> electors,
      JsonElement map) {}

  private record Elector(int node, long turn, long process) {}

  private CharterFile() {}

  public static ClusterConfig read(Path dir) {
    ClusterConfig decided = read(dir, NAME);
    ClusterConfig confirmed = Files.exists(dir.resolve(CONFIRMED)) ? read(dir, CONFIRMED) : decided;
    return confirmed.version() > decided.version() ? confirmed : decided;
  }

  private static ClusterConfig read(Path dir, String name) {
    Path file = dir.resolve(name);
    String remedy = "; copy " + NAME + " from any node of the cluster to that name";
    if (!Files.exists(file)) {
      ClusterMap map = ClusterMapJson.parse(Disk.read(dir.resolve(NodeDirectory.MAP_FILE)));
      if (map.version() > 1) {
        throw new BlindrelayException(dir + " has no " + NAME + remedy);
      }
      return ClusterConfig.founding(map);
    }
    try {
      Text text = GSON.fromJson(Checksummed.verify(Disk.read(file)), Text.class);
      FormatException.check(text != null, "it is empty");
      Map<Integer, Long> stores = new TreeMap<>();
      if (text.confirmedStores != null) {
        text.confirmedStores.forEach(
            (node, hex) -> stores.put(node, Long.parseUnsignedLong(hex, 16)));
      }
      Map<Integer, Turn> electors = new TreeMap<>();
      for (Elector each : text.electors == null ? List.<Elector>of() : numbers(text.electors)) {
        electors.put(
            each.node, Turn.newBuilder().setNumber(each.turn).setProcess(each.process).build());
      }
      return new ClusterConfig(
          ClusterMapJson.parse(String.valueOf(text.map)),
          numbers(text.voters),
          text.votersSince,
          text.replaceAfterSeconds,
          numbers(text.absent),
          text.departures == null ? List.of() : numbers(text.departures),
          text.lostSafely == null ? List.of() : numbers(text.lostSafely),
          new Confirmed(
              Instant.ofEpochMilli(text.confirmedAt),
              text.administrator == null ? null : PublicKey.fromHex(text.administrator),
              stores),
          Objects.requireNonNullElse(text.weights, Weights.NONE),
          electors);
    } catch (JsonParseException | FormatException | NumberFormatException e) {
      throw new BlindrelayException(file + " is damaged (" + e.getMessage() + ")" + remedy, e);
    }
  }

  /** Returns after fsync. */
  public static void write(Path dir, ClusterConfig clusterConfig) {

    JsonElement map = JsonParser.parseString(ClusterMapJson.print(clusterConfig.map()));
    Map<Integer, String> stores = new TreeMap<>();
    clusterConfig
        .confirmed()
        .stores()
        .forEach((node, store) -> stores.put(node, Long.toHexString(store)));
    Text text =
        new Text(
            clusterConfig.voters(),
            clusterConfig.votersSince(),
            clusterConfig.replaceAfterSeconds(),
            clusterConfig.absent(),
            clusterConfig.departures(),
            clusterConfig.lostSafely(),
            clusterConfig.confirmed().at().toEpochMilli(),
            stores,
            Objects.toString(clusterConfig.confirmed().administrator(), null),
            clusterConfig.weights(),
            clusterConfig.electors().entrySet().stream()
                .map(
                    one ->
                        new Elector(
                            one.getKey(), one.getValue().getNumber(), one.getValue().getProcess()))
                .toList(),
            map);
    Disk.write(dir.resolve(NAME), Checksummed.of(GSON.toJson(text)));
  }

  /** Also writes the map for devices to pin. */
  static void publish(Path dir, ClusterConfig clusterConfig) {
    publish(dir, clusterConfig, dir);
  }

  /** The same, with the founding keys that the operator's folder knows. */
  static void publish(Path dir, ClusterConfig clusterConfig, Path operators) {
    Path earlier = operators.resolve(NodeDirectory.MAP_FILE);
    String json =
        ClusterMapJson.printAfter(
            Files.exists(earlier) ? Disk.read(earlier) : "", clusterConfig.map());
    write(dir, clusterConfig);
    Disk.write(dir.resolve(NodeDirectory.MAP_FILE), json);
  }

  private static <T> List<T> numbers(@Nullable List<T> nodes) {
    if (nodes == null || nodes.stream().anyMatch(Objects::isNull)) {
      throw new FormatException("a list of nodes is missing");
    }
    return nodes;
  }
}
