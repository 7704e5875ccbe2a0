package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.ClusterMap.Partition;
import org.jspecify.annotations.Nullable;

/**
 * The part of a map that lets a replica catch up from one peer while the other is dead. Only nodes
 * act on it, and it changes no epoch. Both maps are by partition.
 */
public record Fences(Map<Integer, Fence> fenced, Map<Integer, List<Registration>> registered) {
  public static final Fences NONE = new Fences(Map.of(), Map.of());

  /**
   * One replica is in no quorum.
   *
   * @param since the version of the map that decided so
   */
  public record Fence(int node, long since) {
    /** A move needs the two replicas that stay, so only the one that leaves may be fenced. */
    public static boolean fits(int node, Partition partition) {
      Move move = partition.move();
      return partition.replicas().contains(node) && (move == null || move.from() == node);
    }
  }

  /** The incarnation of a process that started without one peer, which learns of it from here. */
  public record Registration(int node, long incarnation, long process) {}

  public Fences {
    fenced = Collections.unmodifiableMap(new TreeMap<>(fenced));
    registered = Collections.unmodifiableMap(new TreeMap<>(registered));
  }

  public boolean isEmpty() {
    return fenced.isEmpty() && registered.isEmpty();
  }

  public @Nullable Fence of(int partition) {
    return fenced.get(partition);
  }

  public List<Registration> registeredIn(int partition) {
    return registered.getOrDefault(partition, List.of());
  }

  /** The incarnation that is registered for a replica, or zero. */
  public long incarnationOf(int node, int partition) {
    return registeredIn(partition).stream()
        .filter(one -> one.node == node)
        .mapToLong(Registration::incarnation)
        .max()
        .orElse(0);
  }

  void checkAgainst(List<Partition> partitions, long version) {
    fenced.forEach(
        (number, fence) ->
            check(
                number >= 0
                    && number < partitions.size()
                    && Fence.fits(fence.node, partitions.get(number))
                    && fence.since > 1
                    && fence.since <= version,
                "a fence does not fit its partition"));
    registered.forEach(
        (number, all) ->
            check(
                number >= 0
                    && number < partitions.size()
                    && all.stream()
                        .allMatch(one -> partitions.get(number).replicas().contains(one.node)),
                "a registered incarnation is no replica's"));
  }

  public byte[] encode() {
    Encoder out = new Encoder().varint(fenced.size());
    fenced.forEach((number, fence) -> out.varint(number).varint(fence.node).varint(fence.since));
    registered.forEach(
        (number, all) ->
            all.forEach(
                one ->
                    out.varint(number)
                        .varint(one.node)
                        .varint(one.incarnation)
                        .varint(one.process)));
    return out.toBytes();
  }

  public static Fences decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Map<Integer, Fence> fenced = new TreeMap<>();
    for (int left = in.varint(ClusterMap.MAX_PARTITIONS); left > 0; left--) {
      fenced.put(number(in), new Fence(number(in), in.varint()));
    }
    Map<Integer, List<Registration>> registered = new TreeMap<>();
    while (in.remaining() > 0) {
      registered
          .computeIfAbsent(number(in), unused -> new ArrayList<>())
          .add(new Registration(number(in), in.varint(), in.varint()));
    }
    return new Fences(fenced, registered);
  }

  private static int number(Decoder in) {
    return in.varint(Integer.MAX_VALUE);
  }
}
