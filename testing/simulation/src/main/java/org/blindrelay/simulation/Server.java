package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.ErasureCopies;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.host.RevocationCopy;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.node.Node;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.simulation.check.Durability;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/** One node of the map, with its supervisor, through all its disks and processes. */
final class Server implements Durability.Replica {
  private final World world;
  private final String name;
  private final boolean holdsPartitions;
  private final List<Disk> disks = new ArrayList<>();
  private final List<Disk> backups = new ArrayList<>();

  /** Processes that have been replaced, and live on with their old disks. */
  private final List<Run> ghosts = new ArrayList<>();

  /** Whether its next process has the world's buckets in its settings. */
  boolean usesBuckets;

  /** If set, its next process goes by these rules, and not by what this class knows of its disk. */
  @Nullable StoreTrust trust;

  RevocationCopy revocationCopy = RevocationCopy.NONE;

  private NodeConfig config;
  private Run current;
  private Memory memory;
  private ErasureFolder erasures = new ErasureFolder();
  private boolean recovering;
  private boolean beganEmpty;
  private boolean neverHadList;
  private boolean dead;
  private boolean restored;
  private @Nullable Disk knownOld;
  private boolean hasVoted;
  private @Nullable Disk confirmed;

  /** The disks that it knows to have gone back, until they have caught up. */
  private final Set<Disk> refuted = new HashSet<>();

  private final Set<Program> vouchedFor = new HashSet<>();

  /** The newest version of the map when it last lost a disk. */
  private long versionAtLoss;

  Server(World world, int node, Organization organization) {
    this(world, node, organization, host(node), null);
  }

  /** One under another name, which starts on a copy of some disk, or else on an empty one. */
  Server(World world, int node, Organization organization, String name, @Nullable Disk copy) {
    this.world = world;
    this.name = name;
    this.usesBuckets = world.newNodesHaveBuckets || node < world.scenario.nodes();
    this.config =
        new NodeConfig(
            world.map,
            node,
            world.nodeKeys.get(node),
            organization,
            QuotaPolicy.defaults(() -> 0),
            NodeConfig.DEFAULT_BUFFER_BYTES,
            world.popularity);
    this.holdsPartitions =
        world.map.partitions().stream().anyMatch(partition -> partition.replicas().contains(node));
    memory = new Memory();
    disks.add(copy == null ? world.newDisk() : copy);
    backUp();
    current = new Run();
  }

  /** Gives its next process the present map, and the node's keys in it. */
  void configure() {
    config =
        new NodeConfig(
            world.map,
            node(),
            world.nodeKeys.get(node()),
            organization(),
            new QuotaPolicy(
                world.quotaBytes,
                QuotaPolicy.DEFAULT_BYTES_PER_DAY,
                () -> world.scheduler.now() / MILLI),
            world.bufferBytes,
            world.popularity);
  }

  Organization organization() {
    return config.organization();
  }

  static String host(int node) {
    return "node" + node;
  }

  int node() {
    return config.self();
  }

  Program program() {
    return current.program;
  }

  boolean isVoting() {
    if (world.scenario.moves()) {
      return dead || world.map.isGone(node()) || current.votesByItsOwnMap();
    }
    return current.program.isAlive() && (current.voted || !holdsPartitions);
  }

  /** Whether it has the newest map, votes wherever that says, and holds nothing else. */
  boolean isSettled() {
    return dead
        || world.map.isGone(node())
        || (current.votesByItsOwnMap()
            && current.node.map().version() == world.map.version()
            && current.node.report().stream().allMatch(one -> one.phase() == Phase.VOTING));
  }

  boolean isCaughtUp() {
    return current.program.isAlive() && current.node.isCaughtUp();
  }

  boolean votesIn(int partition) {
    return current.program.isAlive()
        && current.node.report().stream()
            .anyMatch(one -> one.partition() == partition && one.phase() == Phase.VOTING);
  }

  List<Integer> notaries() {
    return current.node.notaries();
  }

  boolean lacksNotaries() {
    return current.node.lacksNotaries();
  }

