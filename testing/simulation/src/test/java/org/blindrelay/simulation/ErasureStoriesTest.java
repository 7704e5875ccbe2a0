package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.Document;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Tombstone;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Anna writes a memo and a report in the same bundles, and the memo is erased. */
class ErasureStoriesTest {
  private static final String MEMO = "memo";
  private static final String REPORT = "report";
  private static final String SECRET = "the cook has tuberculosis";

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 4, Quay.ROUND_TRIP);
  private final Tablet admin = quay.admin;
  private final Tablet anna = quay.anna;
  private final Tablet ben = quay.ben;
  private final Tablet newcomer = quay.world.tablets.get(3);
  private final Hash space = quay.found(anna, ben);

  @BeforeEach
  void write() {
    quay.world.scrubs = false;
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now()));
    giveAnnaLargeBundles();
    quay.awaitVoting();
    quay.upToDate(admin);
    quay.upToDate(anna);
    quay.upToDate(ben);
    document(anna, MEMO).put("{\"note\": \"" + SECRET + "\"}");
    document(anna, REPORT).put("{\"hull\": \"sound\"}");
    document(anna, MEMO).attach("scan", quay.scheduler.bytes(1_200_000));
    document(anna, REPORT).attach("photo", quay.scheduler.bytes(100_000));
  }

  /** Each start draws a limit. */
  private void giveAnnaLargeBundles() {
    while (anna.run().bundleLimit < 4) {
      anna.crash(quay.scheduler.now());
      quay.scheduler.sleep(SECOND);
    }
  }

  private Document document(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }

  private void erase(String... names) {
    assertThat(Erasures.erase(admin.run(), space, List.of(names))).isTrue();
  }

  private void saveAndErase() {
    quay.upToDate(anna);
    quay.upToDate(admin);
    erase(MEMO);
    quay.upToDate(admin);
  }

  private Item eraseUnsentMemo() {
    quay.meet(anna, admin);
    erase(MEMO);
    List<Item> items = Quay.inOrder(admin, space);
    return items.get(items.size() - 1);
  }

  private ErasurePlan plan(Tablet tablet, String... names) {
    return core(tablet).with(parts -> parts.erasures(space).plan(List.of(names)));
  }

  private Topic topic(String name) {
    return core(admin).documents().topicOf(core(admin), space, name);
  }

  private Set<String> tracesOn(Disk disk) {
    List<ByteString> texts = List.of(ByteString.copyFromUtf8(SECRET));
    Set<String> traces = new Sought(quay.world.ledger, space, Set.of(topic(MEMO)), texts).on(disk);
    // Only the memo's scan has a full chunk twice over.
    List<ByteString> chunks = new ArrayList<>();
    disk.forEachValue(value -> chunks.addAll(value.size() > 65_000 ? List.of(value) : List.of()));
    if (chunks.size() > 1) {
      traces.add(chunks.size() + " full chunks");
    }
    return traces;
  }

  private void assertGoneFromServers() {
    quay.scheduler.sleep(10 * SECOND);
    quay.world.servers.forEach(server -> assertThat(tracesOn(server.disk())).isEmpty());
  }

  private void assertHasOnlyTheReport(Tablet tablet) {
    assertThat(tracesOn(tablet.image().disk())).isEmpty();
    assertThat(document(tablet, MEMO).isErased()).isTrue();
    assertThat(document(tablet, MEMO).exists()).isFalse();
    assertThat(document(tablet, REPORT).json()).isEqualTo("{\"hull\":\"sound\"}");
    assertThat(document(tablet, REPORT).attachment("photo", OutputStream.nullOutputStream()))
        .isEqualTo(100_000);
  }

  private void letInTheNewcomer() {
    quay.grant(space, newcomer);
    quay.upToDate(admin);
    quay.upToDate(newcomer);
  }

  private List<Frame> fileOf(Tablet tablet, List<Hash> wholeSpaces) {
    List<Frame> frames = new ArrayList<>();
    new FileOutput(core(tablet), frames::add).write(wholeSpaces);
    return frames;
  }

  private void read(Tablet tablet, List<Frame> file) {
    assertThat(new FileIntake(core(tablet), "stick", () -> Quay.file(file)).read().problems())
        .isEmpty();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoSpacesWhoseSweepsMustWaitForAnUnreadableItemDoNotHangADevice() {
    Hash second = quay.found(anna);
    quay.upToDate(admin);
    quay.upToDate(anna);
    for (String name : List.of(MEMO, REPORT)) {
      Reader.open(anna.run(), new Edits.Place(second, name))
          .attach("scan", quay.scheduler.bytes(50_000));
    }
    quay.upToDate(anna);
    quay.upToDate(admin);
    for (Hash each : List.of(space, second)) {
      assertThat(Erasures.erase(admin.run(), each, List.of(MEMO))).isTrue();
      quay.upToDate(admin);
      Quay.inOrder(admin, each).stream()
          .filter(AttachmentHeader.class::isInstance)
          .map(left -> ByteString.copyFrom(left.encoded()))
          .forEach(left -> anna.image().disk().rot(left, Disk.Rot.FAILS_CHECKSUM));
    }
    assertThat(anna.image().disk().hasRot()).isTrue();

    quay.upToDate(anna);
    quay.upToDate(anna);
    assertHasOnlyTheReport(anna);
  }

  @Test
  void aMemberWhoIsAddedLaterGetsAllElseAndCanExportIt() {
    quay.upToDate(anna);
    assertThat(tracesOn(quay.world.servers.get(0).disk())).hasSize(3);
    saveAndErase();
    letInTheNewcomer();
    quay.upToDate(anna);

    assertGoneFromServers();
    List.of(admin, anna, newcomer).forEach(this::assertHasOnlyTheReport);
    assertThatThrownBy(() -> document(anna, MEMO).put("{}")).hasMessageContaining("erased");
    assertThatThrownBy(() -> document(anna, MEMO).history()).hasMessageContaining("erased");
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    document(newcomer, REPORT).exportHistory(export);
    assertThat(
            new ExportReader(new ByteArrayInputStream(export.toByteArray()), null)
                .read()
                .value()
                .toString())
        .contains("sound");
  }

  @Test
  void aRequestDestroysNothingAndOnlyTheRecoveryKeyCanSignAnErasure() {
    quay.upToDate(anna);
    quay.upToDate(admin);
    core(admin).run(() -> core(admin).workspace().erasures(space).request(List.of(MEMO)));
    quay.upToDate(admin);
    quay.upToDate(ben);

    assertThat(document(ben, MEMO).json()).contains(SECRET);
    assertThat(plan(ben).documents())
        .singleElement()
        .returns(MEMO, ErasurePlan.Entry::name)
        .returns(List.of("admin"), ErasurePlan.Entry::requestedBy);
    assertThatThrownBy(
            () -> core(ben).run(() -> core(ben).workspace().erasures(space).withdraw(List.of())))
        .hasMessageContaining("admin");
    Action erase = new Action.Erase(new TreeSet<>(Set.of(topic(MEMO))), List.of(), List.of());
    Item forged =
        AccessRecord.sign(space, core(admin).signer(), space, List.of(), erase, Wraps.of(Map.of()));
    assertThatThrownBy(() -> admit(ben, forged)).hasMessageContaining("only the recovery key");
    core(admin).run(() -> core(admin).workspace().erasures(space).withdraw(List.of()));
    assertThat(plan(admin).documents()).isEmpty();
  }

  @Test
  void anErasureThatIsKeptInRowsDoesTheSameAndOutlastsFreeing() {
    quay.upToDate(anna);
    quay.upToDate(admin);
    quay.upToDate(ben);
    Item erasure = eraseUnsentMemo();
    VerifiedStore store = core(ben).verifiedStore();
    core(ben).run(() -> store.addOwn(erasure, store.eraser().withRows(erasure, new Batch())));
    quay.upToDate(admin);
    quay.upToDate(ben);
    assertHasOnlyTheReport(ben);

    core(ben).run(() -> core(ben).workspace().eviction(space).run());
    core(ben).run(() -> core(ben).keyring().setFollowed(space, true));
    quay.upToDate(ben);

    assertThat(store.access(space).erasures().hasRows(erasure.id())).isTrue();
    assertHasOnlyTheReport(ben);
  }

  private static void admit(Tablet tablet, Item item) {
    VerifiedStore store = core(tablet).verifiedStore();
    core(tablet)
        .run(() -> store.admit(store.verifier().verify(item.space(), item.encoded()), new Batch()));
  }

  @Test
  void noHostCanPassOffAWithheldChangeAsErased() {
    saveAndErase();
    List<Item> items = Quay.inOrder(admin, space);
    Item erasure =
        items.stream()
            .filter(item -> core(admin).verifiedStore().eraser().erasureIn(item) != null)
            .findAny()
            .orElseThrow();
    Bundle redacted =
        (Bundle) items.stream().filter(Bundle.class::isInstance).findAny().orElseThrow();
    Item photo = items.stream().filter(AttachmentHeader.class::isInstance).findAny().orElseThrow();
    Bundle withheld = redacted.without(List.of(), Set.of(topic(REPORT)), List.of());
    // The id of an erased change does not show its document, so the host names the erased one.
    Bundle whole = (Bundle) quay.world.ledger.get(redacted.id()).item();
    byte[] onlyMemo =
        whole.without(redacted.erasures(), Set.of(topic(REPORT)), List.of()).encoded();
    String hex = FixedBytes.hex(onlyMemo).replace(topic(REPORT).toString(), topic(MEMO).toString());
    Item relabelled = Item.parseStored(space, FixedBytes.unhex(hex));
    assertThat(relabelled.id()).isEqualTo(whole.id());

    assertThatThrownBy(() -> admit(ben, redacted)).hasMessageContaining("no erasure lists");
    admit(ben, erasure);
    for (Item lie : List.of(withheld, relabelled, new Tombstone(space, photo.id(), erasure.id()))) {
      assertThatThrownBy(() -> admit(ben, lie)).hasMessageContaining("no erasure lists");
    }
    admit(ben, redacted);
    assertThat(document(ben, REPORT).json()).contains("sound");
  }

  /** Anna's copy has unsealed changes, to which she had added more before they were saved. */
  private void eraseAndRestoreAnna() {
    Tablet.Image copy = anna.image().copy();
    document(anna, MEMO).edit(edit -> edit.set("/more", SECRET));
    saveAndErase();
    anna.restore(copy, quay.scheduler.now());
    quay.scheduler.sleep(SECOND);
    giveAnnaLargeBundles();
    document(anna, "log").put("{\"wind\": 4}");
  }

  private void assertNothingAwaitsAFollowUp(Tablet tablet) {
    assertThat(document(tablet, MEMO).held()).isEmpty();
    assertThat(core(tablet).status().notices()).noneMatch(notice -> notice.contains("erased"));
    assertThat(core(tablet).<Boolean>with(parts -> parts.erasures(space).isAnyPending())).isFalse();
  }

  @Test
  void changesThatARestoredTabletSealsAgainGoWithNoFollowUp() {
    eraseAndRestoreAnna();
    quay.upToDate(anna);
    assertGoneFromServers();
    letInTheNewcomer();

    for (Tablet tablet : List.of(anna, admin, newcomer)) {
      assertHasOnlyTheReport(tablet);
      assertThat(document(tablet, "log").json()).contains("wind");
      assertNothingAwaitsAFollowUp(tablet);
    }
  }

  @Test
  void theyGoAtSeaTooThoughTheListedBundleComesLast() {
    eraseAndRestoreAnna();
    quay.meet(anna, ben);
    quay.sync(ben, SyncOptions.defaults().withAccessOnly(true));
    quay.meet(admin, ben);

    assertHasOnlyTheReport(ben);
    assertNothingAwaitsAFollowUp(ben);
    quay.meet(ben, anna);
    assertHasOnlyTheReport(anna);
  }

  @Test
  void theyGoThoughNobodyHasSyncedSinceTheErasure() {
    Tablet.Image copy = anna.image().copy();
    document(anna, MEMO).edit(edit -> edit.set("/more", SECRET));
    eraseUnsentMemo();
    anna.restore(copy, quay.scheduler.now());
    quay.scheduler.sleep(SECOND);
    read(admin, fileOf(anna, List.of()));
    read(ben, fileOf(admin, List.of(space)));

    for (Tablet tablet : List.of(admin, ben)) {
      assertHasOnlyTheReport(tablet);
      assertNothingAwaitsAFollowUp(tablet);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredTabletThatReadsOfTheErasureBeforeItSealsStillSyncs(boolean hasTheItems) {
    eraseAndRestoreAnna();
    if (hasTheItems) {
      read(anna, fileOf(admin, List.of(space)));
    } else {
      Quay.inOrder(admin, space).stream()
          .filter(item -> core(admin).verifiedStore().eraser().erasureIn(item) != null)
          .forEach(item -> admit(anna, item));
      core(anna).with(parts -> parts.carryOutErasures());
    }
    quay.upToDate(anna);

    assertGoneFromServers();
    assertHasOnlyTheReport(anna);
    assertNothingAwaitsAFollowUp(anna);
  }

  @Test
  void anEditAfterTheRestoreStaysBesideThemUntilAFollowUp() {
    eraseAndRestoreAnna();
    document(anna, MEMO).edit(edit -> edit.set("/unseen", 1));
    quay.upToDate(anna);
    letInTheNewcomer();

    assertThat(document(newcomer, MEMO).held()).singleElement().returns(1, HeldEdits::changes);
    assertThat(plan(admin).documents()).singleElement().returns(1L, ErasurePlan.Entry::changes);
    erase();
    List.of(admin, newcomer, ben).forEach(quay::upToDate);
    assertGoneFromServers();
    List.of(admin, newcomer, ben).forEach(this::assertHasOnlyTheReport);
  }

  @Test
  void noCitationLetsAHostPassOffALiveChangeAsErased() {
    eraseAndRestoreAnna();
    document(anna, MEMO).edit(edit -> edit.set("/unseen", 1));
    List.of(anna, admin).forEach(quay::upToDate);
    Bundle citing =
        Quay.inOrder(admin, space).stream()
            .filter(item -> item instanceof Bundle bundle && !bundle.citations().isEmpty())
            .map(Bundle.class::cast)
            .findAny()
            .orElseThrow();
    Hash erasure = citing.erasures().get(0);
    Bundle whole = (Bundle) quay.world.ledger.get(citing.id()).item();
    Bundle listed = (Bundle) quay.world.ledger.get(citing.citations().get(0).bundle()).item();
    String relabelled =
        FixedBytes.hex(citing.encoded())
            .replaceFirst("(.*)" + topic(MEMO) + "(?=.*" + topic(MEMO) + ")", "$1" + topic("log"));
    List<Item> lies =
        List.of(
            citing.without(List.of(), Set.of(topic(MEMO)), List.of()),
            citing.without(List.of(), Set.of(topic("log")), List.of()),
            whole.without(erasure, whole.cite(Set.of(topic(MEMO)))),
            whole.without(erasure, listed.cite(Set.of(topic(MEMO), topic(REPORT)))),
            whole.without(space, citing.citations().get(0)),
            Item.parseStored(space, FixedBytes.unhex(relabelled)));

    quay.sync(ben, SyncOptions.defaults().withAccessOnly(true));
    for (Item lie : lies) {
      assertThat(lie.id()).isEqualTo(whole.id());
      assertThatThrownBy(() -> admit(ben, lie)).hasMessageContaining("no erasure lists");
    }
    admit(ben, citing);
  }

  @Test
  void anErasedHeaderCannotTakeAnotherDocumentsPartsWithIt() {
    core(anna).seal();
    AttachmentHeader photo =
        Quay.inOrder(anna, space).stream()
            .filter(
                item ->
                    item instanceof AttachmentHeader header
                        && header.document().equals(topic(REPORT)))
            .map(AttachmentHeader.class::cast)
            .findAny()
            .orElseThrow();
    Core thief = core(anna);
    thief.run(
        () ->
            thief
                .outbox()
                .publish(
                    AttachmentHeader.sign(
                        thief.keyring().writeContext(space),
                        thief.signer(),
                        topic(MEMO),
                        false,
                        1,
                        photo.parts()),
                    new Batch()));
    saveAndErase();
    quay.scheduler.sleep(10 * SECOND);
    letInTheNewcomer();

    for (Tablet tablet : List.of(admin, newcomer)) {
      assertThat(document(tablet, REPORT).attachment("photo", OutputStream.nullOutputStream()))
          .isEqualTo(100_000);
    }
  }

  @Test
  void editsFromSeaAreAckedAndHeldUntilAFollowUp() {
    quay.upToDate(anna);
    quay.upToDate(ben);
    document(ben, MEMO).edit(edit -> edit.set("/again", SECRET));
    saveAndErase();

    assertThat(quay.upToDate(ben).changesSent()).isEqualTo(1);
    assertThat(document(ben, MEMO).held()).singleElement().returns(1, HeldEdits::changes);
    assertThat(document(ben, MEMO).warnings())
        .singleElement()
        .asString()
        .contains("erased", "held");
    quay.upToDate(admin);
    assertThat(document(admin, MEMO).exists()).isFalse();
    assertThat(core(admin).status().notices()).anyMatch(notice -> notice.contains("erasure plan"));
    assertThat(plan(admin).documents()).singleElement().returns(true, ErasurePlan.Entry::followUp);

    erase();
    quay.upToDate(admin);
    quay.upToDate(ben);
    assertGoneFromServers();
    assertHasOnlyTheReport(ben);
    assertThat(core(ben).status().notices()).noneMatch(notice -> notice.contains("erased"));
  }

  @Test
  void itDoesNotReturnFromAFileOrAShipmate() {
    quay.upToDate(anna);
    List<Frame> stick = fileOf(anna, List.of(space));
    saveAndErase();
    letInTheNewcomer();

    read(newcomer, stick);
    assertHasOnlyTheReport(newcomer);
    // Ben has the erasure, and none of what it lists.
    quay.sync(ben, SyncOptions.defaults().withAccessOnly(true));
    read(ben, stick);
    assertHasOnlyTheReport(ben);
    quay.meet(anna, ben);
    List.of(anna, ben).forEach(this::assertHasOnlyTheReport);
  }

  @Test
  void itDoesNotReturnFromATabletThatUploadsItAfterTheErasure() {
    Item erasure = eraseUnsentMemo();
    core(ben).run(() -> core(ben).outbox().publish(erasure, new Batch()));
    quay.upToDate(ben);

    quay.upToDate(anna);

    assertGoneFromServers();
    assertHasOnlyTheReport(anna);
  }

  @Test
  void chunksThatComeAfterTheErasureWithoutTheirHeaderGoWithTheNextOne() {
    document(anna, "draft").put("{}");
    List.of(anna, admin, ben).forEach(quay::upToDate);
    document(anna, MEMO).attach("another", quay.scheduler.bytes(900_000));
    Item erasure = eraseUnsentMemo();
    core(ben).run(() -> core(ben).outbox().publish(erasure, new Batch()));
    quay.upToDate(ben);
    assertGoneFromServers();
    quay.loses = (from, frame) -> Quay.sends(anna, from) && frame.getPut().getItemsCount() > 0;
    quay.sync(anna);
    assertThat(quay.world.servers).anyMatch(server -> !tracesOn(server.disk()).isEmpty());

    erase("draft");
    List<Item> items = Quay.inOrder(admin, space);
    core(ben).run(() -> core(ben).outbox().publish(items.get(items.size() - 1), new Batch()));
    quay.upToDate(ben);

    assertGoneFromServers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void chunksThatComeAgainWithNothingThatNamesThemGoByThemselves(boolean restarts) {
    quay.upToDate(anna);
    quay.scheduler.sleep(10 * SECOND);
    Disk disk = quay.world.servers.get(0).disk();
    List<ByteString> erased = new ArrayList<>();
    disk.forEachValue(erased::add);
    saveAndErase();
    assertGoneFromServers();
    disk.forEachValue(erased::remove);
    List<ByteString> chunks = erased.stream().filter(one -> one.size() > 65_000).limit(3).toList();
    bringWithoutAHeader(chunks);
    Sought bySeeds = new Sought(quay.world.ledger, space, Set.of(topic(MEMO)), List.of());
    assertThat(quay.world.servers).anyMatch(server -> !bySeeds.onNode(server.disk()).isEmpty());

    if (restarts) {
      quay.world.servers.forEach(Server::restartNow);
    } else {
      quay.scheduler.sleep((long) (600 * SECOND / (1 - World.MAX_DRIFT)));
    }

    assertGoneFromServers();
  }

  /** As from a courier who brings an old file, and dies part way. */
  private void bringWithoutAHeader(List<ByteString> parts) {
    quay.world.network.tap(
        (from, frame) ->
            List.of(
                Quay.sends(ben, from) && frame.getPut().getItemsCount() > 0
                    ? frame.toBuilder()
                        .setPut(frame.getPut().toBuilder().addAllParts(parts))
                        .build()
                    : frame));
    quay.edit(ben, space, 1);
    quay.upToDate(ben);
  }

  /** In the order of an upload. */
  private List<ByteString> partsOfTheScan() {
    VerifiedStore store = core(anna).verifiedStore();
    return Quay.inOrder(anna, space).stream()
        .filter(item -> item instanceof AttachmentHeader one && one.document().equals(topic(MEMO)))
        .flatMap(header -> store.reachableParts(header).stream())
        .map(part -> ByteString.copyFrom(store.store().space(space).part(part)))
        .toList();
  }

  private void assertGoneInTenMinutes(List<ByteString> chunks) {
    assertThat(quay.world.servers).anyMatch(one -> one.disk().holdsIntact(chunks.get(0)));
    quay.scheduler.sleep((long) (610 * SECOND / (1 - World.MAX_DRIFT)));
    List<ByteString> kept = new ArrayList<>();
    quay.world.servers.forEach(server -> server.disk().forEachValue(kept::add));
    assertThat(kept.stream().filter(chunks::contains).count()).isZero();
  }

  @Test
  void chunksThatNoReplicaEverHadGoThoughTheyComeLongAfterTheirIndex() {
    quay.meet(anna, admin);
    List<ByteString> parts = partsOfTheScan();
    erase(MEMO);
    quay.upToDate(admin);

    bringWithoutAHeader(parts.subList(0, 3));
    assertGoneInTenMinutes(parts.subList(1, 3));
    bringWithoutAHeader(parts.subList(3, 6));
    assertGoneInTenMinutes(parts.subList(3, 6));
  }

  @Test
  void chunksThatAnEarlierReleaseErasedGoIfTheyComeAgain() {
    quay.upToDate(anna);
    List<ByteString> chunks = partsOfTheScan().subList(1, 4);
    quay.scheduler.sleep(10 * SECOND);
    saveAndErase();
    assertGoneFromServers();
    for (Server server : quay.world.servers) {
      server.kill(quay.scheduler.now() + SECOND);
      Engine engine = server.disk().open(new Program(quay.scheduler, "bench", 1));
      byte[] rowsThatItLacked = {0, 0, 'G'};
      Batch batch = new Batch();
      batch.deleteAll(engine, Engine.Table.INDEX, rowsThatItLacked);
      assertThat(batch.writes()).isNotEmpty();
      engine.write(batch);
      engine.sync();
    }
    quay.awaitVoting();

    bringWithoutAHeader(chunks);
    assertGoneInTenMinutes(chunks);
  }

  @Test
  void itDoesNotReturnWithTheChunksThatFollowAListing() {
    quay.upToDate(anna);
    quay.upToDate(admin);
    quay.upToDate(ben);
    document(anna, MEMO).attach("another", quay.scheduler.bytes(1_100_000));
    quay.upToDate(anna);
    admit(ben, eraseUnsentMemo());
    quay.throttle(
        ben, new Line(quay.scheduler, 4000, MILLI), new Line(quay.scheduler, 4000, MILLI));
    for (int i = 0; i < 50; i++) {
      // As when other syncs end meanwhile.
      quay.scheduler.after(i * 100L * MILLI, core(ben)::afterDownload);
    }

    quay.upToDate(ben);

    assertHasOnlyTheReport(ben);
  }

  @Test
  void aFileBringsTheErasuresThatItsItemsName() {
    admit(anna, eraseUnsentMemo());
    core(anna).afterDownload();
    core(anna).run(() -> core(anna).outbox().saved().vouchForAll(space));

    read(ben, fileOf(anna, List.of()));

    assertHasOnlyTheReport(ben);
  }

  @Test
  void aRestoredClusterErasesItAgainAndARebuiltNodeNeverHasIt() {
    quay.upToDate(anna);
    quay.scheduler.sleep(10 * SECOND);
    Runnable backup = quay.backUp();
    saveAndErase();
    quay.upToDate(ben);
    quay.comeBackFrom(backup);
    assertThat(tracesOn(quay.world.servers.get(0).disk())).isNotEmpty();

    quay.upToDate(ben);
    assertGoneFromServers();
    quay.world.servers.get(0).replaceDisk(quay.world.newDisk(), quay.scheduler.now());
    quay.awaitVoting();
    assertGoneFromServers();
    letInTheNewcomer();
    assertHasOnlyTheReport(newcomer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneNodesFolderKeepsARestoreFromUndoingIt(boolean hasBackup) {
    quay.upToDate(anna);
    quay.scheduler.sleep(10 * SECOND);
    List<Server> replicas = quay.world.replicasOf(space);
    List<Disk> backups = replicas.stream().map(server -> server.disk().backUp()).toList();
    saveAndErase();
    assertGoneFromServers();

    replicas
        .get(0)
        .restore(hasBackup ? backups.get(0) : quay.world.newDisk(), quay.scheduler.now());
    List.of(1, 2)
        .forEach(slot -> replicas.get(slot).replaceDisk(backups.get(slot), quay.scheduler.now()));
    quay.awaitVoting();

    assertGoneFromServers();
  }

  @Test
  void anAttachmentThatAnOldBundleNamesGoesToo() {
    core(anna).seal();
    quay.attachInBundle(anna, space, 200_000);
    saveAndErase();
    assertThat(plan(admin, anna.name).documents())
        .singleElement()
        .returns(1L, ErasurePlan.Entry::attachments);

    erase(anna.name);
    letInTheNewcomer();

    assertGoneFromServers();
    List.of(admin, newcomer).forEach(this::assertHasOnlyTheReport);
  }

  @Test
  void anErasedSpaceDoesNotReturnFromAShipmateWhoMissedTheRemoval() {
    List.of(anna, ben, admin).forEach(quay::upToDate);
    core(admin).remove(space, ben.name);
    List.of(admin, ben).forEach(quay::upToDate);
    core(ben).run(() -> core(ben).workspace().erasure().erase(space, true));

    quay.meet(ben, anna);
    read(ben, fileOf(anna, List.of(space)));
    assertThat(Quay.inOrder(ben, space)).noneMatch(Item::isContent);
    assertThat(tracesOn(ben.image().disk())).isEmpty();

    quay.grant(space, ben);
    List.of(admin, ben).forEach(quay::upToDate);
    assertThat(document(ben, REPORT).json()).contains("sound");
  }
}
