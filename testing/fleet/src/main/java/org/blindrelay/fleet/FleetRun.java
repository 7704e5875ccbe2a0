package org.blindrelay.fleet;

import com.google.gson.JsonObject;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Enrolment;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.replay.Replay;
import org.blindrelay.fleet.report.FleetReport;
import org.blindrelay.fleet.run.Share;
import org.blindrelay.fleet.run.Worker;
import org.blindrelay.fleet.team.Solo;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.jspecify.annotations.Nullable;

/** Runs a workload on this machine, with the shipped client and a process for each server. */
public final class FleetRun {
  static final String RECORD_FILE = "record.json.gz";

  /**
   * How to run it.
   *
   * @param seed replaces the workload's
   * @param workDir a new or empty directory, which keeps the stores, the servers' logs and the
   *     record. Without one, a temporary directory is used and deleted.
   */
  public record Options(@Nullable Long seed, boolean noFaults, @Nullable Path workDir) {}

  private FleetRun() {}

  /** Failed checks are in the report. This throws only if the run cannot be carried out. */
  public static FleetReport run(Path workload, Options options, PrintStream progress) {
    Kit.Order order = Kit.Order.of(workload, options.seed, options.noFaults);
    int servers = order.fleet().workload().servers();
    if (options.workDir != null) {
      return run(order, servers, empty(options.workDir), new Progress(progress));
    }
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    Path dir =
        Disk.attempt("write in", parent, () -> Files.createTempDirectory("blindrelay-fleet"));
    try {
      return run(order, servers, dir, new Progress(progress));
    } finally {
      Disk.deleteTree(dir);
    }
  }

  private static FleetReport run(Kit.Order order, int servers, Path dir, Progress progress) {
    progress.say("running " + order.name() + " in " + dir);
    Kit kit = Enrolment.prepare(dir.resolve("kit"), order, loopback(servers), progress);
    Worker.Job job = new Worker.Job(Share.ALL, Share.ALL, dir, null, false);
    WorkerRecord record = Worker.run(kit, job, new Solo(), progress);
    record.write(dir.resolve(RECORD_FILE));
    progress.say("checking the record");
    return new FleetReport(order, List.of(record));
  }

  /**
   * Replays a workload's storm, without its faults.
   *
   * @param dir keeps the set-up for later replays of the same workload and seed
   */
  public static JsonObject replay(
      Path workload, @Nullable Long seed, Path dir, double speed, PrintStream out) {
    Kit.Order order = Kit.Order.of(workload, seed, true);
    Progress progress = new Progress(out);
    if (!Replay.isPrepared(dir)) {
      List<ClusterLayout.Host> hosts = loopback(order.fleet().workload().servers());
      Kit kit = Enrolment.prepare(empty(dir).resolve("kit"), order, hosts, progress);
      Worker.setUp(kit, dir, progress);
      Replay.prepare(kit, dir);
    }
    Kit kit = Kit.open(dir.resolve("kit"));
    if (!kit.order().equals(order)) {
      throw new BlindrelayException(dir + " holds another workload or seed; name a new directory");
    }
    return Replay.run(kit, dir, speed, progress);
  }

  /** Free addresses on this machine. */
  static List<ClusterLayout.Host> loopback(int servers) {
    int basePort = LocalCluster.freeBasePort(servers);
    return IntStream.range(basePort, basePort + servers)
        .mapToObj(port -> "127.0.0.1:" + port)
        .map(address -> new ClusterLayout.Host(address, address, ""))
        .toList();
  }

  /** Returns a directory, made if need be, after checking that it holds nothing to lose. */
  static Path empty(Path dir) {
    Disk.attempt("create", dir, () -> Files.createDirectories(dir));
    String[] names = dir.toFile().list();
    if (names == null || names.length > 0) {
      throw new BlindrelayException(dir + " is not empty; name a new directory");
    }
    return dir;
  }
}
