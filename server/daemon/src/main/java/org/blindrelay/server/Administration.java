package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.ClusterConfig.Departure;
import org.blindrelay.membership.Endangered;
import org.blindrelay.membership.Plan;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.transport.Addresses;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Order;

/**
 * The steps of an operator's commands. The cluster carries a decided order out by itself, so the
 * waiting here can be broken off, and every step can be run again.
 */
public final class Administration {
  private static final Duration POLL = Duration.ofMillis(300);

  /** By then the voters have acted on the operator's word, if they can. */
  private static final Duration VOTERS_RETURN_WITHIN = Duration.ofSeconds(15);

  /** For running nodes to hear of a confirmation that was only just given. */
  private static final Duration CONFIRMATION_TAKES = Duration.ofSeconds(10);

  private static final String BEGUN_BEFORE =
      "this cluster has begun before, and cannot again; see 'cluster status'";

  private final Operator operator;
  private final Consumer<String> progress;
  private final Duration limit;

  /** Takes how long each wait may last. */
  public Administration(Operator operator, Consumer<String> progress, Duration limit) {
    this.operator = operator;
    this.progress = progress;
    this.limit = limit;
  }

  /**
   * Enters new nodes in the map, and lays out a directory for each. Returns their numbers.
   *
   * @param replaced nodes to drain in the same decision, so that their partitions move only once.
   *     They leave once the first new node has come.
   */
  public List<Integer> add(List<Host> hosts, List<Integer> replaced) {
    Path lock = operator.dir().resolve("add.lock");
    return Disk.locked(lock, "another command that adds nodes", () -> addAlone(hosts, replaced));
  }

  private List<Integer> addAlone(List<Host> hosts, List<Integer> replaced) {
    operator.status();
    List<ClusterMap.Node> known = operator.clusterConfig().map().nodes();
    if (known.stream().noneMatch(node -> node.zone().isEmpty())
        && hosts.stream().anyMatch(host -> host.zone().isEmpty())) {
      throw new BlindrelayException(
          "this cluster's nodes have zones; name the new node's too, as HOST:PORT/ZONE");
    }
    Order.Builder order = Order.newBuilder().addAllDrain(replaced);
    List<Integer> numbers = new ArrayList<>();
    for (Host host : hosts) {
      Addresses.parse(host.address());
      int number =
          IntStream.range(0, known.size())
              .filter(n -> !replaced.contains(n) && wasAdded(n, host, replaced))
              .findFirst()
              .orElse(known.size() + order.getPutCount());
      if (number >= known.size()) {
        order.addPut(operator.endorse(number, unused(number).createOnce(host), firstSerial()));
      }
      numbers.add(number);
    }
    replaced.forEach(node -> order.addDepart(new Departure(node, numbers.get(0)).toWire()));
    operator.order(order);
    return numbers;
  }

  /** Whether an earlier order had that node replace these. */
  private boolean succeeds(int node, List<Integer> replaced) {
    return replaced.stream()
        .allMatch(old -> operator.clusterConfig().departures().contains(new Departure(old, node)));
  }

  /**
   * Whether an earlier run of the same command got that far. A replacement is known by its order,
   * which outlasts a generation.
   */
  private boolean wasAdded(int number, Host host, List<Integer> replaced) {
    ClusterMap.Node node = operator.clusterConfig().map().nodes().get(number);
    return node.state() == ClusterMap.State.ACTIVE
        && (replaced.isEmpty() ? node.serial() == firstSerial() : succeeds(number, replaced))
        && node.address().equals(host.address())
        && node.zone().equals(host.zone());
  }

  /**
   * Takes the operator's word that a cluster has never served, if its folder has no record and the
   * nodes show nothing to the contrary.
   */
  public void issueMissingPermits() {
    if (Founding.hasRecord(operator.dir())) {
      return;
    }
    List<Member> nodes = operator.status().nodes();
    if (operator.clusterConfig().map().generation() > 0
        || nodes.stream().anyMatch(node -> node.voting() > 0 || node.standing().isGone())) {
      throw new BlindrelayException(BEGUN_BEFORE);
    }
    if (!nodes.stream().allMatch(Member::answers)) {
      throw new BlindrelayException("a silent node may have served; start every node first");
    }
    nodes.forEach(node -> Founding.issue(operator.dir(), node.node()));
  }

