package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.replica.cold.ColdPolicy;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.ObjectStore;
import org.blindrelay.simulation.machine.ObjectStore.Fault;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreMemory;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Old photos go to two buckets, and nothing that one bucket does loses any. Times are simulated.
 */
class ColdStoriesTest {
  private static final int AFTER_SECONDS = 40;
  private static final int PHOTO_BYTES = 700_000;

  private static final String LOSES_ACKED_ITEMS = "loses-acked-items";

  private final Quay quay;
  private final World world;
  private final Hash space;
  private final Buckets buckets;
  private final List<byte[]> photos = new ArrayList<>();

  ColdStoriesTest(TestInfo test) {
    boolean forgets = test.getTags().contains(LOSES_ACKED_ITEMS);
    quay = new Quay(forgets ? Scenario.Host.FORGETFUL : Scenario.Host.HONEST, 3, 60 * MILLI);
    world = quay.world;
    space = quay.found(quay.anna, quay.ben);
    buckets = new Buckets(world, 80 * MILLI, AFTER_SECONDS * 1000, TimeUnit.DAYS.toMillis(90));
    world.scrubs = false;
    world.use(buckets);
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    world.tablets.forEach(quay::upToDate);
  }

  @Test
  void aPhotoLeavesTheDisksOnceItIsOldAndAReaderStillGetsIt() {
    photograph(PHOTO_BYTES, 9_000_000, 10);
    quay.scheduler.sleep((AFTER_SECONDS - 10) * SECOND);
    assertThat(buckets.first.packs()).isEmpty();

    awaitCold();

    assertThat(buckets.first.packs()).hasSize(1 + 3 + 1).isEqualTo(buckets.second.packs());
    assertThat(bytesOn(world.servers.get(0))).as("previews stay").isBetween(3000L, 30_000L);
    assertThat(buckets.first.bytesWritten()).as("one replica writes").isLessThan(9_800_000);
    long before = bucketReads();
    assertReads(quay.ben);
    assertThat(bucketReads() - before).as("each pack once").isLessThan(9_800_000);
    assertThat(world.counts).doesNotContainKeys(alert("FAULTS"), alert("BAD_COPIES"));
  }

  @Test
  void aFetchOnDemandWaitsForTheBuckets() {
    photograph(PHOTO_BYTES, PHOTO_BYTES);
    awaitCold();
    List<ByteString> chunks = chunks();
    List<ByteString> fetched = new ArrayList<>();
    Tablet.Run run = quay.ben.run();

    try (Lookups cluster =
        new Lookups(
            run.core,
            run.newSyncLoop(() -> {}),
            done -> quay.scheduler.await(30 * SECOND, done),
            world.network.dialer(run.program),
            space,
            Duration.ofSeconds(20))) {
      cluster.get(
          chunks.stream().map(body -> Part.decode(body.toByteArray()).id()).toList(),
          true,
          (id, bytes) -> Part.isEncodingOf(id, bytes) && fetched.add(ByteString.copyFrom(bytes)));
    }
    assertThat(fetched).containsExactlyInAnyOrderElementsOf(chunks);
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void aBadBucketRaisesAnAlertAndDelaysOnlyOldPhotos(Fault fault) {
    photograph(PHOTO_BYTES);
    awaitCold();
    long end = quay.scheduler.now() + 200 * SECOND;
    buckets.first.fail(fault, end);

    assertThat(millisOf(() -> assertReads(quay.ben))).isLessThan(2500);
    photograph(PHOTO_BYTES);
    quay.scheduler.sleep(end - quay.scheduler.now() - 10 * SECOND);
    // Delays are drawn by chance, and only one of over five seconds is a fault.
    while (fault == Fault.SLOW && buckets.first.longestDelay() <= 5 * SECOND) {
      buckets.first.fail(fault, quay.scheduler.now() + 20 * SECOND);
      quay.scheduler.sleep(10 * SECOND);
    }

    assertThat(world.counts.keySet()).containsAnyOf(alert("FAULTS"), alert("BAD_COPIES"));
    if (fault != Fault.SLOW) {
      assertThat(world.servers).allMatch(server -> bytesOn(server) > PHOTO_BYTES);
    }
    awaitCold();
    assertReads(quay.ben);
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "HANGS"})
  void textFlowsWhileNeitherBucketIsOfUseAndThePhotosFollow(Fault fault) {
    photograph(PHOTO_BYTES, PHOTO_BYTES);
    awaitCold();
    long usual = millisOf(this::saveAnEdit);
    long end = quay.scheduler.now() + 100 * SECOND;
    List.of(buckets.first, buckets.second).forEach(bucket -> bucket.fail(fault, end));

    List<SyncResult> bens = new ArrayList<>();
    Uplink.sync(quay.ben.run(), SyncOptions.defaults(), bens::add);
    quay.scheduler.sleep(SECOND);
    assertThat(report(quay.ben).attachments()).hasSize(2);
    assertThat(report(quay.ben).preview("0")).isPresent();
    assertThat(millisOf(this::saveAnEdit)).isLessThan(2 * usual);
    await(80, () -> !bens.isEmpty());
    assertThat(bens.get(0).upToDate()).isFalse();
    assertThat(bens.get(0).problems()).anyMatch(one -> one.contains("can be read just now"));

    quay.scheduler.sleep(end - quay.scheduler.now() + 5 * SECOND);
    assertReads(quay.ben);
  }