  boolean knowsThatItWentBack() {
    return current.hasGoneBack();
  }

  boolean knowsRevocations() {
    return current.program.isAlive() && current.node.knowsRevocations();
  }

  boolean admitsDevices() {
    return current.program.isAlive() && current.node.servesDevices();
  }

  boolean awaitsAdministrator() {
    return !world.map.isGone(node())
        && current.program.isAlive()
        && current.node.awaitsAdministrator();
  }

  boolean hasLostDisk() {
    return recovering;
  }

  ClusterMap map() {
    return current.node.map();
  }

  boolean isDead() {
    return dead;
  }

  boolean isMember() {
    return world.map.partitions().stream().anyMatch(one -> one.members().contains(node()));
  }

  /** Whether it will never serve again, and a partition has yet to replace it. */
  boolean isMissed() {
    return (dead || world.map.isGone(node())) && isMember();
  }

  /** What one of its processes says, or null if that one cannot answer. */
  @Nullable List<PartitionReport> report() {
    Run run = anyRun();
    return run.program.isAlive() && !run.program.isPaused() ? run.node.report() : null;
  }

  Link.Listener accept() {
    return current.node.accept();
  }

  void adopt(ClusterMap map) {
    Run run = anyRun();
    if (run.node.map().version() < map.version()) {
      run.node.adopt(map);
    }
  }

  private Run anyRun() {
    return ghosts.isEmpty() || world.scheduler.chance(0.5) ? current : world.scheduler.pick(ghosts);
  }

  /** With moves, a lost disk is made good only once the node also knows all the epochs it knew. */
  void noteIfRecovered() {
    if (recovering && current.node.map().version() >= versionAtLoss && current.votesByItsOwnMap()) {
      current.voted = true;
      current.caughtUp();
    }
  }

  /** The machine and its disk are gone. */
  void die() {
    dead = true;
    List.copyOf(ghosts).forEach(Run::exit);
    replaceDisk(world.newDisk(), 0);
  }

  /** Whether any process that can answer for this node has the body on its disk. */
  boolean canServe(ByteString body) {
    return disk().bodies().contains(body)
        || ghosts.stream().anyMatch(ghost -> ghost.disk.bodies().contains(body));
  }

  boolean hasGhost() {
    return !ghosts.isEmpty();
  }

  @Override
  public Disk disk() {
    return disks.get(disks.size() - 1);
  }

  @Override
  public boolean isRecovering() {
    return recovering || world.map.isGone(node());
  }

  @Override
  public boolean everFsynced(ByteString body) {
    return disks.stream().anyMatch(disk -> disk.everFsynced().contains(body));
  }

  @Override
  public boolean hasBuckets() {
    return usesBuckets;
  }

  boolean fsyncedBefore(ByteString body, ByteString other) {
    return disks.stream().anyMatch(disk -> disk.fsyncedBefore(body, other));
  }

  Set<ByteString> everFsynced() {
    Set<ByteString> all = new HashSet<>();
    disks.forEach(disk -> all.addAll(disk.everFsynced()));
    return all;
  }

  void backUp() {
    backups.add(disk().backUp());
  }

  /** A copy of one of its backups, the oldest of which is empty. */
  Disk oldDisk() {
    return world.scheduler.pick(backups).backUp();
  }

  Disk lastBackup() {
    return backups.get(backups.size() - 1).backUp();
  }

  /** Kills the process. The page cache survives, still unsynced. */
  void kill(long restartAt) {
    current.exit();
    restart(restartAt);
  }

  void cutPower(long restartAt) {
    current.program.kill();
    disk().losePower();
    if (world.scheduler.chance(0.5)) {
      loseMark(); // Otherwise only the disk lost power, or was changed under a running machine.
    }
    restart(restartAt);
  }

  void loseMark() {
    memory = new Memory();
  }

  /** Its machine notes that it has left, as it does when the node exits for that reason. */
  void rememberLeaving() {
    memory.leftAt = world.map.nodes().get(node()).changed();
  }