  /** Lets a new cluster's nodes vote with empty stores, as they start, and waits until they do. */
  public void begin() {
    if (Founding.pending(operator.dir(), operator.clusterConfig().map().nodes().size()).isEmpty()
        && !Polling.until(CONFIRMATION_TAKES, () -> operator.status().waiting() == 0)) {
      throw new BlindrelayException(
          Founding.hasRecord(operator.dir())
              ? BEGUN_BEFORE
              : "this folder does not record whether its cluster has begun, as none from before 0.5.0 does."
                  + " If no device has ever synced with it, add --never-served. Otherwise see 'cluster status'");
    }
    await(status -> operator.begin().isEmpty() && status.waiting() == 0);
  }

  public void drain(List<Integer> nodes) {
    order(Order.newBuilder().addAllDrain(nodes));
  }

  /** Drains nodes, and has the cluster retire them once they are empty. */
  public void remove(List<Integer> nodes) {
    Order.Builder order = Order.newBuilder().addAllDrain(nodes);
    nodes.forEach(node -> order.addDepart(new Departure(node, null).toWire()));
    order(order);
  }

  public void resume(List<Integer> nodes) {
    order(Order.newBuilder().addAllResume(nodes));
  }

  /** Waits for draining nodes to empty, and takes them out for good. They then stop. */
  public void retire(List<Integer> nodes) {
    await(status -> areEmpty(nodes) && nodes.stream().noneMatch(n -> sits(n, status)));
    operator.order(Order.newBuilder().addAllRetire(nodes));
    nodes.forEach(operator::tell);
  }

  private static boolean sits(int node, ClusterStatus status) {
    return !status.node(node).standing().isGone() && status.voters().contains(node);
  }

  /**
   * Gives up on nodes, and on whatever only they hold.
   *
   * @param acceptLoss whether to go on although acked changes could be lost
   */
  public void lose(List<Integer> nodes, boolean acceptLoss) {
    ClusterStatus status = operator.status();
    for (int node : nodes) {
      Member member = status.node(node);
      if (member.state() != LocalCluster.State.DOWN
          && (member.state() != LocalCluster.State.OTHER_KEYS || member.pid() != 0)) {
        throw new BlindrelayException(
            "node " + node + " still runs; use 'cluster remove', or stop it for good first");
      }
    }
    List<String> risks =
        new Endangered(operator.clusterConfig().map(), operator.failureDetector(), nodes).reasons();
    if (!risks.isEmpty() && !acceptLoss) {
      throw new BlindrelayException(
          ("declaring " + Trouble.name(nodes) + " lost can lose acked changes:\n  ")
              + String.join("\n  ", risks)
              + "\nBring the nodes back, or add --accept-data-loss.");
    }
    if (status.voters().stream()
        .allMatch(voter -> nodes.contains(voter) || status.node(voter).standing().isGone())) {
      reseat(nodes, status);
    }
    requireVouchedVoters();
    operator.order(Order.newBuilder().addAllLose(nodes).setLosesSafely(risks.isEmpty()));
  }

  /** No voter is left to decide. The generation that names others waits for every node. */
  private void reseat(List<Integer> lost, ClusterStatus status) {
    List<Integer> left =
        status.nodes().stream()
            .filter(each -> !each.standing().isGone() && !lost.contains(each.node()))
            .map(Member::node)
            .toList();
    if (left.isEmpty() || !left.stream().allMatch(node -> status.node(node).answers())) {
      throw new BlindrelayException(
          "no voter would be left, so every other node must run; start those that are down, or name them too");
    }
    if (left.stream().allMatch(operator.failureDetector()::isRestored)) {
      throw new BlindrelayException(
          "no voter would be left to vouch for the restored nodes; run 'blindrelay backup confirm' on one's host first");
    }
    operator.reseat(left);
  }

  /** A restored voter decides nothing until it is vouched for, so the order would only time out. */
  private void requireVouchedVoters() {
    if (!Polling.until(CONFIRMATION_TAKES, () -> unvouchedVoters().isEmpty())) {
      throw new BlindrelayException(
          "the voters cannot decide, since too few have kept their stores to vouch for "
              + (Trouble.name(unvouchedVoters()) + "; ")
              + Vouchers.remedy(operator.clusterConfig(), operator.failureDetector()));
    }
  }

  private List<Integer> unvouchedVoters() {
    operator.status();
    return Vouchers.unvouched(operator.clusterConfig(), operator.failureDetector());
  }

