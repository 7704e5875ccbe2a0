package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.client.auth.Relocator;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.sync.link.Visit;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The organization moves to an empty cluster, while its former one goes on serving. From then on
 * the world's servers are the new ones, and faults strike those.
 */
final class Relocation {
  static final String SEED = "firm";

  /** If set, the new cluster starts on its copy, and it follows that one from some time on. */
  @Nullable MirrorHost mirror;

  private final World world;
  private final Tablet admin;
  private final ClusterMap former;
  private final RecoveryKit kit;
  private final List<Server> formerServers = new ArrayList<>();
  private List<RevocationEntry> notices = List.of();
  private boolean isClosed;

  Relocation(World world) {
    this.world = world;
    this.admin = world.tablets.get(0);
    this.former = world.map;
    this.kit =
        RecoveryKit.fromJson(
            admin.run().core.with(parts -> parts.administration().exportRecoveryKey()));
    world.network.alias(SEED, () -> world.scheduler.pick(world.servers).toString());
    world.network.tap(this::checkClosed);
  }

  /** In a storm. The former host passes the notice on in some runs, and some have a seed. */
  void moveSomeTime() {
    Scheduler dice = world.scheduler;
    boolean tellsFormer = dice.chance(0.4);
    if (dice.chance(0.4)) {
      nameSeed();
    }
    long storm = world.scenario.storm();
    long foundedAt = dice.span(storm / 4, storm);
    long signedAt = dice.span(foundedAt, (foundedAt + storm) / 2 + 1);
    long toldAt = dice.span(signedAt, (signedAt + storm) / 2 + 1);
    dice.at(foundedAt, this::foundCluster);
    dice.at(signedAt + 1, () -> admin.run().act(run -> sign(run.core, world.map)));
    if (tellsFormer) {
      dice.at(toldAt + 2, () -> admin.run().act(run -> tellFormerCluster()));
    }
    if (mirror != null) {
      MirrorHost admitted = mirror;
      dice.at(dice.span(foundedAt, storm + 1) + 1, () -> admitted.follow(world.map));
    }
  }

  /** Whoever has not heard by the end of the storm is handed the notice. */
  void tellEveryone(Calm calm) {
    world.scheduler.sleep(5 * SECOND); // Until those that crashed last have started.
    if (notices.isEmpty()) {
      calm.onEveryTablet(
          (run, done) -> {
            if (run.tablet().equals(admin)) {
              sign(run.core, world.map);
            }
            done.run();
          });
    }
    calm.onEveryTablet(
        (run, done) -> {
          if (!world.usesServers.test(run)) {
            world.note("tablet had not heard of the move", run.tablet());
            run.core.run(() -> run.core.revocations().queue(notices));
          }
          done.run();
        });
  }

  void nameSeed() {
    withRelocator(admin.run().core, relocator -> relocator.setSeeds(List.of(SEED + ":1")));
  }

  void sign(Core by, ClusterMap to) {
    withRelocator(by, relocator -> relocator.moveTo(to));
    notices = by.revocations().list().relocations().entries();
    world.note("notice of moving", "");
  }

  private void withRelocator(Core core, Consumer<Relocator> work) {
    core.run(() -> work.accept(new Relocator(core.workspace(), kit)));
  }

  void tellFormerCluster() {
    Tablet.Run run = admin.run();
    TaskLoop loop = run.newSyncLoop(() -> {});
    boolean hasNotice = run.core.revocations().list().relocations().hasLeft(former.cluster());
    Frame.Builder request = RevocationWire.relocations(run.core.revocations().list());
    loop.execute(
        () ->
            new Visit(
                run.core,
                former,
                request,
                reply -> {
                  if (reply.hasRevocations() && hasNotice) {
                    isClosed = true;
                    world.note("former cluster closed", "");
                  }
                  return reply.hasRevocations();
                },
                loop,
                world.network.dialer(run.program)));
  }

  /** The new cluster vanishes, and the former one is the world's again. */
  void moveBack() {
    sign(admin.run().core, former);
    isClosed = false;
    world.servers.forEach(Server::die);
    world.servers.clear();
    world.servers.addAll(world.otherServers);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Once the former cluster has acked the notice, no tablet gets a receipt or an answer there. */
  private List<Frame> checkClosed(Socket from, Frame frame) {
    if (isClosed
        && (frame.hasReceipt() || frame.hasAnswer())
        && formerServers.stream().anyMatch(one -> one.toString().equals(from.program().host()))
        && world.tablets.stream()
            .anyMatch(one -> one.toString().equals(from.other().program().host()))) {
      throw new Violation("the former cluster sends a " + frame.getBodyCase() + " after its close");
    }
    return List.of(frame);
  }

  /** It has as many nodes and partitions, and none of the former keys. */
  void foundCluster() {
    Organization organization = world.servers.get(0).organization();
    formerServers.addAll(world.servers);
    world.otherServers.addAll(world.servers);
    world.formerMaps.addAll(world.maps);
    world.maps.clear();
    world.nodeKeys.clear();
    world.operator = Signer.generate(world.scheduler.random);
    List<ClusterMap.Node> nodes = new ArrayList<>();
    for (int node = 0; node < former.nodes().size(); node++) {
      Signer key = Signer.generate(world.scheduler.random);
      world.nodeKeys.add(key);
      nodes.add(world.newEntry(node, key).endorsed(world.operator, node, 1));
      world.network.place(world.hostOf(node), world.scheduler.span(100, 3 * MILLI));
    }
    world.map =
        new ClusterMap(world.operator.publicKey(), 1, nodes, former.partitions(), former.seeds());
    world.maps.add(world.map);
    world.servers.subList(nodes.size(), world.servers.size()).clear();
    for (int node = 0; node < nodes.size(); node++) {
      world.servers.set(
          node,
          new Server(
              world,
              node,
              organization,
              world.hostOf(node),
              mirror == null ? null : mirror.disk.backUp()));
    }
    world.usesServers = run -> run.core.map().cluster().equals(world.map.cluster());
    world.rolledBackAt = world.scheduler.now();
    world.afterRelocation.run();
    if (mirror != null) {
      world.note("cluster founded from the mirror", "");
    }
  }
}
