package org.blindrelay.transport;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import com.google.gson.Strictness;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** A cluster map as the text of cluster.json. It holds nothing secret. */
public final class ClusterMapJson {
  private static final Gson GSON =
      new GsonBuilder()
          .setStrictness(Strictness.STRICT)
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .create();

  private record MapText(String cluster, List<NodeText> nodes, List<PartitionText> partitions) {}

  private record NodeText(String address, String zone, String key, String tlsPin) {}

  private record PartitionText(Long epoch, List<Integer> replicas) {}

  private ClusterMapJson() {}

  public static String print(ClusterMap map) {
    MapText text = new MapText(map.cluster().toString(), new ArrayList<>(), new ArrayList<>());
    for (ClusterMap.Node node : map.nodes()) {
      text.nodes.add(
          new NodeText(
              node.address(), node.zone(), node.key().toString(), node.tlsPin().toString()));
    }
    for (ClusterMap.Partition partition : map.partitions()) {
      text.partitions.add(new PartitionText(partition.epoch(), partition.replicas()));
    }
    return GSON.toJson(text) + "\n";
  }

  /** Throws {@link FormatException} unless the text is a whole and consistent map. */
  public static ClusterMap parse(String json) {
    try {
      MapText text = present(GSON.fromJson(json, MapText.class), "content");
      List<ClusterMap.Node> nodes = new ArrayList<>();
      present(text.nodes, "nodes").forEach(node -> nodes.add(node(present(node, "node"))));
      List<ClusterMap.Partition> partitions = new ArrayList<>();
      for (PartitionText partition : present(text.partitions, "partitions")) {
        List<Integer> replicas = present(present(partition, "partition").replicas, "replicas");
        replicas.forEach(replica -> present(replica, "replica"));
        partitions.add(new ClusterMap.Partition(present(partition.epoch, "epoch"), replicas));
      }
      return new ClusterMap(PublicKey.fromHex(present(text.cluster, "cluster")), nodes, partitions);
    } catch (JsonParseException e) {
      throw refusal("it is not JSON of that shape", e);
    } catch (BlindrelayException e) {
      throw refusal(e.getMessage(), e);
    }
  }

  private static ClusterMap.Node node(NodeText node) {
    Addresses.parse(present(node.address, "address"));
    return new ClusterMap.Node(
        node.address,
        present(node.zone, "zone"),
        PublicKey.fromHex(present(node.key, "key")),
        Hash.fromHex(present(node.tlsPin, "tls_pin")));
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
