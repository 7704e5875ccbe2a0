package org.blindrelay.cli;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.LocalCluster.State;

/** A cluster's status, for people. */
final class ClusterStatusText {
  private static final int MAX_PARTITIONS_NAMED = 12;

  private ClusterStatusText() {}

  static List<String> lines(ClusterStatus status, Path dir) {
    Table table =
        new Table(
            "NODE",
            "ADDRESS",
            "ZONE",
            "STATE",
            "VERSION",
            "PID",
            "VOTES IN",
            "LAG",
            "DISK FREE",
            "ROLE");
    for (Member node : status.nodes()) {
      if (!node.standing().isGone() || node.partitions() > 0) {
        table.row(
            node.node(),
            node.address(),
            node.zone().isEmpty() ? "-" : node.zone(),
            words(node.state()),
            node.version().isEmpty() ? "-" : node.version(),
            node.pid() == 0 ? "-" : node.pid(),
            node.voting() + " of " + Output.count(node.partitions(), "partition"),
            node.answers() ? format("%.1f s", node.lagMs() / 1e3) : "-",
            node.diskTotalBytes() == 0
                ? "-"
                : format(
                    "%.1f of %.1f GB", node.diskFreeBytes() / 1e9, node.diskTotalBytes() / 1e9),
            role(status, node));
      }
    }
    List<String> lines = new ArrayList<>(table.lines());
    lines.add("");
    lines.add(
        format(
            "Map version %d. Moves: %d left, %d running. Voters ready: %d of %d%s.",
            status.mapVersion(),
            status.movesLeft(),
            status.movesRunning(),
            status.votersReady(),
            status.voters().size(),
            status.canChangeMap() ? "" : ", too few to change the map"));
    long after = status.replaceAfterSeconds();
    lines.add(
        ("A silent node is replaced " + (after == 0 ? "only by order." : "after " + after + " s."))
            + (status.seeds().isEmpty() ? "" : " Seeds: " + String.join(", ", status.seeds())));
    List<Integer> away =
        status.voters().stream()
            .filter(node -> !status.node(node).answers() && !status.node(node).standing().isGone())
            .filter(node -> status.node(node).state() != State.INCOMPATIBLE)
            .filter(node -> status.node(node).state() != State.OTHER_KEYS)
            .toList();
    if (!status.canChangeMap() && !away.isEmpty()) {
      lines.add(
          ("Syncs go on where partitions have two replicas. Start " + Trouble.name(away))
              + ", or name the dead in 'cluster lost'. After a power cut, see 'cluster vouch'.");
    }
    List<Integer> silent =
        status.nodes().stream()
            .filter(node -> !node.answers() && !node.standing().isGone())
            .map(Member::node)
            .toList();
    if (!status.canChangeMap()
        && status.voters().size() == 2
        && status.waiting() == 0
        && !silent.isEmpty()
        && Collections.disjoint(silent, status.voters())) {
      lines.add(
          ("If that lasts, the voters have restarted, and wait for " + Trouble.name(silent))
              + ". Before any other change, start what is down, or see 'cluster vouch'.");
    }
    List<Integer> cutOff =
        status.nodes().stream().filter(Member::bucketsFailing).map(Member::node).toList();
    for (Member node : status.nodes()) {
      if (node.needed() && !cutOff.isEmpty()) {
        lines.add(
            ("Node "
                    + node.node()
                    + " cannot leave while a bucket fails on "
                    + Trouble.name(cutOff))
                + "; the logs say which. Bring that back. Keep the node and its disk until then.");
      } else if (node.needed()) {
        lines.add(
            ("Node " + node.node() + " may have had the only copy of something that the replicas")
                + " lack. Run it with the disk that it had, or give that up: stop it, and"
                + (" run 'cluster lost --node " + node.node() + "', which says what is at risk."));
      } else if (status.movesLeft() == 0 && node.copies() > node.partitions()) {
        lines.add("Node " + node.node() + " still hands over copies" + adviceOnCopies(node));
      }
    }
    if (status.troubles().isEmpty()) {
      lines.add("Every partition has three voting replicas.");
    }
    status.troubles().forEach(trouble -> explain(trouble, dir, lines));
    return lines;
  }

  private static String adviceOnCopies(Member node) {
    return node.bucketsFailing()
        ? ", and a bucket fails; its log says which. Bring that back. Keep the node and its disk,"
            + " which may have the only record of where old attachments lie."
        : ". If that lasts, start or upgrade the replicas, and see its log: it keeps what it cannot"
            + " read from its disk or its buckets. That may be the only copy, so mend those. If"
            + " you cannot, stop it; 'cluster lost' then says what is at risk.";
  }

  private static void explain(Trouble trouble, Path dir, List<String> lines) {
    List<Integer> all = trouble.partitions();
    String named =
        all.stream().limit(MAX_PARTITIONS_NAMED).map(String::valueOf).collect(joining(" "));
    lines.add("");
    lines.add(
        (trouble.waiting() ? "WAITING: " : "Under-replicated: ")
            + Output.count(all.size(), "partition")
            + (" (" + named + (all.size() > MAX_PARTITIONS_NAMED ? " ...)" : ")")));
    lines.add("  Why: " + trouble.reason() + ".");
    lines.add("  Remedy: " + trouble.remedy() + ".");
    if (!trouble.command().isEmpty()) {
      lines.add("  Command: blindrelay cluster " + trouble.command() + " --dir " + dir);
    }
  }

  private static String role(ClusterStatus status, Member node) {
    List<String> roles = new ArrayList<>();
    if (node.standing() != ClusterMap.State.ACTIVE) {
      roles.add(node.absent() ? "absent" : words(node.standing()));
    }
    if (node.fenced()) {
      roles.add("fenced");
    }
    if (status.voters().contains(node.node())) {
      roles.add("voter");
    }
    return String.join(", ", roles);
  }

  private static String words(Enum<?> value) {
    return Output.word(value).replace('_', ' ');
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
