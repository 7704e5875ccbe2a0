package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Form;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class StorageControlTest extends WithPort {
  private static final byte[] PHOTO = new byte[200_000];
  private static final byte[] FILM = new byte[3_000_000];

  @BeforeAll
  static void makeFiles() {
    new Random(1).nextBytes(PHOTO);
    new Random(2).nextBytes(FILM);
  }

  private static byte[] read(Document document, String name) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    document.attachment(name, out);
    return out.toByteArray();
  }

  private static void meet(Device caller, Device host) {
    try (PeerServer server =
        host.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      caller.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
  }

  @Test
  void aFreedSpaceTakesNoRoomIsNamedAsLeftOutAndComesBackWhole() throws IOException {
    Device author = port.writer("old");
    Device tablet = port.writer("old");
    Document log = author.space("old").document("log");
    log.attach("film", FILM);
    sync(author);
    tablet.space("old").document("own").put("{\"n\": 1}");
    sync(tablet);
    tablet.subscribe(new SyncListener() {});
    tablet.space("old").withoutSync().freeStorage();
    assertThat(Files.size(port.home(tablet.name()).resolve("store.db"))).isLessThan(500_000);
    assertThat(port.home(tablet.name())).isDirectoryNotContaining("glob:**/bodies.*");

    log.put("{\"later\": true}");
    sync(author);
    meet(tablet, author);
    assertThat(sync(tablet).leftOut()).containsExactly("space old");
    tablet = port.restart(tablet);
    Space space = tablet.space("old");
    assertThat(space.documents()).isEmpty();
    assertThatThrownBy(() -> space.document("log").read()).hasMessageContaining("unfollowed");
    assertThatThrownBy(() -> space.document("log").put("{}")).hasMessageContaining("not follow");

    space.follow();
    assertThat(sync(tablet).leftOut()).isEmpty();
    assertThat(space.document("log").json()).isEqualTo(log.json());
    assertThat(read(space.document("log"), "film")).isEqualTo(FILM);
    space.document("own").edit(edit -> edit.increment("/n", 1));
    Port.meet(tablet, author);
    assertThat(author.space("old").document("own").json()).isEqualTo("{\"n\":2}");
  }

  @Test
  void unsavedWorkOwnOrAShipmatesIsNeverFreedAndIsStillSentOnceUnfollowed() {
    Device author = port.writer("keep");
    Device carrier = port.writer("keep");
    author.space("keep").document("log").put("{\"n\": 1}");
    assertThatThrownBy(author.space("keep").withoutSync()::freeStorage)
        .hasMessageContaining("nothing was");
    meet(carrier, author);
    assertThatThrownBy(carrier.space("keep").withoutSync()::freeStorage)
        .hasMessageContaining("nothing was");
    assertThat(carrier.space("keep").isFollowed()).isTrue();

    carrier.space("keep").unfollow();
    assertThat(sync(carrier).changesSent()).isEqualTo(1);
    carrier.space("keep").withoutSync().freeStorage();
    assertThat(carrier.space("keep").documents()).isEmpty();
  }

  @Test
  void freeingDuringASyncLeavesNoCursorPastWhatWasDeleted() {
    Device author = port.writer("race");
    Device tablet = port.writer("race");
    tablet.subscribe(new SyncListener() {});
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> freer =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                freeOnceConfirmed(tablet, "race");
                tablet.space("race").follow();
                sync(tablet);
              }
            },
            task -> new Thread(task).start());
    for (int i = 0; i < 15; i++) {
      author.space("race").document("d" + i).attach("photo", PHOTO);
      sync(author);
      freeOnceConfirmed(tablet, "race");
      tablet.space("race").follow();
    }
    done.set(true);
    freer.join();
    sync(tablet);
    assertThat(tablet.space("race").documents()).hasSize(15);
  }

  @Test
  void photosBeyondTheBudgetLeaveTheDiskAndComeBackOnDemand() {
    Device author = port.writer("budget");
    Device office = port.writer("budget");
    office.space("budget").setAttachmentPolicy(AttachmentPolicy.ON_DEMAND);
    author.setAttachmentBudget(FILM.length * 5L / 2);
    Document log = author.space("budget").document("log");
    List.of("1", "2", "3", "4", "5").forEach(name -> log.attach(name, FILM));

    assertThat(sync(author).leftOut()).containsExactly("attachments that come on demand");
    assertThat(log.attachments()).filteredOn(log::isDownloaded).containsExactly("4", "5");
    assertThat(
            Arrays.stream(port.home(author.name()).toFile().listFiles())
                .mapToLong(File::length)
                .sum())
        .isLessThan(3L * FILM.length);
    assertThat(sync(office).bytesReceived()).isLessThan(50_000);

    for (Device device : List.of(author, office)) {
      device.fetchAttachment("budget", "log", "1", SYNC);
      assertThat(read(device.space("budget").document("log"), "1")).isEqualTo(FILM);
    }
    assertThat(log.attachments()).filteredOn(log::isDownloaded).containsExactly("1", "5");
  }

  @Test
  void aSpaceThatIsFreedInMidDownloadComesBackWhole() {
    Device author = port.writer("midway");
    Device tablet = port.writer("midway");
    for (int i = 0; i < 8; i++) {
      byte[] film = new byte[FILM.length];
      new Random(i).nextBytes(film);
      author.space("midway").document("d" + i).attach("film", film);
      sync(author);
    }
    sync(tablet);
    Space space = tablet.space("midway");
    long whole = tablet.attachmentProgress().storedBytes();
    space.withoutSync().freeStorage();
    space.follow();
    List<Long> heldWhenFreed = new ArrayList<>();
    SyncListener freesOnce =
        new SyncListener() {
          @Override
          public void stored(Item item) {
            if (heldWhenFreed.isEmpty()) {
              heldWhenFreed.add(tablet.attachmentProgress().storedBytes());
              space.unfollow();
              space.withoutSync().freeStorage();
              space.follow();
            }
          }
        };

    assertThatThrownBy(() -> tablet.sync(SYNC.withListener(freesOnce)))
        .hasMessageContaining("sync again");

    assertThat(heldWhenFreed).singleElement().matches(held -> held < whole);
    sync(tablet);
    assertThat(space.documents()).hasSize(8);
  }

  /** An item that is just arriving may so far be known to be on one replica only. */
  private static void freeOnceConfirmed(Device device, String space) {
    for (int refusals = 1; ; refusals++) {
      try {
        device.space(space).withoutSync().freeStorage();
        return;
      } catch (BlindrelayException e) {
        assertThat(e).hasMessageContaining("nothing was deleted");
        assertThat(refusals).as("refusals in a row").isLessThan(50);
        sync(device);
      }
    }
  }

  @Test
  void aRemovalWaitsUntilTheSpaceIsBackSoThatItHoldsNoSavedEdit() {
    Device leaver = port.writer("crew");
    leaver.space("crew").document("log").put("{\"n\": 1}");
    sync(leaver);
    sync(port.admin);
    Space space = port.admin.space("crew");
    space.withoutSync().freeStorage();
    space.follow();
    assertThatThrownBy(() -> space.withoutSync().remove(leaver.name()))
        .hasMessageContaining("sync first");
    sync(port.admin);
    space.withoutSync().remove(leaver.name());
    assertThat(space.held()).isEmpty();
    assertThat(space.document("log").json()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aSignedPhotoIsFetchedThoughItWasReplaced() {
    Device tablet = port.writer("signed");
    Document report = port.admin.space("signed").document("log");
    report.attach("photo", PHOTO);
    Hash signOff = report.signOffs().sign(report.heads(), "").id();
    report.attach("photo", FILM);
    sync(port.admin);
    tablet.setMetered(true);
    sync(tablet);

    tablet.fetchSigned("signed", "log", signOff, SYNC);
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    tablet.space("signed").document("log").signOffs().attachment(signOff, "photo", photo);
    assertThat(photo.toByteArray()).isEqualTo(PHOTO);
  }

  @Test
  void aPhotoIsCarriedOverOnlyWithItsPreview() {
    Device author = port.writer("carried");
    Device tablet = port.writer("carried");
    Form form =
        Form.parse(
            """
            {"$id": "f", "properties": {"p": {"type": "array", "x-widget": "photos", "x-carry": true}}}""");
    port.admin.space("carried").forms().publish(form);
    sync(port.admin);
    Document last = author.space("carried").document("last");
    last.put("{\"$form\": \"" + form.id() + "\", \"p\": [\"weld\"]}");
    last.attach("weld", new ByteArrayInputStream(PHOTO), new byte[9000]);
    sync(author);
    tablet.setMetered(true);
    sync(tablet);

    Space ship = tablet.space("carried");
    ship.startFrom(
        "next",
        "last",
        new JsonObject(),
        photo -> tablet.fetchAttachment("carried", "last", photo, SYNC));

    assertThat(ship.document("next").preview("weld")).contains(new byte[9000]);
  }

  @Test
  void aMeteredSyncLeavesAttachmentsUntilTheyAreAskedForOrTheLinkIsFree() {
    Device author = port.writer("satellite");
    Device tablet = port.writer("satellite");
    author.space("satellite").document("log").attach("photo", PHOTO);
    author.space("satellite").document("log").attach("film", FILM);
    sync(author);
    tablet.setMetered(true);
    SyncResult metered = sync(tablet);
    assertThat(metered.bytesReceived()).isLessThan(30_000);
    assertThat(metered.leftOut()).containsExactly("some attachments");
    Document log = tablet.space("satellite").document("log");
    assertThat(log.isDownloaded("photo")).isFalse();
    assertThatThrownBy(() -> read(log, "photo")).hasMessageContaining("not on this device");

    log.overwrite("{\"seen\": true}");
    assertThat(sync(tablet).changesSent()).isEqualTo(1);
    tablet.fetchAttachment("satellite", "log", "photo", SYNC);
    assertThat(read(log, "photo")).isEqualTo(PHOTO);
    assertThat(log.isDownloaded("film")).isFalse();

    Device ashore = port.restart(tablet);
    SyncResult unmetered = sync(ashore);
    assertThat(unmetered.leftOut()).isEmpty();
    assertThat(unmetered.bytesReceived()).isBetween(3_000_000L, 3_150_000L);
    assertThat(read(ashore.space("satellite").document("log"), "film")).isEqualTo(FILM);
  }

  @Test
  void aShipmateTakesTheTextWithoutItsAttachmentAndDoesNotCallThatSaved() {
    Device author = port.writer("relay");
    Device metered = port.writer("relay");
    Device shipmate = port.writer("relay");
    author.space("relay").document("log").attach("photo", PHOTO);
    sync(author);
    metered.setMetered(true);
    sync(metered);
    metered.space("relay").document("own").put("{\"n\": 1}");
    meet(shipmate, metered);
    assertThat(shipmate.space("relay").documents()).containsExactly("log", "own");
    assertThat(shipmate.space("relay").document("log").attachmentInfo())
        .singleElement()
        .matches(file -> !file.downloaded() && file.status() != AttachmentInfo.Status.SAVED);
    assertThat(shipmate.space("relay").document("own").status())
        .isEqualTo(DocumentStatus.ON_DEVICE);
    assertThat(sync(shipmate).changesSent()).isEqualTo(2);
    assertThat(read(shipmate.space("relay").document("log"), "photo")).isEqualTo(PHOTO);
  }

  @Test
  @Order(Integer.MAX_VALUE) // It empties the cluster.
  void aHostThatLostAnAttachmentIsReportedAndGetsItBackWhenADeviceThatHasItSyncs() {
    Device author = port.writer("heal");
    Device metered = port.writer("heal");
    author.space("heal").document("log").attach("photo", PHOTO);
    sync(author);
    metered.setMetered(true);
    sync(metered);
    port.loseAllStores();

    metered.space("heal").document("own").put("{\"n\": 1}");
    SyncResult bare = metered.sync(SYNC);
    assertThat(bare.problems()).isEmpty();
    assertThat(bare.warnings()).anyMatch(warning -> warning.contains("has lost an attachment"));
    assertThat(metered.status().notices()).singleElement().asString().contains("'photo' of log");
    assertThat(bare.leftOut()).contains("some attachments");
    assertThat(bare.upToDate()).isTrue();
    assertThat(metered.space("heal").document("own").status()).isEqualTo(DocumentStatus.SAVED);
    assertThatThrownBy(() -> metered.fetchAttachment("heal", "log", "photo", SYNC))
        .hasMessageContaining("could not download the attachment");
    sync(author);
    assertThat(author.space("heal").document("own").exists()).isTrue();
    sync(metered);
    assertThat(metered.status().hasLostAttachments()).isFalse();
    metered.fetchAttachment("heal", "log", "photo", SYNC);
    assertThat(read(metered.space("heal").document("log"), "photo")).isEqualTo(PHOTO);
  }

  // ledger7-7
  @Test
  void freeingSyncsFirstAndIsRefusedIfItCannot() {
    Device tablet = port.writer("stale");
    Space space = tablet.space("stale");
    space.document("log").put("{}");
    sync(tablet);

    try (var unused = tablet.syncInBackground(BackgroundOptions.defaults().withOnline(false))) {
      assertThatThrownBy(space::freeStorage).hasMessageContaining("could not sync");
    }
    assertThat(space.documents()).containsExactly("log");

    space.document("unsent").put("{}");
    space.freeStorage();
    assertThat(space.documents()).isEmpty();
  }
}
