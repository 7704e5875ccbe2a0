package org.blindrelay.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Fences;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.wire.Revocations;
import org.blindrelay.wire.Revocations.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's revocation list provably current, on the gateway's loop.
 *
 * <p>An entry is acked only once a quorum of <em>every</em> partition has had it for longer than a
 * lease, unless all nodes have it. So a node that has the lists of a quorum of <em>any</em>
 * partition lacks no acked entry until a lease after it asked. Only nodes that are sure of their
 * lists count. One that may have lost its disk becomes so by hearing from the rest of a partition,
 * or along with a replica that starts from one peer.
 */
final class RevocationLease {
  private static final int MILLIS = 8000;

  /** Allows for clocks whose rates differ by a tenth. */
  static final int OUTLASTED_MILLIS = MILLIS + MILLIS / 8;

  /** Replies to the replicas' news usually renew it sooner, at no cost in frames. */
  private static final int RENEW_MILLIS = 4500;

  private static final int CHECK_MILLIS = 500;
  private static final int RETRY_MILLIS = 100;

  /** This node has all that another had at some moment after it asked. */
  private record Answer(long askedAt, Revocations word) {}

  private final int self;
  private final Loop loop;
  private final Maps maps;
  private final KnownRevocations known;
  private final RevocationGossip gossip;
  private final Runnable changed;
  private final Map<Integer, Answer> answers = new HashMap<>();
  private final Set<Integer> asking = new HashSet<>();

  /** This node's own partitions, one for each placement. */
  private List<Integer> own = List.of();

  private long ownVersion;
  private Losses losses = Losses.NONE;
  private long answersFrom;
  private int renewedBy;
  private int other;
  private long renewedAt = Long.MIN_VALUE;
  private volatile boolean awaitsAdministrator;

