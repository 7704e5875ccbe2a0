package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Disk.Rot.FAILS_CHECKSUM;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** What becomes of work when disks cannot read it, for a while or for good. */
class DamageStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Disk> disks = quay.world.servers.stream().map(Server::disk).toList();

  DamageStoriesTest() {
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
  }

  /** The bodies that a disk gains while something is done, chunks first. */
  private List<ByteString> gained(Disk disk, Runnable action) {
    quay.scheduler.sleep(4 * SECOND);
    Set<ByteString> before = Set.copyOf(disk.bodies());
    action.run();
    quay.scheduler.sleep(4 * SECOND);
    List<ByteString> gained = new ArrayList<>(disk.bodies());
    gained.removeAll(before);
    gained.sort(Comparator.comparing(body -> body.byteAt(0) != 0));
    return gained;
  }

  private void photograph() {
    quay.attach(quay.anna, space, 100_000);
    core(quay.anna).seal();
  }

  private void photographInBundle() {
    quay.attachInBundle(quay.anna, space, 100_000);
  }

  private List<ByteString> saved(Runnable work) {
    return gained(
        disks.get(0),
        () -> {
          work.run();
          quay.upToDate(quay.anna);
        });
  }

  @Test
  void readsThatFailOnEveryReplicaForAWhileLoseNothing() {
    for (int which = 0; which < 2; which++) {
      List<ByteString> bodies = saved(this::photograph);
      ByteString body = bodies.get(which * (bodies.size() - 1));
      disks.forEach(disk -> disk.rot(body, FAILS_CHECKSUM));
      assertThat(quay.sync(quay.ben).upToDate()).isFalse();

      disks.forEach(disk -> disk.recover(body));
      quay.scheduler.sleep(8 * SECOND);

      quay.upToDate(quay.ben);
      assertThat(quay.ben.image().disk().bodies()).containsAll(bodies);
    }
  }

  @Test
  void aHostThatCannotReadJustNowIsNotSaidToLackAnything() {
    for (int which = 0; which < 2; which++) {
      List<ByteString> bodies = saved(this::photograph);
      rotEverywhere(bodies.get(which * (bodies.size() - 1)));
      assertThat(quay.sync(quay.ben).upToDate()).isFalse();

      assertThat(quay.upToDate(quay.anna).warnings())
          .singleElement()
          .asString()
          .contains("the host cannot read");
      quay.upToDate(quay.ben);
    }
  }

  @Test
  void aDeviceWithNoUnsentWorkIsNotSentToSalvageByTheHostsReadErrors() {
    rotEverywhere(saved(this::photograph).get(0));

    assertThat(quay.sync(quay.ben).problems().toString())
        .contains("can be read just now")
        .doesNotContain("salvage", "damaged");
  }

  @Test
  void readErrorsThatHavePassedRaiseNoAlarm() {
    for (int which = 0; which < 2; which++) {
      List<ByteString> bodies = saved(this::photograph);
      ByteString body = bodies.get(which * (bodies.size() - 1));
      rotEverywhere(body);
      assertThat(quay.sync(quay.ben).upToDate()).isFalse();
      disks.forEach(disk -> disk.recover(body));

      SyncResult after = quay.upToDate(quay.anna);

      assertThat(after.warnings()).isEmpty();
      assertThat(after.losses()).isEmpty();
      quay.upToDate(quay.ben);
    }
  }

  @Test
  void unsentWorkThatCouldNotBeReadOnceStillGoesUp() {
    Disk disk = quay.anna.image().disk();
    List<ByteString> bodies = gained(disk, this::photograph);
    bodies.subList(0, 2).forEach(body -> disk.rot(body, FAILS_CHECKSUM));
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    bodies.forEach(disk::recover);

    quay.upToDate(quay.anna);
    quay.upToDate(quay.ben);

    assertThat(quay.ben.image().disk().bodies()).containsAll(bodies);
  }

  private void restartNodes() {
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now()));
    quay.awaitVoting();
  }

  private void rotEverywhere(ByteString body) {
    disks.forEach(disk -> disk.rot(body, FAILS_CHECKSUM));
    restartNodes();
  }

  private Document document(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }

  /** Two in a row, so that Ben never hears what the second needs until he has it. */
  @Test
  void bundlesThatNoReplicaCanReadComeBackFromTheirAuthorAndTakeTheirPlaces() {
    List<ByteString> bundles = saved(() -> quay.edit(quay.anna, space, 6));
    bundles.subList(1, 3).forEach(this::rotEverywhere);
    assertThat(quay.sync(quay.ben).problems()).hasSize(2);
    assertThat(quay.ben.image().disk().bodies()).containsAll(bundles.subList(3, 6));
    document(quay.ben, "report").read();

    SyncResult rescue = quay.upToDate(quay.anna);
    quay.upToDate(quay.ben);

    assertThat(rescue.losses()).hasSize(2);
    assertThat(rescue.warnings()).isNotEmpty();
    assertThat(Quay.inOrder(quay.ben, space)).hasSameSizeAs(Quay.inOrder(quay.anna, space));
    assertThat(document(quay.ben, "report").read()).isEqualTo(document(quay.anna, "report").read());
    quay.edit(quay.ben, space, 1);
    assertThat(quay.upToDate(quay.ben).warnings()).isEmpty();
    assertThat(quay.upToDate(quay.anna).changesReceived()).isOne();
  }

  @Test
  void aChunkThatNoReplicaCanReadComesBackFromADevice() {
    ByteString chunk = saved(this::photograph).get(0);
    rotEverywhere(chunk);
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();

    quay.upToDate(quay.anna);
    quay.upToDate(quay.ben);

    assertThat(quay.ben.image().disk().bodies()).contains(chunk);
  }

  @Test
  void moreLossesThanAnAnswerCanNameAllComeBack() {
    List<ByteString> bundles = saved(() -> quay.edit(quay.anna, space, 140));
    bundles.forEach(body -> disks.forEach(disk -> disk.rot(body, FAILS_CHECKSUM)));
    restartNodes();
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();

    assertThat(quay.upToDate(quay.anna).losses()).hasSize(140);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(140);
  }

  @Test
  void aRemovalThatNoReplicaCanReadStillKeepsTheDeviceOutAndComesBack() {
    List<ByteString> records =
        gained(
            disks.get(0),
            () -> {
              core(quay.admin).remove(space, quay.ben.name);
              quay.upToDate(quay.admin);
            });
    List<ByteString> later = saved(this::photograph);
    rotEverywhere(records.get(0));
    Server rebuilt = quay.world.servers.get(2);
    rebuilt.replaceDisk(quay.world.newDisk(), quay.scheduler.now());
    quay.awaitVoting();
    List<Frame> served = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.ben, from.other())
              && frame.getObjects().getItemsOf().equals(Wire.bytes(space))) {
            served.add(frame);
          }
          return false;
        };

    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    assertThat(served.size()).isZero();

    quay.upToDate(quay.anna);
    quay.upToDate(quay.ben);
    assertThat(Quay.isMember(quay.ben, space)).isFalse();
    assertThat(quay.ben.image().disk().bodies()).doesNotContainAnyElementsOf(later);
  }

  // bollard-4
  @Test
  void aFileThatBringsAnOldPhotoEndsTheWaitForIt() {
    saved(this::photographInBundle);
    core(quay.ben).following().coverage().setMetered(true);
    quay.upToDate(quay.ben);
    assertThat(core(quay.ben).following().coverage().bareAfter(null, 2)).hasSize(1);
    List<Frame> file = new ArrayList<>();
    new FileOutput(core(quay.anna), file::add).write(List.of(space));

    new FileIntake(core(quay.ben), "stick", () -> Quay.file(file)).read();

    assertThat(core(quay.ben).following().coverage().bareAfter(null, 2)).isEmpty();
  }

  @Test
  void workThatBuildsOnALostPhotoIsSavedAndThePhotoMayStillComeBack() {
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    ByteString chunk = saved(this::photographInBundle).get(0);
    core(quay.ben).following().coverage().setMetered(true);
    quay.upToDate(quay.ben);
    document(quay.ben, quay.anna.name).edit(edit -> edit.set("/hull", "cracked"));
    restore.run();

    assertThat(quay.upToDate(quay.ben).warnings()).anyMatch(one -> one.contains("attachment"));
    quay.upToDate(quay.admin);
    assertThat(document(quay.admin, quay.anna.name).read().has("hull")).isTrue();
    assertThat(core(quay.admin).following().coverage().bareAfter(null, 2)).hasSize(1);

    quay.upToDate(quay.anna);
    quay.scheduler.sleep(8 * SECOND);
    assertThat(quay.world.servers).allMatch(server -> server.disk().holdsIntact(chunk));
  }

  /** Returns the bodies of a saved photo and, last, of its bundle, which is all that Ben has. */
  private List<ByteString> photoThatBenLeftOut() {
    List<ByteString> bodies = saved(this::photographInBundle);
    core(quay.ben).following().coverage().setMetered(true);
    quay.upToDate(quay.ben);
    return bodies;
  }

  private Item bundleWithThePhoto() {
    List<Item> items = Quay.inOrder(quay.anna, space);
    return items.get(items.size() - 1);
  }

  /** Restarts a node, which has then tried to read the photo and its bundle, as a scrub does. */
  private void failToRead(Server server, List<ByteString> bodies) {
    server.kill(quay.scheduler.now() + SECOND);
    bodies.forEach(body -> server.disk().rot(body, FAILS_CHECKSUM));
    Engine engine = server.disk().open(new Program(quay.scheduler, "bench", 1));
    SpaceStore stored = new Store(engine, 0).space(space);
    Item bundle = bundleWithThePhoto();
    assertThat(stored.body(bundle.id())).isNull();
    for (Hash part : core(quay.anna).verifiedStore().reachableParts(bundle)) {
      assertThat(stored.part(part)).isNull();
    }
    engine.sync();
  }

  private void assertThatThePhotoIsAwaited() {
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();
    assertThat(quay.sync(quay.ben).warnings()).noneMatch(one -> one.contains("has lost"));
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();
  }

  private void assertThatThePhotoComes(List<ByteString> bodies) {
    quay.scheduler.sleep(30 * SECOND);
    quay.upToDate(quay.ben);
    quay.upToDate(quay.admin);
    assertThat(quay.admin.image().disk().bodies()).containsAll(bodies);
  }

  @Test
  void aPhotoThatNoReplicaCanReadJustNowIsNotGivenUpAndLaterWorkIsSaved() {
    List<ByteString> bodies = photoThatBenLeftOut();
    quay.world.servers.forEach(server -> failToRead(server, bodies));
    quay.awaitVoting();
    document(quay.ben, quay.anna.name).edit(edit -> edit.set("/hull", "cracked"));

    assertThatThePhotoIsAwaited();
    assertThat(document(quay.admin, quay.anna.name).read().has("hull")).isTrue();
    document(quay.admin, quay.anna.name).edit(edit -> edit.set("/keel", "sound"));
    List.of(quay.admin, quay.ben).forEach(quay::sync);
    assertThat(document(quay.ben, quay.anna.name).read().has("keel")).isTrue();

    bodies.forEach(body -> disks.forEach(disk -> disk.recover(body)));
    assertThatThePhotoComes(bodies);
  }

  /** One replica cannot read the bundle either, so the third never learns what it names. */
  @Test
  void aPhotoThatOnlyAStoppedReplicaCanReadIsNotGivenUp() {
    List<Server> servers = quay.world.servers;
    servers.get(2).kill(Long.MAX_VALUE);
    List<ByteString> bodies = photoThatBenLeftOut();
    servers.get(1).kill(Long.MAX_VALUE);
    failToRead(servers.get(0), bodies);
    servers.get(2).restartNow();
    quay.scheduler.sleep(20 * SECOND);

    assertThatThePhotoIsAwaited();
    assertThat(quay.sync(quay.ben).problems().toString()).contains("cannot read the attachment");

    servers.get(1).restartNow();
    assertThatThePhotoComes(bodies);
  }

  @Test
  void noUploadersWordMakesAReplicaGiveUpAPhotoThatItOnceStored() {
    List<ByteString> bodies = photoThatBenLeftOut();
    quay.world.servers.forEach(server -> failToRead(server, bodies));
    quay.awaitVoting();
    ByteString bundle = Wire.bytes(bundleWithThePhoto().id());
    quay.world.network.tap(
        (from, frame) ->
            List.of(
                frame.hasPut()
                    ? frame.toBuilder()
                        .setPut(frame.getPut().toBuilder().setWithoutParts(bundle))
                        .build()
                    : frame));

    assertThatThePhotoIsAwaited();
  }

  /** The second has begun to download it, and so brings the list of its chunks. */
  @Test
  void aPhotoThatWasGivenUpHoldsUpNoOtherMeteredDevice() {
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    saved(() -> quay.attachInBundle(quay.anna, space, 1_200_000));
    for (Tablet tablet : List.of(quay.ben, quay.admin)) {
      core(tablet).following().coverage().setMetered(true);
      quay.upToDate(tablet);
    }
    Hash root = bundleWithThePhoto().parts().get(0);
    Part list = Part.decode(core(quay.anna).verifiedStore().store().space(space).part(root));
    assertThat(list.children()).isNotEmpty();
    core(quay.admin).run(() -> core(quay.admin).verifiedStore().store().space(space).addPart(list));
    restore.run();

    quay.upToDate(quay.ben);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.ben);
  }

  /** One node does not call the part absent, as if it had a damaged copy, and it answers first. */
  @Test
  void aQuickNodeWithADamagedCopyDoesNotKeepWorkOnALostPhotoUnsaved() {
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    photoThatBenLeftOut();
    document(quay.ben, quay.anna.name).edit(edit -> edit.set("/hull", "cracked"));
    restore.run();
    for (int node = 0; node < 3; node++) {
      quay.world.network.place(Server.host(node), node == 0 ? 100 : SECOND / 25);
    }
    quay.world.network.tap(
        (from, frame) -> {
          Frame.Builder old = frame.toBuilder();
          if (frame.getNode() == 0 && from.other().program().equals(quay.ben.run().program)) {
            if (frame.hasStored()) {
              old.setStored(frame.getStored().toBuilder().clearAbsentParts());
            } else if (frame.getReceipt().hasStored()) {
              old.setReceipt(
                  frame.getReceipt().toBuilder()
                      .setStored(frame.getReceipt().getStored().toBuilder().clearAbsentParts()));
            }
          }
          return List.of(old.build());
        });

    assertThat(quay.upToDate(quay.ben).warnings()).anyMatch(one -> one.contains("has lost"));
    quay.upToDate(quay.admin);
    assertThat(document(quay.admin, quay.anna.name).read().has("hull")).isTrue();
  }

  /** Version 0.2.0 could store a bundle after its followers, or without its chunks. */
  @Test
  void aLogThatAnEarlierVersionSpoiledIsMendedWhenItIsOpened() {
    quay.edit(quay.anna, space, 3);
    photographInBundle();
    List<Item> bundles = new ArrayList<>(Quay.inOrder(quay.anna, space));
    bundles.removeIf(item -> !(item instanceof Bundle));
    Collections.reverse(bundles);
    quay.upToDate(quay.anna);
    VerifiedStore verifiedStore = core(quay.ben).verifiedStore();
    core(quay.ben)
        .run(
            () -> {
              bundles.forEach(
                  one -> verifiedStore.admit(verifiedStore.verifier().verify(one), new Batch()));
              Store store = verifiedStore.store();
              store.engine().write(store.deleteMeta(new Batch(), "logs read for holes"));
            });

    quay.ben.crash(quay.scheduler.now());
    quay.scheduler.sleep(SECOND);

    assertThat(Quay.inOrder(quay.ben, space)).hasSameSizeAs(Quay.inOrder(quay.anna, space));
    assertThat(document(quay.ben, "report").read()).isEqualTo(document(quay.anna, "report").read());
    assertThat(core(quay.ben).following().coverage().bareAfter(null, 2)).hasSize(1);
    SyncResult next = quay.upToDate(quay.ben);
    assertThat(next.warnings()).isEmpty();
    assertThat(next.changesReceived() + next.changesSent()).isZero();
  }

  /** Version 0.2.0 could lose items, by a torn log or a lost index, and keep its cursors. */
  @Test
  void aNodeWhoseOldCursorsArePastWhatItLacksFetchesThat() {
    Disk before = disks.get(0).backUp();
    List<ByteString> bundles = saved(() -> quay.edit(quay.anna, space, 3));
    quay.scheduler.sleep(60 * SECOND);
    Program bench = new Program(quay.scheduler, "bench", 1);
    Store level = new Store(disks.get(0).backUp().open(bench), 0);
    Engine engine = before.open(bench);
    Store spoiled = new Store(engine, 0);
    for (int peer = 1; peer < 3; peer++) {
      PublicKey key = quay.world.map.nodes().get(peer).key();
      Cursor end = new Store(disks.get(peer).backUp().open(bench), 0).space(space).end();
      spoiled.space(space).saveCursor(key, end);
      engine.write(spoiled.putMeta(new Batch(), "feed/" + key, level.meta("feed-2/" + key)));
    }
    engine.sync();

    quay.world.servers.get(0).replaceDisk(before, quay.scheduler.now());
    quay.awaitVoting();

    assertThat(before.bodies()).containsAll(bundles);
  }

  /** One of them has also missed an edit. */
  @Test
  void nearlyFullNodesServeReadsAfterAReboot() {
    quay.world.servers.get(2).kill(Long.MAX_VALUE);
    saved(() -> quay.edit(quay.anna, space, 30));
    disks.forEach(disk -> disk.fullUntil(Long.MAX_VALUE));
    for (Server server : quay.world.servers) {
      server.loseMark();
      server.restartNow();
    }

    quay.awaitVoting();

    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(30);
  }

  @Test
  void aNearlyFullClusterSaysSoOfANewSpace() {
    disks.forEach(disk -> disk.fullUntil(Long.MAX_VALUE));
    quay.edit(quay.admin, quay.found(quay.anna), 1);

    String said = quay.sync(quay.admin).problems().toString();

    assertThat(said).contains("disk is full").doesNotContain("damaged", "not a member");
  }

  @Test
  void aClusterThatFillsAfterTheNoticesAndBeforeTheGrantsSaysSoToo() {
    Hash fresh = quay.found(quay.anna);
    quay.edit(quay.admin, fresh, 1);
    quay.loses = (from, frame) -> frame.getPut().getSpace().equals(Wire.bytes(fresh));
    quay.sync(quay.admin);
    quay.loses =
        (from, frame) -> {
          if (frame.getPut().getSpace().equals(Wire.bytes(fresh))) {
            disks.forEach(disk -> disk.fullUntil(Long.MAX_VALUE));
          }
          return false;
        };

    String said = quay.sync(quay.admin).problems().toString();

    assertThat(said).contains("disk is full").doesNotContain("not a member");
  }
}