  @Test
  void whatBothBucketsGarbleForAWhileComesBackByItself() {
    photograph(PHOTO_BYTES);
    awaitCold();
    long end = quay.scheduler.now() + 30 * SECOND;
    buckets.first.fail(Fault.RETURNS_WRONG_BYTES, end);
    buckets.second.fail(Fault.RETURNS_WRONG_BYTES, end);

    SyncResult result = quay.sync(quay.ben);
    assertThat(result.problems()).anyMatch(one -> one.contains("can be read just"));
    assertThat(result.causes()).map(SyncProblem::kind).contains(SyncProblem.Kind.UNAVAILABLE);

    quay.scheduler.sleep(end - quay.scheduler.now() + 15 * SECOND);
    assertReads(quay.ben);
    assertThat(quay.upToDate(quay.anna).bytesSent()).as("no damage is left").isLessThan(10_000);
  }

  @Test
  void aRebuildCopiesNothingColdAndNeedsNoBucket() {
    photograph(PHOTO_BYTES, 5_000_000);
    awaitCold();
    long end = quay.scheduler.now() + 100 * SECOND;
    List.of(buckets.first, buckets.second).forEach(bucket -> bucket.fail(Fault.DOWN, end));

    world.servers.forEach(this::rebuild);

    assertThat(quay.scheduler.now()).isLessThan(end);
    assertThat(world.servers).allMatch(server -> bytesOn(server) < 30_000);
    quay.scheduler.sleep(end - quay.scheduler.now() + 5 * SECOND);
    assertReads(quay.ben);
  }

  @Test
  void aNodeWithoutTheseBucketsIsSentTheBytes() {
    photograph(PHOTO_BYTES, 5_000_000);
    awaitCold();

    world.servers.forEach(server -> server.usesBuckets = false);
    rebuild(world.servers.get(0));
    rebuild(world.servers.get(1));
    rebuild(world.servers.get(2));

    assertThat(world.servers).allMatch(server -> server.disk().bodies().containsAll(chunks()));
    assertReads(quay.ben);
  }

  @Test
  void backupsFromBeforeAndAfterTheMoveBothRestoreThePhoto() {
    photograph(PHOTO_BYTES);
    Runnable whileHot = quay.backUp();
    awaitCold();
    Runnable whileCold = quay.backUp();

    quay.comeBackFrom(whileCold);
    assertReads(quay.ben);
    quay.comeBackFrom(whileHot);
    awaitCold();
    assertReads(quay.admin);
  }

  @Test
  void aBucketThatIsEmptiedIsFilledAgainWithoutWaitingForTheNextScrub() {
    photograph(10, 20, 30, 40, 50, 60, PHOTO_BYTES);
    awaitCold();
    world.servers.get(2).kill(quay.scheduler.now() + 300 * SECOND);

    for (ObjectStore bucket : List.of(buckets.first, buckets.second)) {
      buckets.destroy(bucket, true);
      await(60, () -> chunks().stream().allMatch(buckets::hasTwoCopies));
    }

    assertThat(world.counts).containsKeys(alert("BAD_COPIES"), alert("MENDED_COPIES"));
    assertReads(quay.ben);
  }

