package org.blindrelay.fleet.run;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Cores;
import org.blindrelay.fleet.host.Folders;
import org.blindrelay.fleet.host.MachineMeter;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Machine;
import org.blindrelay.fleet.team.Solo;
import org.blindrelay.fleet.team.Team;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.server.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * One process's part of a run, from empty stores to its record. All workers follow this one script,
 * each with its own share of the servers and the ships, and wait for each other between steps. On
 * one machine there is one worker, with everything.
 */
public final class Worker {
  private static final long SAMPLE_NANOS = 1_000_000_000;
  private static final long COUNTERS_NANOS = 5_000_000_000L;

  /** Lets threads reach their first sleep before time 0. */
  private static final long LEAD_NANOS = 100_000_000;

  /**
   * What a worker does.
   *
   * @param dir an empty directory for its stores
   * @param start the earliest time 0, if there is one
   * @param resume whether to take up a run in which this worker was killed after time 0. Its
   *     directory is then the one that it had.
   */
  public record Job(Share servers, Share ships, Path dir, @Nullable Instant start, boolean resume) {
    /** Devices keep their notes in memory, so only a worker without any can resume. */
    public boolean isResumable() {
      return ships.equals(Share.NONE);
    }

    /** Throws unless its directory holds a run to take up. */
    public void checkResumable() {
      Checkpoint.load(dir);
    }

    public String name() {
      return "the worker for servers " + servers + " and ships " + ships;
    }
  }

  /** The bundles of one space that a worker's devices were told are saved. */
  private record Acked(int space, Set<String> bundles) {}

  private final Kit kit;
  private final Workload workload;
  private final Job job;
  private final Team team;
  private final Progress progress;
  private final List<Integer> ownServers;
  private final Path clusterDir;
  private final LocalCluster unconfined;
  private final Traffic traffic;
  private final BulkLoader loader;
  private final Tablets tablets;
  private final List<Violation> violations = Collections.synchronizedList(new ArrayList<>());

  private Worker(Kit kit, Job job, Team team, Progress progress) {
    this.kit = kit;
    this.workload = kit.fleet().workload();
    this.job = job;
    this.team = team;
    this.progress = progress;
    this.ownServers = job.servers.of(workload.servers());
    this.clusterDir = job.dir.resolve("cluster");
    if (!job.resume) {
      kit.copyCluster(ownServers, clusterDir);
    }
    this.unconfined =
        LocalCluster.open(clusterDir, LocalCluster.Options.defaults().withOwned(true));
    this.traffic =
        new Traffic(unconfined.map().nodes().stream().map(ClusterMap.Node::address).toList());
    this.loader = new BulkLoader(kit, unconfined, job.servers, job.dir.resolve("history"));
    this.tablets = new Tablets(kit, job.ships, job.dir.resolve("devices"), traffic, progress);
  }

  /** No server that it starts outlives the call. */
  public static WorkerRecord run(Kit kit, Job job, Team team, Progress progress) {
    Worker worker = new Worker(kit, job, team, progress);
    try (Tablets unused = worker.tablets) {
      if (!job.resume) {
        worker.setUp();
      }
      return worker.measure();
    }
  }

  /** Leaves the stores of a whole fleet as they are before time 0, with every process stopped. */
  public static void setUp(Kit kit, Path dir, Progress progress) {
    Job job = new Job(Share.ALL, Share.ALL, dir, null, false);
    Worker worker = new Worker(kit, job, new Solo(), progress);
    try (Tablets unused = worker.tablets) {
      worker.setUp();
    }
  }