  /**
   * Vouches for the disks of the nodes that answer now, and waits until every partition serves.
   * Returns those nodes, or none if nothing waited.
   *
   * @param stopped the nodes of which the operator knows that their processes do not run
   */
  public List<Integer> vouch(List<Integer> stopped) {
    ClusterStatus before = operator.status();
    List<Integer> running =
        before.nodes().stream().filter(Member::answers).map(Member::node).toList();
    if (running.isEmpty()) {
      throw new BlindrelayException("no node answers; start the nodes first");
    }
    if (before.waiting() == 0 && before.canChangeMap()) {
      return List.of();
    }
    List<Integer> vouched = operator.vouchFor(running);
    if (vouched.equals(running) && before.voters().stream().anyMatch(vouched::contains)) {
      before.voters().forEach(voter -> unseatIfSilent(voter, stopped, running));
    }
    long start = System.nanoTime();
    await(
        status -> {
          long waited = System.nanoTime() - start;
          boolean late =
              waited > (vouched.size() < 2 ? VOTERS_RETURN_WITHIN : DiskAge.VOUCH_LASTS).toNanos();
          for (Trouble trouble : status.troubles()) {
            if (late && trouble.waiting() && !trouble.passesByItself()) {
              throw new BlindrelayException(
                  ("some partitions still wait: "
                          + trouble.reason()
                          + ". Vouching needs two running")
                      + " replicas whose stores are not restored, copied, new, old or damaged; see 'cluster status'");
            }
          }
          return status.waiting() == 0
              && (waited > VOTERS_RETURN_WITHIN.toNanos() || status.canChangeMap());
        });
    return vouched;
  }

  /** One of two voters that still ran could help an old disk of the other to vote. */
  private void unseatIfSilent(int voter, List<Integer> stopped, List<Integer> running) {
    if (AdminCommands.standIn(voter, operator.clusterConfig(), operator.failureDetector())
        .isEmpty()) {
      return;
    }
    if (!stopped.contains(voter)
        && !MarkFile.isAbandoned(
            ClusterLayout.node(operator.dir(), voter),
            operator.clusterConfig().map().nodes().get(voter).key())) {
      throw new BlindrelayException(
          ("node "
                  + voter
                  + " is one of two voters. Make sure that its process does not run, and is not only frozen or cut off;")
              + (" then add --stopped " + voter));
    }
    operator.order(Order.newBuilder().setStopped(voter));
    operator.vouchFor(running); // Now as the new voters.
  }

  /** Gives one node a new key and certificate, and waits until it serves under them. */
  public void rotate(int node) {
    operator.status().node(node);
    // The node restarts its replicas, which is safe for the syncs only while all its peers vote.
    await(status -> status.troubles().isEmpty());
    ClusterMap.Node old = operator.clusterConfig().map().nodes().get(node);
    if (old.state().isGone()) {
      throw new BlindrelayException("node " + node + " has left the cluster; choose another");
    }
    ClusterMap.Node fresh = withNewKeys(operator, node);
    long serial = Math.max(firstSerial(), old.serial()) + 1;
    operator.order(Order.newBuilder().addPut(operator.endorse(node, fresh, serial)));
    await(status -> status.node(node).state() == LocalCluster.State.SERVING);
  }

  static ClusterMap.Node withNewKeys(Operator operator, int node) {
    ClusterMap.Node old = operator.clusterConfig().map().nodes().get(node);
    Keys keys = operator.makeKeys(node);
    PublicKey key = PublicKey.fromBytes(keys.getKey().toByteArray());
    Hash pin = Wire.hash(keys.getTlsPin());
    return new ClusterMap.Node(old.address(), old.zone(), key, pin);
  }

  /** Gives an order, on the newest charter that can be found. */
  public void order(Order.Builder order) {
    operator.status();
    operator.order(order);
  }

  /**
   * Waits until the cluster {@link ClusterStatus#isSettled is settled}, and no departure is left.
   */
  public void awaitSettled() {
    await(
        status ->
            status.isSettled()
                && operator.clusterConfig().departures().stream()
                    .noneMatch(each -> each.isDue(operator.clusterConfig().map())));
  }

  /** The same, and throws if the cluster has settled by giving up on any of these nodes. */
  public void awaitJoined(List<Integer> nodes) {
    awaitSettled();
    requireActive(nodes);
  }