  @Test
  void rebuiltNodesFillANewBucket() {
    photograph(PHOTO_BYTES);
    awaitCold();
    Buckets patient = restartWith(TimeUnit.DAYS.toMillis(30), 16 << 20);
    world.servers.forEach(this::rebuild);

    patient.destroy(patient.second, true);

    await(30, () -> chunks().stream().allMatch(patient::hasTwoCopies));
  }

  @Test
  void aBucketThatLosesItsLabelBeforeItsPacksIsFilledAgain() {
    photograph(PHOTO_BYTES);
    awaitCold();
    buckets.destroy(buckets.second, true);
    quay.scheduler.sleep(30 * SECOND);

    buckets.second.packs().forEach(buckets.second::lose);

    await(60, () -> chunks().stream().allMatch(buckets::hasTwoCopies));
  }

  @Test
  void aBucketIsFilledWhileALargeFileMoves() {
    photograph(PHOTO_BYTES);
    awaitCold();
    List<ByteString> cold = chunks();
    Buckets slow = restartWith(1000, 200_000);
    quay.attach(quay.anna, space, 30_000_000);
    assertThat(quay.syncPatiently(quay.anna).upToDate()).isTrue();
    await(60, () -> slow.first.packs().size() > 2);

    slow.destroy(slow.second, true);

    await(40, () -> cold.stream().allMatch(slow::hasTwoCopies));
  }

  @Test
  void aSlowScrubDoesNotHoldUpMoves() {
    photograph(PHOTO_BYTES, PHOTO_BYTES, PHOTO_BYTES, PHOTO_BYTES);
    awaitCold();
    List<ByteString> old = chunks();
    Buckets slow = restartWith(1000, 16 << 20, 10_000);
    slow.destroy(slow.second, true);
    await(30, () -> !slow.second.packs().isEmpty());

    photograph(PHOTO_BYTES, PHOTO_BYTES);

    List<ByteString> fresh = chunks().stream().filter(chunk -> !old.contains(chunk)).toList();
    await(10, () -> fresh.stream().allMatch(slow::hasTwoCopies));
    assertThat(old).anyMatch(chunk -> !slow.hasTwoCopies(chunk));
  }

  @Test
  void aScrubThatIsUnderWayPutsNoErasedPackBack() {
    photograph(PHOTO_BYTES, PHOTO_BYTES, PHOTO_BYTES);
    quay.upToDate(quay.admin);
    awaitCold();
    Buckets slow = restartWith(1000, 16 << 20, 100_000);
    slow.destroy(slow.second, true);
    await(30, () -> !slow.second.packs().isEmpty());

    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);