  RevocationLease(
      int self,
      Loop loop,
      Maps maps,
      KnownRevocations known,
      RevocationGossip gossip,
      Runnable changed) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.known = known;
    this.gossip = gossip;
    this.changed = changed;
    this.other = self % maps.current().partitions().size();
    this.renewedBy = other;
  }

  /** Whether these nodes share one with any others that are enough, in each partition. */
  static boolean meetEveryLease(ClusterMap map, Set<Integer> nodes) {
    return IntStream.range(0, map.partitions().size())
        .allMatch(
            partition -> {
              Fences.Fence fence = map.fences().of(partition);
              IntPredicate counts =
                  node -> nodes.contains(node) && (fence == null || fence.node() != node);
              return areEnough(map, new Quorums(map, partition), counts);
            });
  }

  private static boolean areEnough(ClusterMap map, Quorums partition, IntPredicate nodes) {
    return partition.canForm(slot -> nodes.test(partition.members().get(slot)))
        || present(map, partition).stream().allMatch(nodes::test);
  }

  private static List<Integer> present(ClusterMap map, Quorums partition) {
    return partition.members().stream().filter(node -> !map.isGone(node)).toList();
  }

  /** Whether it and its fellows came from backups, so that no node can say what was acked since. */
  boolean awaitsAdministrator() {
    return awaitsAdministrator && known.doubt() != Doubt.SURE;
  }

  /**
   * Whether it has just had the list of each replica of a partition, one of which has lost its own
   * for good. Until the administrator has synced, no node can know more.
   */
  boolean knowsAllThatIsLeft() {
    ClusterMap map = maps.current();
    long since = loop.nowMillis() - MILLIS;
    for (int number : numbers(map)) {
      List<Integer> members = present(map, new Quorums(map, number));
      List<Answer> recent =
          members.stream()
              .flatMap(node -> Stream.ofNullable(answerOf(node)))
              .filter(answer -> answer.askedAt > since)
              .toList();
      if (recent.size() == members.size()
          && recent.stream().anyMatch(answer -> answer.word.getDoubt() == Doubt.RESTORED)) {
        return true;
      }
    }
    return false;
  }

  /** Goes on for ever. */
  void renew() {
    heedLosses();
    ClusterMap map = maps.current();
    if (loop.nowMillis() > renewedAt + RENEW_MILLIS) {
      askAround(map, loop.nowMillis() > renewedAt + RENEW_MILLIS + CHECK_MILLIS);
    }
    loop.after(known.isCurrent() ? CHECK_MILLIS : RETRY_MILLIS, this::renew);
  }

  /** Asks one partition's nodes, or all of its fellows if that has not been enough. */
  private void askAround(ClusterMap map, boolean overdue) {
    judge();
    Set<Integer> nodes = new TreeSet<>();
    if (overdue) {
      other = (other + 1) % map.partitions().size();
    }
    for (int number : overdue ? numbers(map) : List.of(renewedBy)) {
      nodes.addAll(present(map, new Quorums(map, number)));
    }
    nodes.stream().filter(node -> node != self && asking.add(node)).forEach(this::ask);
  }

  private void ask(int node) {
    long askedAt = loop.nowMillis();
    gossip.compare(
        node,
        last -> {
          asking.remove(node);
          if (last != null
              && last.hasRevocations()
              && RevocationWire.isSame(known.list(), last.getRevocations())) {
            answered(node, askedAt, last.getRevocations(), last.getMapVersion());
          }
        });
  }

  /** The node's list is the same as this one's. Under a newer map it may be in no quorum. */
  void answered(int node, long askedAt, Revocations word, long mapVersion) {
    if (mapVersion <= maps.current().version() && mapVersion >= answersFrom) {
      answers.put(node, new Answer(askedAt, word));
      if (askedAt > renewedAt) {
        judge();
      }
    }
  }

  /**
   * Two replicas that are declared lost may have acked an entry by themselves. So unless this node
   * is known to have missed none, it is sure no more, and what others said before is void.
   */
  void heedLosses() {
    ClusterMap map = maps.current();
    if (losses.mapVersion() != map.version()) {
      Losses earlier = losses;
      losses = Losses.in(map);
      if (losses.lastDouble() > earlier.lastDouble()) {
        answers.clear();
        answersFrom = losses.last();
      }
    }
    if (known.isFresh()) {
      known.outlive(losses.last());
    } else if (losses.lastDouble() > known.outlived()) {
      known.beUnsure();
    }
  }

  private void judge() {
    ClusterMap map = maps.current();
    heedLosses();
    for (int number : numbers(map)) {
      Quorums partition = new Quorums(map, number);
      List<Integer> members = present(map, partition);
      if (known.doubt() != Doubt.SURE && !members.isEmpty()) {
        recover(map, partition);
      }
      for (int member : members) {
        long since = sureAt(member);
        if (since > renewedAt && areEnough(map, partition, node -> sureAt(node) >= since)) {
          renewedAt = since;
          renewedBy = number;
          known.currentUntil(since + MILLIS);
        }
      }
    }
    changed.run();
  }

  private long sureAt(int node) {
    Answer answer = answerOf(node);
    return answer != null && answer.word.getDoubt() == Doubt.SURE ? answer.askedAt : Long.MIN_VALUE;
  }

  private @Nullable Answer answerOf(int node) {
    return node == self ? new Answer(loop.nowMillis(), known.word()) : answers.get(node);
  }

  private void recover(ClusterMap map, Quorums partition) {
    List<Integer> members = present(map, partition);
    Map<Integer, Revocations> words = new HashMap<>();
    for (int node : members) {
      Answer answer = answerOf(node);
      if (answer != null) {
        words.put(node, answer.word);
      }
    }
    if (areEnough(map, partition, node -> sureAt(node) > Long.MIN_VALUE)) {
      known.beSure();
    } else if (words.size() == members.size()) {
      boolean restored =
          known.doubt() == Doubt.RESTORED
              || answers.values().stream()
                  .anyMatch(answer -> answer.word.getDoubt() == Doubt.RESTORED);
      long lost =
          partition.placement().replicas().stream()
              .filter(node -> Losses.versionOf(map.nodes().get(node)) > known.outlived())
              .count();
      boolean unlisted = mayHaveLostAnAck(partition, words, lost);
      if (!(restored || unlisted)
          || (lost > 1 ? isAnyFresh(words) : haveEveryAck(map, partition, words))) {
        known.beSure();
      } else if (restored
          || known.isConfirmed()
          || words.values().stream().anyMatch(RevocationLease::isKept)) {
        awaitsAdministrator = true;
        known.learntFromBackups();
      } else if (!words.values().stream().allMatch(Revocations::getUnexplained)) {
        // The third has no list either. If it was only the first to be begun, this passes.
        awaitsAdministrator |= known.word().getUnexplained();
      }
    }
  }

  /** No node of a new cluster has a list yet. */
  private static boolean isKept(Revocations word) {
    return word.getDoubt() == Doubt.SURE || word.getDoubt() == Doubt.KEPT;
  }

  /** Two replicas can ack an entry by themselves. A newcomer is empty with good reason. */
  private static boolean mayHaveLostAnAck(
      Quorums partition, Map<Integer, Revocations> words, long lost) {
    return words.values().stream().allMatch(Revocations::getUnexplained)
        || partition.members().stream()
                    .limit(ClusterMap.REPLICAS)
                    .filter(node -> words.containsKey(node) && words.get(node).getUnexplained())
                    .count()
                + lost
            > 1;
  }

  /**
   * Whether the nodes that gave these words have, between them, every entry that was acked. One
   * that has merely lost nothing may have been out while others acked, so it takes a quorum of
   * those.
   */
  static boolean haveEveryAck(ClusterMap map, Quorums partition, Map<Integer, Revocations> words) {
    IntPredicate kept = node -> words.containsKey(node) && isKept(words.get(node));
    return isAnyFresh(words) || areEnough(map, partition, kept);
  }

  private static boolean isAnyFresh(Map<Integer, Revocations> words) {
    return words.values().stream()
        .anyMatch(word -> word.getDoubt() == Doubt.SURE && word.getFresh());
  }

  /** Its own partitions, the one that last renewed the lease, and each of the others in turn. */
  private List<Integer> numbers(ClusterMap map) {
    if (ownVersion != map.version()) {
      ownVersion = map.version();
      Map<Set<Integer>, Integer> distinct = new LinkedHashMap<>();
      for (int number = 0; number < map.partitions().size(); number++) {
        List<Integer> members = map.partitions().get(number).members();
        if (members.contains(self)) {
          distinct.putIfAbsent(Set.copyOf(members), number);
        }
      }
      own = List.copyOf(distinct.values());
    }
    List<Integer> numbers = new ArrayList<>(own);
    numbers.add(renewedBy);
    numbers.add(other);
    return numbers;
  }
}
