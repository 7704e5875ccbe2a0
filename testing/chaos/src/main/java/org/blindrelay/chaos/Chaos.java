package org.blindrelay.chaos;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.blindrelay.chaos.check.Verdict;
import org.blindrelay.chaos.load.Absence;
import org.blindrelay.chaos.load.Homes;
import org.blindrelay.chaos.load.Load;
import org.blindrelay.chaos.load.Remains;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.Founding;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;

/**
 * One fault test, all in one directory: {@code cluster/}, {@code devices/} and the {@code record}.
 * Either {@link #run} does everything on this machine, or {@link #layOut}, {@link #load} and {@link
 * #check} go around faults that someone else inflicts on other machines.
 */
public final class Chaos {
  private static final int NODE_MEMORY_MIB = 1024;

  private final Path dir;
  private final boolean extras;
  private final Consumer<String> progress;
  private boolean cold;

  public Chaos(Path dir, Consumer<String> progress) {
    this(dir, false, progress);
  }

  /**
   * @param extras whether a new test also gets devices that sync in the background, by courier or
   *     on a metered link, or that free their storage
   */
  public Chaos(Path dir, boolean extras, Consumer<String> progress) {
    this.extras = extras;
    this.dir = dir;
    this.progress = progress;
  }

  /** Gives the nodes of {@link #run} a cold tier, whose buckets have faults of their own. */
  public Chaos withColdTier(boolean on) {
    cold = on;
    return this;
  }

  /** Starts a local cluster, inflicts faults on it under load, and checks the record. */
  public Verdict run(int nodes, int faultCount, long seed) throws IOException {
    return run(nodes, faultCount, seed, false, false);
  }

  /**
   * With {@code moves}, nodes are also added, removed and lost while the faults go on. With {@code
   * outage}, an {@link Outage} comes before them.
   */
  public Verdict run(int nodes, int faultCount, long seed, boolean moves, boolean outage)
      throws IOException {
    LocalCluster.Options options =
        LocalCluster.Options.defaults().withIsolatable(true).withMemoryMib(NODE_MEMORY_MIB);
    create(
        organization ->
            LocalCluster.create(
                    clusterDir(), nodes, LocalCluster.freeBasePort(nodes), organization, options)
                .clusterJson());
    LocalCluster cluster = LocalCluster.open(clusterDir(), options);
    try (RecordFile record = new RecordFile(recordFile());
        Load load = new Load(homes(), record);
        Audit audit = new Audit(clusterDir(), record);
        BucketFaults buckets =
            cold ? new BucketFaults(load.spaceWithErasures(), record, progress) : null;
        FirstVotes firstVotes =
            extras && !moves ? new FirstVotes(cluster, clusterDir(), record) : null) {
      IntConsumer configure = node -> configure(cluster, node, buckets);
      cluster.present().forEach(configure::accept);
      cluster.up();
      Random random = new Random(seed);
      Faults faults = new Faults(cluster, audit, firstVotes, record, new Random(random.nextLong()));
      faults.beforeAdmitting(configure);
      faults.backUpAll();
      try (Placements unusedPlacements = moves ? new Placements(clusterDir(), record) : null;
          Operator operator = new Operator(clusterDir())) {
        Runnable strike =
            () -> {
              if (outage) { // First, since the moves would replace its dead node before any fence.
                new Outage(faults, operator, progress).run(new Random(seed));
              }
              Reshaping reshaping =
                  moves
                      ? new Reshaping(
                          cluster, operator, faults, record, new Random(~seed), progress)
                      : null;
              new Schedule(faults, reshaping, random, progress).run(faultCount);
            };
        load.during(
            random.nextLong(),
            buckets == null ? strike : () -> buckets.during(new Random(seed + 1), strike));
      }
      if (buckets != null) {
        buckets.audit();
      }
      boolean settled = finish(load, audit);
      if (settled) {
        load.remains().ifPresent(remains -> search(cluster, buckets, remains, record));
      }
      if (settled && moves) {
        try (Absence absence = load.absence(random)) {
          Rollback.run(cluster, clusterDir(), absence, record, progress);
        }
      }
      faults.noticeLoggedBugs();
    } finally {
      cluster.down();
    }
    return judge();
  }