  /** Kills the process and starts it again on another disk, with the machine's memory intact. */
  void swapDisk(Disk disk, long restartAt) {
    kill(restartAt);
    use(disk);
  }

  /** Starts again on another machine, and returns what brings it back to this one. */
  Runnable moveAway(Disk other) {
    Disk ownDisk = disk();
    Memory ownMemory = memory;
    swapDisk(other, 0);
    memory = new Memory();
    return () -> {
      swapDisk(ownDisk, 0);
      memory = ownMemory;
    };
  }

  void replaceDisk(Disk disk, long restartAt) {
    cutPower(restartAt);
    use(disk);
  }

  /** As {@link #replaceDisk}, but into its own folder, and it knows that it came from a backup. */
  void restore(Disk backup, long restartAt) {
    ErasureFolder kept = erasures;
    replaceDisk(backup, restartAt);
    erasures = kept;
    restored = true;
  }

  /** Restarts on an older copy of its store, and knows that it is one. */
  void goBack(Disk copy) {
    replaceDisk(copy, world.scheduler.now());
    knownOld = copy;
  }

  /** The operator accepts its present disk, whatever that lacks. */
  void confirm() {
    confirmed = disk();
  }

  /** The operator says that the present process has the node's last disk, and no twin. */
  void vouch() {
    vouchedFor.add(program());
  }

  boolean wasVouchedFor(Program process) {
    return vouchedFor.contains(process);
  }

  boolean isConfirmed() {
    return disk().equals(confirmed);
  }

  /** Whether its disk is a lost one's successor or a first one, and it has yet to vote from it. */
  boolean isBlank() {
    return recovering || !hasVoted;
  }

  /** Kills the process, and starts the next at once. */
  void restartNow() {
    current.exit();
    current = new Run();
  }

  /** Starts a process on another disk, and leaves the old one running until then at most. */
  void replaceLeavingGhost(Disk disk, long ghostUntil) {
    Run ghost = current;
    ghosts.add(ghost);
    world.scheduler.at(ghostUntil, ghost::exit);
    use(disk);
    memory = new Memory();
    current = new Run();
  }

  private void use(Disk disk) {
    disks.add(disk);
    erasures = new ErasureFolder();
    recovering = holdsPartitions || world.scenario.moves();
    beganEmpty = disk.bodies().isEmpty();
    neverHadList = recovering;
    disk.forEachValue(any -> neverHadList = false);
    versionAtLoss = world.map.version();
  }

  private void restart(long time) {
    Run ended = current;
    world.scheduler.at(
        Math.max(time, world.scheduler.now()),
        () -> {
          if (current.equals(ended) && !dead) {
            world.note("server start", this);
            current = new Run();
          }
        });
  }

  @Override
  public String toString() {
    return name;
  }

  /** One machine's, with its clock. */
  private final class Memory implements FsyncWatermark {
    private final double clockRate = world.soundClockRate();
    private @Nullable Fsync fsync;
    private long leasesEnd;
    private long leftAt;

    @Override
    public @Nullable Fsync get() {
      return fsync;
    }

    @Override
    public void set(Fsync newer) {
      fsync = newer;
    }

    @Override
    public void leased(long millis) {
      leasesEnd = Math.max(leasesEnd, nowMillis() + millis + 1);
    }

    @Override
    public long leaseMillisLeft() {
      return Math.max(0, leasesEnd - nowMillis());
    }

    private long nowMillis() {
      return (long) (world.scheduler.now() * clockRate / MILLI);
    }
  }

  /** One process. */
  private final class Run implements NodeEvents {
    final Program program = new Program(world.scheduler, name, memory.clockRate);
    final Disk disk = disk();
    final @Nullable StoreTrust rules = trust;
    final List<Run> contenders = ghosts.stream().filter(ghost -> !ghost.voted).toList();
    final Node node;
    boolean voted;

