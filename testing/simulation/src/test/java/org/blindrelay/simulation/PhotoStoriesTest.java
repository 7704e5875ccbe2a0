package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.AttachmentInfo.Status.NOT_SENT;
import static org.blindrelay.client.AttachmentInfo.Status.ON_DEVICE;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text travels ahead of photos, and a tablet keeps the photos that fit. Times are simulated. */
class PhotoStoriesTest {
  private static final int MEGABYTE = 1_000_000;

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 60 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);

  PhotoStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  @Test
  void aRemovalBetweenTheTextAndThePhotosIsNotReportedAsDamage() {
    quay.attach(quay.admin, space, MEGABYTE);
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.anna, from) && !frame.getGet().getParts().isEmpty()) {
            quay.loses = (anyone, anything) -> false;
            core(quay.admin).remove(space, quay.anna.name);
          }
          return false;
        };

    quay.meet(quay.anna, quay.admin);

    assertThat(core(quay.admin).verifiedStore().access(space).rights().role(quay.anna.id)).isNull();
    assertThat(quay.world.counts)
        .containsEntry("peer sync done", 2L)
        .doesNotContainKey("peer sync failed");
  }

  @Test
  void aPhotoThatCameWholeJustBeforeARemovalGetsItsReceipts() {
    quay.attach(quay.admin, space, 5 * MEGABYTE);
    quay.upToDate(quay.admin);
    core(quay.ben).run(() -> core(quay.ben).following().coverage().setMetered(true));
    quay.upToDate(quay.ben);
    core(quay.ben).run(() -> core(quay.ben).following().coverage().setMetered(false));
    quay.attach(quay.anna, space, 5000);
    quay.upToDate(quay.anna);
    Item small =
        Quay.inOrder(quay.anna, space).stream()
            .filter(one -> one instanceof AttachmentHeader photo && photo.contentBytes() < MEGABYTE)
            .findFirst()
            .orElseThrow();
    quay.edit(quay.ben, space, 1); // So that he downloads beside an upload, ahead of any read.
    quay.loses = (from, frame) -> Quay.sends(quay.ben, from) && frame.hasRead();
    assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    quay.loses = (from, frame) -> false;
    List<Hash> missing =
        core(quay.ben).with(unused -> core(quay.ben).verifiedStore().missingParts(small));
    assertThat(missing).as("it came behind the text").isEmpty();
    core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);

    quay.upToDate(quay.ben);

    boolean saved = core(quay.ben).with(unused -> new SavedClaims(quay.ben.run()).isSaved(small));
    assertThat(saved).isTrue();
  }

  @Test
  void textWaitsForNoBacklogEitherWayAndThePhotosThenFillTheLink() {
    List.of(quay.anna, quay.ben).forEach(this::throttle);
    photograph("hull", 8, 3 * MEGABYTE);
    report(quay.anna, "notes").put("{\"leak\": true}");

    List<SyncResult> up = start(quay.anna);
    quay.scheduler.sleep(SECOND / 2);
    assertThat(report(quay.anna, "notes").status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    quay.scheduler.sleep(6 * SECOND);
    assertThat(progress(quay.anna).unsent()).isEqualTo("6 of 8 attachments to send");
    assertThat(quay.scheduler.await(15 * SECOND, () -> !up.isEmpty())).isTrue();
    assertThat(up.get(0).bytesSent()).isLessThan(24_300_000);
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.SAVED);

    List<SyncResult> down = start(quay.ben);
    quay.scheduler.sleep(SECOND / 2);
    assertThat(report(quay.ben, "notes").status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(here(quay.ben, "hull")).isEmpty();
    quay.scheduler.sleep(SECOND);
    assertThat(here(quay.ben, "hull")).containsExactly("7");
    assertThat(quay.scheduler.await(6 * SECOND, () -> !down.isEmpty())).isTrue();
    assertThat(here(quay.ben, "hull")).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3}) // One photo goes with the text, and three are a backlog.
  void aShipmatesEditsLeaveTheTextSavedWhileThePhotosGoUp(int photos) {
    bensEditIsSaved("hull");
    quay.upToDate(quay.anna);
    quay.throttle(
        quay.anna,
        new Line(quay.scheduler, 800, 100 * MILLI),
        new Line(quay.scheduler, 30_000, 100 * MILLI));
    photograph("hull", photos, 2 * MEGABYTE);
    String before = bensEditIsSaved("hull");

    start(quay.anna);
    quay.scheduler.sleep(8 * SECOND);
    assertThat(report(quay.anna, "hull").json()).isEqualTo(before);
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);

    String during = bensEditIsSaved("hull");
    quay.scheduler.sleep(6 * SECOND);
    assertThat(report(quay.anna, "hull").json()).isEqualTo(during);
    assertThat(report(quay.anna, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
  }

  @Test
  void otherShipsBacklogsFillNoGatewayForText() {
    Quay busy = new Quay(Scenario.Host.HONEST, 8, 60 * MILLI);
    List<Tablet> others = busy.world.tablets.subList(2, 8);
    Hash texts = busy.found(busy.anna);
    List<Hash> ships = others.stream().map(busy::found).toList();
    busy.world.tablets.forEach(busy::upToDate);
    for (int i = 0; i < others.size(); i++) {
      busy.attach(others.get(i), ships.get(i), 5 * MEGABYTE);
    }
    busy.edit(busy.anna, texts, 200);
    // Only one gateway hears devices, and its peers have yet to come to their photos.
    List<Long> annasPuts = new ArrayList<>();
    busy.loses =
        (from, frame) -> {
          if (busy.world.tabletOf(from.program()) == null) {
            return frame.getPut().getPartsCount() > 0;
          }
          boolean isHeard = from.other().program().host().equals(Server.host(0));
          if (isHeard && Quay.sends(busy.anna, from) && frame.hasPut()) {
            annasPuts.add(busy.scheduler.now());
          }
          return !isHeard;
        };
    others.forEach(other -> Uplink.sync(other.run(), SyncOptions.defaults(), unused -> {}));
    busy.scheduler.sleep(2500 * MILLI);

    busy.upToDate(busy.anna);

    assertThat(busy.scheduler.now() - annasPuts.get(0)).isLessThan(SECOND / 2);
  }

  @Test
  void aShortCallSavesTextAndPreviewsAndNothingSaysMore() {
    throttle(quay.anna);
    photograph("hull", 2, 3 * MEGABYTE);
    List<SyncResult> cut = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofSeconds(2)), cut::add);
    quay.scheduler.sleep(5 * SECOND);

    assertThat(cut.get(0).upToDate()).isFalse();
    assertThat(report(quay.anna, "hull").attachmentInfo())
        .map(AttachmentInfo::status)
        .containsExactly(ON_DEVICE, ON_DEVICE);
    setBudget(quay.anna, 0);
    assertThatThrownBy(
            () -> core(quay.anna).run(() -> core(quay.anna).workspace().eviction(space).run()))
        .hasMessageContaining("nothing was deleted");
    quay.upToDate(quay.ben);
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(report(quay.ben, "hull").attachmentInfo())
        .hasSize(2)
        .allMatch(file -> file.status() == NOT_SENT && file.hasPreview());

    assertThat(quay.upToDate(quay.anna).bytesSent()).as("it resumes").isLessThan(5 * MEGABYTE);
    quay.upToDate(quay.ben);
    assertThat(here(quay.ben, "hull")).hasSize(2);
  }

  @Test
  void aReportCanBeSentFirstWhileTheSyncRuns() {
    throttle(quay.anna);
    photograph("hull", 20, MEGABYTE);
    photograph("urgent", 2, MEGABYTE);
    start(quay.anna);
    quay.scheduler.sleep(SECOND);

    report(quay.anna, "urgent").sendFirst();

    quay.scheduler.sleep(10 * SECOND);
    assertThat(report(quay.anna, "urgent").status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(progress(quay.anna).toSend()).isGreaterThan(7);
  }

  @Test
  void shipmatesWithOneBacklogSendItOnce() {
    photograph("hull", 24, MEGABYTE);
    quay.meet(quay.anna, quay.ben);
    assertThat(progress(quay.ben).toSend()).isEqualTo(24);
    List.of(quay.anna, quay.ben).forEach(this::throttle);

    List<SyncResult> annas = start(quay.anna);
    SyncResult bens = quay.upToDate(quay.ben);

    assertThat(quay.scheduler.await(SECOND, () -> !annas.isEmpty())).isTrue();
    assertThat(annas.get(0).bytesSent() + bens.bytesSent()).isLessThan(26 * MEGABYTE);
  }

  @Test
  void aShipmateWhoGotOnlyTheTextSavesThat() {
    photograph("hull", 1, MEGABYTE);
    quay.loses = (from, frame) -> !frame.getGet().getParts().isEmpty();
    quay.meet(quay.anna, quay.ben);
    quay.loses = (from, frame) -> false;

    assertThat(quay.upToDate(quay.ben).changesSent()).isOne();
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);

    quay.meet(quay.anna, quay.ben);
    quay.upToDate(quay.ben);
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.SAVED);
  }

  // wharf-1
  @ParameterizedTest
  @ValueSource(strings = {"detached", "deleted", "signed again"})
  void aReportIsNotSavedWithoutThePhotosThatWereSigned(String fate) {
    Document hull = report(quay.admin, "hull");
    hull.attach("bow", new byte[MEGABYTE]);
    SignOffClaims.sign(quay.admin.run(), hull);
    if (fate.equals("deleted")) {
      hull.delete();
    } else {
      hull.edit(edit -> edit.detach("bow"));
    }
    if (fate.equals("signed again")) {
      SignOffClaims.sign(quay.admin.run(), hull);
    }

    benSavesOnlyTheAdminsText();
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);

    List.of(quay.admin, quay.ben).forEach(quay::upToDate);
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.SAVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void randomReportsWaitForJustThePhotosThatTheyShowOrThatWereSigned(int seed) {
    Random random = new Random(seed);
    Map<String, DocumentStatus> expected = new TreeMap<>();
    for (int i = 0; i < 30; i++) {
      Document report = report(quay.admin, "report" + i);
      report.put("{}");
      boolean hasSignedAPhoto = false;
      for (int step = 0; step < 6; step++) {
        int kind = random.nextInt(4);
        if (kind == 0) {
          report.attach("bow", new byte[2000]);
        } else if (kind == 1) {
          SignOffClaims.sign(quay.admin.run(), report);
          hasSignedAPhoto |= !report.attachments().isEmpty();
        } else {
          report.attachments().forEach(name -> report.edit(edit -> edit.detach(name)));
        }
      }
      boolean waits = hasSignedAPhoto || !report.attachments().isEmpty();
      expected.put(report.name(), waits ? DocumentStatus.TEXT_SAVED : DocumentStatus.SAVED);
    }

    benSavesOnlyTheAdminsText();

    expected.forEach(
        (name, status) -> assertThat(report(quay.ben, name).status()).as(name).isEqualTo(status));
  }

  private void benSavesOnlyTheAdminsText() {
    quay.loses = (from, frame) -> !frame.getGet().getParts().isEmpty();
    quay.meet(quay.admin, quay.ben);
    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.ben);
  }

  // screen-25
  @Test
  void aRemovedPhotoIsToSendUntilAShipmateCanGoBackToIt() {
    photograph("hull", 1, MEGABYTE);
    List<Hash> withPhoto = report(quay.anna, "hull").heads();
    report(quay.anna, "hull").edit(edit -> edit.detach("0"));
    assertThat(progress(quay.anna).toSend()).isOne();

    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    report(quay.ben, "hull").edit(report(quay.ben, "hull").backTo(withPhoto));
    quay.upToDate(quay.ben);

    assertThat(progress(quay.anna).toSend()).isZero();
    assertThat(here(quay.ben, "hull")).containsExactly("0");
  }

  @Test
  void aPhotoThatTheHostLostIsNotSavedUntilItsAuthorSendsItAgain() {
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    photograph("hull", 1, 5 * MEGABYTE);
    setBudget(quay.ben, 0);
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.SAVED);
    quay.world.rolledBackAt = quay.scheduler.now();
    restore.run();

    assertThat(quay.upToDate(quay.ben).warnings())
        .anyMatch(one -> one.contains("lost an attachment"));
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.TEXT_SAVED);

    assertThat(quay.upToDate(quay.anna).losses()).hasSize(2);
    quay.upToDate(quay.ben);
    assertThat(report(quay.ben, "hull").status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void theNewestThatFitAreKeptAndPinnedOnesBesides() {
    setBudget(quay.ben, 3_500_000);
    photograph("old", 2, MEGABYTE);
    photograph("hull", 4, MEGABYTE);
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(here(quay.ben, "hull")).containsExactly("1", "2", "3");
    assertThat(report(quay.ben, "old").attachmentInfo())
        .allMatch(file -> file.hasPreview() && !file.downloaded());

    report(quay.ben, "old").setAttachmentPolicy(AttachmentPolicy.PINNED);
    quay.upToDate(quay.ben);

    assertThat(here(quay.ben, "old")).hasSize(2);
    assertThat(here(quay.ben, "hull")).containsExactly("3");
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isLessThan(20_000);
  }

  @Test
  void aLargerDiskGetsWhatTheSmallerLeftOut() {
    core(quay.ben).setDefaultAttachmentBudget(MEGABYTE);
    photograph("hull", 1, 2 * MEGABYTE);
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(here(quay.ben, "hull")).isEmpty();

    core(quay.ben).setDefaultAttachmentBudget(10 * MEGABYTE);
    quay.upToDate(quay.ben);

    assertThat(here(quay.ben, "hull")).hasSize(1);
  }

  // convoy-6
  @Test
  void aShipmatesPhotosTakeOnlyWhatTheDiskCanSpare() {
    long[] spare = {5 * MEGABYTE / 2};
    Core ben = core(quay.ben);
    ben.setSpareDisk(() -> spare[0] - ben.outbox().cache().heldBytes());
    photograph("hull", 5, MEGABYTE);

    quay.meet(quay.ben, quay.anna);
    assertThat(here(quay.ben, "hull")).hasSize(2);
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    assertThat(here(quay.ben, "hull")).hasSize(2);

    spare[0] = 10 * MEGABYTE;
    quay.upToDate(quay.ben);
    assertThat(here(quay.ben, "hull")).hasSize(5);

    spare[0] = 3 * MEGABYTE / 2;
    quay.upToDate(quay.ben);
    ben.run(() -> ben.outbox().cache().trim());
    assertThat(here(quay.ben, "hull")).hasSize(1);
  }

  @Test
  void replacedAndDeletedPhotosStayOnTheClusterUntilTheyShowAgain() {
    photograph("hull", 1, 3 * MEGABYTE);
    photograph("hull", 1, MEGABYTE);
    photograph("gone", 1, 3 * MEGABYTE);
    report(quay.anna, "gone").delete();
    quay.upToDate(quay.anna);
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isBetween(1_000_000L, 1_100_000L);

    report(quay.ben, "gone").restore();
    quay.upToDate(quay.ben);

    assertThat(here(quay.ben, "gone")).hasSize(1);
  }

  /** Returns the report as he then has it. */
  private String bensEditIsSaved(String name) {
    Writer.editOnce(quay.ben.run(), new Edits.Place(space, name));
    quay.upToDate(quay.ben);
    return report(quay.ben, name).json();
  }

  private void photograph(String name, int photos, int bytes) {
    for (int i = 0; i < photos; i++) {
      report(quay.anna, name)
          .attach("" + i, new ByteArrayInputStream(new byte[bytes]), new byte[5000]);
    }
  }

  private void throttle(Tablet tablet) {
    quay.throttle(
        tablet,
        new Line(quay.scheduler, 10_000, 100 * MILLI),
        new Line(quay.scheduler, 30_000, 100 * MILLI));
  }

  private static List<SyncResult> start(Tablet tablet) {
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(tablet.run(), SyncOptions.defaults(), results::add);
    return results;
  }

  private static void setBudget(Tablet tablet, long bytes) {
    core(tablet).run(() -> core(tablet).outbox().cache().setBudget(bytes));
    core(tablet).run(core(tablet).outbox().cache()::trim);
  }

  private static AttachmentProgress progress(Tablet tablet) {
    return core(tablet).with(parts -> parts.standing().attachments());
  }

  private List<String> here(Tablet tablet, String name) {
    return report(tablet, name).attachmentInfo().stream()
        .filter(AttachmentInfo::downloaded)
        .map(AttachmentInfo::name)
        .toList();
  }

  private Document report(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }
}