  /** Makes the organization, its devices and spaces, and a directory for each node to run from. */
  public void layOut(List<String> addresses) throws IOException {
    List<ClusterLayout.Host> hosts = addresses.stream().map(ClusterLayout.Host::parse).toList();
    create(org -> ClusterMapJson.print(ClusterLayout.create(clusterDir(), hosts, org)));
    Founding.packPermits(clusterDir(), hosts.size());
  }

  /** Runs the devices for a while, adding to the record. */
  public void load(Duration time, long seed) throws IOException {
    try (RecordFile record = new RecordFile(existingRecord());
        Load load = new Load(homes(), record);
        Placements unusedPlacements = new Placements(clusterDir(), record)) {
      load.during(seed, () -> Waiting.sleep(time));
    }
  }

  /**
   * With all faults lifted, audits the replicas, lets the devices settle, and checks the record.
   */
  public Verdict check() throws IOException {
    try (RecordFile record = new RecordFile(existingRecord());
        Load load = new Load(homes(), record);
        Audit audit = new Audit(clusterDir(), record)) {
      finish(load, audit);
    }
    return judge();
  }

  /** Checks the record as it stands, with no server or device. */
  public Verdict judge() throws IOException {
    progress.accept("checking the record");
    return Verdict.of(RecordFile.read(existingRecord()));
  }

  public Path clusterDir() {
    return dir.resolve("cluster");
  }

  /**
   * The first audit comes before the devices can upload again anything that was lost. Returns
   * whether the cluster had settled.
   */
  private boolean finish(Load load, Audit audit) {
    progress.accept("auditing the replicas");
    if (!audit.everyReplica()) {
      return false;
    }
    progress.accept("letting the devices settle");
    load.settle();
    return audit.everyReplica();
  }

  /**
   * Changes a node's settings for its next start, so that what it deletes soon leaves its files.
   */
  private void configure(LocalCluster cluster, int node, @Nullable BucketFaults buckets) {
    if (extras || buckets != null) {
      Path file = cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Disk.read(file)).getAsJsonObject();
      settings.addProperty("compact_after_seconds", 2);
      if (buckets != null) {
        settings.add("cold", buckets.settings());
      }
      Disk.write(file, settings.toString());
    }
  }

  private void search(
      LocalCluster cluster, @Nullable BucketFaults buckets, Remains remains, RecordFile record) {
    progress.accept("searching the host's files for erased bytes");
    cluster.refresh();
    for (int node : cluster.present()) {
      search("node " + node, () -> remains.filesUnder(cluster.dataDir(node)), record);
    }
    if (buckets != null) {
      search("the cold tier", () -> buckets.objectsWith(remains), record);
    }
  }

  private static void search(String where, Supplier<List<String>> finds, RecordFile record) {
    // A second search after a clean one could meet a compaction, and find a file gone.
    boolean clean = Waiting.until(Audit.RECOVERY_LIMIT, () -> finds.get().isEmpty());
    List<String> found = clean ? List.of() : finds.get();
    record.add(new Viewed(record.now(), where, "archive", "files after erasures", found));
  }

  private void create(UnaryOperator<String> host) throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(dir))) {
      if (files.findAny().isPresent()) {
        throw new BlindrelayException(dir + " is not empty; choose a new directory");
      }
    }
    try {
      Homes.create(devicesDir(), extras, host);
    } catch (BlindrelayException refused) {
      // The directory was empty, and must be so for the next try.
      Disk.deleteTree(devicesDir());
      Disk.deleteTree(clusterDir());
      throw refused;
    }
    try (RecordFile record = new RecordFile(recordFile());
        Load load = new Load(homes(), record)) {
      load.found(map());
    }
  }

  private ClusterMap map() throws IOException {
    return ClusterMapJson.parse(Files.readString(clusterFile()));
  }

  private Path clusterFile() {
    return clusterDir().resolve("cluster.json");
  }

  private Homes homes() throws IOException {
    return new Homes(devicesDir(), clusterFile());
  }

  private Path devicesDir() {
    return dir.resolve("devices");
  }

  private Path recordFile() {
    return dir.resolve("record");
  }

  private Path existingRecord() {
    if (!Files.exists(recordFile())) {
      throw new BlindrelayException(dir + " holds no record; start with 'blindrelay chaos init'");
    }
    return recordFile();
  }
}
