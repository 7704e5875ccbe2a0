package org.blindrelay.membership;

import static org.blindrelay.format.ClusterMap.REPLICAS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Says where each partition should be, given where it is. The result is a function of the input,
 * and planning it again changes nothing.
 *
 * <p>Each node gets a quota, and replicas go straight from nodes above theirs to nodes below, so
 * hardly any moves that need not. Partitions that share a triple travel in runs, and a run that
 * makes no new triple goes first. No step puts two replicas in one zone: a replica that has nowhere
 * to go stays, even on a node that is leaving.
 *
 * <p>Bytes come before counts. No run goes to a node that would pass its {@linkplain DiskFill
 * limit}, and a node above its limit gives partitions to any that would still be emptier than it.
 */
public final class Planner {
  /**
   * One node.
   *
   * @param zone empty if it fails alone
   * @param open whether it should hold replicas
   */
  public record Site(String zone, boolean open) {}

  /**
   * So many partitions of a triple are to swap one node for another.
   *
   * @param givers how many of the triple have some to spare. If all do, later runs can take the
   *     same partitions from the other two, and so merge the triples that this one makes.
   */
  private record Run(
      List<Integer> triple, int from, int to, int count, int newTriples, int givers) {}

  private static final Comparator<Run> BEST_FIRST =
      Comparator.comparingInt(Run::newTriples)
          .thenComparingInt(run -> -run.givers)
          .thenComparingInt(run -> -run.count);

  /** One partition's move, and how full the fuller of its two nodes and its taker would be. */
  private record Relief(int partition, List<Integer> triple, int to, double fuller, double taker) {}

  private static final Comparator<Relief> EMPTIEST_FIRST =
      Comparator.comparingDouble(Relief::fuller).thenComparingDouble(Relief::taker);

  private final List<Site> sites;
  private final int[] zone;
  private final int[] load;
  private final int[] quota;
  private final List<Integer> open;
  private final DiskFill fill;

  /** The partitions of each triple, which is sorted. */
  private final Map<List<Integer>, Deque<Integer>> groups = new LinkedHashMap<>();

  private Planner(List<Site> sites, List<List<Integer>> placed, Weights weights) {
    this.fill = new DiskFill(weights, sites, placed);
    this.sites = sites;
    this.zone = zones(sites.stream().map(Site::zone).toList());
    this.load = new int[sites.size()];
    this.quota = new int[sites.size()];
    this.open = IntStream.range(0, sites.size()).filter(i -> sites.get(i).open).boxed().toList();
    for (int partition = 0; partition < placed.size(); partition++) {
      group(placed.get(partition).stream().sorted().toList()).add(partition);
      placed.get(partition).forEach(node -> load[node]++);
    }
    dealQuotas(placed.size());
  }

  /** Returns each partition's three nodes, in ascending order. */
  public static List<List<Integer>> plan(
      List<Site> sites, List<List<Integer>> placed, Weights weights) {
    Planner planner = new Planner(sites, placed, weights);
    planner.fillQuotas();
    planner.emptyClosedNodes();
    planner.relieve();
    do {
      planner.level();
    } while (planner.relieve());
    List<List<Integer>> wanted = new ArrayList<>(placed);
    planner.groups.forEach((triple, partitions) -> partitions.forEach(p -> wanted.set(p, triple)));
    return wanted;
  }

  /** Numbers each node's zone by its first node. */
  static int[] zones(List<String> names) {
    Map<String, Integer> first = new HashMap<>();
    return IntStream.range(0, names.size())
        .map(i -> names.get(i).isEmpty() ? i : first.computeIfAbsent(names.get(i), unused -> i))
        .toArray();
  }

  /** Equal shares, but one replica of each partition at most for a zone. The fullest round up. */
  private void dealQuotas(int partitions) {
    int[] inZone = new int[sites.size()];
    Queue<Integer> next =
        new PriorityQueue<>(
            Comparator.<Integer>comparingInt(node -> quota[node])
                .thenComparingInt(node -> -load[node])
                .thenComparing(Comparator.naturalOrder()));
    next.addAll(open);
    for (int left = REPLICAS * partitions; left > 0 && !next.isEmpty(); ) {
      int node = next.remove();
      if (inZone[zone[node]]++ < partitions) {
        quota[node]++;
        left--;
        next.add(node);
      }
    }
  }

  private void fillQuotas() {
    for (int to : open) {
      boolean moved = true;
      while (moved && load[to] < quota[to]) {
        moved = takeBest(to, from -> Math.min(load[from] - quota[from], quota[to] - load[to]));
      }
    }
  }

  /** What zones kept from any node with room goes to the emptiest that can take it. */
  private void emptyClosedNodes() {
    for (int from = 0; from < sites.size(); from++) {
      boolean moved = !sites.get(from).open;
      while (moved && load[from] > 0) {
        int leaver = from;
        moved = emptiestFirst().stream().anyMatch(to -> takeBest(to, n -> n == leaver ? 1 : 0));
      }
    }
  }

