package org.blindrelay.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.Administration;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.ClusterStatus;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;
import org.blindrelay.transport.Addresses;
import org.blindrelay.wire.control.Order;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster} commands that need the operator's key, and work from any machine. */
final class MembershipCommands {
  private static final String HOST = "HOST:PORT[/ZONE]";
  private static final int MAX_LOCAL_NODES = 100;

  private MembershipCommands() {}

  /** A command that speaks to the cluster as its operator. */
  abstract static class Signed implements Callable<Integer> {
    @Mixin ClusterCommand.Dir dir;

    @Option(
        names = "--operator-key",
        paramLabel = "FILE",
        description = "The operator's key. Default: D/operator.key.")
    @Nullable Path key;

    abstract void run(Operator operator);

    @Override
    public Integer call() {
      try (Operator operator = key == null ? new Operator(dir.path) : new Operator(dir.path, key)) {
        run(operator);
      }
      return Exit.OK;
    }
  }

  /** One that shows progress until its work is done. */
  abstract static class Waiting extends Signed {
    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        converter = Converters.Seconds.class,
        description = "Stop waiting after this long, and exit with 1. The cluster carries on.")
    Duration timeout = Duration.ofDays(365);

    abstract void run(Operator operator, Administration admin);

    @Override
    void run(Operator operator) {
      run(operator, new Administration(operator, Output::note, timeout));
    }

