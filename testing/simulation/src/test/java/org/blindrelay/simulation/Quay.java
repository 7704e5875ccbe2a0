package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.Role;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Query;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.Frames;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** A simulated world in which nothing happens but what a test's script says. */
final class Quay {
  /** Between a tablet and a server, before up to a quarter more of jitter. */
  static final long ROUND_TRIP = 200 * MILLI;

  final Scheduler scheduler;
  final World world;
  final Tablet admin;
  final Tablet anna;
  final Tablet ben;

  /** The frames that the network loses. */
  BiPredicate<Socket, Frame> loses = (from, frame) -> false;

  /** What arrives of any other. */
  UnaryOperator<Frame> alters = frame -> frame;

  Quay(Scenario.Host host) {
    this(host, 3, ROUND_TRIP);
  }

  Quay(Scenario.Host host, int tablets, long roundTrip) {
    this(host, 3, tablets, roundTrip);
  }

  /** There is one partition, so any nodes past the third hold nothing. */
  Quay(Scenario.Host host, int nodes, int tablets, long roundTrip) {
    this(1, new Scenario(host, nodes, 1, 1, tablets, 0, 0, 0), roundTrip);
  }

  Quay(long seed, Scenario scenario, long roundTrip) {
    this(seed, scenario, roundTrip, FormatLevel.NEWEST);
  }

  Quay(long seed, Scenario scenario, long roundTrip, FormatLevel level) {
    scheduler = new Scheduler(seed, null);
    world = new World(scheduler, scenario);
    Founding.populate(world, level, image -> new Tablet(world, image, roundTrip / 2, false));
    admin = world.tablets.get(0);
    anna = world.tablets.get(1);
    ben = world.tablets.get(2);
    world.network.tap(
        (from, frame) -> loses.test(from, frame) ? List.of() : List.of(alters.apply(frame)));
    awaitVoting();
    upToDate(admin);
  }

  static Core core(Tablet tablet) {
    return tablet.run().core;
  }

  static boolean isMember(Tablet tablet, Hash space) {
    return Reader.isMember(tablet.run(), space);
  }

  /** A document's status, on which a query must agree with it. */
  static DocumentStatus statusOf(Tablet tablet, Hash space, String name) {
    DocumentStatus status = Reader.open(tablet.run(), new Edits.Place(space, name)).status();
    assertThat(tablet.run().queries().query(space, Query.all()).rows())
        .filteredOn(row -> row.name().equals(name))
        .singleElement()
        .matches(row -> row.status() == status);
    return status;
  }

  static boolean sends(Tablet tablet, Socket from) {
    return from.program().equals(tablet.run().program);
  }

  static Frames file(List<Frame> frames) {
    Iterator<Frame> rest = List.copyOf(frames).iterator();
    return new Frames() {
      @Override
      public @Nullable Frame next() {
        return rest.hasNext() ? rest.next() : null;
      }

      @Override
      public void close() {}
    };
  }

  /** The file has the whole space. */
  static void giveFile(Tablet from, Tablet to, Hash space) {
    List<Frame> frames = new ArrayList<>();
    new FileOutput(core(from), frames::add).write(List.of(space));
    new FileIntake(core(to), "stick", () -> file(frames)).read();
  }

  /** As a gateway does when a device's cursor at the third is far behind. */
  void askThirdReplicasToo() {
    world.network.tap(
        (from, frame) ->
            List.of(
                frame.getRead().getQuorumOnly() && frame.getSession() == 0
                    ? frame.toBuilder()
                        .setRead(frame.getRead().toBuilder().clearQuorumOnly())
                        .build()
                    : frame));
  }

  Hash found(Tablet... crew) {
    Hash space = core(admin).createSpace("vessel" + world.spaces.size());
    world.spaces.add(space);
    for (Tablet tablet : crew) {
      grant(space, tablet);
    }
    return space;
  }

