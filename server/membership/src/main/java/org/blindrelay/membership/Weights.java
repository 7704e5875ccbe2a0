package org.blindrelay.membership;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.control.Usage;

/**
 * The sizes that placement goes by. Voters decide them like the map, so that every planner gets the
 * same result. Zero means that a size is not known.
 *
 * @param capacities by node, how many bytes its store may take
 * @param sizes by partition, in bytes
 */
public record Weights(List<Long> capacities, List<Long> sizes) {
  public static final Weights NONE = new Weights(List.of(), List.of());

  public Weights {
    check(
        capacities != null
            && sizes != null
            && Stream.concat(capacities.stream(), sizes.stream())
                .allMatch(n -> n != null && n >= 0),
        "a size is missing or negative");
    capacities = List.copyOf(capacities);
    sizes = List.copyOf(sizes);
  }

  long capacity(int node) {
    return node < capacities.size() ? capacities.get(node) : 0;
  }

  long size(int partition) {
    return partition < sizes.size() ? sizes.get(partition) : 0;
  }

  /** These weights, with whatever the nodes have measured since. */
  Weights updated(ClusterMap map, FailureDetector heard) {
    return new Weights(
        IntStream.range(0, map.nodes().size())
            .mapToObj(node -> orElse(heard.usage(node).getCapacityBytes(), capacity(node)))
            .toList(),
        IntStream.range(0, map.partitions().size())
            .mapToObj(number -> orElse(largestCopy(map, number, heard), size(number)))
            .toList());
  }

  private static long largestCopy(ClusterMap map, int partition, FailureDetector heard) {
    long largest = 0;
    for (int node : map.partitions().get(partition).replicas()) {
      Usage usage = heard.usage(node);
      largest = Math.max(largest, usage.getPartitionBytesOrDefault(partition, 0));
    }
    return largest;
  }

  private static long orElse(long measured, long earlier) {
    return measured > 0 ? measured : earlier;
  }
}