  private void setUp() {
    team.post("shares", new Coverage(job.servers, job.ships));
    tablets.unpack();
    if (!ownServers.isEmpty()) {
      loader.loadHistory(progress);
    }
    Coverage.check(
        team.collect("shares", Coverage.class), workload.servers(), workload.population().ships());
    whileServing(
        "history",
        () -> {
          tablets.downloadHistory();
          team.meet("snapshots published");
          tablets.downloadTheRest();
        });
    if (!ownServers.isEmpty()) {
      loader.loadShoreEdits(progress);
    }
    try (Tasks atSea = Tasks.unbounded()) {
      atSea.start(tablets::sail);
      whileServing("shore edits", tablets::prepareLiveDevices);
      atSea.join();
    }
    // Set-up skips fsync. What it left unwritten must not fall to a timed one.
    Folders.force(job.dir);
    team.meet("set up");
  }

  private void whileServing(String content, Runnable work) {
    team.meet(content + " loaded");
    progress.say("starting the servers with the " + content);
    try {
      Tasks.allAtOnce(ownServers, unconfined::start);
      ownServers.forEach(node -> unconfined.awaitServing(node, Servers.START_LIMIT));
      team.meet(content + " served");
      work.run();
      team.meet(content + " synced");
    } finally {
      Tasks.allAtOnce(ownServers, unconfined::stop);
    }
  }

  private WorkerRecord measure() {
    Cores cores = Cores.divide(ownServers.size(), workload.serverCores(), !tablets.all().isEmpty());
    team.alignClock();
    progress.say("restarting the servers: " + cores.description());
    try (Servers servers = new Servers(clusterDir, workload, ownServers, cores)) {
      Faults faults = new Faults(team, servers, traffic, progress);
      Storm storm = new Storm(kit.fleet(), tablets.all(), violations::add);
      long zero;
      Machine machine;
      cores.confineDevices();
      try {
        if (job.resume) {
          Checkpoint checkpoint = Checkpoint.load(job.dir);
          servers.restore(checkpoint);
          faults.restore(checkpoint);
        } else {
          servers.startAll("set-up");
          team.meet("serving");
          storm.connectLiveDevices();
          proposeZero(servers, storm);
        }
        zero = Collections.max(team.collect(Team.TIME_ZERO, Long.class));
        machine = timed(servers, storm, faults, cores, zero);
        storm.disconnectLiveDevices();
      } finally {
        cores.release();
      }
      // No later step uses these devices, and machines without servers have nothing else to do.
      List<DeviceRecord> devices = new ArrayList<>(tablets.audit(false, violations::add));
      // One question for each bundle of the history would have cost the servers measurable CPU.
      loader.spaces().forEach(space -> awaitCopies(servers, List.of(space), loader::allBundles, 0));
      team.meet("checked");
      progress.say("killing and restarting all servers");
      servers.killAll();
      team.meet("killed");
      servers.startAll("the last kill");
      team.meet("restarted");
      tablets.compareSamples(violations::add);
      team.meet("compared");
      long clockDoubt = team.clockDoubtNanos();
      List<WorkerRecord.Server> used = servers.records();
      servers.killAll();
      devices.addAll(tablets.audit(true, violations::add));
      return new WorkerRecord(
          kit.id(),
          machine,
          zero,
          clockDoubt,
          loader.verifiedStore(),
          devices,
          used,
          faults.happened(),
          violations);
    }
  }

  private void proposeZero(Servers servers, Storm storm) {
    team.meet("live devices connected");
    servers.startIdling();
    long earliest = job.start == null ? 0 : Clock.nanos(job.start);
    if (workload.storm().followsOutage()) {
      progress.say("killing all servers");
      servers.killAll();
      team.meet("all servers down");
      storm.beginOutage();
      earliest = Math.max(earliest, Clock.now() + Workload.nanos(workload.storm().outageSeconds()));
    }
    team.post(Team.TIME_ZERO, Math.max(earliest, Clock.now() + LEAD_NANOS + team.noticeNanos()));
  }

