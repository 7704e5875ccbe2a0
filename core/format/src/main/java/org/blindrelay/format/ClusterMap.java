package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes there are, and which three hold each partition. Nodes and partitions are numbered by
 * their place in the lists. A number is never used again: a node that has gone keeps its entry.
 *
 * <p>Each entry names the version that last changed it, so the difference from any older map can be
 * read off the newest alone. {@link #edit} keeps to that.
 *
 * @param cluster the operator's key, which names the cluster
 * @param seeds lasting addresses, such as a DNS name, at which some node of the cluster listens
 * @param generation the version from which acked items may last have been lost, or zero: the
 *     cluster came back from backups, or its operator accepted a loss
 * @param fences left out of the map that a gateway sends to a device
 */
public record ClusterMap(
    PublicKey cluster,
    long version,
    List<Node> nodes,
    List<Partition> partitions,
    List<String> seeds,
    long generation,
    Fences fences) {
  public static final int REPLICAS = 3;
  public static final int MAX_PARTITIONS = 1 << 16;
  public static final long MAX_VERSION = 1L << 36;

  /** What the cluster expects of a node. */
  public enum State {
    ACTIVE,
    /** It serves as ever, while its partitions move away. */
    DRAINING,
    /** An operator has given up on it and on what only it held. Nobody waits for it. Final. */
    LOST,
    /** It holds nothing, and has left. Final. */
    RETIRED;

    public boolean isGone() {
      return this == LOST || this == RETIRED;
    }
  }

  /**
   * The operator's word for a node's number, address, zone and keys.
   *
   * @param serial rises each time that any of them changes
   * @param signature in hex
   */
  public record Endorsement(long serial, String signature) {}

  /**
   * One server.
   *
   * @param address its host and port
   * @param key signs its receipts and answers
   * @param tlsPin the hash of its TLS certificate
   * @param endorsement null only if a release before 0.3.0 founded the cluster with this entry
   * @param changed the version of the map that last changed this entry
   */
  public record Node(
      String address,
      String zone,
      PublicKey key,
      Hash tlsPin,
      @Nullable Endorsement endorsement,
      State state,
      long changed) {
    public Node(String address, String zone, PublicKey key, Hash tlsPin) {
      this(address, zone, key, tlsPin, null, State.ACTIVE, 1);
    }

    /** Returns this entry, signed as that node's. */
    public Node endorsed(Signer operator, int number, long serial) {
      String signature = FixedBytes.hex(operator.sign(digest(number, serial)));
      return new Node(
          address, zone, key, tlsPin, new Endorsement(serial, signature), state, changed);
    }

    /** Returns this entry as a version of the map changes it. */
    public Node stamped(State now, long version) {
      return new Node(address, zone, key, tlsPin, endorsement, now, version);
    }

    /** The endorsement's serial, or zero. */
    public long serial() {
      return endorsement == null ? 0 : endorsement.serial;
    }

    public boolean isEndorsedBy(PublicKey operator, int number) {
      return endorsement != null
          && operator.signed(digest(number, serial()), FixedBytes.unhex(endorsement.signature));
    }

    /** Whether both name the same address, zone and keys. */
    public boolean isSameHostAs(Node other) {
      return address.equals(other.address)
          && zone.equals(other.zone)
          && key.equals(other.key)
          && tlsPin.equals(other.tlsPin);
    }

    private Hash digest(int number, long serial) {
      Encoder out = Domain.NODE.begin().varint(number).varint(serial);
      return out.string(address).string(zone).id(key).id(tlsPin).hash();
    }
  }

  /** One node takes another's place among a partition's replicas. */
  public record Move(int from, int to) {}

  /**
   * One partition's placement.
   *
   * @param epoch the version of the map that last changed it
   * @param move if set, the epoch is joint: quorums are needed both of the replicas and of those
   *     that there will be
   */
  public record Partition(long epoch, List<Integer> replicas, @Nullable Move move) {
    public Partition(long epoch, List<Integer> replicas) {
      this(epoch, replicas, null);
    }

    /** The replicas and then, during a move, the newcomer. A place in this list is a slot. */
    public List<Integer> members() {
      if (move == null) {
        return replicas;
      }
      List<Integer> members = new ArrayList<>(replicas);
      members.add(move.to);
      return members;
    }

    /** The replicas once the move, if any, has finished. */
    public List<Integer> next() {
      List<Integer> next = new ArrayList<>(replicas);
      if (move != null) {
        next.set(replicas.indexOf(move.from), move.to);
      }
      return next;
    }
  }

  /** A new cluster's map. */
  public ClusterMap(PublicKey cluster, List<Node> nodes, List<Partition> partitions) {
    this(cluster, 1, nodes, partitions, List.of());
  }

  /** The map of a cluster that was never restored. */
  public ClusterMap(
      PublicKey cluster,
      long version,
      List<Node> nodes,
      List<Partition> partitions,
      List<String> seeds) {
    this(cluster, version, nodes, partitions, seeds, 0);
  }

  /** A map with no fences. */
  public ClusterMap(
      PublicKey cluster,
      long version,
      List<Node> nodes,
      List<Partition> partitions,
      List<String> seeds,
      long generation) {
    this(cluster, version, nodes, partitions, seeds, generation, Fences.NONE);
  }

  public ClusterMap {
    check(version >= 1 && version <= MAX_VERSION, "a cluster map's version is out of range");
    check(generation >= 0 && generation <= version, "a cluster map's generation is out of range");
    check(
        !partitions.isEmpty() && partitions.size() <= MAX_PARTITIONS,
        "a cluster map needs from 1 to 65,536 partitions");
    check(nodes.stream().anyMatch(node -> !node.state.isGone()), "a cluster map has no nodes left");
    Set<PublicKey> keys = new HashSet<>();
    for (Node node : nodes) {
      check(keys.add(node.key), "two nodes have the same key");
      check(node.changed >= 1 && node.changed <= version, "a node's entry is newer than its map");
    }
    for (Partition partition : partitions) {
      List<Integer> members = partition.members();
      check(
          partition.replicas.size() == REPLICAS && new HashSet<>(members).size() == members.size(),
          "a partition needs three different replicas");
      check(
          partition.move == null || partition.replicas.contains(partition.move.from),
          "a partition moves from a node that is not its replica");
      check(
          partition.epoch >= 1 && partition.epoch <= version,
          "a partition's epoch is newer than its map");
      for (int node : members) {
        check(node >= 0 && node < nodes.size(), "a partition names a node that is not in the map");
        check(nodes.get(node).state != State.RETIRED, "a partition names a retired node");
      }
    }
    fences.checkAgainst(partitions, version);
  }

  public int partitionNumber(Hash space) {
    return (int) ((space.longAt(0) >>> 1) % partitions.size());
  }

  public Partition partitionOf(Hash space) {
    return partitions.get(partitionNumber(space));
  }

  public boolean isGone(int node) {
    return nodes.get(node).state.isGone();
  }

  public boolean hasZones() {
    return nodes.stream().anyMatch(node -> !node.zone().isEmpty());
  }

  /** The serial of a node that is added now. It is above any from before the last restore. */
  public long firstSerial() {
    return generation + 1;
  }

  /**
   * Whether the voters' decisions alone are known to lead here from an earlier version. A
   * generation that is founded without them makes every node's entry new.
   */
  public boolean continues(long earlier) {
    return earlier >= generation || nodes.stream().anyMatch(node -> node.changed <= earlier);
  }

  /** For devices, which have no use for fences. */
  public ClusterMap withoutFences() {
    return fences.isEmpty()
        ? this
        : new ClusterMap(cluster, version, nodes, partitions, seeds, generation);
  }

  /** For a file of receipts, which do not need it. */
  public ClusterMap withoutGeneration() {
    return new ClusterMap(cluster, version, nodes, partitions, seeds);
  }

  /** Whether it is of a later generation than the other, or a later version of the same. */
  public boolean isAfter(ClusterMap other) {
    return generation == other.generation ? version > other.version : generation > other.generation;
  }

  /**
   * This map, with the other's endorsement wherever that is a later one of the same address and
   * keys. Updates to this map do not fit the result, if it differs.
   */
  public ClusterMap withLaterEndorsementsOf(ClusterMap other) {
    List<Node> kept = new ArrayList<>(nodes);
    for (int number = 0; number < Math.min(nodes.size(), other.nodes.size()); number++) {
      Node own = nodes.get(number);
      Node known = other.nodes.get(number);
      if (known.isSameHostAs(own) && known.serial() > own.serial()) {
        kept.set(number, known.stamped(own.state, own.changed));
      }
    }
    return new ClusterMap(cluster, version, kept, partitions, seeds, generation, fences);
  }

  /**
   * What the holder of this map keeps of another that it {@link #checkVouchesFor vouches for}. A
   * restore may take a node back to an earlier serial. The later one is kept, or keys that were
   * endorsed in between could come back.
   */
  public ClusterMap follow(ClusterMap other) {
    ClusterMap kept = other.withLaterEndorsementsOf(this);
    checkVouchesFor(kept);
    return kept;
  }

  /** Starts the next version. */
  public MapEdit edit() {
    return new MapEdit(this);
  }

  /**
   * Throws {@link FormatException} unless another map is of this cluster, and the operator has
   * endorsed each of its nodes that this one does not name. So whoever passes a map on can bring no
   * key or address of their own into it.
   */
  public void checkVouchesFor(ClusterMap other) {
    checkVouchesFor(other, number -> false);
  }

  /** The same, but for nodes whose word the caller will not take. */
  public void checkVouchesFor(ClusterMap other, IntPredicate ignored) {
    check(
        other.cluster.equals(cluster) && other.partitions.size() == partitions.size(),
        "the map is another cluster's");
    for (int number = 0; number < other.nodes.size(); number++) {
      Node node = other.nodes.get(number);
      Node known = number < nodes.size() ? nodes.get(number) : null;
      check(
          ignored.test(number)
              || (known != null && node.isSameHostAs(known) && node.serial() == known.serial())
              || (node.isEndorsedBy(cluster, number)
                  && (known == null || node.serial() > known.serial())),
          "the map names a node that the operator has not endorsed");
    }
  }
}
