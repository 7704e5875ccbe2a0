package org.blindrelay.fleet.rig;

import static java.util.Objects.requireNonNullElse;

import com.google.gson.Gson;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.rig.Timed.Arrival;
import org.blindrelay.fleet.rig.guest.TabletMain.Call;
import org.blindrelay.fleet.rig.wire.Counts;
import org.blindrelay.fleet.rig.wire.Networks;
import org.blindrelay.fleet.rig.wire.Relay;
import org.blindrelay.fleet.rig.wire.Shape;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.Daemons;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/**
 * One run, as the first process of the namespaces that {@link Rig} makes for it. It takes its
 * scratch folder, reads its job there, and leaves its outcome there.
 */
public final class RunMain {
  static final String JOB_FILE = "job.json";
  static final String OUTCOME_FILE = "outcome.json";

  /** Lets threads reach their first sleep before the first arrival. */
  private static final long LEAD_NANOS = 100_000_000;

  /** Lets tablets open and find each other. */
  private static final long WAITING_NANOS = 8_000_000_000L;

  record Job(Trial trial, Build build, String states) {}

  private final Trial trial;
  private final Build build;
  private final Path scratch;
  private final Networks networks = Networks.create();
  private final Progress progress = new Progress(System.err);

  private RunMain(Job job, Path scratch) {
    this.trial = job.trial;
    this.build = job.build;
    this.scratch = scratch;
  }

  public static void main(String[] args) {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("this changes the network and mounts; use 'fleet ship'");
    }
    Daemons.start("fleet-owner", RunMain::endWithOwner);
    Security.insertProviderAt(Conscrypt.newProvider(), 1);
    Path scratch = Path.of(args[0]);
    Job job = new Gson().fromJson(Disk.read(scratch.resolve(JOB_FILE)), Job.class);
    try {
      Outcome outcome = new RunMain(job, scratch).run(Path.of(job.states));
      Disk.write(scratch.resolve(OUTCOME_FILE), new Gson().toJson(outcome));
    } catch (BlindrelayException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    } catch (RuntimeException e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  /** Its input ends when whoever started it has gone. */
  private static void endWithOwner() {
    try {
      System.in.readAllBytes();
    } catch (IOException e) {
      // That is an end too.
    }
    Runtime.getRuntime().halt(1);
  }

  private Outcome run(Path states) {

    SavedState state = SavedState.of(trial, build, states, scratch, progress);
    progress.say("starting the nodes of " + build.version());
    try (Stage stage = Stage.open(state.fleet(), build, scratch)) {
      Timed timed;
      try (Crew crew = new Crew(build, stage.kit(), stage.homes(), networks.aboard(), scratch)) {
        progress.say("warming them with " + trial.forerunners().size() + " earlier tablets");
        Crew.Host shared = crew.shared();
        try (Relay unused = networks.connect(Shape.OPEN, Networks.USUAL_ROUTE)) {
          shared.catchUp(trial.forerunners(), lan(trial.forerunners()));
        }
        Optional.ofNullable(trial.lanMbit()).ifPresent(networks::limitLan);
        Tasks.forEach(trial.timed(), stage::copyUp);
        if (trial.cold()) {
          shared.close();
        } else {
          slowed(shared);
        }
        String route = requireNonNullElse(trial.route(), Networks.USUAL_ROUTE);
        try (Relay relay = networks.connect(trial.shape(), route)) {
          if (trial.route() == null) {
            build.tuneNetwork();
          }
          IntFunction<Crew.Host> hosts = n -> trial.cold() ? slowed(crew.fresh(n)) : shared;
          timed = time(stage, state.survey(), relay, crew, hosts);
        }
      }
      progress.say("checking every tablet");
      List<String> violations =
          Audit.of(stage, state.survey(), timed.arrivals().stream().map(Arrival::synced).toList());
      return Outcome.of(build, trial.shape().link(), state.survey(), timed, violations);
    }
  }

  private Map<Integer, String> lan(List<Integer> crew) {
    return trial.lanMbit() == null ? Map.of() : Networks.lanAddresses(crew);
  }

  private Crew.Host slowed(Crew.Host host) {
    if (trial.slow()) {
      host.halveSpeed();
    }
    return host;
  }

  private Timed time(
      Stage stage, Survey survey, Relay relay, Crew crew, IntFunction<Crew.Host> hosts) {
    Fleet fleet = trial.fleet();
    Map<Integer, Double> seconds = new TreeMap<>();
    trial.timed().forEach(tablet -> seconds.put(tablet, fleet.arrivalSeconds(tablet)));
    double first = Collections.min(seconds.values());
    Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    AtomicReference<@Nullable Long> killed = new AtomicReference<>();
    progress.say("the crew of " + seconds.size() + " arrives");
    double tabletCpu = crew.cpuSeconds();
    double nodeCpu = cpuSeconds(stage.cluster());
    long lanBytes = networks.lanBytes();
    Map<Integer, String> lan = lan(trial.timed());
    double limit = fleet.workload().deadlineSeconds();
    long zero = System.nanoTime() + (trial.waiting() ? WAITING_NANOS : LEAD_NANOS);
    try (Tasks killer = Tasks.unbounded()) {
      Double percent = trial.killPercent();
      if (percent != null) {
        double bytes = (survey.all().up() + survey.all().down()) * percent / 100;
        killer.start(
            () -> {
              Counts then = relay.await(now -> now.bytesUp() + now.bytesDown() >= bytes);
              killed.set(then.at());
              kill(stage.cluster(), then.busiestPort());
            });
      }
      Tasks.allAtOnce(
          seconds.entrySet(),
          tablet -> {
            long due = zero + Workload.nanos(tablet.getValue() - first);
            if (!trial.waiting()) {
              Clock.sleepUntil(Clock.fromNanoTime(due));
            }
            Crew.Host host = hosts.apply(tablet.getKey());
            arrivals.add(new Arrival(due, host.sync(new Call(tablet.getKey(), due, limit, lan))));
          });
    }
    return Timed.of(
        List.copyOf(arrivals),
        relay::at,
        killed.get(),
        networks.lanBytes() - lanBytes,
        crew.cpuSeconds() - tabletCpu,
        cpuSeconds(stage.cluster()) - nodeCpu);
  }

  private static void kill(LocalCluster cluster, long port) {
    cluster.present().stream()
        .filter(
            node -> Addresses.parse(cluster.map().nodes().get(node).address()).getPort() == port)
        .forEach(cluster::kill);
  }

  private static double cpuSeconds(LocalCluster cluster) {
    return cluster.present().stream().mapToLong(cluster::cpuMillis).sum() / 1e3;
  }
}