  /** Runs from time 0 until every acked change is on three servers. */
  private Machine timed(Servers servers, Storm storm, Faults faults, Cores cores, long zero) {
    if (zero - Clock.now() > 2 * SAMPLE_NANOS && !workload.storm().followsOutage()) {
      Clock.sleepUntil(zero - SAMPLE_NANOS);
      servers.endIdling();
    }
    Clock.sleepUntil(zero - LEAD_NANOS / 2);
    progress.say(job.resume ? "resuming" : "time 0");
    long from = job.resume ? Clock.now() : zero;
    traffic.clear();
    servers.startCountingCpu();
    MachineMeter meter = new MachineMeter(cores);
    long earlierCpu = servers.sample();
    try (Tasks restarts = Tasks.unbounded()) {
      if (job.resume) {
        restarts.start(() -> servers.startAll("the loss of its machine"));
      } else if (workload.storm().followsOutage()) {
        restarts.start(
            () -> {
              Clock.sleepUntil(zero);
              servers.startAll("the outage");
            });
      }
      try (Tasks sampler = Tasks.unbounded();
          Tasks phase = Tasks.unbounded()) {
        sampler.start(() -> keepSampling(servers, faults, zero));
        sampler.start(() -> keepMetering(meter));
        sampler.start(() -> keepReadingCounters(servers));
        phase.start(() -> storm.run(zero));
        phase.start(() -> faults.run(workload.faults(), zero, from, restarts));
        progress.showing(storm::status, phase::join);
        settle(servers);
      }
      servers.readCounters(ownServers);
      Machine machine = meter.read(job.name(), servers.sample() - earlierCpu);
      restarts.join();
      return machine;
    }
  }

  private void keepSampling(Servers servers, Faults faults, long zero) {
    while (true) {
      servers.sample();
      servers.sampleMemory((int) TimeUnit.NANOSECONDS.toMinutes(Clock.now() - zero));
      if (job.isResumable()) {
        new Checkpoint(servers.records(), faults.happened()).save(job.dir);
      }
      Clock.sleepUntil(Clock.now() + SAMPLE_NANOS);
    }
  }

  private static void keepMetering(MachineMeter meter) {
    for (long due = Clock.now(); ; due += SAMPLE_NANOS) {
      Clock.sleepUntil(due);
      meter.sample();
    }
  }

  private static void keepReadingCounters(Servers servers) {
    while (true) {
      Clock.sleepUntil(Clock.now() + COUNTERS_NANOS);
      servers.readCounters(servers.healthy());
    }
  }

  private void settle(Servers servers) {
    progress.say("waiting until every acked change is on three servers");
    Map<Integer, Acked> own = new HashMap<>();
    tablets.acked().forEach((space, bundles) -> own.put(space, new Acked(space, bundles)));
    team.post("done", Clock.now());
    team.postByKey("acked", own);
    if (!ownServers.isEmpty()) {
      long last = Collections.max(team.collect("done", Long.class));
      Map<Integer, Set<Hash>> owed = new HashMap<>();
      loader.spaces().forEach(space -> owed.put(space, new HashSet<>(loader.lastBundles(space))));
      for (Acked acked : team.collect("acked", loader.spaces(), Acked.class)) {
        acked.bundles.stream()
            .map(Hash::fromHex)
            .forEach(requireNonNull(owed.get(acked.space))::add);
      }
      awaitCopies(
          servers,
          loader.spaces(),
          space -> List.copyOf(requireNonNull(owed.get(space))),
          last + Workload.nanos(workload.deadlineSeconds()));
    }
    team.meet("settled");
  }

  private void awaitCopies(
      Servers servers, List<Integer> spaces, IntFunction<List<Hash>> bundles, long deadline) {
    List<CopyCheck.Owed> owed = new ArrayList<>();
    for (int space : spaces) {
      Hash id = kit.roster().spaceId(space);
      List<Hash> ids = bundles.apply(space);
      loader.ownReplicas(id).forEach(node -> owed.add(new CopyCheck.Owed(node, space, id, ids)));
    }
    new CopyCheck(servers.cluster()::missing, violations::add).await(owed, deadline);
  }
}