  /** Waits until new nodes answer. Throws if the cluster gives up on any first. */
  public void awaitAnswer(List<Integer> nodes) {
    await(
        status ->
            nodes.stream()
                .map(status::node)
                .allMatch(node -> node.answers() || node.standing() != ClusterMap.State.ACTIVE));
    requireActive(nodes);
  }

  private void requireActive(List<Integer> nodes) {
    ClusterStatus status = operator.status();
    List<Integer> absent =
        nodes.stream()
            .filter(node -> status.node(node).standing() != ClusterMap.State.ACTIVE)
            .toList();
    if (!absent.isEmpty()) {
      throw new BlindrelayException(
          Trouble.name(absent)
              + " did not answer, and got no partitions; start it, then run 'cluster wait'");
    }
  }

  /** Waits until no partition names these nodes, and they have no copy that may be needed. */
  public void awaitEmpty(List<Integer> nodes) {
    await(status -> areEmpty(nodes));
  }

  private boolean areEmpty(List<Integer> nodes) {
    ClusterConfig clusterConfig = operator.clusterConfig();
    int[] loads = clusterConfig.loads();
    List<Integer> left = nodes.stream().filter(node -> loads[node] > 0).toList();
    if (!left.isEmpty() && Plan.of(clusterConfig).movesLeft(clusterConfig.map()) == 0) {
      throw new BlindrelayException(
          ("partitions of " + Trouble.name(left) + " have nowhere to go; ")
              + "add a node in a zone that their other replicas are not in");
    }
    return left.isEmpty()
        && nodes.stream().noneMatch(operator.failureDetector()::handsOver)
        && nodes.stream()
            .noneMatch(
                node ->
                    Endangered.byRetiring(node, clusterConfig.map(), operator.failureDetector()));
  }

  private void await(Predicate<ClusterStatus> done) {
    long start = System.nanoTime();
    String shown = "";
    for (ClusterStatus status = operator.status(); !done.test(status); status = operator.status()) {
      String line = describe(status);
      if (!line.equals(shown)) {
        progress.accept("%4d s  %s".formatted((System.nanoTime() - start) / 1_000_000_000, line));
        shown = line;
      }
      if (Duration.ofNanos(System.nanoTime() - start).compareTo(limit) > 0) {
        throw new BlindrelayException(
            "not done yet (" + line + "). The cluster carries on; see 'cluster status'");
      }
      Polling.pause(POLL);
    }
  }

  private String describe(ClusterStatus status) {
    StringBuilder line = new StringBuilder();
    line.append("moves: %d left, %d running".formatted(status.movesLeft(), status.movesRunning()));
    List<Integer> silent =
        status.nodes().stream()
            .filter(node -> !node.answers() && !node.standing().isGone())
            .map(Member::node)
            .toList();
    if (!silent.isEmpty()) {
      line.append("; no answer from ").append(Trouble.name(silent));
    }
    List<Integer> keeping =
        status.nodes().stream()
            .filter(node -> node.standing() == ClusterMap.State.DRAINING && node.partitions() == 0)
            .map(Member::node)
            .filter(operator.failureDetector()::handsOver)
            .toList();
    if (status.movesLeft() == 0 && !keeping.isEmpty()) {
      line.append("; handing over the copies on ").append(Trouble.name(keeping));
      line.append(", see 'cluster status'");
    }
    List<Integer> needed =
        status.nodes().stream().filter(Member::needed).map(Member::node).toList();
    if (!needed.isEmpty()) {
      line.append("; the only copy of something may be on ").append(Trouble.name(needed));
      line.append(", see 'cluster status'");
    }
    if (status.waiting() > 0) {
      line.append("; %d partitions wait, see 'cluster status'".formatted(status.waiting()));
    }
    if (!status.canChangeMap()) {
      line.append("; too few voters are ready");
    }
    return line.toString();
  }

  private long firstSerial() {
    return operator.clusterConfig().map().firstSerial();
  }

  /** The folder for a new node. */
  private NodeDirectory unused(int number) {
    NodeDirectory node = ClusterLayout.node(operator.dir(), number);
    if (Files.exists(node.path().resolve(NodeDirectory.MAP_FILE))) {
      throw new BlindrelayException(
          (node.path() + " belongs to a node from before the cluster was restored; start that")
              + " node if it has a backup, or else move the folder away");
    }
    return node;
  }
}