    quay.scheduler.sleep(60 * SECOND);
    assertThat(slow.first.packs()).isEmpty();
    assertThat(slow.second.packs()).isEmpty();
  }

  @Test
  void aMendThatFailsIsTriedAgain() {
    photograph(PHOTO_BYTES);
    awaitCold();
    ObjectStore fresh = new ObjectStore(quay.scheduler, "third", 80 * MILLI);
    fresh.refuses = request -> request.startsWith("PUT packs/");
    Buckets replaced = new Buckets(world, buckets.first, fresh, buckets.policy);
    world.use(replaced);
    world.servers.forEach(Server::restartNow);
    quay.scheduler.sleep(100 * SECOND);

    fresh.refuses = request -> false;

    await(10, () -> chunks().stream().allMatch(replaced::hasTwoCopies));
  }

  private Buckets restartWith(long afterMillis, int moveBytesPerSecond) {
    return restartWith(afterMillis, moveBytesPerSecond, 16 << 20);
  }

  private Buckets restartWith(long afterMillis, int moveBytesPerSecond, int scrubBytesPerSecond) {
    ColdPolicy policy =
        new ColdPolicy(
            afterMillis,
            moveBytesPerSecond,
            scrubBytesPerSecond,
            buckets.policy.scrubPeriodMillis(),
            buckets.policy.clock());
    Buckets same = new Buckets(world, buckets.first, buckets.second, policy);
    world.use(same);
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    return same;
  }

  @Test
  void whatBothBucketsLoseComesBackFromATabletThatHasIt() {
    photograph(PHOTO_BYTES);
    awaitCold();
    buckets.destroy(buckets.first, true);
    buckets.second.packs().forEach(buckets.second::rot);
    world.durability.rotted(chunks().get(0));

    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    assertThat(quay.upToDate(quay.anna).bytesSent()).isGreaterThan(PHOTO_BYTES);

    assertReads(quay.ben);
  }

  @Test
  void nothingMovesToOneBucketUnderTwoNames() {
    world.use(new Buckets(world, buckets.first, buckets.first, buckets.policy));
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    photograph(PHOTO_BYTES);

    quay.scheduler.sleep(3 * AFTER_SECONDS * SECOND);

    assertThat(buckets.first.packs()).isEmpty();
    assertThat(world.counts).containsKey(alert("FAULTS"));
  }

  @Test
  void destroyedPartsLeaveBothBucketsAndOneThatIsSparedComesBack() {
    photograph(PHOTO_BYTES);
    List<ByteString> doomed = chunks();
    Hash header = headers().get(0).id();
    photograph(PHOTO_BYTES);
    awaitCold();
    ByteString spared = doomed.remove(0);
    buckets.second.fail(Fault.DOWN, quay.scheduler.now() + 30 * SECOND);

    for (Server server : world.servers) {
      server.kill(quay.scheduler.now() + SECOND);
      Engine engine = server.disk().open(new Program(quay.scheduler, "bench", 1));
      Store store = new Store(engine, 0, new StoreMemory(0, 1 << 20));
      new ColdParts(store, space).condemn(header);
      new PartUses(store, space)
          .destroy(doomed.stream().map(body -> Part.decode(body.toByteArray()).id()).toList());
      engine.sync();
    }

    await(60, () -> buckets.first.packs().size() + buckets.second.packs().size() == 2);
    assertThat(doomed).noneMatch(buckets.first::holdsIntact).noneMatch(buckets.second::holdsIntact);
    assertThat(world.servers).anyMatch(server -> server.disk().holdsIntact(spared));
  }

  @Test
  void anErasureThatOnlyOneReplicaHasDeletesNoPack() {
    photograph(PHOTO_BYTES);
    awaitCold();
    quay.upToDate(quay.admin);
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.loses = allButOneCopy(quay.admin);
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();
    quay.scheduler.sleep(30 * SECOND);

    assertThat(world.servers)
        .filteredOn(server -> server.disk().bodies().containsAll(chunks()))
        .as("those that count the chunks as erased")
        .hasSize(1);
    assertThat(chunks()).allMatch(buckets::hasTwoCopies);
    world.checkAckedItemsSurvive();

    quay.loses = (from, frame) -> false;
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  @Test
  void aRefusedDeletionIsTriedAgainWithoutADownload() {
    photograph(PHOTO_BYTES);
    awaitCold();
    quay.upToDate(quay.admin);
    buckets.second.refuses = request -> request.startsWith("DELETE");
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(20 * SECOND);
    long before = bucketReads();

    quay.scheduler.sleep(100 * SECOND);

    assertThat(bucketReads() - before).isLessThan(PHOTO_BYTES);
    assertThat(buckets.second.packs()).hasSize(1);
    buckets.second.refuses = request -> false;
    await(15, () -> buckets.second.packs().isEmpty());
  }

  @Test
  void twoReplicasAreEnoughToDeleteAnErasedPack() {
    photograph(PHOTO_BYTES);
    awaitCold();
    quay.upToDate(quay.admin);
    world.servers.get(2).kill(quay.scheduler.now() + 300 * SECOND);

    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);

    await(5, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  @Test
  @Tag(LOSES_ACKED_ITEMS)
  void anErasureFindsThePacksOfAPhotoThatARestoreTookFromEveryReplica() {
    Runnable beforeTheUpload = quay.backUp();
    photograph(PHOTO_BYTES, 5_000_000);
    awaitCold();
    quay.upToDate(quay.admin);
    Erasures.erase(quay.admin.run(), space, List.of("hull"));

    quay.comeBackFrom(beforeTheUpload);
    quay.sync(quay.admin);
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  /** Only Anna has the later photos, and she never syncs again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  @Tag(LOSES_ACKED_ITEMS)
  void aFollowUpListsThePhotosThatARestoreTookBeforeTheErasingDeviceHeardOfThem(long seed) {
    Random dice = new Random(seed);
    photograph(10);
    quay.upToDate(quay.admin);
    Runnable beforeTheUpload = quay.backUp();
    int[] sizes =
        dice.ints(1 + dice.nextInt(3), 1, dice.nextInt(3) == 0 ? 6_000_000 : PHOTO_BYTES).toArray();
    photograph(sizes);
    awaitCold();
    if (dice.nextBoolean()) {
      buckets.first.copiesOfHeaders().forEach(buckets.first::lose);
    }
    quay.comeBackFrom(beforeTheUpload);

    assertThat(Erasures.erase(quay.admin.run(), space, List.of("hull"))).isTrue();
    quay.sync(quay.admin);
    List<Fault> faults = List.of(Fault.values());
    long trouble = dice.nextInt(20) * SECOND;
    buckets.first.fail(faults.get(dice.nextInt(faults.size())), quay.scheduler.now() + trouble);
    quay.scheduler.sleep(dice.nextInt(3000) * MILLI);
    world.servers.get(dice.nextInt(3)).restartNow();
    quay.scheduler.sleep(90 * SECOND);
    assertThat(buckets.first.packs())
        .as("no erasure lists them yet")
        .hasSizeGreaterThanOrEqualTo(sizes.length);

    quay.syncPatiently(quay.admin);
    assertThat(Quay.core(quay.admin).status().notices())
        .anyMatch(one -> one.contains("erasure plan"));
    assertThat(Erasures.erase(quay.admin.run(), space, List.of())).as("a follow-up").isTrue();
    quay.sync(quay.admin);
    for (ObjectStore bucket : List.of(buckets.first, buckets.second)) {
      await(30, () -> bucket.packs().isEmpty() && bucket.copiesOfHeaders().isEmpty());
    }
    Sought hull = new Sought(world.ledger, space, Set.of(headers().get(0).document()), List.of());
    assertThat(world.servers).allSatisfy(server -> assertThat(hull.on(server.disk())).isEmpty());
  }

  @Test
  void whatWasMovedWithNoCopyOfItsHeaderGetsOneFromTheScrub() {
    photograph(PHOTO_BYTES);
    awaitCold();
    List<String> copies = buckets.first.copiesOfHeaders();
    assertThat(copies).hasSize(1);
    copies.forEach(buckets.first::lose);

    scrubEvery(20_000);

    await(90, () -> buckets.first.copiesOfHeaders().equals(copies));
    assertThat(world.counts).doesNotContainKeys(alert("BAD_COPIES"));
  }

  @Test
  void anErasureFindsThePacksThatOnlyALostNodeKnewOf() {
    quay.loses = allButOneCopy(quay.admin);
    report(quay.admin).attach("photo", quay.scheduler.bytes(100_000));
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();
    List<Server> holders =
        world.servers.stream().filter(one -> one.disk().bodies().containsAll(chunks())).toList();
    assertThat(holders).hasSize(1);
    await(2 * AFTER_SECONDS, () -> chunks().stream().allMatch(buckets::hasTwoCopies));

    holders.get(0).replaceDisk(world.newDisk(), quay.scheduler.now() + 300 * SECOND);
    quay.loses = (from, frame) -> false;
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  private void shareAColdPhotoWithACopy() {
    photograph(PHOTO_BYTES);
    nameThePhotoInACopy();
    awaitCold();
    quay.upToDate(quay.admin);
  }

  private void nameThePhotoInACopy() {
    Core core = Quay.core(quay.anna);
    Reader.open(quay.anna.run(), new Edits.Place(space, "copy")).edit(edit -> edit.set("/a", 1));
    AttachmentHeader first = headers().get(0);
    core.run(
        () ->
            core.outbox()
                .publish(
                    AttachmentHeader.sign(
                        core.keyring().writeContext(space),
                        core.signer(),
                        core.documents().topicOf(core, space, "copy"),
                        false,
                        first.contentBytes(),
                        first.parts()),
                    new Batch()));
    quay.upToDate(quay.anna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatMissedACopyDeletesNoPackThatItShares(boolean hasBuckets) {
    Server late = world.servers.get(2);
    photograph(PHOTO_BYTES);
    awaitCold();
    late.usesBuckets = hasBuckets;
    rebuild(late);
    late.kill(Long.MAX_VALUE / 2);
    nameThePhotoInACopy();
    quay.upToDate(quay.admin);

    ByteString copy = ByteString.copyFrom(headers().get(1).encoded());
    quay.loses = (from, frame) -> carries(frame, copy);
    late.restartNow();
    quay.awaitVoting();
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.sync(quay.admin);
    quay.scheduler.sleep(20 * SECOND);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(30 * SECOND);

    assertThat(chunks()).allMatch(buckets::hasTwoCopies);
    Erasures.erase(quay.admin.run(), space, List.of("copy"));
    quay.upToDate(quay.admin);
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  private static boolean carries(Frame frame, ByteString item) {
    return frame.toByteString().toString(ISO_8859_1).contains(item.toString(ISO_8859_1));
  }

  @Test
  void aReplicaThatStillHasASharedPhotoOnItsDiskKeepsThePackForItsPeers() {
    shareAColdPhotoWithACopy();
    Server hot = world.servers.get(2);
    hot.usesBuckets = false;
    rebuild(hot);
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(5 * SECOND);

    hot.kill(quay.scheduler.now() + SECOND);
    hot.usesBuckets = true;
    Engine engine = hot.disk().open(new Program(quay.scheduler, "bench", 1));
    new ColdParts(new Store(engine, 0), space).condemn(headers().get(0).id()); // As a round does.
    engine.sync();
    quay.scheduler.sleep(15 * SECOND);

    assertThat(hot.disk().bodies()).containsAll(chunks());
    assertThat(chunks()).allMatch(buckets::hasTwoCopies);
  }

  @Test
  void replicasWithoutBucketsKeepASharedPackUntilItsLastDocumentIsErased() {
    shareAColdPhotoWithACopy();
    List<Server> borrowers = world.servers.subList(0, 2);
    borrowers.forEach(server -> server.usesBuckets = false);
    borrowers.forEach(this::rebuild);
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    rebuild(borrowers.get(0)); // It then looks under every erased header.
    quay.scheduler.sleep(30 * SECOND);
    assertThat(chunks()).allMatch(buckets::hasTwoCopies);

    // The lender never learns that the erasure is saved, and so deletes nothing unasked.
    Program lender = world.servers.get(2).program();
    quay.loses =
        (from, frame) -> from.program().equals(lender) && frame.hasReplica() && frame.hasGet();
    Erasures.erase(quay.admin.run(), space, List.of("copy"));
    quay.upToDate(quay.admin);
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  @Test
  void aPackThatAnotherDocumentNeedsStaysUntilThatIsErasedToo() {
    shareAColdPhotoWithACopy();

    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    List<String> packs = buckets.first.packs();
    world.servers.forEach(this::rebuild);
    quay.scheduler.sleep(30 * SECOND);
    assertThat(packs).isEqualTo(buckets.first.packs()).isEqualTo(buckets.second.packs());
    assertThat(chunks()).allMatch(buckets::hasTwoCopies);

    Erasures.erase(quay.admin.run(), space, List.of("copy"));
    quay.upToDate(quay.admin);
    await(30, () -> buckets.first.packs().isEmpty() && buckets.second.packs().isEmpty());
  }

  /** Loses what a tablet uploads over any link but its first, and all that replicas copy. */
  private static BiPredicate<Socket, Frame> allButOneCopy(Tablet tablet) {
    List<Socket> uploads = new ArrayList<>();
    return (from, frame) -> {
      boolean puts = frame.getPut().getItemsCount() + frame.getPut().getPartsCount() > 0;
      if (puts && Quay.sends(tablet, from)) {
        uploads.add(from);
        return !from.equals(uploads.get(0));
      }
      return puts
          || frame.getObjects().getBodiesList().stream()
              .anyMatch(body -> !body.getEncoded().isEmpty());
    };
  }

  private List<AttachmentHeader> headers() {
    List<AttachmentHeader> headers = new ArrayList<>();
    for (Ledger.Entry entry : world.ledger.entries()) {
      if (entry.item() instanceof AttachmentHeader header && !header.isPreview()) {
        headers.add(header);
      }
    }
    return headers;
  }

  private void photograph(int... sizes) {
    for (int bytes : sizes) {
      byte[] photo = quay.scheduler.bytes(bytes);
      report(quay.anna)
          .attach("" + photos.size(), new ByteArrayInputStream(photo), quay.scheduler.bytes(1000));
      photos.add(photo);
    }
    quay.upToDate(quay.anna);
  }

  private void saveAnEdit() {
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
  }

  private Document report(Tablet tablet) {
    return Reader.open(tablet.run(), new Edits.Place(space, "hull"));
  }

  private void assertReads(Tablet tablet) {
    quay.upToDate(tablet);
    for (int i = 0; i < photos.size(); i++) {
      ByteArrayOutputStream read = new ByteArrayOutputStream();
      report(tablet).attachment("" + i, read);
      assertThat(Arrays.equals(read.toByteArray(), photos.get(i))).isTrue();
    }
  }

  /** The parts that hold the photos' ciphertext. */
  private List<ByteString> chunks() {
    List<ByteString> chunks = new ArrayList<>();
    for (Ledger.Entry entry : world.ledger.entries()) {
      if (entry.item() instanceof AttachmentHeader header && !header.isPreview()) {
        chunks.addAll(entry.parts());
      }
    }
    chunks.removeIf(body -> !Part.decode(body.toByteArray()).children().isEmpty());
    return chunks;
  }

  private void awaitCold() {
    List<ByteString> chunks = chunks();
    await(
        2 * AFTER_SECONDS,
        () ->
            world.servers.stream()
                .noneMatch(server -> chunks.stream().anyMatch(server.disk().bodies()::contains)));
    assertThat(chunks).isNotEmpty().allMatch(buckets::hasTwoCopies);
  }

  private void rebuild(Server server) {
    server.replaceDisk(world.newDisk(), quay.scheduler.now());
    await(30, () -> !server.isRecovering() && server.isCaughtUp());
  }

  private static long bytesOn(Server server) {
    return server.disk().bodies().stream().mapToLong(ByteString::size).sum();
  }

  private void scrubEvery(long millis) {
    ColdPolicy often =
        new ColdPolicy(
            AFTER_SECONDS * 1000, 16 << 20, 16 << 20, millis, () -> quay.scheduler.now() / MILLI);
    world.use(new Buckets(world, buckets.first, buckets.second, often));
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
  }

  private long bucketReads() {
    return buckets.first.bytesRead() + buckets.second.bytesRead();
  }

  private static String alert(String measure) {
    return "cold tier: COLD_" + measure;
  }

  private long millisOf(Runnable action) {
    long start = quay.scheduler.now();
    action.run();
    return (quay.scheduler.now() - start) / MILLI;
  }

  private void await(int seconds, BooleanSupplier condition) {
    for (int tenths = 0; !condition.getAsBoolean(); tenths++) {
      assertThat(tenths).as("tenths of a second waited").isLessThan(10 * seconds);
      quay.scheduler.sleep(SECOND / 10);
    }
  }

  @Test
  void aPackThatLandsAfterItsErasureGoesInTheNextRound() {
    scrubEvery(200_000);
    photograph(PHOTO_BYTES);
    awaitCold();
    String key = buckets.first.packs().get(0);
    CompletableFuture<Optional<byte[]>> pack = buckets.first.get(key, Integer.MAX_VALUE);
    quay.upToDate(quay.admin);
    Erasures.erase(quay.admin.run(), space, List.of("hull"));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(60 * SECOND);
    assertThat(buckets.first.packs()).isEmpty();

    CompletableFuture<?> late = buckets.first.put(key, pack.getNow(Optional.empty()).orElseThrow());
    await(5, late::isDone);
    assertThat(buckets.first.packs()).hasSize(1);
    await(260, () -> buckets.first.packs().isEmpty());
  }
}
