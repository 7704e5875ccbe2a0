package org.blindrelay.fleet;

import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Enrolment;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.report.FleetReport;
import org.blindrelay.fleet.run.Absentees;
import org.blindrelay.fleet.run.Share;
import org.blindrelay.fleet.run.Worker;
import org.blindrelay.fleet.team.Hub;
import org.blindrelay.fleet.team.Member;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.transport.Addresses;

/**
 * The steps of a run on many machines: prepare a kit and copy it to all of them, start the hub and
 * the workers, then merge their records.
 */
public final class SpreadRun {
  private SpreadRun() {}

  /** Takes a host for each server, or none for free ports on this machine. */
  public static void prepare(
      Kit.Order order, List<ClusterLayout.Host> hosts, Path kit, PrintStream progress) {
    int servers = order.fleet().workload().servers();
    if (!hosts.isEmpty() && hosts.size() != servers) {
      throw new BlindrelayException(
          "the workload has " + servers + " servers, but " + hosts.size() + " hosts were named");
    }
    Enrolment.prepare(
        FleetRun.empty(kit),
        order,
        hosts.isEmpty() ? FleetRun.loopback(servers) : hosts,
        new Progress(progress));
  }

  /** Returns the workers' records, which it gathers in a new directory, once all are in. */
  public static List<Path> hub(
      Path kit, String listen, int workers, Path records, PrintStream progress) {
    Kit opened = Kit.open(kit);
    FleetRun.empty(records);
    try (Hub hub =
        new Hub(
            Addresses.resolve(listen), opened.roster().token(), workers, new Progress(progress))) {
      return hub.serve(records, Absentees::describe);
    }
  }

  /** Does one worker's part. Its record stays in its directory, and a copy goes to the hub. */
  public static void work(Path kit, String hub, Worker.Job job, PrintStream progress) {
    Kit opened = Kit.open(kit);
    Member.Standing standing =
        job.servers().equals(Share.NONE) ? Member.Standing.DISPENSABLE : Member.Standing.FINAL;
    if (job.resume()) {
      job.checkResumable();
      standing = Member.Standing.RESUMING;
    } else {
      standing = job.isResumable() ? Member.Standing.RESUMABLE : standing;
      FleetRun.empty(job.dir());
    }
    Path record = job.dir().resolve(FleetRun.RECORD_FILE);
    try (Member team =
        Member.join(Addresses.resolve(hub), opened.roster().token(), job.name(), standing)) {
      Worker.run(opened, job, team, new Progress(progress)).write(record);
      team.deliver(record);
    }
  }

  /** Checks all the records of one run, and computes its results. */
  public static FleetReport merge(Path kit, List<Path> files) {
    Kit opened = Kit.open(kit);
    List<WorkerRecord> records = files.parallelStream().map(WorkerRecord::read).toList();
    if (records.stream().map(WorkerRecord::zero).distinct().count() != 1
        || !records.stream().allMatch(record -> opened.id().equals(record.kit()))) {
      throw new BlindrelayException(
          "those records are not all from one run of that kit; name the files of one hub");
    }
    return new FleetReport(opened.order(), records);
  }
}
