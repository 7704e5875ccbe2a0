package org.blindrelay.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.format.ClusterMap.State;
import org.blindrelay.format.MapEdit;
import org.blindrelay.replica.PartitionReport;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the next charter: it steps moves along, drains a node that stays silent, takes it back
 * if it returns, keeps the voters on sound nodes, and retires those that were told to depart.
 *
 * <p>Safety rests on two kinds of report: a move finishes once its newcomer has voted in the joint
 * epoch, and a node is retired once it hands nothing over and nothing is {@link Endangered}. A
 * stale or wrong census can otherwise cost time, but no data. It never declares a node lost.
 */
public final class Controller {
  /** How many partitions one node copies at a time. */
  public static final int MAX_MOVES_TO_NODE = 16;

  /** In how many moves one node has any part at a time. */
  public static final int MAX_MOVES_WITH_NODE = 32;

  /** A joint epoch needs more nodes than a plain one, so it is called off soon if one is silent. */
  static final long ABORT_AFTER_MILLIS = 3000;

  /** The same while the newcomer only waits out the leases, with time to report its vote. */
  private static final long SETTLE_MILLIS = 8000;

  private static final int MIN_ABSENT_LIMIT = 2;
  private static final int NODES_PER_ABSENT = 10;

  private @Nullable Plan plan;

  /** Returns null if there is nothing to do now. */
  public @Nullable Charter next(Charter charter, Census census, long nowMillis) {
    Charter next = attendance(charter, census, nowMillis);
    next = next == null ? voters(charter, census) : next;
    next = next == null ? retirement(charter, census, nowMillis) : next;
    return next == null ? moves(charter, census, nowMillis) : next;
  }

  /** Whether partitions are moving, or are yet to. */
  public boolean hasWork(Charter charter) {
    return plan(charter.map()).movesLeft(charter.map()) > 0;
  }

  /**
   * More nodes than this, silent at once, look like an outage that will end. Copying all that they
   * hold could fill the other disks, so that is left to the operator.
   */
  static int absentLimit(ClusterMap map) {
    long nodes = map.nodes().stream().filter(node -> !node.state().isGone()).count();
    return (int) Math.max(MIN_ABSENT_LIMIT, nodes / NODES_PER_ABSENT);
  }

  /** The same plan serves until a node comes or goes, so that its runs are not broken up. */
  private Plan plan(ClusterMap map) {
    if (plan == null || !plan.suits(map)) {
      plan = Plan.of(map);
    }
    return plan;
  }

  private static @Nullable Charter attendance(Charter charter, Census census, long nowMillis) {
    ClusterMap map = charter.map();
    List<Integer> back = charter.absent().stream().filter(census::answers).toList();
    List<Integer> overdue = overdue(charter, census, nowMillis);
    if (back.isEmpty() && overdue.isEmpty()) {
      return null;
    }
    MapEdit edit = map.edit();
    back.forEach(node -> edit.setState(node, State.ACTIVE));
    overdue.forEach(node -> edit.setState(node, State.DRAINING));
    List<Integer> absent = new ArrayList<>(charter.absent());
    absent.removeAll(back);
    absent.addAll(overdue);
    return with(charter, edit, absent);
  }

  /** The active nodes that have been silent too long, if their partitions have somewhere to go. */
  private static List<Integer> overdue(Charter charter, Census census, long nowMillis) {
    ClusterMap map = charter.map();
    int[] loads = charter.loads();
    long limit = charter.replaceAfterSeconds() * 1000;
    List<Integer> dead =
        IntStream.range(0, loads.length)
            .filter(node -> limit > 0 && census.silentMillis(node, nowMillis) >= limit)
            .boxed()
            .toList();
    List<Integer> active =
        dead.stream().filter(node -> map.nodes().get(node).state() == State.ACTIVE).toList();
    if (active.isEmpty() || dead.stream().filter(n -> loads[n] > 0).count() > absentLimit(map)) {
      return List.of();
    }
    Plan without = new Plan(map, Set.copyOf(active));
    return active.stream()
        .filter(
            node ->
                loads[node] == 0
                    || IntStream.range(0, map.partitions().size())
                        .noneMatch(partition -> without.keeps(partition, node)))
        .toList();
  }

  private static @Nullable Charter voters(Charter charter, Census census) {
    // With a newcomer in its seat, the nodes whose death stalls a move could not call that off.
    int[] loads = charter.loads();
    IntPredicate lingers =
        node -> loads[node] > 0 && census.answers(node) && !census.isHindered(node);
    List<Integer> voters =
        VoterChoice.among(charter.map(), charter.voters(), census::answers, lingers);
    if (voters.equals(charter.voters())) {
      return null;
    }
    ClusterMap next = charter.map().edit().build();
    return new Charter(
        next,
        voters,
        next.version(),
        charter.replaceAfterSeconds(),
        charter.absent(),
        charter.departures());
  }

  /** A node first hands over its copies if it can, and goes only if the replicas need none. */
  private static @Nullable Charter retirement(Charter charter, Census census, long nowMillis) {
    for (Charter.Departure departure : charter.departures()) {
      int node = departure.node();
      Integer successor = departure.successor();
      boolean empty =
          census.answers(node)
              ? !census.handsOver(node)
              : census.silentMillis(node, nowMillis) >= ABORT_AFTER_MILLIS;
      if (empty
          && charter.loads()[node] == 0
          && !charter.voters().contains(node)
          && departure.isDue(charter.map())
          && (successor == null || census.answers(successor))
          && !Endangered.byRetiring(node, charter.map(), census)) {
        MapEdit edit = charter.map().edit();
        edit.setState(node, State.RETIRED);
        return with(charter, edit, charter.absent());
      }
    }
    return null;
  }

