package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.transport.Addresses;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a cluster on this machine, or prepares one for real hosts. */
@Command(
    name = "cluster",
    description = "Run, watch and change a cluster of servers.",
    addMethodSubcommands = false)
@Verbs({
  MembershipCommands.Status.class,
  MembershipCommands.MayStop.class,
  MembershipCommands.Add.class,
  MembershipCommands.Drain.class,
  MembershipCommands.Remove.class,
  MembershipCommands.Replace.class,
  MembershipCommands.Lost.class,
  MembershipCommands.Begin.class,
  MembershipCommands.Vouch.class,
  MembershipCommands.Rotate.class,
  MembershipCommands.Wait.class,
  MembershipCommands.Set.class
})
final class ClusterCommand {
  private static final int DEFAULT_NODES = 3;
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final String ORG_HELP = "What 'org create' printed.";

  /** The option that names a cluster. */
  static final class Dir {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's folder.")
    Path path;

    LocalCluster open() {
      return LocalCluster.open(path);
    }
  }

  /** The option that names one of its nodes. */
  static final class Node {
    @Option(names = "--node", required = true, paramLabel = "I", description = "Counted from 0.")
    int number;
  }

  @Command(
      description = {
        "Start each node in the background on loopback, and return once all serve.",
        "Run again, it needs only --dir, and starts the nodes that are down."
      })
  void up(
      @Mixin Dir dir,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              converter = Converters.Positive.class,
              description = "At least 3. Default: " + DEFAULT_NODES + ".")
          @Nullable Integer nodes,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              converter = Converters.Port.class,
              description = "Node I listens on port P + I. Default: " + DEFAULT_BASE_PORT + ".")
          @Nullable Integer basePort,
      @Option(names = "--org", paramLabel = "FILE", description = ORG_HELP) @Nullable Path org)
      throws IOException {
    LocalCluster cluster;
    if (LocalCluster.exists(dir.path)) {
      cluster = dir.open();
      String first = cluster.map().nodes().get(0).address();
      requireSame(dir, "--nodes", nodes, cluster.present().size());
      requireSame(dir, "--base-port", basePort, Addresses.parse(first).getPort());
      requireSame(
          dir,
          "--org",
          org == null ? null : organization(org),
          Organization.fromJson(cluster.organizationJson()).toJson());
    } else if (org == null) {
      throw new Exit.UsageException(
          dir.path + " holds no cluster yet. To make one, give --org FILE, from 'org create'.");
    } else {
      cluster =
          LocalCluster.create(
              dir.path,
              Objects.requireNonNullElse(nodes, DEFAULT_NODES),
              Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
              organization(org),
              LocalCluster.Options.defaults());
    }
    cluster.up();
    boolean waits = cluster.awaitsAdministrator();
    if (waits) {
      Trouble wait = Trouble.awaitingAdministrator(cluster.map());
      Output.warn("no device is served yet: " + wait.reason() + ". Now " + wait.remedy() + ".");
    }
    Output.note(
        ("All " + cluster.present().size() + " nodes are " + (waits ? "running. " : "serving. "))
            + ("Stop them with: blindrelay cluster down --dir " + dir.path));
  }

  @Command(description = "Start one node, and return once it listens, caught up or not.")
  void start(@Mixin Dir dir, @Mixin Node node) {
    dir.open().start(node.number);
    Output.note("Node " + node.number + " is listening.");
  }

  @Command(description = "Stop one node.")
  void stop(@Mixin Dir dir, @Mixin Node node) {
    LocalCluster cluster = dir.open();
    cluster.stop(node.number);
    cluster.requireHere(node.number);
    Output.note("Node " + node.number + " is stopped.");
  }

  @Command(description = "Stop every node. Their data stays.")
  void down(@Mixin Dir dir) {
    LocalCluster cluster = dir.open();
    cluster.down();
    cluster.present().forEach(cluster::requireHere);
    Output.note("All nodes are stopped.");
  }

  @Command(description = "Make the keys and folders of a cluster for real hosts; see 'server'.")
  void init(
      @Mixin Dir dir,
      @Option(names = "--org", required = true, paramLabel = "FILE", description = ORG_HELP)
          Path org,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST:PORT[/ZONE]",
              description = "One for each node. Nodes in one zone may fail together.")
          List<String> hosts)
      throws IOException {
    ClusterLayout.create(
        dir.path, hosts.stream().map(ClusterLayout.Host::parse).toList(), organization(org));
    Output.note(
        ("Copy each " + dir.path.resolve("node-I") + " to its host, ")
            + "and run 'blindrelay server --dir node-I' there. Then run 'cluster begin' here.");
  }

  private static String organization(Path file) throws IOException {
    return Input.parse(file, Organization::fromJson).toJson();
  }

  private static void requireSame(Dir dir, String option, @Nullable Object given, Object actual) {
    if (given != null && !given.equals(actual)) {
      throw new BlindrelayException(
          ("the cluster in " + dir.path + " was made with another " + option + ". ")
              + "Leave that option out to start it as it is, or choose a new --dir.");
    }
  }
}