  void grant(Hash space, Tablet tablet) {
    core(admin).grant(space, Map.of(tablet.name, Role.WRITER));
  }

  /** Makes that many bundles of one edit. */
  void edit(Tablet tablet, Hash space, int bundles) {
    for (int i = 0; i < bundles; i++) {
      Writer.editOnce(tablet.run(), new Edits.Place(space, "report"));
      core(tablet).seal();
    }
  }

  /** The first of them carries. */
  List<SyncResult> syncAsCrew(Tablet... crew) {
    List.of(crew).forEach(Tablet::joinCrew);
    scheduler.sleep(6 * SECOND);
    List<SyncResult> results = new ArrayList<>();
    for (Tablet tablet : crew) {
      Uplink.sync(tablet.run(), SyncOptions.defaults(), results::add);
      scheduler.sleep(10 * MILLI);
    }
    assertThat(scheduler.await(300 * SECOND, () -> results.size() == crew.length)).isTrue();
    return results;
  }

  SyncResult sync(Tablet tablet) {
    return sync(tablet, SyncOptions.defaults());
  }

  SyncResult sync(Tablet tablet, SyncOptions options) {
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(tablet.run(), options.withTimeout(Duration.ofSeconds(20)), results::add);
    assertThat(scheduler.await(60 * SECOND, () -> !results.isEmpty())).isTrue();
    return results.get(0);
  }

  Lookups lookUp(Tablet tablet, Hash space) {
    Tablet.Run run = tablet.run();
    return new Lookups(
        run.core,
        run.newSyncLoop(() -> {}),
        done -> scheduler.await(90 * SECOND, done),
        world.network.dialer(run.program),
        space,
        Duration.ofSeconds(60));
  }

  /** With no timeout. */
  SyncResult syncPatiently(Tablet tablet) {
    return syncPatiently(tablet, SyncOptions.defaults());
  }

  SyncResult syncPatiently(Tablet tablet, SyncOptions options) {
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(tablet.run(), options, results::add);
    assertThat(scheduler.await(900 * SECOND, () -> !results.isEmpty())).isTrue();
    return results.get(0);
  }

  /** The simulation's scrub takes the parts of a slow upload within a second, and not in days. */
  void stopScrubbing() {
    world.scrubs = false;
    world.servers.forEach(Server::restartNow);
    awaitVoting();
  }

  void throttle(Tablet tablet, Line up, Line down) {
    world.network.throttle(tablet.run().program.host(), up, down);
  }

  void attach(Tablet tablet, Hash space, int bytes) {
    Reader.open(tablet.run(), new Edits.Place(space, tablet.name))
        .attach(Writer.ATTACHMENT, scheduler.bytes(bytes));
  }

  /** Seals an attachment into its bundle, by leaving the unsealed changes as 0.3.0 would. */
  void attachInBundle(Tablet tablet, Hash space, int bytes) {
    attach(tablet, space, bytes);
    Core core = core(tablet);
    core.run(
        () -> {
          Engine engine = core.verifiedStore().store().engine();
          byte[] key = new Encoder().u8('u').u8('h').id(space).toBytes();
          byte[] head = engine.get(Engine.Table.PRIVATE, key);
          engine.write(
              new Batch().put(Engine.Table.PRIVATE, key, Arrays.copyOf(head, head.length - 1)));
          core.documents().reload();
          core.seal();
        });
  }

  SyncResult upToDate(Tablet tablet) {
    SyncResult result = sync(tablet);
    assertThat(result.problems()).isEmpty();
    return result;
  }

  void meet(Tablet one, Tablet other) {
    new Meeting(one.run()).dial(other);
    scheduler.sleep(30 * SECOND);
  }

  /** Passes on a space's items as a shipmate would who keeps no receipts for them. */
  static void handOverWithoutReceipts(Tablet from, Tablet to, Hash space) {
    for (Item item : inOrder(from, space)) {
      if (!core(to).verifiedStore().store().space(space).knows(item.id())) {
        core(to).run(() -> core(to).outbox().publish(item, new Batch()));
      }
    }
    core(to).run(() -> core(to).removals().bearWitness());
  }

