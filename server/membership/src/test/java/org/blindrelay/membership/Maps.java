package org.blindrelay.membership;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Signer;

/** Small clusters for tests. */
public final class Maps {
  public static final Signer OPERATOR = signer(-1);

  private Maps() {}

  public static Signer signer(int node) {
    return Signer.generate(new Random(node));
  }

  public static ClusterMap.Node node(int number, String zone) {
    return new ClusterMap.Node(
        "host-" + number + ":7400",
        zone,
        signer(number).publicKey(),
        Domain.TLS_PIN.begin().varint(number).hash());
  }

  /** Each partition is on three neighbours of a ring. */
  public static ClusterConfig ring(int nodes, int partitions) {
    return ClusterConfig.founding(
        new ClusterMap(
            OPERATOR.publicKey(),
            IntStream.range(0, nodes).mapToObj(number -> node(number, "")).toList(),
            IntStream.range(0, partitions)
                .mapToObj(p -> List.of(p % nodes, (p + 1) % nodes, (p + 2) % nodes))
                .map(replicas -> new ClusterMap.Partition(1, replicas))
                .toList()));
  }
}