  /** Evens out what zones kept from going straight to its place. */
  private void level() {
    for (boolean moved = true; moved; ) {
      moved = false;
      int most = open.stream().mapToInt(node -> load[node]).max().orElse(0);
      for (int to : emptiestFirst()) {
        moved |= load[to] + 1 < most && takeBest(to, from -> (load[from] - load[to]) / 2);
      }
    }
  }

  private List<Integer> emptiestFirst() {
    return open.stream().sorted(Comparator.comparingInt(node -> load[node])).toList();
  }

  private interface Spare {
    /** How many replicas this node may give. */
    int of(int node);
  }

  /** Moves the best run to a node, and returns whether there was one. */
  private boolean takeBest(int to, Spare spare) {
    Run best = null;
    for (Map.Entry<List<Integer>, Deque<Integer>> group : groups.entrySet()) {
      List<Integer> triple = group.getKey();
      int size = group.getValue().size();
      for (int from : triple) {
        int count = Math.min(size, spare.of(from));
        if (sites.get(from).open) {
          count = Math.min(count, load[from] - load[to] - 1); // So that planning comes to rest.
        }
        count =
            count > 0 && fits(zone, triple, from, to) ? withRoomAt(to, triple, count).size() : 0;
        if (count > 0) {
          int added = groups.containsKey(swap(triple, from, to)) ? 0 : 1;
          Run run =
              new Run(triple, from, to, count, count == size ? added - 1 : added, givers(triple));
          best = best == null || BEST_FIRST.compare(run, best) < 0 ? run : best;
        }
      }
    }
    if (best != null) {
      move(withRoomAt(to, best.triple, best.count), best.triple, best.from, to);
    }
    return best != null;
  }

  private int givers(List<Integer> triple) {
    return (int) triple.stream().filter(node -> load[node] > quota[node]).count();
  }

  /** Up to so many of a triple's partitions, the last first, that leave a node within its limit. */
  private List<Integer> withRoomAt(int node, List<Integer> triple, int most) {
    List<Integer> chosen = new ArrayList<>();
    double bytes = 0;
    for (Iterator<Integer> rest = group(triple).descendingIterator();
        rest.hasNext() && chosen.size() < most; ) {
      int partition = rest.next();
      if (fill.hasRoom(node, bytes + fill.size(partition))) {
        chosen.add(partition);
        bytes += fill.size(partition);
      }
    }
    return chosen;
  }

  /** Also empties closed nodes of what no node had room for. Returns whether anything moved. */
  private boolean relieve() {
    boolean moved = false;
    for (int from = 0; from < sites.size(); from++) {
      while (load[from] > 0 && !(sites.get(from).open && fill.hasRoom(from, 0)) && shed(from)) {
        moved = true;
      }
    }
    return moved;
  }

  /** Makes the move after which the fuller of its two nodes is emptiest, if that is a gain. */
  private boolean shed(int from) {
    boolean stays = sites.get(from).open;
    Relief best = null;
    for (Map.Entry<List<Integer>, Deque<Integer>> group : groups.entrySet()) {
      List<Integer> triple = group.getKey();
      for (int to : triple.contains(from) ? open : List.<Integer>of()) {
        for (int partition : fits(zone, triple, from, to) ? group.getValue() : List.<Integer>of()) {
          double taker = fill.with(to, fill.size(partition));
          double fuller = Math.max(taker, stays ? fill.with(from, -fill.size(partition)) : 0);
          Relief relief = new Relief(partition, triple, to, fuller, taker);
          best = best == null || EMPTIEST_FIRST.compare(relief, best) < 0 ? relief : best;
        }
      }
    }
    if (best == null || (stays && best.fuller >= fill.with(from, 0))) {
      return false;
    }
    move(List.of(best.partition), best.triple, from, best.to);
    return true;
  }

  private void move(List<Integer> partitions, List<Integer> triple, int from, int to) {
    Deque<Integer> source = group(triple);
    partitions.forEach(source::removeLastOccurrence);
    group(swap(triple, from, to)).addAll(partitions);
    if (source.isEmpty()) {
      groups.remove(triple);
    }
    load[from] -= partitions.size();
    load[to] += partitions.size();
    partitions.forEach(partition -> fill.move(partition, from, to));
  }

  private Deque<Integer> group(List<Integer> triple) {
    return groups.computeIfAbsent(triple, unused -> new ArrayDeque<>());
  }

  /** Whether a triple still lies in three zones after a swap. */
  static boolean fits(int[] zone, List<Integer> triple, int from, int to) {
    for (int node : triple) {
      if (node == to || (node != from && zone[node] == zone[to])) {
        return false;
      }
    }
    return true;
  }

  private static List<Integer> swap(List<Integer> triple, int from, int to) {
    return triple.stream().map(node -> node == from ? to : node).sorted().toList();
  }
}
