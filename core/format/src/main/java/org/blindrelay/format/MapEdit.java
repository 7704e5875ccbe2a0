package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.ClusterMap.Node;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.format.ClusterMap.State;
import org.blindrelay.format.Fences.Fence;
import org.blindrelay.format.Fences.Registration;

/**
 * The changes that make a map's next version. These are the only steps that the replicas' rules are
 * safe for, and each throws {@link FormatException} where it does not apply.
 */
public final class MapEdit {
  /** A whole map travels in one frame, and needs room for moves. */
  private static final int MAX_BYTES_TO_GROW = 768 * 1024;

  private final ClusterMap base;
  private final long version;
  private final List<Node> nodes;
  private final List<Partition> partitions;
  private final Map<Integer, Fence> fenced;
  private final Map<Integer, List<Registration>> registered;
  private List<String> seeds;
  private long generation;

  MapEdit(ClusterMap base) {
    this.base = base;
    this.version = base.version() + 1;
    this.nodes = new ArrayList<>(base.nodes());
    this.partitions = new ArrayList<>(base.partitions());
    this.fenced = new TreeMap<>(base.fences().fenced());
    this.registered = new TreeMap<>(base.fences().registered());
    this.seeds = base.seeds();
    this.generation = base.generation();
  }

  /**
   * Adds a node under the next free number, or gives a node a new address, zone or keys. The
   * operator must have endorsed the entry for that number, with a higher serial than the last.
   */
  public MapEdit putNode(int number, Node entry) {
    check(number >= 0 && number <= nodes.size(), "node numbers are given out in order");
    if (number == nodes.size()) {
      nodes.add(entry.stamped(State.ACTIVE, version));
    } else {
      nodes.set(number, entry.stamped(present(number).state(), version));
    }
    return this;
  }

  /** Declaring a node lost also starts a new epoch of each partition that it is a member of. */
  public MapEdit setState(int number, State state) {
    nodes.set(number, present(number).stamped(state, version));
    if (state == State.LOST) {
      fenced.keySet().removeIf(partition -> partitions.get(partition).replicas().contains(number));
      partitions.replaceAll(
          old ->
              old.members().contains(number)
                  ? new Partition(version, old.replicas(), old.move())
                  : old);
    }
    return this;
  }

  /** Tells everyone that acked items may be gone. It starts a new epoch of every partition. */
  public MapEdit beginGeneration() {
    generation = version;
    partitions.replaceAll(old -> new Partition(version, old.replicas(), old.move()));
    return this;
  }

  /** Starts the joint epoch. The two replicas that stay must both be up, or lost, for it to end. */
  public MapEdit startMove(int partition, int from, int to) {
    Partition old = partitions.get(partition);
    check(old.move() == null, "the partition is moving already");
    present(to);
    partitions.set(partition, new Partition(version, old.replicas(), new Move(from, to)));
    return this;
  }

  /** Ends a move. Safe only once its newcomer has reported that it votes in exactly that epoch. */
  public MapEdit finishMove(int partition, long epoch) {
    Partition old = partitions.get(partition);
    check(
        old.move() != null && old.epoch() == epoch && epoch < version,
        "the partition is not moving in that epoch");
    partitions.set(partition, new Partition(version, old.next()));
    return this;
  }

  /** Calls a move off, which is always safe. */
  public MapEdit abortMove(int partition) {
    Partition old = partitions.get(partition);
    check(old.move() != null, "the partition is not moving");
    partitions.set(partition, new Partition(version, old.replicas()));
    return this;
  }

  /** Takes one replica out of a partition's quorums. A move that needs it lifts the fence. */
  public MapEdit fence(int partition, int node) {
    check(!fenced.containsKey(partition), "the partition has a fence already");
    check(Fence.fits(node, partitions.get(partition)), "that replica cannot be fenced");
    fenced.put(partition, new Fence(node, version));
    return this;
  }

  /** Lifts a fence, which is always safe. */
  public MapEdit lift(int partition) {
    check(fenced.remove(partition) != null, "the partition has no fence");
    return this;
  }

  /**
   * Lets a process vote that has heard from only one of the other replicas. Safe only once it has
   * reported that it copied from that one while it was in sync under the fence of this version.
   */
  public MapEdit register(int partition, long fenceSince, Registration process) {
    Fence fence = fenced.get(partition);
    check(fence != null && fence.since() == fenceSince, "that fence has been lifted");
    List<Registration> all = new ArrayList<>(registered.getOrDefault(partition, List.of()));
    all.removeIf(old -> old.node() == process.node() && old.incarnation() < process.incarnation());
    check(all.stream().noneMatch(old -> old.node() == process.node()), "that incarnation is taken");
    all.add(process);
    registered.put(partition, List.copyOf(all));
    return this;
  }

  public MapEdit setSeeds(List<String> addresses) {
    seeds = List.copyOf(addresses);
    return this;
  }

  public ClusterMap build() {
    ClusterMap next =
        new ClusterMap(
            base.cluster(),
            version,
            List.copyOf(nodes),
            List.copyOf(partitions),
            seeds,
            generation,
            fencesThatFit());
    base.checkVouchesFor(next);
    check(
        nodes.size() == base.nodes().size() || MapCodec.encode(next).length <= MAX_BYTES_TO_GROW,
        "the cluster map has reached 768 KiB, and can take no more nodes");
    return next;
  }

  private Fences fencesThatFit() {
    fenced
        .entrySet()
        .removeIf(one -> !Fence.fits(one.getValue().node(), partitions.get(one.getKey())));
    registered.replaceAll(
        (partition, all) -> {
          List<Registration> kept = new ArrayList<>(all);
          kept.removeIf(one -> !partitions.get(partition).replicas().contains(one.node()));
          return List.copyOf(kept);
        });
    registered.values().removeIf(List::isEmpty);
    return new Fences(fenced, registered);
  }

  private Node present(int number) {
    check(number >= 0 && number < nodes.size(), "there is no node " + number);
    check(!nodes.get(number).state().isGone(), "node " + number + " has left the cluster");
    return nodes.get(number);
  }
}
