package org.blindrelay.server;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Endangered;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Plan;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;

/**
 * How a cluster is, by one survey of its nodes.
 *
 * @param nodes every node that it ever had, in order
 * @param votersReady how many voters could sit now; a majority can change the map
 * @param movesLeft those running included
 * @param underReplicated partitions with two replicas that can ack
 * @param waiting partitions with fewer, whose syncs wait
 */
public record ClusterStatus(
    int serving,
    List<Member> nodes,
    long mapVersion,
    List<Integer> voters,
    int votersReady,
    long replaceAfterSeconds,
    List<String> seeds,
    int movesRunning,
    int movesLeft,
    int underReplicated,
    int waiting,
    List<Trouble> troubles) {

  /**
   * One node.
   *
   * @param version of blindrelay, or empty if it has not said
   * @param standing what the map expects of it
   * @param absent whether it is draining because it stayed silent
   * @param fenced whether the other replicas of all its partitions can reboot without it
   * @param pid 0 unless it runs in the background on this machine
   * @param partitions of how many it is a replica
   * @param copies how many it has data of, those arriving and leaving included
   * @param needed whether it is drained, is handing over no copies, and may have the only one of
   *     something
   * @param bucketsFailing whether it has a cold tier that it cannot use
   * @param mayStop whether every partition that it is in has a quorum of other nodes that are ready
   *     and can ack
   * @param lagMs the longest time since one of its replicas had all that a peer had
   */
  public record Member(
      int node,
      String address,
      String zone,
      State state,
      String version,
      ClusterMap.State standing,
      boolean absent,
      boolean fenced,
      long pid,
      int partitions,
      int voting,
      int copies,
      boolean needed,
      boolean bucketsFailing,
      boolean mayStop,
      long lagMs,
      long diskFreeBytes,
      long diskTotalBytes) {
    public boolean answers() {
      return state == State.SERVING || state == State.CATCHING_UP;
    }
  }

  /** Takes the version that the folder had before the survey, and the charter that it has now. */
  static ClusterStatus of(Path dir, long asked, ClusterConfig clusterConfig, Watch watch) {
    ClusterMap map = clusterConfig.map();
    FailureDetector failureDetector = watch.failureDetector();
    Map<Integer, Note> replies = watch.replies();
    boolean split = isSplit(asked, clusterConfig, watch);
    int[] held = new int[map.nodes().size()];
    int[] voting = new int[held.length];
    int[] fenced = new int[held.length];
    for (int partition = 0; partition < map.partitions().size(); partition++) {
      for (int node : map.partitions().get(partition).replicas()) {
        held[node]++;
        fenced[node] += failureDetector.isFencedOff(node, partition, map) ? 1 : 0;
        voting[node] += failureDetector.votes(node, partition, map) ? 1 : 0;
      }
    }
    List<Integer> frozen =
        IntStream.range(0, held.length)
            .parallel()
            .filter(
                node ->
                    replies
                        .getOrDefault(node, Note.getDefaultInstance())
                        .getFailure()
                        .endsWith(Caller.SILENT))
            .filter(node -> Ports.holdsConnections(map.nodes().get(node).address()))
            .boxed()
            .toList();
    List<Member> members = new ArrayList<>();
    int[] loads = clusterConfig.loads();
    int ready = 0;
    List<Condition> conditions =
        replies.values().stream().filter(Note::hasCondition).map(Note::getCondition).toList();
    boolean awaitsAdministrator = conditions.stream().anyMatch(Condition::getAwaitsAdministrator);
    for (int node = 0; node < held.length; node++) {
      ClusterMap.Node entry = map.nodes().get(node);
      Note reply = replies.getOrDefault(node, Note.getDefaultInstance());
      Condition condition = reply.getCondition();
      long pid =
          new NodeProcess(ClusterLayout.node(dir, node))
              .running()
              .map(ProcessHandle::pid)
              .orElse(0L);
      State state =
          pid == 0
                  && !reply.hasCondition()
                  && failureDetector.fault(node) == null
                  && !frozen.contains(node)
              ? State.DOWN
              : State.SILENT;
      if (failureDetector.answers(node)) {
        state =
            voting[node] == held[node]
                    && failureDetector.isReady(node)
                    && (awaitsAdministrator || !condition.getAdmitsNoDevice())
                ? State.SERVING
                : State.CATCHING_UP;
      } else if (failureDetector.lacksStore(node)) {
        state = State.CATCHING_UP;
      } else if (failureDetector.isIncompatible(node)) {
        state = State.INCOMPATIBLE;
      } else if (failureDetector.hasOtherKeys(node) && !map.isGone(node)) {
        state = State.OTHER_KEYS;
      }
      boolean knowsVoters = reply.getVersion() >= clusterConfig.votersSince();
      boolean isSeated = condition.getSeatValue() >= Condition.Seat.READY_VALUE;
      ready += knowsVoters && isSeated && state != State.INCOMPATIBLE ? 1 : 0;
      members.add(
          new Member(
              node,
              entry.address(),
              entry.zone(),
              state,
              reply.hasCondition() ? Build.claimed(condition.getRelease()) : "",
              entry.state(),
              clusterConfig.absent().contains(node),
              held[node] > 0 && fenced[node] == held[node],
              pid,
              held[node],
              voting[node],
              failureDetector.holds(node),
              entry.state() == ClusterMap.State.DRAINING
                  && loads[node] == 0
                  && Endangered.byRetiring(node, map, failureDetector),
              condition.getBucketsFailing(),
              !split && mayStop(List.of(node), map, failureDetector),
              condition.getLagMillis(),
              condition.getDiskFreeBytes(),
              condition.getDiskTotalBytes()));
    }
    List<Trouble> troubles = Trouble.find(clusterConfig, failureDetector);
    if (count(troubles, true) == 0 && awaitsAdministrator) {
      troubles = List.of(Trouble.awaitingAdministrator(map));
    } else if (count(troubles, true) == 0
        && conditions.stream().allMatch(Condition::getAdmitsNoDevice)) {
      troubles = List.of(Trouble.admittingNobody(map));
    }
    if (map.generation() == 0
        && failureDetector.hasUnconfirmed(map)
        && !Founding.pending(dir, held.length).isEmpty()) {
      troubles = List.of(Trouble.notBegun(map));
    }
    troubles = split ? List.of(Trouble.otherHistory(map)) : troubles;
    return new ClusterStatus(
        (int) members.stream().filter(member -> member.state == State.SERVING).count(),
        members,
        map.version(),
        clusterConfig.voters(),
        ready,
        clusterConfig.replaceAfterSeconds(),
        map.seeds(),
        (int) map.partitions().stream().filter(partition -> partition.move() != null).count(),
        Plan.of(clusterConfig).movesLeft(map),
        count(troubles, false),
        count(troubles, true),
        troubles);
  }

  /** A survey leaves both sides with the newer charter, unless that does not continue the older. */
  private static boolean isSplit(long asked, ClusterConfig clusterConfig, Watch watch) {
    List<Long> versions =
        watch.replies().values().stream()
            .filter(reply -> reply.hasCondition() && !reply.getCondition().getRestored())
            .map(Note::getVersion)
            .toList();
    return !versions.isEmpty()
        && versions.stream()
            .allMatch(version -> version < asked || version > clusterConfig.version());
  }

  /** Whether every partition that any of them is in has a quorum of ready others that can ack. */
  static boolean mayStop(List<Integer> nodes, ClusterMap map, FailureDetector failureDetector) {
    return IntStream.range(0, map.partitions().size())
        .allMatch(
            partition -> {
              Quorums quorums = new Quorums(map, partition);
              List<Integer> members = quorums.members();
              List<Integer> others =
                  members.stream().filter(other -> !nodes.contains(other)).toList();
              List<Integer> ready =
                  others.stream()
                      .filter(failureDetector::isReady)
                      .filter(other -> !failureDetector.needsAsNotaries(other, nodes))
                      .toList();
              List<Integer> able = failureDetector.acking(ready, partition, map);
              return members.stream()
                      .noneMatch(
                          one -> nodes.contains(one) || failureDetector.needsAsNotaries(one, nodes))
                  || quorums.canForm(slot -> able.contains(members.get(slot)));
            });
  }

  private static int count(List<Trouble> troubles, boolean waiting) {
    return troubles.stream()
        .filter(trouble -> trouble.waiting() == waiting)
        .mapToInt(trouble -> trouble.partitions().size())
        .sum();
  }

  /** Throws if there never was such a node. */
  public Member node(int number) {
    return nodes.get(ClusterLayout.checked(number, nodes.size()));
  }

  /**
   * Whether no move is left, no partition waits, every active node serves, and every voter that
   * runs could sit.
   */
  boolean isSettled() {
    return movesLeft == 0
        && waiting == 0
        && votersReady >= voters.stream().filter(voter -> node(voter).answers()).count()
        && nodes.stream()
            .filter(node -> node.standing == ClusterMap.State.ACTIVE)
            .allMatch(node -> node.state == State.SERVING);
  }

  /** Whether any one voter would find enough others ready after a restart. */
  public boolean votersCanRestart() {
    return 2 * (votersReady - 1) >= voters.size();
  }

  /** Whether a majority of the voters that are not lost is ready. */
  public boolean canChangeMap() {
    return 2L * votersReady > voters.stream().filter(n -> !node(n).standing().isGone()).count();
  }
}
