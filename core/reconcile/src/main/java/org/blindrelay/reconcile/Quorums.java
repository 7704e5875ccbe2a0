package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptDigests.Vote;

/**
 * Who makes a quorum of one partition in one epoch. Members go by slot.
 *
 * <p>A move leaves two replicas in place. So a quorum of both the old and the new replicas is those
 * two, or one of them with the leaver and the newcomer. The leaver and the newcomer are in no set
 * of three together, and never speak, unless the newcomer must copy from the leaver because a
 * stayer is lost. A lost node is in no quorum at all.
 */
public final class Quorums {
  /** The slot of the node that a move brings in. */
  public static final int NEWCOMER = ClusterMap.REPLICAS;

  private final ClusterMap map;
  private final ClusterMap.Partition placement;
  private final List<Integer> members;
  private final int leaver;
  private final IntPredicate isGone;

  public Quorums(ClusterMap map, int partition) {
    this(map, map.partitions().get(partition), map::isGone);
  }

  /** For judging votes that were signed under any map, by their {@link #signedPlacement}. */
  static Quorums asSigned(ClusterMap map, long epoch, List<Integer> numbers) {
    boolean moves = numbers.size() == NEWCOMER + 2;
    FormatException.check(
        numbers.size() == NEWCOMER
            || (moves && numbers.indexOf(numbers.get(NEWCOMER + 1)) < NEWCOMER),
        "that is no placement");
    ClusterMap.Move move =
        moves ? new ClusterMap.Move(numbers.get(NEWCOMER + 1), numbers.get(NEWCOMER)) : null;
    return new Quorums(
        map, new ClusterMap.Partition(epoch, numbers.subList(0, NEWCOMER), move), node -> false);
  }

  private Quorums(ClusterMap map, ClusterMap.Partition placement, IntPredicate isGone) {
    this.map = map;
    this.placement = placement;
    this.isGone = isGone;
    this.members = placement.members();
    ClusterMap.Move move = placement.move();
    this.leaver = move == null ? -1 : members.indexOf(move.from());
  }

  public ClusterMap map() {
    return map;
  }

  public ClusterMap.Partition placement() {
    return placement;
  }

  public long epoch() {
    return placement.epoch();
  }

  /** What was acked in an epoch before this one may be lost. */
  public long generation() {
    return map.generation();
  }

  /** How many of the replicas have been given up. */
  public long lostReplicas() {
    return placement.replicas().stream().filter(isGone::test).count();
  }

  /**
   * Whether a replica that voted under an earlier version of the map may keep its vote. A
   * generation ends that, unless the voters decided it and it has left the partition a quorum.
   */
  public boolean keepsVotesFrom(long version) {
    return version >= generation() || (map.continues(version) && lostReplicas() < 2);
  }

  /** The nodes, by slot. */
  public List<Integer> members() {
    return members;
  }

  public ClusterMap.Node node(int slot) {
    return map.nodes().get(members.get(slot));
  }

  /** Whether another map has the same members for the partition, with the same keys. */
  public boolean holdsIn(ClusterMap other, int partition) {
    return other.partitions().get(partition).equals(placement)
        && members.stream()
            .allMatch(node -> other.nodes().get(node).key().equals(map.nodes().get(node).key()));
  }

  /** What a signer commits to, so that no forged placement can give its vote another meaning. */
  public List<Integer> signedPlacement() {
    if (leaver < 0) {
      return members;
    }
    List<Integer> numbers = new ArrayList<>(members);
    numbers.add(members.get(leaver));
    return numbers;
  }

  /** Whether two members must catch up from each other. */
  public boolean arePeers(int one, int other) {
    boolean movers = Math.min(one, other) == leaver && Math.max(one, other) == NEWCOMER;
    return one != other && counts(one) && counts(other) && (!movers || !canForm(this::stays));
  }

  public List<Integer> peersOf(int slot) {
    List<Integer> peers = new ArrayList<>();
    for (int other = 0; other < members.size(); other++) {
      if (arePeers(slot, other)) {
        peers.add(other);
      }
    }
    return peers;
  }

  /** Whether the members in these slots would be enough, if they agreed. */
  public boolean canForm(IntPredicate slots) {
    int stayers = 0;
    int movers = 0;
    for (int slot = 0; slot < members.size(); slot++) {
      if (counts(slot) && slots.test(slot)) {
        stayers += stays(slot) ? 1 : 0;
        movers += stays(slot) ? 0 : 1;
      }
    }
    return stayers >= 2 || (stayers == 1 && movers == 2);
  }

  /** Whether a quorum of these voters have named an object as one that they lack. */
  public boolean lack(Map<Vote, Set<Hash>> absences, Hash id) {
    List<Vote> lacking = new ArrayList<>(absences.keySet());
    lacking.removeIf(vote -> !absences.getOrDefault(vote, Set.of()).contains(id));
    return !find(lacking, vote -> vote).isEmpty();
  }

  /** Returns two or three of the voters that form a quorum, or none. */
  public <T> List<T> find(Collection<T> voters, Function<T, Vote> voteOf) {
    return find(voters, voteOf, (one, other) -> true);
  }

  /** As {@link #find(Collection, Function)}, of voters that are alike in some further way. */
  public <T> List<T> find(Collection<T> voters, Function<T, Vote> voteOf, BiPredicate<T, T> alike) {
    List<T> found = List.of();
    for (T one : voters) {
      Vote vote = voteOf.apply(one);
      T oldPartner = null;
      T newPartner = null;
      for (T other : stays(vote.slot()) ? voters : List.<T>of()) {
        Vote second = voteOf.apply(other);
        if (agree(vote, second) && alike.test(one, other)) {
          if (stays(second.slot())) {
            return List.of(one, other);
          }
          oldPartner = second.slot() == leaver ? other : oldPartner;
          newPartner = second.slot() == NEWCOMER ? other : newPartner;
        }
      }
      if (oldPartner != null && newPartner != null) {
        found = List.of(one, oldPartner, newPartner);
      }
    }
    return found;
  }

  /** Whether two peers' votes agree on the incarnations of both. Any others are ignored. */
  public boolean agree(Vote one, Vote other) {
    return arePeers(one.slot(), other.slot())
        && one.incarnations().size() == members.size()
        && other.incarnations().size() == members.size()
        && one.agreesOn(one.slot(), other)
        && one.agreesOn(other.slot(), other);
  }

  private boolean stays(int slot) {
    return slot != leaver && slot != NEWCOMER;
  }

  private boolean counts(int slot) {
    return slot >= 0 && slot < members.size() && !isGone.test(members.get(slot));
  }
}
