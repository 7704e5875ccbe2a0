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
 * Proposes the next charter: it steps moves along, fences and later drains a node that stays
 * silent, takes it back if it returns, keeps the voters on sound nodes, and retires those that were
 * told to depart.
 *
 * <p>Safety rests on two kinds of report: a move finishes once its newcomer has voted in the joint
 * epoch, and a node is retired once it hands nothing over and nothing is {@link Endangered}. The
 * {@link FencePolicy} adds a third. A stale or wrong census can otherwise cost time, but no data.
 * It never declares a node lost.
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

  /** Planning can take a second, and a partition that fits nowhere would cause it for ever. */
  private static final long REWEIGH_MILLIS = 30_000;

  private static final int MIN_ABSENT_LIMIT = 2;
  private static final int NODES_PER_ABSENT = 10;

  /** Longer than a process takes to restart, so that a crash or an upgrade needs no sitting. */
  public static final long FENCE_AFTER_MILLIS = 20_000;

  private final long fenceAfterMillis;
  private @Nullable Plan plan;
  private long comparedVersion;
  private long reweighAt = Long.MIN_VALUE;

  public Controller() {
    this(FENCE_AFTER_MILLIS);
  }

  public Controller(long fenceAfterMillis) {
    this.fenceAfterMillis = fenceAfterMillis;
  }

  /** Returns null if there is nothing to do now. */
  public @Nullable ClusterConfig next(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    IntPredicate staysSilent =
        node ->
            !clusterConfig.map().isGone(node)
                && failureDetector.silentMillis(node, nowMillis) >= fenceAfterMillis;
    MapEdit fences = FencePolicy.next(clusterConfig.map(), failureDetector, staysSilent);
    if (fences != null) {
      return with(clusterConfig, fences, clusterConfig.absent());
    }
    ClusterConfig next = attendance(clusterConfig, failureDetector, nowMillis);
    next = next == null ? voters(clusterConfig, failureDetector, staysSilent) : next;
    next = next == null ? retirement(clusterConfig, failureDetector, nowMillis) : next;
    next = next == null ? reweigh(clusterConfig, failureDetector, nowMillis) : next;
    return next == null ? moves(clusterConfig, failureDetector, nowMillis) : next;
  }

  /** Whether partitions are moving, or are yet to. */
  public boolean hasWork(ClusterConfig clusterConfig) {
    return plan(clusterConfig).movesLeft(clusterConfig.map()) > 0;
  }

  /**
   * More nodes than this, silent at once, look like an outage that will end. Copying all that they
   * hold could fill the other disks, so that is left to the operator.
   */
  static int absentLimit(ClusterMap map) {
    long nodes = map.nodes().stream().filter(node -> !node.state().isGone()).count();
    return (int) Math.max(MIN_ABSENT_LIMIT, nodes / NODES_PER_ABSENT);
  }

  /** Another voter's plan may have led to another end, which is as good and must not be undone. */
  private boolean isOvertaken(Plan kept, ClusterConfig clusterConfig) {
    ClusterMap map = clusterConfig.map();
    boolean isNew = map.version() != comparedVersion;
    comparedVersion = map.version();
    return isNew
        && map.partitions().stream().allMatch(partition -> partition.move() == null)
        && kept.movesLeft(map) > 0
        && Plan.of(clusterConfig).movesLeft(map) == 0;
  }

  /** The same plan serves until a node comes or goes, so that its runs are not broken up. */
  private Plan plan(ClusterConfig clusterConfig) {
    if (plan == null || !plan.suits(clusterConfig) || isOvertaken(plan, clusterConfig)) {
      plan = Plan.of(clusterConfig);
      reweighAt = Long.MIN_VALUE;
    }
    return plan;
  }

  /** Takes up the measured sizes, if the plan that follows from them is better by a margin. */
  private @Nullable ClusterConfig reweigh(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    Weights measured = clusterConfig.weights().updated(clusterConfig.map(), failureDetector);
    double excess = plan(clusterConfig).excess(measured);
    if (excess < 1 || nowMillis < reweighAt) {
      return null;
    }
    ClusterConfig next = clusterConfig.nextWith(measured);
    if (Plan.of(next).excess(measured) <= excess - 1) {
      return next;
    }
    reweighAt = nowMillis + REWEIGH_MILLIS;
    return null;
  }

  private static @Nullable ClusterConfig attendance(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    ClusterMap map = clusterConfig.map();
    List<Integer> back = clusterConfig.absent().stream().filter(failureDetector::answers).toList();
    List<Integer> overdue = overdue(clusterConfig, failureDetector, nowMillis);
    if (back.isEmpty() && overdue.isEmpty()) {
      return null;
    }
    MapEdit edit = map.edit();
    back.forEach(node -> edit.setState(node, State.ACTIVE));
    overdue.forEach(node -> edit.setState(node, State.DRAINING));
    List<Integer> absent = new ArrayList<>(clusterConfig.absent());
    absent.removeAll(back);
    absent.addAll(overdue);
    return with(clusterConfig, edit, absent);
  }

  /** The active nodes that have been silent too long, if their partitions have somewhere to go. */
  private static List<Integer> overdue(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    ClusterMap map = clusterConfig.map();
    int[] loads = clusterConfig.loads();
    long limit = clusterConfig.replaceAfterSeconds() * 1000;
    List<Integer> dead =
        IntStream.range(0, loads.length)
            .filter(node -> limit > 0 && failureDetector.silentMillis(node, nowMillis) >= limit)
            .boxed()
            .toList();
    List<Integer> active =
        dead.stream().filter(node -> map.nodes().get(node).state() == State.ACTIVE).toList();
    if (active.isEmpty() || dead.stream().filter(n -> loads[n] > 0).count() > absentLimit(map)) {
      return List.of();
    }
    Plan without = new Plan(clusterConfig, Set.copyOf(active));
    return active.stream()
        .filter(
            node ->
                loads[node] == 0
                    || IntStream.range(0, map.partitions().size())
                        .noneMatch(partition -> without.keeps(partition, node)))
        .toList();
  }

  private static @Nullable ClusterConfig voters(
      ClusterConfig clusterConfig, FailureDetector failureDetector, IntPredicate staysSilent) {
    // With a newcomer in its seat, the nodes whose death stalls a move could not call that off.
    int[] loads = clusterConfig.loads();
    IntPredicate lingers =
        node ->
            loads[node] > 0 && failureDetector.answers(node) && !failureDetector.isHindered(node);
    List<Integer> voters =
        VoterChoice.among(
            clusterConfig.map(),
            clusterConfig.voters(),
            failureDetector::answers,
            lingers,
            staysSilent);
    return voters.equals(clusterConfig.voters()) ? null : clusterConfig.nextWithVoters(voters);
  }

  /** A node first hands over its copies if it can, and goes only if the replicas need none. */
  private static @Nullable ClusterConfig retirement(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    for (ClusterConfig.Departure departure : clusterConfig.departures()) {
      int node = departure.node();
      Integer successor = departure.successor();
      boolean empty =
          failureDetector.answers(node)
              ? !failureDetector.handsOver(node)
              : failureDetector.silentMillis(node, nowMillis) >= ABORT_AFTER_MILLIS;
      if (empty
          && clusterConfig.loads()[node] == 0
          && !clusterConfig.voters().contains(node)
          && departure.isDue(clusterConfig.map())
          && (successor == null || failureDetector.answers(successor))
          && !Endangered.byRetiring(node, clusterConfig.map(), failureDetector)) {
        MapEdit edit = clusterConfig.map().edit();
        edit.setState(node, State.RETIRED);
        return with(clusterConfig, edit, clusterConfig.absent());
      }
    }
    return null;
  }

  private @Nullable ClusterConfig moves(
      ClusterConfig clusterConfig, FailureDetector failureDetector, long nowMillis) {
    ClusterMap map = clusterConfig.map();
    MapEdit edit = map.edit();
    Budget budget = new Budget(map.nodes().size());
    List<Integer> resting = new ArrayList<>();
    boolean changed = false;
    for (int number = 0; number < map.partitions().size(); number++) {
      Partition partition = map.partitions().get(number);
      Move move = partition.move();
      if (move == null) {
        resting.add(number);
      } else if (isHopeless(map, number, move, failureDetector, nowMillis)) {
        edit.abortMove(number);
        changed = true;
      } else if (isCopied(map, number, move, failureDetector)) {
        edit.finishMove(number, partition.epoch());
        changed = true;
      } else if (isHindered(map, number, move, failureDetector)) {
        edit.abortMove(number);
        changed = true;
      } else {
        budget.spend(partition, move);
      }
    }
    // Repairs before mere balance.
    resting.sort(
        Comparator.comparing(number -> allAnswer(map.partitions().get(number), failureDetector)));
    Plan wanted = plan(clusterConfig);
    Set<Integer> hindered = failureDetector.hindered();
    Plan detour = hindered.isEmpty() ? wanted : new Plan(clusterConfig, hindered);
    List<Integer> wantedVoters = null;
    for (int number : resting) {
      Partition partition = map.partitions().get(number);
      for (Move move : steps(wanted, detour, map, number, failureDetector)) {
        if (budget.allows(partition, move) && canStart(map, number, move, failureDetector)) {
          if (awaitsOwnVoters(clusterConfig, number, move, failureDetector)) {
            wantedVoters = partition.replicas().stream().sorted().toList();
            continue;
          }
          edit.startMove(number, move.from(), move.to());
          budget.spend(partition, move);
          changed = true;
          break;
        }
      }
    }
    if (changed) {
      return with(clusterConfig, edit, clusterConfig.absent());
    }
    return wantedVoters != null && resting.size() == map.partitions().size()
        ? clusterConfig.nextWithVoters(wantedVoters)
        : null;
  }

  /**
   * Whether the newcomer should first give its seat to the one old replica that has none. If the
   * voters are a move's old replicas, any two that could have served without the move can also call
   * it off. Seats change only among nodes that are all sound, and between moves.
   */
  private static boolean awaitsOwnVoters(
      ClusterConfig clusterConfig, int number, Move move, FailureDetector failureDetector) {
    ClusterMap map = clusterConfig.map();
    List<Integer> replicas = map.partitions().get(number).replicas();
    List<Integer> others = new ArrayList<>(clusterConfig.voters());
    others.removeAll(replicas);
    return clusterConfig.voters().size() == replicas.size()
        && others.equals(List.of(move.to()))
        && failureDetector.acking(replicas, number, map).equals(replicas)
        && VoterChoice.wouldKeep(map, replicas);
  }

  /** A node that must be emptied does not wait for a newcomer that has no room. */
  private static List<Move> steps(
      Plan wanted, Plan detour, ClusterMap map, int partition, FailureDetector failureDetector) {
    List<Integer> replicas = map.partitions().get(partition).replicas();
    List<Move> steps = wanted.steps(partition, replicas);
    if (steps.stream().anyMatch(move -> failureDetector.isHindered(move.to()))) {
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
  private static boolean isHindered(
      ClusterMap map, int partition, Move move, FailureDetector failureDetector) {
    List<Integer> replicas = map.partitions().get(partition).replicas();
    return failureDetector.isHindered(move.to())
        || (replicas.stream()
                .anyMatch(node -> node != move.from() && failureDetector.isHindered(node))
            && failureDetector.acking(replicas, partition, map).size() >= 2);
  }

  private static boolean allAnswer(Partition partition, FailureDetector failureDetector) {
    return partition.replicas().stream().allMatch(failureDetector::answers);
  }

  private static boolean isCopied(
      ClusterMap map, int partition, Move move, FailureDetector failureDetector) {
    PartitionReport report = failureDetector.report(move.to(), partition);
    return report != null && report.allowsFinish(move.to(), map);
  }

  /**
   * A newcomer that has its copy needs the stayers no more, and stands in for one once it votes.
   */
  private static boolean isHopeless(
      ClusterMap map, int number, Move move, FailureDetector failureDetector, long nowMillis) {
    Partition partition = map.partitions().get(number);
    PartitionReport report = failureDetector.report(move.to(), number);
    boolean settling =
        report != null
            && report.epoch() == partition.epoch()
            && report.phase() == PartitionReport.Phase.SETTLING;
    long patience = settling ? SETTLE_MILLIS : ABORT_AFTER_MILLIS;
    return map.nodes().get(move.to()).state() != State.ACTIVE
        || (!isCopied(map, number, move, failureDetector)
            && partition.next().stream()
                .anyMatch(
                    n -> !map.isGone(n) && failureDetector.silentMillis(n, nowMillis) >= patience));
  }

  /** The two that stay must be caught up, so that the newcomer copies all that was acked. */
  private static boolean canStart(
      ClusterMap map, int partition, Move move, FailureDetector failureDetector) {
    return failureDetector.answers(move.to())
        && !isHindered(map, partition, move, failureDetector)
        && map.nodes().get(move.to()).state() == State.ACTIVE
        && map.partitions().get(partition).replicas().stream()
            .allMatch(
                n ->
                    n == move.from()
                        || map.isGone(n)
                        || failureDetector.votesInEpoch(n, partition, map));
  }

  private static ClusterConfig with(
      ClusterConfig clusterConfig, MapEdit edit, List<Integer> absent) {
    return new ClusterConfig(
        edit.build(),
        clusterConfig.voters(),
        clusterConfig.votersSince(),
        clusterConfig.replaceAfterSeconds(),
        absent,
        clusterConfig.departures(),
        clusterConfig.lostSafely(),
        clusterConfig.confirmed(),
        clusterConfig.weights(),
        clusterConfig.electors());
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
