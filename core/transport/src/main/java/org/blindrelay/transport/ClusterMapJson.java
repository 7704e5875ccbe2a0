package org.blindrelay.transport;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Fences;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** A cluster map as the text of cluster.json. It holds nothing secret. */
public final class ClusterMapJson {
  private ClusterMapJson() {}

  public static String print(ClusterMap map) {
    return print(map, Map.of());
  }

  /**
   * The text that takes the place of an earlier one. Before 0.3.0 a cluster was founded with no
   * endorsements, so only the text can go on saying which keys those nodes had.
   */
  public static String printAfter(String earlier, ClusterMap map) {
    Map<Integer, String> keys = new TreeMap<>();
    try {
      ClusterMap known = parseWithFoundingKeys(earlier);
      for (int number = 0; number < Math.min(known.nodes().size(), map.nodes().size()); number++) {
        ClusterMap.Node node = known.nodes().get(number);
        if (known.cluster().equals(map.cluster())
            && node.endorsement() == null
            && map.nodes().get(number).endorsement() != null) {
          keys.put(number, node.key().toString());
        }
      }
    } catch (FormatException ignored) {
      // There was none, or this is to replace one that cannot be read.
    }
    return print(map, keys);
  }

  private static String print(ClusterMap map, Map<Integer, String> foundingKeys) {
    MapText text = new MapText();
    text.cluster = map.cluster().toString();
    text.version = map.version();
    text.generation = map.generation() == 0 ? null : map.generation();
    text.nodes = map.nodes().stream().map(ClusterMapJson::text).collect(toList());
    text.partitions = map.partitions().stream().map(ClusterMapJson::text).collect(toList());
    text.seeds = map.seeds().isEmpty() ? null : map.seeds();
    text.fences = map.fences().isEmpty() ? null : FixedBytes.hex(map.fences().encode());
    text.foundingKeys = foundingKeys.isEmpty() ? null : foundingKeys;
    return text.print();
  }

  private static MapText.Partition text(ClusterMap.Partition partition) {
    ClusterMap.Move move = partition.move();
    MapText.Partition text = new MapText.Partition();
    text.epoch = partition.epoch();
    text.replicas = partition.replicas();
    text.from = move == null ? null : move.from();
    text.to = move == null ? null : move.to();
    return text;
  }

  private static MapText.Node text(ClusterMap.Node node) {
    ClusterMap.Endorsement endorsement = node.endorsement();
    MapText.Node text = new MapText.Node();
    text.address = node.address();
    text.zone = node.zone();
    text.key = node.key().toString();
    text.tlsPin = node.tlsPin().toString();
    text.serial = endorsement == null ? null : endorsement.serial();
    text.endorsement = endorsement == null ? null : endorsement.signature();
    text.state = node.state() == ClusterMap.State.ACTIVE ? null : name(node.state());
    text.changed = node.changed() == 1 ? null : node.changed();
    return text;
  }

  /** Throws {@link FormatException} unless the text is a whole and consistent map. */
  public static ClusterMap parse(String json) {
    return parse(json, false);
  }

  /**
   * The same, but each node that was founded with no endorsement has the key that it had then. This
   * is for checking dates only: no receipt or answer may count under it.
   */
  public static ClusterMap parseWithFoundingKeys(String json) {
    return parse(json, true);
  }

  private static ClusterMap parse(String json, boolean withFoundingKeys) {
    try {
      MapText text = MapText.parse(json);
      List<ClusterMap.Node> nodes = new ArrayList<>();
      present(text.nodes, "nodes").forEach(node -> nodes.add(node(node)));
      List<ClusterMap.Node> founded = founded(nodes, text.foundingKeys);
      List<ClusterMap.Partition> partitions = new ArrayList<>();
      for (MapText.Partition partition : present(text.partitions, "partitions")) {
        partitions.add(partition(partition));
      }
      List<String> seeds = text.seeds == null ? List.of() : text.seeds;
      seeds.forEach(Addresses::parse);
      PublicKey cluster = PublicKey.fromHex(present(text.cluster, "cluster"));
      return new ClusterMap(
          cluster,
          text.version == null ? 1 : text.version,
          withFoundingKeys ? founded : nodes,
          partitions,
          seeds,
          text.generation == null ? 0 : text.generation,
          text.fences == null ? Fences.NONE : Fences.decode(FixedBytes.unhex(text.fences)));
    } catch (JsonParseException e) {
      throw refusal("it is not JSON of that shape", e);
    } catch (BlindrelayException e) {
      throw refusal(e.getMessage(), e);
    }
  }

  private static List<ClusterMap.Node> founded(
      List<ClusterMap.Node> nodes, @Nullable Map<Integer, String> keys) {
    List<ClusterMap.Node> founded = new ArrayList<>(nodes);
    if (keys != null) {
      keys.forEach(
          (number, hex) -> {
            FormatException.check(
                number >= 0 && number < nodes.size(), "a founding key has no node");
            ClusterMap.Node now = nodes.get(number);
            PublicKey key = PublicKey.fromHex(present(hex, "founding key"));
            if (now.key().equals(key) || founded.stream().noneMatch(one -> one.key().equals(key))) {
              founded.set(
                  number,
                  new ClusterMap.Node(
                      now.address(),
                      now.zone(),
                      key,
                      now.tlsPin(),
                      null,
                      now.state(),
                      now.changed()));
            }
          });
    }
    return founded;
  }

  private static ClusterMap.Partition partition(MapText.Partition partition) {
    return new ClusterMap.Partition(
        present(partition.epoch, "epoch"),
        present(partition.replicas, "replicas"),
        partition.from == null && partition.to == null
            ? null
            : new ClusterMap.Move(present(partition.from, "from"), present(partition.to, "to")));
  }

  private static ClusterMap.Node node(MapText.Node node) {
    String address = present(node.address, "address");
    Addresses.parse(address);
    return new ClusterMap.Node(
        address,
        present(node.zone, "zone"),
        PublicKey.fromHex(present(node.key, "key")),
        Hash.fromHex(present(node.tlsPin, "tls_pin")),
        node.endorsement == null
            ? null
            : new ClusterMap.Endorsement(
                present(node.serial, "serial"), FixedBytes.hex(FixedBytes.unhex(node.endorsement))),
        node.state == null ? ClusterMap.State.ACTIVE : state(node.state),
        node.changed == null ? 1 : node.changed);
  }

  private static ClusterMap.State state(String name) {
    for (ClusterMap.State state : ClusterMap.State.values()) {
      if (name(state).equals(name)) {
        return state;
      }
    }
    throw new FormatException("a node's state is unknown");
  }

  private static String name(ClusterMap.State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  private static <T> T present(@Nullable T value, String name) {
    if (value == null) {
      throw new FormatException("it has no " + name);
    }
    return value;
  }

  private static FormatException refusal(@Nullable String why, Exception cause) {
    return new FormatException(
        "this is not a cluster map (" + why + "); use the cluster.json that the host gave you",
        cause);
  }
}
