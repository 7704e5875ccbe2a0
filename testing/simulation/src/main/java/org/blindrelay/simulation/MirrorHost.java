package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.replica.AuditReport;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.replica.MirrorSalvage;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.Engine;
import org.blindrelay.transport.ClusterMapJson;

/** The organization's own machine, with its mirror, through all its processes. */
final class MirrorHost implements NodeEvents {
  private static final String HOST = "mirror";
  private static final ScrubPolicy SCRUB = new ScrubPolicy(1 << 20, 5000, Long.MAX_VALUE / 4);
  private static final ScrubPolicy NO_SCRUB =
      new ScrubPolicy(1, Long.MAX_VALUE / 4, Long.MAX_VALUE / 4);

  final Signer key;
  Disk disk;

  long clockAheadSeconds;

  /** It takes effect at the next start. */
  boolean scrubs = true;

  private final World world;
  private MirrorAdmission admission;
  private Run run;

  private record Run(Program program, Loop loop, BlindMirror mirror) {}

  /** The first tablet admits it. */
  MirrorHost(World world) {
    this.world = world;
    this.key = Signer.generate(world.scheduler.random);
    this.disk = world.newDisk();
    this.admission =
        MirrorAdmission.fromJson(
            world
                .tablets
                .get(0)
                .run()
                .core
                .with(all -> all.revoker().admitMirror(key.publicKey())));
    world.network.place(HOST, world.scheduler.span(MILLI, 60 * MILLI));
    this.run = start();
  }

  static boolean sends(Socket from) {
    return from.program().host().equals(HOST);
  }

  private Run start() {
    Program program = new Program(world.scheduler, HOST, world.soundClockRate());
    Loop loop = new TaskLoop(program, Runnable::run);
    BlindMirror mirror =
        new BlindMirror(
            admission,
            ClusterMapJson.parse(admission.clusterJson()),
            key,
            disk.open(program),
            new BlindMirror.Environment(
                loop,
                world.network.dialer(program),
                world.newRandom(),
                () -> TaskLoop.unixSeconds(world.scheduler) + clockAheadSeconds,
                this));
    loop.execute(() -> mirror.start(scrubs ? SCRUB : NO_SCRUB));
    return new Run(program, loop, mirror);
  }

  void restartWith(MirrorAdmission other) {
    admission = other;
    cutPower();
  }

  void follow(ClusterMap other) {
    restartWith(
        new MirrorAdmission(
            admission.organization(), admission.credential(), ClusterMapJson.print(other)));
  }

  /** It starts again at once. */
  void cutPower() {
    run.program.kill();
    disk.losePower();
    run = start();
  }

  /** It loses all but its bodies, and perhaps its revocation list, and starts again at once. */
  void loseIndex(boolean keepsList) {
    run.program.kill();
    Program bench = new Program(world.scheduler, "bench", 1);
    Engine old = disk.backUp().open(bench);
    List<ByteString> bodies = List.copyOf(disk.bodies());
    disk = world.newDisk();
    Engine rebuilt = disk.open(bench);
    MirrorSalvage salvage =
        new MirrorSalvage(
            organization(),
            keepsList ? List.copyOf(RevocationRows.load(old, organization()).entries()) : null,
            world.map,
            rebuilt,
            world.newRandom());
    bodies.forEach(body -> salvage.take(body.toByteArray(), body::toByteArray));
    salvage.finish(this::log);
    rebuilt.sync();
    run = start();
  }

  Organization organization() {
    return admission.organization();
  }

  BlindMirror.Status status() {
    return run.mirror.status();
  }

  AuditReport audit() {
    List<AuditReport> reports = new ArrayList<>();
    audit(reports::add);
    if (!world.scheduler.await(60 * SECOND, () -> !reports.isEmpty())) {
      throw new Violation("mirror: an audit takes over a minute");
    }
    return reports.get(0);
  }

  /** The same, without waiting. A loss of power may end it. */
  void audit(Consumer<AuditReport> done) {
    Run now = run;
    now.loop.execute(() -> now.mirror.audit(done));
  }

  /** Whether it has said, since the moment of this call, that it lacks nothing. */
  BooleanSupplier isCurrentFromNow() {
    long now = TaskLoop.unixSeconds(world.scheduler);
    return () -> status().currentAsOf() > now && status().lackingObjects() == 0;
  }

  @Override
  public void log(String line) {
    world.scheduler.log(() -> HOST + " logs: " + line);
  }

  @Override
  public void superseded() {
    throw new Violation("crash: a mirror is superseded");
  }
}