  private @Nullable Charter moves(Charter charter, Census census, long nowMillis) {
    ClusterMap map = charter.map();
    MapEdit edit = map.edit();
    Budget budget = new Budget(map.nodes().size());
    List<Integer> resting = new ArrayList<>();
    boolean changed = false;
    for (int number = 0; number < map.partitions().size(); number++) {
      Partition partition = map.partitions().get(number);
      Move move = partition.move();
      if (move == null) {
        resting.add(number);
      } else if (isHopeless(map, number, move, census, nowMillis)) {
        edit.abortMove(number);
        changed = true;
      } else if (isCopied(map, number, move, census)) {
        edit.finishMove(number, partition.epoch());
        changed = true;
      } else if (isHindered(map, number, move, census)) {
        edit.abortMove(number);
        changed = true;
      } else {
        budget.spend(partition, move);
      }
    }
    // Repairs before mere balance.
    resting.sort(Comparator.comparing(number -> allAnswer(map.partitions().get(number), census)));
    Plan wanted = plan(map);
    Set<Integer> hindered = census.hindered();
    Plan detour = hindered.isEmpty() ? wanted : new Plan(map, hindered);
    for (int number : resting) {
      Partition partition = map.partitions().get(number);
      for (Move move : steps(wanted, detour, map, number, census)) {
        if (budget.allows(partition, move) && canStart(map, number, move, census)) {
          edit.startMove(number, move.from(), move.to());
          budget.spend(partition, move);
          changed = true;
          break;
        }
      }
    }
    return changed ? with(charter, edit, charter.absent()) : null;
  }

  /** A node that must be emptied does not wait for a newcomer that has no room. */
  private static List<Move> steps(
      Plan wanted, Plan detour, ClusterMap map, int partition, Census census) {
    List<Integer> replicas = map.partitions().get(partition).replicas();
    List<Move> steps = wanted.steps(partition, replicas);
    if (steps.stream().anyMatch(move -> census.isHindered(move.to()))) {
      detour.steps(partition, replicas).stream()
          .filter(move -> map.nodes().get(move.from()).state() != State.ACTIVE)
          .forEach(steps::add);
    }
    return steps;
  }

  /**
   * Whether a move could not end, or would stop acks until it does: those need both stayers, where
   * before the leaver would do for one of them.
   */
  private static boolean isHindered(ClusterMap map, int partition, Move move, Census census) {
    List<Integer> replicas = map.partitions().get(partition).replicas();
    return census.isHindered(move.to())
        || (replicas.stream().anyMatch(node -> node != move.from() && census.isHindered(node))
            && census.acking(replicas, partition, map).size() >= 2);
  }

  private static boolean allAnswer(Partition partition, Census census) {
    return partition.replicas().stream().allMatch(census::answers);
  }

  private static boolean isCopied(ClusterMap map, int partition, Move move, Census census) {
    PartitionReport report = census.report(move.to(), partition);
    return report != null && report.allowsFinish(move.to(), map);
  }

  /**
   * A newcomer that has its copy needs the stayers no more, and stands in for one once it votes.
   */
  private static boolean isHopeless(
      ClusterMap map, int number, Move move, Census census, long nowMillis) {
    Partition partition = map.partitions().get(number);
    PartitionReport report = census.report(move.to(), number);
    boolean settling =
        report != null
            && report.epoch() == partition.epoch()
            && report.phase() == PartitionReport.Phase.SETTLING;
    long patience = settling ? SETTLE_MILLIS : ABORT_AFTER_MILLIS;
    return map.nodes().get(move.to()).state() != State.ACTIVE
        || (!isCopied(map, number, move, census)
            && partition.next().stream()
                .anyMatch(n -> !map.isGone(n) && census.silentMillis(n, nowMillis) >= patience));
  }

  /** The two that stay must be caught up, so that the newcomer copies all that was acked. */
  private static boolean canStart(ClusterMap map, int partition, Move move, Census census) {
    return census.answers(move.to())
        && !isHindered(map, partition, move, census)
        && map.nodes().get(move.to()).state() == State.ACTIVE
        && map.partitions().get(partition).replicas().stream()
            .allMatch(
                n -> n == move.from() || map.isGone(n) || census.votesInEpoch(n, partition, map));
  }

  private static Charter with(Charter charter, MapEdit edit, List<Integer> absent) {
    return new Charter(
        edit.build(),
        charter.voters(),
        charter.votersSince(),
        charter.replaceAfterSeconds(),
        absent,
        charter.departures());
  }

  /** Counts the moves that each node has a part in. */
  private static final class Budget {
    private final int[] incoming;
    private final int[] involved;

    Budget(int nodes) {
      incoming = new int[nodes];
      involved = new int[nodes];
    }

    boolean allows(Partition partition, Move move) {
      return incoming[move.to()] < MAX_MOVES_TO_NODE
          && involved[move.to()] < MAX_MOVES_WITH_NODE
          && partition.replicas().stream().allMatch(node -> involved[node] < MAX_MOVES_WITH_NODE);
    }

    void spend(Partition partition, Move move) {
      incoming[move.to()]++;
      involved[move.to()]++;
      partition.replicas().forEach(node -> involved[node]++);
    }
  }
}
