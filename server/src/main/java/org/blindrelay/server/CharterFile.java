package org.blindrelay.server;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.Charter;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.JsonFiles;
import org.jspecify.annotations.Nullable;

/**
 * The newest decided charter in a node's or an operator's directory. There is no such file until
 * the first decision: the charter then follows from cluster.json.
 */
final class CharterFile {
  static final String NAME = "membership.json";

  /** What 'backup confirm' leaves for a node, which may be writing the other file just then. */
  private static final String CONFIRMED = "confirmed.json";

  private static final Gson GSON = JsonFiles.gson().create();

  private record Text(
      @Nullable List<Integer> voters,
      long votersSince,
      long replaceAfterSeconds,
      @Nullable List<Integer> absent,
      @Nullable List<Charter.Departure> departures,
      JsonElement map) {}

  private CharterFile() {}

  static Charter read(Path dir) {
    Charter decided = readDecided(dir);
    Charter confirmed = Files.exists(dir.resolve(CONFIRMED)) ? read(dir, CONFIRMED) : decided;
    return confirmed.version() > decided.version() ? confirmed : decided;
  }

  /** Leaves out what the operator has confirmed, unless the node has gone on from that. */
  static Charter readDecided(Path dir) {
    return read(dir, NAME);
  }

  /** When the operator last confirmed a restore here, or zero. */
  static long confirmedAt(Path dir) {
    return dir.resolve(CONFIRMED).toFile().lastModified();
  }

  private static Charter read(Path dir, String name) {
    Path file = dir.resolve(name);
    String remedy = "; copy " + NAME + " from any node of the cluster to that name";
    if (!Files.exists(file)) {
      ClusterMap map = ClusterMapJson.parse(Disk.read(dir.resolve(NodeDirectory.MAP_FILE)));
      if (map.version() > 1) {
        throw new BlindrelayException(dir + " has no " + NAME + remedy);
      }
      return Charter.founding(map);
    }
    try {
      Text text = GSON.fromJson(Disk.read(file), Text.class);
      FormatException.check(text != null, "it is empty");
      return new Charter(
          ClusterMapJson.parse(String.valueOf(text.map)),
          numbers(text.voters),
          text.votersSince,
          text.replaceAfterSeconds,
          numbers(text.absent),
          text.departures == null ? List.of() : numbers(text.departures));
    } catch (JsonParseException | FormatException e) {
      throw new BlindrelayException(file + " is damaged (" + e.getMessage() + ")" + remedy, e);
    }
  }

  /** Returns after fsync. */
  static void write(Path dir, Charter charter) {
    write(dir, NAME, charter);
  }

  static void writeConfirmed(Path dir, Charter charter) {
    write(dir, CONFIRMED, charter);
  }

  private static void write(Path dir, String name, Charter charter) {
    JsonElement map = JsonParser.parseString(ClusterMapJson.print(charter.map()));
    Text text =
        new Text(
            charter.voters(),
            charter.votersSince(),
            charter.replaceAfterSeconds(),
            charter.absent(),
            charter.departures(),
            map);
    Disk.write(dir.resolve(name), GSON.toJson(text) + "\n");
  }

  /** Also writes the map for devices to pin. */
  static void publish(Path dir, Charter charter) {
    publish(dir, charter, dir);
  }

  /** The same, with the founding keys that the operator's folder knows. */
  static void publish(Path dir, Charter charter, Path operators) {
    Path earlier = operators.resolve(NodeDirectory.MAP_FILE);
    String json =
        ClusterMapJson.printAfter(Files.exists(earlier) ? Disk.read(earlier) : "", charter.map());
    write(dir, charter);
    Disk.write(dir.resolve(NodeDirectory.MAP_FILE), json);
  }

  private static <T> List<T> numbers(@Nullable List<T> nodes) {
    if (nodes == null || nodes.stream().anyMatch(Objects::isNull)) {
      throw new FormatException("a list of nodes is missing");
    }
    return nodes;
  }
}
