package org.blindrelay.membership;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.wire.control.Condition.Hindrance;

/**
 * Partitions that have fewer than three replicas that vote and can ack, for one reason.
 *
 * @param waiting whether they have fewer than two, so that their syncs wait
 * @param remedy what will happen, or what to do
 * @param command the arguments of the {@code cluster} command that resolves it, or empty
 */
public record Trouble(
    boolean waiting, List<Integer> partitions, String reason, String remedy, String command) {
  /** How a node stops waiting for a restored store that the operator has replaced. */
  public static final String ADOPT =
      "if you have put a newer disk in place of a restored store, stop that node and run"
          + " 'blindrelay backup adopt --dir D' for it";

  private static final String NOTHING_TO_DO = "nothing needs doing";

  /** The replicas vote, and yet every device is turned away. */
  public static Trouble awaitingAdministrator(ClusterMap map) {
    return new Trouble(
        true,
        IntStream.range(0, map.partitions().size()).boxed().toList(),
        "the cluster was restored or lost two replicas, and cannot know which devices were revoked",
        "name the administrator who last revoked a device, unless you have, with 'blindrelay backup confirm --dir D --administrator ID --operator-key FILE' on a node's host, and have that device sync. ID is the device_id in its 'status --json'",
        "");
  }

  /** The same, with no loss. */
  public static Trouble admittingNobody(ClusterMap map) {
    return new Trouble(
        true,
        IntStream.range(0, map.partitions().size()).boxed().toList(),
        "no node admits a device, since none has heard from enough others who is revoked",
        "if that lasts, start the nodes that are down, and check the routes between the rest",
        "");
  }

  /**
   * The nodes and the operator's folder have maps of two histories, so neither takes the other's.
   */
  public static Trouble otherHistory(ClusterMap map) {
    return new Trouble(
        true,
        IntStream.range(0, map.partitions().size()).boxed().toList(),
        "the nodes' map and this folder's do not continue each other, as after a restore, so what is shown here may be wrong",
        "start every node, and run 'blindrelay backup confirm --operator-key FILE' on one host",
        "");
  }

  /** The nodes run with empty stores, and have not been told that they are a new cluster. */
  public static Trouble notBegun(ClusterMap map) {
    return new Trouble(
        true,
        IntStream.range(0, map.partitions().size()).boxed().toList(),
        "the nodes have no stores, and cannot tell a new cluster from one that has lost its data",
        "if this cluster has never served, let it begin. If it has, restore its backups instead",
        "begin");
  }

  /** Explains every such partition, those that wait first. */
  public static List<Trouble> find(ClusterConfig clusterConfig, FailureDetector failureDetector) {
    Plan plan = Plan.of(clusterConfig);
    boolean outage = isOutage(clusterConfig, failureDetector);
    Map<Trouble, List<Integer>> found = new LinkedHashMap<>();
    for (int partition = 0; partition < clusterConfig.map().partitions().size(); partition++) {
      Standing standing = new Standing(clusterConfig, failureDetector, partition);
      if (standing.voting < ClusterMap.REPLICAS) {
        found
            .computeIfAbsent(standing.explain(plan, outage), unused -> new ArrayList<>())
            .add(partition);
      }
    }
    List<Trouble> troubles = new ArrayList<>();
    found.forEach(
        (t, all) -> troubles.add(new Trouble(t.waiting, all, t.reason, t.remedy, t.command)));
    troubles.sort(Comparator.comparing(trouble -> !trouble.waiting));
    return troubles;
  }

  /** Whether it ends with no operator's help. */
  public boolean passesByItself() {
    return remedy.endsWith(NOTHING_TO_DO);
  }

  /** Such as "node 3" or "nodes 3, 4". */
  public static String name(List<Integer> nodes) {
    return (nodes.size() == 1 ? "node " : "nodes ")
        + nodes.stream().sorted().map(String::valueOf).collect(joining(", "));
  }

  static String lose(Collection<Integer> nodes) {
    return "lost --node " + nodes.stream().map(String::valueOf).collect(joining(","));
  }

  private static boolean isOutage(ClusterConfig clusterConfig, FailureDetector failureDetector) {
    int[] loads = clusterConfig.loads();
    long silent = failureDetector.silent().stream().filter(node -> loads[node] > 0).count();
    return silent > Controller.absentLimit(clusterConfig.map());
  }

  /** How one partition's replicas are. */
  private static final class Standing {
    private final ClusterConfig clusterConfig;
    private final FailureDetector failureDetector;
    private final int partition;
    private final List<Integer> lost = new ArrayList<>();
    private final List<Integer> silent = new ArrayList<>();
    private final List<Integer> behind = new ArrayList<>();
    private final List<Integer> restored = new ArrayList<>();
    private final List<Integer> storeless = new ArrayList<>();
    private final List<Integer> unconfirmed = new ArrayList<>();
    private final List<Integer> incompatible = new ArrayList<>();
    private final List<Integer> otherKeys = new ArrayList<>();
    private final List<Integer> full = new ArrayList<>();
    private final List<Integer> cutOff = new ArrayList<>();
    private final List<Integer> stuck = new ArrayList<>();
    private final List<Integer> unnoted = new ArrayList<>();
    private final List<Integer> faulty = new ArrayList<>();
    private final NavigableSet<Integer> silentOutsiders = new TreeSet<>();
    private int voting;

    Standing(ClusterConfig clusterConfig, FailureDetector failureDetector, int partition) {
      this.clusterConfig = clusterConfig;
      this.failureDetector = failureDetector;
      this.partition = partition;
      ClusterMap map = clusterConfig.map();
      List<Integer> replicas = map.partitions().get(partition).replicas();
      List<Integer> able = failureDetector.acking(replicas, partition, map);
      List<Integer> awaitOperator = failureDetector.waitingForEachOther(partition, map);
      for (int node : replicas) {
        if (able.contains(node)) {
          voting++;
        } else if (!map.isGone(node) && failureDetector.hindrance(node) == Hindrance.NO_NOTARIES) {
          unnoted.add(node);
        } else if (!map.isGone(node) && failureDetector.fault(node) != null) {
          faulty.add(node);
        } else if (!map.isGone(node) && failureDetector.isHindered(node)) {
          (failureDetector.hindrance(node) == Hindrance.DISK_FULL ? full : stuck).add(node);
        } else if (failureDetector.votes(node, partition, map)) {
          cutOff.add(node);
        } else if (awaitOperator.contains(node)
            || (!map.isGone(node) && failureDetector.isUnconfirmed(node, partition))) {
          unconfirmed.add(node);
        } else if (!map.isGone(node) && failureDetector.isRestored(node)) {
          restored.add(node);
        } else if (!map.isGone(node) && failureDetector.lacksStore(node)) {
          storeless.add(node);
        } else if (!map.isGone(node) && failureDetector.isIncompatible(node)) {
          incompatible.add(node);
        } else if (!map.isGone(node) && failureDetector.hasOtherKeys(node)) {
          otherKeys.add(node);
        } else {
          (map.isGone(node) ? lost : failureDetector.answers(node) ? behind : silent).add(node);
        }
        PartitionReport report = failureDetector.report(node, partition);
        for (int other : report == null ? List.<Integer>of() : report.waitsFor()) {
          if (!failureDetector.answers(other)
              && !map.partitions().get(partition).members().contains(other)) {
            silentOutsiders.add(other);
          }
        }
      }
    }

    private String adoption(List<Integer> nodes) {
      List<Integer> lacking = nodes.stream().filter(failureDetector::lacksStore).toList();
      return lacking.isEmpty() ? "" : ". At " + name(lacking) + ": " + ADOPT;
    }

    Trouble explain(Plan plan, boolean outage) {
      if (!incompatible.isEmpty()) {
        return of(
            "a release that blindrelay "
                + Build.VERSION
                + " does not work with runs at "
                + name(incompatible),
            "upgrade "
                + name(incompatible)
                + " to "
                + Build.VERSION
                + ", keeping the data. Nothing is lost",
            "");
      }
      if (!otherKeys.isEmpty()) {
        return of(
            "another certificate than the map's answers for " + name(otherKeys),
            "for a node that was restored from before a rotation, run 'blindrelay backup confirm"
                + " --operator-key FILE' on its host. If it is not the node that answers, start"
                + " the node at that address, or replace it",
            "");
      }
      if (!unconfirmed.isEmpty()) {
        return of(
            name(unconfirmed)
                + " may lack acked changes, since two replicas came from backups or copied folders, went back or lost their stores, or one had left the cluster",
            "start every node, with its disk mounted, and put back a newer disk wherever there is one. If they still wait, accept the loss of whatever is still missing with 'blindrelay backup confirm --dir D --operator-key FILE' on the host of node "
                + Collections.min(unconfirmed)
                + ". Never do so if the cluster lives on elsewhere"
                + adoption(unconfirmed),
            "");
      }
      if (!restored.isEmpty()) {
        return of(
            name(restored)
                + " came from a backup or lost its store, and too few voters have vouched for the map",
            Vouchers.remedy(clusterConfig, failureDetector) + adoption(restored),
            "");
      }
      if (!storeless.isEmpty() && silent.isEmpty()) {
        return of(
            name(storeless) + " has no store, or not its own",
            "mount its disk. If that is lost, the node rebuilds once the other replicas of all its partitions are current"
                + adoption(storeless),
            "");
      }
      behind.addAll(storeless);
      if (!faulty.isEmpty()) {
        return of(
            name(faulty.subList(0, 1)) + " " + failureDetector.fault(faulty.get(0)),
            "see whether its disk is full, and read its log",
            "");
      }
      if (!unnoted.isEmpty()) {
        return withoutNotaries();
      }
      if (!full.isEmpty()) {
        return of(
            "the disk is nearly full at " + name(full) + ", so nothing is acked there",
            "make room on that disk, or add a node",
            "add");
      }
      if (!stuck.isEmpty()) {
        return of(
            "the disk hangs, or the process is stuck, at "
                + name(stuck)
                + ", so nothing is acked there",
            "check that disk and the node's log, and restart or replace the node",
            "");
      }
      if (!cutOff.isEmpty()) {
        return of(
            "other replicas cannot reach " + name(cutOff) + ", though this machine can",
            "check the routes and firewalls between the nodes; their logs name the links",
            "");
      }
      if (silent.isEmpty() && !silentOutsiders.isEmpty()) {
        List<Integer> nodes = List.copyOf(silentOutsiders);
        return of(
            ("no answer from " + name(nodes) + ", which may hold more than the restored or empty ")
                + name(behind),
            "start "
                + name(nodes)
                + ", from its backup if it has one, and with its disk mounted. A node that is gone for good must be declared lost, which takes --accept-data-loss",
            lose(silentOutsiders));
      }
      if (!silent.isEmpty()) {
        int node = silent.stream().sorted().toList().get(0);
        String reason = "no answer from " + name(silent);
        if (voting < 2) {
          NavigableSet<Integer> dead = new TreeSet<>(silent);
          List<Integer> voters =
              clusterConfig.voters().stream().filter(n -> !clusterConfig.map().isGone(n)).toList();
          boolean mostRun =
              2 * voters.stream().filter(failureDetector::runs).count() > voters.size();
          if (!mostRun) {
            // The order can be decided only if it also names the voters that are missing.
            voters.stream().filter(n -> !failureDetector.runs(n)).forEach(dead::add);
          }
          if (!behind.isEmpty()
              && AdminCommands.standIn(node, clusterConfig, failureDetector).isPresent()
              && dead.size() == 1
              && behind.stream().allMatch(this::needsOnlyAWord)) {
            return of(
                reason
                    + ", without which the other voter cannot let "
                    + name(behind)
                    + " vote again",
                ("start node "
                        + node
                        + ". Or vouch that its process does not run, and that every running node has the disk that it last had. If you cannot, it takes 'cluster ")
                    + (lose(dead) + " --accept-data-loss'"),
                "vouch --stopped " + node);
          }
          if (areAll(Phase.FENCED)) {
            reason += ", and the voters have yet to lift the fence of " + name(behind);
            return mostRun && voters.stream().anyMatch(failureDetector::isReturning)
                ? startOrVouch(reason + ", which those that have rebooted cannot", dead)
                : of(
                    reason,
                    "start "
                        + name(List.copyOf(dead))
                        + ". A node that is gone for good can be declared lost",
                    lose(dead));
          }
          if (voting == 1
              && !areAll(Phase.UNVOUCHED)
              && behind.stream().anyMatch(one -> failureDetector.awaitsOwnSeat(one, partition))) {
            return of(
                reason + ", without which " + name(behind) + " cannot rejoin the voters",
                ("start " + name(silent) + ". Or vouch that, but for its store, " + name(behind))
                    + " has the folder that it last had, and not an older copy",
                "vouch");
          }
          if (areAll(Phase.UNVOUCHED)
              || (mostRun && !behind.isEmpty() && behind.stream().allMatch(this::needsOnlyAWord))) {
            return startOrVouch(
                reason + ", without which " + name(behind) + " cannot catch up after a restart",
                dead);
          }
          return of(
              behind.isEmpty()
                  ? reason
                  : reason + ", without which " + name(behind) + " cannot catch up after a restart",
              ("start " + name(silent) + ". A node that is gone for good")
                  + " can be declared lost. It may hold the only copy of an acked change, so that"
                  + " takes --accept-data-loss",
              lose(dead));
        }
        if (failureDetector.isFencedOff(node, partition, clusterConfig.map())) {
          reason += ", which is fenced, so that another node can reboot without it";
        }
        return clusterConfig.map().nodes().get(node).state() == ClusterMap.State.ACTIVE
            ? of(reason, unlessReplaced(node, outage), "replace --node " + node)
            : leaving(plan, node, reason);
      }
      return behind.isEmpty()
          ? leaving(plan, lost.get(0), name(lost) + " declared lost")
          : of(name(behind) + " catching up", NOTHING_TO_DO, "");
    }

    private Trouble startOrVouch(String reason, Collection<Integer> dead) {
      return of(
          reason,
          ("start " + name(silent) + ". Or vouch that every running node has the disk that it")
              + " last had, and not an older copy. If you cannot, it takes 'cluster "
              + (lose(dead) + " --accept-data-loss'"),
          "vouch");
    }

    private Trouble withoutNotaries() {
      List<Integer> all =
          unnoted.stream()
              .flatMap(node -> failureDetector.notaries(node).stream())
              .distinct()
              .toList();
      List<Integer> down = all.stream().filter(node -> !failureDetector.answers(node)).toList();
      String reason = "too few notaries answer " + name(unnoted);
      if (down.isEmpty()) {
        return of(reason, "check the disks of " + name(all) + ", and the routes to them", "");
      }
      return of(
          reason + ", with no answer from " + name(down),
          ("start " + name(down) + ". If they stay down,")
              + " vouch that every running node has the disk that it last had, and not an older copy",
          "vouch");
    }

    /** Whether some replicas answer and do not vote, and all of those are in this phase. */
    private boolean areAll(Phase phase) {
      return !behind.isEmpty()
          && behind.stream()
              .allMatch(node -> failureDetector.isIn(phase, node, partition, clusterConfig.map()));
    }

    private boolean needsOnlyAWord(int node) {
      return Stream.of(Phase.FENCED, Phase.UNVOUCHED)
          .anyMatch(phase -> failureDetector.isIn(phase, node, partition, clusterConfig.map()));
    }

    private String unlessReplaced(int node, boolean outage) {
      long after = clusterConfig.replaceAfterSeconds();
      return "start node "
          + node
          + ", or replace it"
          + (after == 0 || outage
              ? ". That will not happen by itself"
              : ". After " + after + " s of silence its partitions move, if a zone has room");
    }

    private Trouble leaving(Plan plan, int node, String reason) {
      List<Integer> unable =
          failureDetector.hindered().stream().filter(each -> plan.keeps(partition, each)).toList();
      if (!unable.isEmpty() && clusterConfig.map().partitions().get(partition).move() == null) {
        return of(
            reason
                + ", and the disk is full or hangs at "
                + name(unable)
                + ", where a third copy is due",
            "it goes to another node if one fits; otherwise make room, or add a node",
            "add");
      }
      return plan.keeps(partition, node)
          ? of(reason, "no other zone has an active node, so add one", "add")
          : of(reason, "a third copy is being made, and " + NOTHING_TO_DO, "");
    }

    private Trouble of(String reason, String remedy, String command) {
      return new Trouble(voting < 2, List.of(), reason, remedy, command);
    }
  }
}
