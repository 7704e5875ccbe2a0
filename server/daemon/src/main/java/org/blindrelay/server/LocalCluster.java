package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine's loopback, with a process for each node, and the faults that tests
 * inflict on it. All state is in its directory, so any process can open and control it. The faults
 * of disks and links need the full jar. Thread-safe.
 */
public final class LocalCluster {
  private static final String NOT_CAUGHT_UP = "has not caught up, which needs its peers";
  private static final Duration TWIN_LIMIT = Duration.ofSeconds(5);
  private static final Duration UP_LIMIT = Duration.ofMinutes(3);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);

  /**
   * How to run the nodes that this object starts. Nothing here is stored.
   *
   * @param cpuSets for each node, its cores as taskset takes them, such as "0-3"; or empty
   * @param memoryMib each node's memory, of which the heap may take half
   * @param isolatable whether nodes reach each other through this process, for {@link #isolate}
   * @param owned whether nodes stop when this process ends, however it ends
   */
  public record Options(
      List<String> cpuSets,
      int memoryMib,
      boolean isolatable,
      boolean owned,
      List<String> jvmOptions) {
    public static Options defaults() {
      return new Options(List.of(), 4096, false, false, List.of());
    }

    public Options withCpuSets(List<String> sets) {
      return new Options(List.copyOf(sets), memoryMib, isolatable, owned, jvmOptions);
    }

    public Options withMemoryMib(int mib) {
      return new Options(cpuSets, mib, isolatable, owned, jvmOptions);
    }

    public Options withIsolatable(boolean on) {
      return new Options(cpuSets, memoryMib, on, owned, jvmOptions);
    }

    public Options withOwned(boolean on) {
      return new Options(cpuSets, memoryMib, isolatable, on, jvmOptions);
    }

    public Options withJvmOptions(List<String> flags) {
      return new Options(cpuSets, memoryMib, isolatable, owned, List.copyOf(flags));
    }
  }

  /** How a node is doing. */
  public enum State {
    DOWN,
    /** Its process runs but does not answer: it is starting, frozen or cannot open its store. */
    SILENT,
    /** It shows its certificate, but does not speak this version's protocol. */
    INCOMPATIBLE,
    /** What answers at its address has a certificate that the operator has not endorsed for it. */
    OTHER_KEYS,
    CATCHING_UP,
    /** It counts toward the quorums of all its partitions. */
    SERVING
  }

  /**
   * One node's status.
   *
   * @param pid 0 if it is down
   * @param voting in how many of its partitions it counts toward quorums
   */
  public record Status(
      int node, String address, State state, long pid, int partitions, int voting) {}

  private final Path dir;
  private final Options options;
  private volatile ClusterMap map;
  private final @Nullable Relays relays;
  private final List<NodeProcess> processes = new CopyOnWriteArrayList<>();
  private final Map<Integer, Inspector> inspectors = new ConcurrentHashMap<>();

  private LocalCluster(Path dir, Options options) {
    this.dir = dir;
    this.options = options;
    this.map = ClusterMapJson.parse(Disk.read(dir.resolve(NodeDirectory.MAP_FILE)));
    this.relays = options.isolatable() ? new Relays(map) : null;
    addProcesses();
  }

  private void addProcesses() {
    processes.addAll(
        IntStream.range(processes.size(), map.nodes().size())
            .mapToObj(node -> new NodeProcess(ClusterLayout.node(dir, node)))
            .toList());
  }

  /** Takes in the nodes and keys that an {@link Operator} of this directory has learnt of. */
  public synchronized void refresh() {
    map = ClusterMapJson.parse(Disk.read(dir.resolve(NodeDirectory.MAP_FILE)));
    addProcesses();
    List.copyOf(inspectors.keySet()).forEach(this::forgetInspector);
    if (options.isolatable()) {
      present().forEach(this::writeRoutes);
    }
  }

  /** Places for new nodes on this machine, at the next free ports. */
  public List<ClusterLayout.Host> spareHosts(int count) {
    if (!map.nodes().stream().allMatch(node -> node.address().startsWith(Ports.LOOPBACK + ":"))) {
      throw new BlindrelayException(
          "the cluster in " + dir + " runs on other hosts; give --host HOST:PORT[/ZONE]");
    }
    int last = Addresses.parse(map.nodes().get(map.nodes().size() - 1).address()).getPort();
    List<String> addresses =
        Ports.freeAfter(last, count).stream().map(port -> Ports.LOOPBACK + ":" + port).toList();
    return addresses.stream().map(at -> new ClusterLayout.Host(at, at, "")).toList();
  }

  /** The nodes that have not left the cluster. */
  public List<Integer> present() {
    ClusterMap now = map;
    return IntStream.range(0, now.nodes().size()).filter(n -> !now.isGone(n)).boxed().toList();
  }

  /** Lays out a new cluster, in which node {@code i} has port {@code basePort + i}. */
  public static LocalCluster create(
      Path dir, int nodes, int basePort, String orgJson, Options options) {
    Placement.checkSize(nodes);
    Ports.requireFree(basePort, nodes);
    List<ClusterLayout.Host> hosts =
        IntStream.range(0, nodes)
            .mapToObj(node -> Ports.LOOPBACK + ":" + (basePort + node))
            .map(address -> new ClusterLayout.Host(address, address, ""))
            .toList();
    ClusterLayout.create(dir, hosts, orgJson);
    return open(dir, options);
  }

  public static boolean exists(Path dir) {
    return ClusterLayout.exists(dir);
  }

  public static LocalCluster open(Path dir) {
    return open(dir, Options.defaults());
  }

  public static LocalCluster open(Path dir, Options options) {
    ClusterLayout.require(dir);
    return new LocalCluster(Disk.attempt("find", dir, dir::toRealPath), options);
  }

  /** A base port that is free for a cluster of up to 16 nodes. */
  public static int freeBasePort() {
    return freeBasePort(16);
  }

  public static int freeBasePort(int nodes) {
    return Ports.freeRange(nodes);
  }

  public ClusterMap map() {
    return map;
  }

  public String clusterJson() {
    return ClusterMapJson.print(map);
  }

  /** The public identity of the organization that this cluster serves. */
  public String organizationJson() {
    return Disk.read(dir.resolve(NodeDirectory.ORGANIZATION_FILE));
  }

  /** The directory that {@code RocksEngine.open} takes. */
  public Path dataDir(int node) {
    return directory(node).data();
  }

  public Path logFile(int node) {
    return directory(node).log();
  }

  /** Starts the nodes that are down, and returns once all have caught up. */
  public void up() {
    refresh();
    List<Integer> nodes = present();
    nodes.forEach(this::requireNoTwin);
    boolean lacked = unvouched(nodes).isPresent();
    if (lacked && nodes.stream().allMatch(this::isLostOrReplaced)) {
      throw new BlindrelayException(
          "every node came from a backup or lost its store, so none can vouch for the others. If the whole cluster"
              + (" was lost, run 'blindrelay backup confirm --dir "
                  + directory(nodes.get(0)).path())
              + "' first");
    }

    // Survivors start in any case: a confirmation goes on from the newest map of those that run.
    nodes.forEach(this::spawn);
    nodes.forEach(node -> process(node).awaitListening());
    Optional<NodeDirectory> waiting = lacked ? unvouched(nodes) : Optional.empty();
    if (waiting.isPresent()) {
      throw unconfirmed(
          waiting.get(), "too few voters have kept their stores to vouch for the others");
    }
    waiting = nodes.stream().anyMatch(this::isLostOrReplaced) ? storeless(nodes) : Optional.empty();
    if (waiting.isPresent()) {
      throw unconfirmed(waiting.get(), "two replicas are without their stores; mount those first");
    }
    for (int node : nodes) {
      await(
          node,
          UP_LIMIT,
          status -> {
            if (status.getUnconfirmed() && !isConfirmed(node, newest(nodes))) {
              throw unconfirmed(
                  directory(node), "acked changes may be missing, as 'cluster status' explains");
            }
            return hasCaughtUp(status);
          },
          NOT_CAUGHT_UP);
    }
  }

  private static BlindrelayException unconfirmed(NodeDirectory node, String why) {
    return new BlindrelayException(
        ("the nodes run, but " + why + ". Run 'blindrelay backup confirm --dir " + node.path())
            + "', and then 'cluster up' again");
  }

  private ClusterConfig newest(List<Integer> nodes) {
    return nodes.stream()
        .map(node -> CharterFile.read(directory(node).path()))
        .max(ClusterConfig.BY_AGE)
        .orElseThrow();
  }

  private boolean isLostOrReplaced(int node) {
    return directory(node).storeFiles().isLostOrReplaced()
        && !new Founding(directory(node)).hasPermit(node);
  }

  private boolean isConfirmed(int node, ClusterConfig clusterConfig) {
    return directory(node).trust(node, clusterConfig).isConfirmed();
  }

  /** A node that will make no store, since a fellow replica has none either or was restored. */
  private Optional<NodeDirectory> storeless(List<Integer> nodes) {
    ClusterConfig newest = newest(nodes);
    List<Integer> lacking = new ArrayList<>();
    List<Integer> blank = new ArrayList<>();
    for (int node : nodes) {
      StoreTrust trust = directory(node).trust(node, newest);
      if (trust.lacksStore()) {
        lacking.add(node);
        blank.add(node);
      } else if (trust.is(OwnStore.State.RESTORED)) {
        blank.add(node);
      }
    }
    return newest.map().partitions().stream()
        .map(ClusterMap.Partition::replicas)
        .filter(replicas -> replicas.stream().filter(blank::contains).count() > 1)
        .flatMap(List::stream)
        .filter(lacking::contains)
        .findFirst()
        .map(this::directory);
  }

  /** A restored node, if all such would wait for the operator though every node ran. */
  private Optional<NodeDirectory> unvouched(List<Integer> nodes) {
    List<Integer> sound = nodes.stream().filter(node -> !isLostOrReplaced(node)).toList();
    if (sound.equals(nodes)) {
      return Optional.empty();
    }
    ClusterConfig newest = newest(nodes);
    List<Integer> receiptDigests =
        nodes.stream().filter(node -> sound.contains(node) || isConfirmed(node, newest)).toList();
    return Vouchers.suffice(newest, receiptDigests)
        ? Optional.empty()
        : nodes.stream()
            .filter(node -> !receiptDigests.contains(node))
            .findFirst()
            .map(this::directory);
  }

  /** Starts a node unless it runs, and returns once it listens, caught up or not. */
  public void start(int node) {
    if (map.isGone(checked(node))) {
      throw new BlindrelayException(
          "node " + node + " has left the cluster for good; use 'cluster add' for a new one");
    }
    requireNoTwin(node);
    spawn(node);
    process(node).awaitListening();
  }

  /** Waits until the node answers requests, caught up or not. Throws if it exits or is late. */
  public void awaitAnswering(int node, Duration limit) {
    await(node, limit, status -> true, "does not answer");
  }

  /** Waits until the node counts toward the quorums of all its partitions, or throws. */
  public void awaitVoting(int node, Duration limit) {
    await(node, limit, LocalCluster::votesEverywhere, "does not vote, which needs its peers");
  }

  /** The same, and until it holds all that was acked before it started. */
  public void awaitServing(int node, Duration limit) {
    await(node, limit, LocalCluster::hasCaughtUp, NOT_CAUGHT_UP);
  }

  private static boolean hasCaughtUp(NodeStatus status) {
    return votesEverywhere(status) && !status.getBehind();
  }

  /** Whether, after {@link #up}, it serves no device until an administrator has synced. */
  public boolean awaitsAdministrator() {
    return forAll(node -> Optional.ofNullable(ask(node, STATUS_LIMIT))).stream()
        .anyMatch(status -> status.filter(NodeStatus::getRevocationsFromBackup).isPresent());
  }

  /** Stops every node gracefully. */
  public void down() {
    forAll(
        node -> {
          stop(node);
          return node;
        });
    if (relays != null) {
      relays.close();
    }
  }

  /** Stops a node gracefully, and returns once it has gone. */
  public void stop(int node) {
    process(node).stop();
    forgetInspector(node);
  }

  /** Sends SIGKILL, and returns once the process has gone. */
  public void kill(int node) {
    process(node).kill();
    forgetInspector(node);
  }

  /** Freezes a node with its connections open. */
  public void pause(int node) {
    process(node).signal("STOP");
  }

  public void resume(int node) {
    process(node).signal("CONT");
  }

  /** Has an effect only on a node that was started with {@link SlowDisk#JVM_OPTION}. */
  public void setSlowDisk(int node, boolean slow) {
    SlowDisk.set(directory(node), slow);
  }

  /** Kills a node and deletes all that it has written. It stays down. */
  public void wipe(int node) {
    kill(node);
    new DiskFaults(directory(node)).wipe();
  }

  /** The same, but its folder still names the store that it had. */
  public void loseStore(int node) {
    kill(node);
    new DiskFaults(directory(node)).loseStore();
  }

  /** Kills a node and copies its data, in place of any earlier backup. It stays down. */
  public void backup(int node) {
    kill(node);
    new DiskFaults(directory(node)).backUp();
  }

  /** Kills a node and rolls its data back to its backup. It stays down. */
  public void restore(int node) {
    DiskFaults disk = new DiskFaults(directory(node));
    if (!disk.hasBackup()) {
      throw new BlindrelayException("node " + node + " has no backup; make one first");
    }
    kill(node);
    disk.restore();
  }

  /** Silently cuts a node off from the others, also across restarts. Devices still reach it. */
  public void isolate(int node) {
    relays().isolate(node);
  }

  public void rejoin(int node) {
    if (relays != null) {
      relays.rejoin(node);
    }
  }

  private Relays relays() {
    if (relays == null) {
      throw new IllegalStateException("the cluster was not opened as isolatable");
    }
    return relays;
  }

  /** The node's process id. Throws if it is down. */
  public long pid(int node) {
    return process(node).require().pid();
  }

  public boolean isRunning(int node) {
    return process(node).running().isPresent();
  }

  /** User and system time, including that of the node's processes that this object has ended. */
  public long cpuMillis(int node) {
    return process(node).cpuMillis();
  }

  /** The highest resident size of those same processes, or 0 where the system does not tell. */
  public long peakMemoryBytes(int node) {
    return process(node).peakMemoryBytes();
  }

  /** What the node's process has counted, by measure. Throws if it does not answer in time. */
  public Map<String, Long> totals(int node, Duration limit) {
    return inspector(node).totals(limit);
  }

  /** Which of a space's items a node lacks. Throws if the node does not answer. */
  public List<Hash> missing(int node, Hash space, List<Hash> ids) {
    return inspector(node).missing(space, ids);
  }

  public List<Status> status() {
    return forAll(this::status);
  }

  private Status status(int node) {
    String address = map.nodes().get(node).address();
    long pid = process(node).running().map(ProcessHandle::pid).orElse(0L);
    NodeStatus answer = pid == 0 ? null : ask(node, STATUS_LIMIT);
    if (answer == null) {
      long held = map.partitions().stream().filter(p -> p.replicas().contains(node)).count();
      return new Status(node, address, pid == 0 ? State.DOWN : State.SILENT, pid, (int) held, 0);
    }
    State state = votesEverywhere(answer) ? State.SERVING : State.CATCHING_UP;
    return new Status(node, address, state, pid, answer.getPartitions(), answer.getVoting());
  }

  private static boolean votesEverywhere(NodeStatus status) {
    return status.getVoting() == status.getPartitions();
  }

  private void await(int node, Duration limit, Predicate<NodeStatus> wanted, String otherwise) {
    boolean reached =
        Polling.until(
            limit,
            () -> {
              process(node).require();
              return Optional.ofNullable(ask(node, STATUS_LIMIT)).filter(wanted).isPresent();
            });
    if (!reached) {
      throw process(node).failure(otherwise);
    }
  }

  private @Nullable NodeStatus ask(int node, Duration limit) {
    Inspector inspector = inspector(node);
    try {
      return inspector.status(limit);
    } catch (BlindrelayException e) {
      inspectors.remove(node, inspector); // The node may have new keys.
      return null;
    }
  }

  /** Refuses a node whose folder has been moved to its own host. */
  public void requireHere(int node) {
    Path folder = directory(node).path();
    if (!Files.isDirectory(folder)) {
      throw new BlindrelayException(
          folder
              + " is not here, so node "
              + node
              + " cannot be started or stopped from this machine; do that on its host");
    }
  }

  /**
   * A second process with a node's keys would take over from the real one, which then stays down.
   */
  private void requireNoTwin(int node) {
    requireHere(node);
    String address = map.nodes().get(node).address();
    if (process(node).running().isEmpty()
        && ((!Files.exists(directory(node).log()) && !Ports.isOnThisMachine(address))
            || answers(node))) {
      throw new BlindrelayException(
          ("node "
                  + node
                  + " runs at "
                  + address
                  + ", and not from this folder; start it there with")
              + (" 'blindrelay server', and delete "
                  + directory(node).path()
                  + " if it is a copy"));
    }
  }

  private boolean answers(int node) {
    try (Inspector inspector = new Inspector(map, node, directory(node))) {
      inspector.status(TWIN_LIMIT);
      return true;
    } catch (BlindrelayException e) {
      return false;
    }
  }

  private void spawn(int node) {
    requireHere(node);
    List<String> properties = new ArrayList<>();
    if (options.isolatable()) {
      properties.add("-D" + NodeCommand.ROUTES_PROPERTY + "=" + writeRoutes(node));
    }
    if (options.owned() || options.isolatable()) {
      properties.add("-D" + NodeCommand.OWNED_PROPERTY + "=true");
    }
    process(node).spawn(() -> NodeCommand.of(directory(node), node, options, properties));
  }

  private synchronized Path writeRoutes(int node) {
    Path file = directory(node).path().resolve("routes");
    Disk.write(file, relays().routes(node, map));
    return file;
  }

  /** Runs a blocking step for all nodes at once. */
  private <T> List<T> forAll(IntFunction<T> step) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    IntStream.range(0, processes.size())
        .forEach(
            node ->
                results.add(
                    CompletableFuture.supplyAsync(
                        () -> step.apply(node), task -> new Thread(task).start())));
    return results.stream().map(Polling::result).toList();
  }

  private Inspector inspector(int node) {
    return inspectors.computeIfAbsent(node, unused -> new Inspector(map, node, directory(node)));
  }

  /** Its connection is dead, and may not have noticed yet. */
  private void forgetInspector(int node) {
    Optional.ofNullable(inspectors.remove(node)).ifPresent(Inspector::close);
  }

  private NodeProcess process(int node) {
    return processes.get(checked(node));
  }

  private NodeDirectory directory(int node) {
    return ClusterLayout.node(dir, checked(node));
  }

  private int checked(int node) {
    return ClusterLayout.checked(node, processes.size());
  }

  /** Makes a node that is down start as after a reboot: with no mark in memory. */
  public void loseMark(int node) {
    NodeDirectory directory = directory(node);
    Disk.attempt(
        "delete the mark of",
        directory.path(),
        () -> Files.deleteIfExists(MarkFile.path(directory, map().nodes().get(node).key())));
  }
}