  Core recoveryDevice() {
    String kit = core(admin).with(parts -> parts.administration().exportRecoveryKey());
    return Core.recover(new MemoryEngine(), new Random(1), 1, kit);
  }

  /** The administrator's next sync brings it to the cluster. */
  void reinstate(Tablet tablet) {
    Core key = recoveryDevice();
    List<Hash> annulled =
        core(admin).revocations().list().revocationsOf(tablet.id).stream()
            .map(RevocationEntry::id)
            .toList();
    RevocationEntry entry =
        RevocationEntry.sign(
            key.organization(),
            key.signer(),
            Credential.decode(key.credential()),
            9,
            new RevocationEntry.Reinstate(tablet.id, annulled));
    core(admin).run(() -> core(admin).revocations().queue(List.of(entry)));
  }

  /** Has a tablet hear a revocation that asks it to erase even unsent work. */
  void forceToErase(Tablet tablet, Core by) {
    Revoke order = new Revoke(tablet.id, RevocationEntry.Erase.ALWAYS, 0, 1, List.of());
    RevocationEntry entry =
        RevocationEntry.sign(
            by.organization(), by.signer(), Credential.decode(by.credential()), 9, order);
    core(admin).run(() -> core(admin).revocations().queue(List.of(entry)));
    upToDate(admin);
    assertThat(sync(tablet).upToDate()).isFalse();
  }

  /** Decides the map with which the operator confirms a restore. It has new keys. */
  void beginGeneration() {
    ClusterMap old = world.map;
    long next = old.version() + 1;
    List<ClusterMap.Partition> placed = List.of(new ClusterMap.Partition(next, List.of(0, 1, 2)));
    List<ClusterMap.Node> founders = new ArrayList<>();
    for (int node = 0; node < old.nodes().size(); node++) {
      Signer key = Signer.generate(scheduler.random);
      world.nodeKeys.set(node, key);
      founders.add(
          world
              .newEntry(node, key)
              .endorsed(world.operator, node, next)
              .stamped(old.nodes().get(node).state(), next));
    }
    world.decided(new ClusterMap(old.cluster(), next, founders, placed, old.seeds(), next));
  }

  /** Takes every server back to a backup, in a new generation. */
  void comeBackFrom(Runnable backup) {
    beginGeneration();
    world.servers.forEach(Server::configure);
    backup.run();
  }

  /** Returns what takes every server back to this moment. */
  Runnable backUp() {
    var disks = world.servers.stream().map(server -> server.disk().backUp()).toList();
    return () -> {
      world.servers.forEach(
          server -> server.replaceDisk(disks.get(server.node()), scheduler.now()));
      awaitVoting();
    };
  }

  /** Restarts every server without one space. */
  void eraseFromHost(Hash space) {
    for (Server server : world.servers) {
      server.kill(scheduler.now() + SECOND);
      Engine engine = server.disk().open(new Program(scheduler, "bench", 1));
      new Store(engine, 0).erase(space, new Batch());
      engine.sync();
    }
    awaitVoting();
  }

  void awaitVoting() {
    assertThat(
            scheduler.await(60 * SECOND, () -> world.servers.stream().allMatch(Server::isVoting)))
        .isTrue();
  }

  /**
   * A tablet's items of a space, each of which must come after those of its needs that are there.
   */
  static List<Item> inOrder(Tablet tablet, Hash space) {
    List<Item> items = new ArrayList<>();
    core(tablet).run(() -> core(tablet).workspace().inventory(space, items::add));
    List<Hash> ids = items.stream().map(Item::id).toList();
    for (int i = 0; i < items.size(); i++) {
      assertThat(items.get(i).needs()).noneMatch(ids.subList(i, ids.size())::contains);
    }
    return items;
  }
}