    Run() {
      List<Loop> shards = new ArrayList<>();
      while (shards.size() < world.scenario.shards()) {
        shards.add(new TaskLoop(program, this::guard));
      }
      Loop diskLoop = new TaskLoop(program, this::guard);
      NodeEnvironment environment =
          new NodeEnvironment(
              new TaskLoop(program, this::guard),
              shards,
              diskLoop,
              diskLoop,
              world.network.dialer(program),
              world.newRandom(),
              () -> TaskLoop.unixSeconds(world.scheduler),
              this);
      node = new Node(config, disk.open(program), memory, environment);
      Hash tlsPin = config.map().nodes().get(node()).tlsPin();
      world.network.listen(new Network.Service(program, tlsPin, node::accept));
      Buckets buckets = world.buckets;
      if (buckets != null && usesBuckets) {
        node.useColdTier(buckets.first, buckets.second, buckets.policy);
      }
      node.start();
      if (world.scrubPolicy != null) {
        node.scrub(world.scrubPolicy);
      } else if (world.scheduler.chance(0.5) && world.scrubs) {
        // So hasty that it meets uploads, pulls and repairs half way.
        node.scrub(
            new ScrubPolicy(
                1 << 20, world.scheduler.between(100, 2000), world.scheduler.between(0, 500)));
      }
    }

    boolean votesByItsOwnMap() {
      List<ClusterMap.Partition> partitions = node.map().partitions();
      List<PartitionReport> reports = node.report();
      for (int number = 0; number < partitions.size(); number++) {
        ClusterMap.Partition placement = partitions.get(number);
        if (placement.members().contains(node()) && !isReady(reports, number, placement.epoch())) {
          return false;
        }
      }
      return program.isAlive();
    }

    /** Lifting a fence is the authority's step, which {@link #isSettled} waits for. */
    private static boolean isReady(List<PartitionReport> reports, int partition, long epoch) {
      return reports.stream()
          .filter(one -> one.partition() == partition && one.epoch() == epoch)
          .anyMatch(one -> one.phase() == Phase.VOTING || one.phase() == Phase.FENCED);
    }

    private void guard(Runnable turn) {
      try {
        turn.run();
      } catch (StoreException e) {
        if (!Disk.caused(e)) {
          throw e;
        }
        exitAndRestart("server exit on a failed write");
      } catch (Disk.Crash e) {
        exitAndRestart("server exit on an error");
      }
    }

    @Override
    public void log(String line) {
      world.scheduler.log(() -> Server.this + " logs: " + line);
      hasVoted |= line.contains("voting in all");
      if (line.startsWith("the notaries have proved")) {
        world.note("store is proved", Server.this);
      }
      if (line.endsWith("is handed over, and erased here")
          && node.map().cluster().equals(world.map.cluster())) {
        checkDrop(Integer.parseInt(line.replaceAll("\\D", "")));
      }
      if (line.startsWith("a request failed") || line.startsWith("refused version")) {
        throw new Violation("crash: " + Server.this + " logs: " + line);
      } else if (line.contains("voting in all") && !world.scenario.moves()) {
        voted = true;
        disk.whenSynced(this::caughtUp);
      }
    }

    private void checkDrop(int partition) {
      world.note("partition dropped", Server.this);
      ClusterMap map = node.map();
      List<Server> takers =
          map.partitions().get(partition).replicas().stream().map(world.servers::get).toList();
      for (Ledger.Entry entry : world.ledger.acked()) {
        if (world.scenario.host().keepsAcks()
            && map.partitionNumber(entry.item().space()) == partition
            && disk.bodies().contains(entry.body())) {
          world.durability.checkDrop(entry, takers);
        }
      }
    }

    /** A ghost that was still starting can take the node back, so none may have been about. */
    private void caughtUp() {
      if (equals(current) && program.isAlive() && isUncontended() && recovering) {
        world.note("replica rebuilt", Server.this);
        recovering = false;
        endRefutationOnceWhole();
        world.checkAckedItemsSurvive();
      }
    }

    /** A new epoch can make any ghost start afresh, for as long as it lives. */
    private boolean isUncontended() {
      return world.scenario.moves() ? ghosts.isEmpty() : contenders.isEmpty();
    }