    /** Starts the new nodes if they are to run here, and otherwise says how to. */
    List<Integer> add(
        Operator operator,
        Administration admin,
        List<String> hosts,
        int local,
        List<Integer> replaced) {
      operator.status();
      LocalCluster cluster = dir.open();
      List<ClusterLayout.Host> places =
          hosts.isEmpty()
              ? cluster.spareHosts(local)
              : hosts.stream().map(ClusterLayout.Host::parse).toList();
      List<Integer> numbers = admin.add(places, replaced);
      cluster.refresh();
      for (int i = 0; i < numbers.size(); i++) {
        int node = numbers.get(i);
        String added = "Node " + node + " is in the map, at " + places.get(i).address() + ".";
        if (hosts.isEmpty()) {
          cluster.start(node);
          Output.note(added);
        } else {
          Path folder = ClusterLayout.node(dir.path, node).path();
          Output.note(
              added
                  + " Copy "
                  + folder
                  + " there, delete it here, and run 'blindrelay server' on it.");
        }
      }
      return numbers;
    }
  }

  /** The option that names some nodes. */
  static final class Nodes {
    @Option(
        names = "--node",
        required = true,
        split = ",",
        paramLabel = "I",
        description = "One or more nodes, counted from 0.")
    List<Integer> given;

    /** A lone comma, as from a script's unset variables, is split into nothing. */
    List<Integer> numbers() {
      if (given.isEmpty()) {
        throw new Exit.UsageException("--node names no node");
      }
      return given;
    }

    @Override
    public String toString() {
      return Trouble.name(numbers());
    }
  }

  /** The option to return as soon as the order is decided. */
  static final class NoWait {
    @Option(names = "--no-wait", description = "Return once it is decided; see 'cluster wait'.")
    boolean set;
  }

  @Command(name = "status", description = "Show each node, and any partition that needs attention.")
  static final class Status extends Signed {
    @Mixin Report report;

    @Override
    void run(Operator operator) {
      ClusterStatus status = operator.status();
      report.print(status, ClusterStatusText.lines(status, dir.path));
    }
  }

  @Command(
      name = "may-stop",
      description = "Exit with 0 if no sync would wait while these nodes are stopped or rebooted.")
  static final class MayStop extends Signed {
    @Mixin Nodes nodes;

    @Override
    void run(Operator operator) {
      if (!operator.mayStop(nodes.numbers())) {
        throw new BlindrelayException(
            nodes.numbers().size() > 1
                ? nodes
                    + " cannot all be spared: some partition would be left without a quorum that can ack. Ask about fewer, and see 'cluster status'."
                : (nodes
                        + " is needed for a quorum, since another is not ready or cannot ack. Syncs")
                    + " would wait until it is back, and after a reboot perhaps until the other is too."
                    + " See 'cluster status'.");
      }
      Output.note("N" + nodes.toString().substring(1) + " may be stopped or rebooted now.");
    }
  }

  @Command(
      name = "add",
      description = {
        "Add nodes, and wait until they hold their share.",
        "Without --host they start on this machine."
      })
  static final class Add extends Waiting {
    @ArgGroup Where where = new Where();
    @Mixin NoWait noWait;

    static final class Where {
      @Option(names = "--host", paramLabel = HOST, description = "One for each new node.")
      List<String> hosts = List.of();

      @Option(
          names = "--nodes",
          paramLabel = "N",
          converter = Converters.Positive.class,
          description = "How many to start on this machine. Default: 1.")
      int count = 1;
    }

    @Override
    void run(Operator operator, Administration admin) {
      if (where.count > MAX_LOCAL_NODES) {
        throw new Exit.UsageException("--nodes can be " + MAX_LOCAL_NODES + " at most");
      }
      List<Integer> added = add(operator, admin, where.hosts, where.count, List.of());
      if (!noWait.set) {
        admin.awaitJoined(added);
        Output.note("The partitions are spread over all active nodes.");
      }
    }
  }

  @Command(name = "drain", description = "Move all partitions off nodes, which go on running.")
  static final class Drain extends Waiting {
    @Mixin Nodes nodes;
    @Mixin NoWait noWait;

    @Option(names = "--undo", description = "Give the nodes their share again.")
    boolean undo;

    @Override
    void run(Operator operator, Administration admin) {
      if (undo) {
        admin.resume(nodes.numbers());
      } else {
        admin.drain(nodes.numbers());
      }
      if (noWait.set) {
        Output.note((undo ? "Refilling " : "Draining ") + nodes + ".");
      } else if (undo) {
        admin.awaitJoined(nodes.numbers());
        Output.note("Refilled " + nodes + ".");
      } else {
        admin.awaitEmpty(nodes.numbers());
        Output.note("Drained " + nodes + ".");
      }
    }
  }

  @Command(
      name = "remove",
      description = "Drain nodes, running or dead, and take them out for good. They then stop.")
  static final class Remove extends Waiting {
    @Mixin Nodes nodes;

    @Override
    void run(Operator operator, Administration admin) {
      admin.remove(nodes.numbers());
      admin.retire(nodes.numbers());
      Output.note("Removed " + nodes + ".");
    }
  }

  @Command(
      name = "replace",
      description =
          "Add a node, move a running or dead node's partitions to it, and remove that one.")
  static final class Replace extends Waiting {
    @Mixin ClusterCommand.Node node;
    @Mixin NoWait noWait;

    @Option(
        names = "--host",
        paramLabel = HOST,
        description = "Where the new node runs, by default in the old one's zone. Default: here.")
    @Nullable String host;

    @Override
    void run(Operator operator, Administration admin) {
      ClusterStatus.Member old = operator.status().node(node.number);
      if (old.standing().isGone() && old.partitions() == 0) {
        throw new Exit.UsageException("node " + node.number + " has left; use 'cluster add'");
      }
      List<String> hosts =
          host == null ? List.of() : List.of(host.contains("/") ? host : host + "/" + old.zone());
      List<Integer> added = add(operator, admin, hosts, 1, List.of(node.number));
      if (noWait.set) {
        Output.note("Node " + node.number + " leaves once it is empty; see 'cluster wait'.");
      } else {
        admin.awaitAnswer(added);
        admin.retire(List.of(node.number));
        Output.note("Replaced node " + node.number + ".");
      }
    }
  }

  @Command(
      name = "lost",
      description = {
        "Declare dead nodes gone for good, so that nothing waits for them.",
        "Whatever only they hold is given up, and they can never return."
      })
  static final class Lost extends Waiting {
    @Mixin Nodes nodes;

    @Option(
        names = "--accept-data-loss",
        description =
            "Go on although acked changes could be lost: some partition would be left without two voting replicas.")
    boolean acceptLoss;

    @Override
    void run(Operator operator, Administration admin) {
      admin.lose(nodes.numbers(), acceptLoss);
      Output.note("Declared " + nodes + " lost. Follow the repair with 'cluster wait'.");
    }
  }

  @Command(
      name = "begin",
      description = "Tell the nodes that 'init' made that their cluster is new. It works once.")
  static final class Begin extends Waiting {
    @Option(
        names = "--never-served",
        description =
            "For a folder that 'init' made before 0.5.0. You vouch that no device has ever synced with this cluster.")
    boolean neverServed;

    @Override
    void run(Operator operator, Administration admin) {
      if (neverServed) {
        admin.issueMissingPermits();
      }
      admin.begin();
      Output.note("Every partition serves.");
    }
  }

  @Command(
      name = "vouch",
      description = {
        "Resume service after a power cut, though a node is still down. No node is given up.",
        "You vouch that each node that answers has the disk that it last ran on, not an older copy, and runs only once."
      })
  static final class Vouch extends Waiting {
    @Option(
        names = "--stopped",
        paramLabel = "I",
        split = ",",
        description =
            "You also vouch that these nodes' processes do not run. Needed if one is one of two voters.")
    List<Integer> stopped = new ArrayList<>();

    @Override
    void run(Operator operator, Administration admin) {
      List<Integer> vouched = admin.vouch(stopped);
      Output.note(
          vouched.isEmpty()
              ? "No node waits for a silent one, so there was nothing to vouch for."
              : "Vouched for " + Trouble.name(vouched) + ". Every partition serves.");
    }
  }

  @Command(
      name = "rotate",
      description = "Give nodes a new key and certificate, one at a time, while the rest serve.")
  static final class Rotate extends Waiting {
    @Mixin Nodes nodes;

    @Override
    void run(Operator operator, Administration admin) {
      for (int node : nodes.numbers()) {
        admin.rotate(node);
        Output.note("Node " + node + " serves under its new key and certificate.");
      }
    }
  }

  @Command(name = "wait", description = "Wait until no move is left, and every active node serves.")
  static final class Wait extends Waiting {
    @Override
    void run(Operator operator, Administration admin) {
      admin.awaitSettled();
      Output.note("The cluster is settled.");
    }
  }

  @Command(name = "set", description = "Change the cluster's settings; 'status' shows them.")
  static final class Set extends Waiting {
    @Option(
        names = "--replace-after",
        paramLabel = "SECONDS",
        description = "How long a node may be silent before its partitions move; 0 for ever.")
    @Nullable Long replaceAfter;

    @Option(
        names = "--seeds",
        arity = "0..1",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Lasting addresses, for devices that find every node they know gone.")
    @Nullable List<String> seeds;

    @Override
    void run(Operator operator, Administration admin) {
      Order.Builder order = Order.newBuilder();
      if (replaceAfter != null) {
        order.setReplaceAfterSeconds(replaceAfter);
      }
      if (seeds != null) {
        seeds.forEach(Addresses::parse);
        order.setSeeds(Order.Seeds.newBuilder().addAllAddresses(seeds));
      } else if (replaceAfter == null) {
        throw new Exit.UsageException("give --replace-after or --seeds");
      }
      admin.order(order);
      Output.note("The settings are in force.");
    }
  }
}