    @Override
    public void measured(Measure what, long amount) {
      if (what == Measure.SCRUBBED_BYTES) {
        world.scrubbedBytes += amount;
      } else if (amount > 0 && what == Measure.RECLAIMED_PARTS) {
        world.note("part reclaimed", Server.this);
      } else if (what == Measure.PART_CACHE_BYTES) {
        world.note("part cache hit", Server.this);
      } else if (what == Measure.PART_CACHE_MISSES) {
        world.note("part cache miss", Server.this);
      } else if (amount > 0 && what == Measure.SCRUB_FINDS) {
        world.note("scrub finds damage", Server.this);
      } else if (amount > 0 && what.name().startsWith("COLD_")) {
        world.note("cold tier: " + what, Server.this);
        if (what == Measure.COLD_MOVED_BYTES) {
          world.checkAckedItemsSurvive();
        }
      }
    }

    @Override
    public boolean isDiskVouchedFor() {
      return wasVouchedFor(program) && equals(current) && !hasGoneBack();
    }

    @Override
    public boolean isEmptinessUnexplained() {
      if (rules != null) {
        return rules.is(OwnStore.State.EMPTY);
      }
      world.hadTwoEmptyStores |=
          isUnexplained()
              && world.servers.stream()
                  .anyMatch(other -> !other.equals(Server.this) && other.current.isUnexplained());
      return isUnexplained();
    }

    /** As on a real node, that ends once it both votes and knows who is revoked. */
    private boolean isUnexplained() {
      neverHadList &= node == null || !node.knowsRevocations();
      return neverHadList || (recovering && beganEmpty);
    }

    @Override
    public RevocationCopy revocationCopy() {
      return revocationCopy;
    }

    @Override
    public ErasureCopies erasureCopies() {
      return erasures;
    }

    @Override
    public boolean hasGoneBack() {
      endRefutationOnceWhole();
      return disk().equals(knownOld) || refuted.contains(disk);
    }

    /** A real node notes this as it catches up, and not only when it is next asked. */
    private void endRefutationOnceWhole() {
      if (node != null && node.isCaughtUp() && node.knowsRevocations()) {
        refuted.remove(disk);
      }
    }

    @Override
    public boolean cameFromBackup() {
      return rules == null ? restored : rules.is(OwnStore.State.RESTORED);
    }

    @Override
    public long votesFromVersion() {
      return rules == null ? 0 : rules.votesFromVersion();
    }

    @Override
    public long leftAt() {
      return memory.leftAt;
    }

    @Override
    public long confirmedGeneration() {
      if (rules != null) {
        return rules.confirmedGeneration();
      }
      return disk.equals(confirmed) ? 0 : Long.MAX_VALUE;
    }

    @Override
    public boolean isNamedAdministrator(PublicKey device) {
      return device.equals(world.tablets.get(0).id);
    }

    @Override
    public void startAgain() {
      boolean lostNothing = disks.size() == 1 && !wasVouchedFor(program);
      if (lostNothing && node.map().nodes().stream().noneMatch(one -> one.state().isGone())) {
        throw new Violation(
            "lineage: " + Server.this + " has lost nothing, and gives up its proof");
      }
      exitAndRestart("server leaves its notaries");
    }

    @Override
    public void wentBack() {
      world.note("store is refuted", Server.this);
      refuted.add(disk);
      if (rules != null) {
        rules.lostRows();
      }
    }

    @Override
    public void superseded() {
      exitAndRestart("server exit when superseded");
    }

    private void exitAndRestart(String why) {
      if (program.isAlive()) {
        world.note(why, Server.this);
        exit();
        if (equals(current)) {
          restart(world.scheduler.now() + world.scheduler.span(10 * MILLI, 1000 * MILLI));
        }
      }
    }

    void exit() {
      ghosts.remove(this);
      if (program.isAlive()) {
        program.kill();
        world.network.hangUp(program);
      }
    }
  }
}
