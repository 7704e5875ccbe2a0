package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.meet;
import static org.blindrelay.cli.port.Port.sync;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.FileResult;
import org.blindrelay.client.Member;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.files.Delivery;
import org.blindrelay.client.files.FrameReader;
import org.blindrelay.client.files.FrameWriter;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a revoked device can still do, through the client library and three server processes. */
@Tag("slow")
class RevocationTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);

  @TempDir static Path dir;
  private static Port port;

  @BeforeAll
  static void open() {
    port = new Port(dir);
  }

  @AfterAll
  static void close() {
    port.close();
  }

  @Test
  void aRevokedAdministratorCannotRevokeItsRevoker() {
    Device thief = deputy("coup");
    Device accomplice = port.writer("coup");
    meet(port.admin, thief);
    revoke(thief);
    revoke(accomplice);
    Device hire = port.writer("coup");
    put(hire, "coup", "report");
    sync(hire);

    thief.organization().revoke("admin", false);
    assertShutOut(thief);
    assertShutOut(accomplice);

    meet(port.admin, hire);
    assertThat(port.admin.organization().isAdministrator()).isTrue();
    assertThat(members(port.admin, "coup")).contains("admin", hire.name());
    assertThat(hire.space("coup").documents()).containsExactly("report");
    assertThat(accomplice.space("coup").documents()).isEmpty();
    assertThat(thief.status().notices()).anyMatch(notice -> notice.contains("was revoked"));
    assertThatThrownBy(() -> put(thief, "coup", "more")).hasMessageContaining("was revoked");
  }

  @Test
  void itNamesTheRemovalsAndRevocationsThatItCanNoLongerSend() {
    Device chief = deputy("stranded");
    Device earlier = port.writer("stranded");
    Device removed = port.writer("stranded");
    Device revoked = port.writer("stranded");
    meet(port.admin, chief);
    chief.space("stranded").withoutSync().remove(earlier.name());
    sync(chief);
    chief.space("stranded").withoutSync().remove(removed.name());
    chief.organization().revoke(revoked.name(), false);
    revoke(chief);

    assertShutOut(chief);

    assertThat(String.join("\n", chief.status().notices()))
        .contains("removal of " + removed.name() + " from stranded")
        .contains("revocation of " + revoked.name())
        .doesNotContain(earlier.name());
  }

  @Test
  void anOpenLinkIsClosed() throws InterruptedException {
    Device lost = port.writer("online");
    BlockingQueue<String> reasons = new LinkedBlockingQueue<>();
    SyncListener listener =
        new SyncListener() {
          @Override
          public void disconnected(String reason) {
            reasons.add(reason);
          }
        };
    try (Subscription unused = lost.subscribe(listener)) {
      sync(lost);
      reasons.clear();
      revoke(lost);
      assertThat(reasons.poll(1, TimeUnit.MINUTES)).contains("revoked");
    }
  }

  @Test
  void itsFilesAreRefusedByTheClusterAndByInformedShipmates() {
    Device lost = port.writer("files");
    Device informed = port.writer("files");
    Device atSea = port.writer("files");
    meet(lost, informed);
    put(lost, "files", "forged");
    Path file = dir.resolve("lost-work");
    lost.files().write(file);
    revoke(lost);
    sync(informed);

    assertThatThrownBy(
            () -> Courier.deliver(file, port.cluster.clusterJson(), dir.resolve("receipts"), null))
        .hasMessageContaining("was revoked");
    assertThatThrownBy(() -> informed.files().read(file)).hasMessageContaining("revocation");

    informed.files().write(dir.resolve("news"));
    atSea.files().read(dir.resolve("news"));
    assertThatThrownBy(() -> atSea.files().read(file)).hasMessageContaining("revocation");
    assertThat(atSea.space("files").documents()).isEmpty();
  }

  @Test
  void aCourierCarriesARevocationToTheCluster() {
    Device lost = port.writer("posted");
    port.admin.organization().revoke(lost.name(), false);
    port.admin.files().write(dir.resolve("post"));
    Courier.deliver(dir.resolve("post"), port.cluster.clusterJson(), dir.resolve("signed"), null);
    assertShutOut(lost);
  }

  @Test
  void aFileCarriesARevocationOfAnySizeAndIsOfNoUseWithoutIt() {
    Device lost = deputy("large");
    Device mate = port.writer("large");
    sync(mate);
    List<String> requests = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 0; i < 1600; i++) {
      requests.add(Core.request(new MemoryEngine(), random, 1, "crowd-" + i).enrolmentRequest());
    }
    lost.organization().enroll(requests);
    meet(lost, port.admin);
    port.admin.organization().revoke(lost.name(), false);
    put(port.admin, "large", "report");
    Path file = dir.resolve("large");
    port.admin.files().write(file);

    Path noPages = copy(file, "no-pages", frame -> frame.hasRevocations() ? null : frame);
    assertThatThrownBy(() -> mate.files().read(noPages)).hasMessageContaining("altered");
    Path asIfOld =
        copy(noPages, "as-if-old", frame -> frame.toBuilder().clearKnownRevocations().build());
    assertThatThrownBy(() -> mate.files().read(asIfOld)).hasMessageContaining("altered");
    assertThatThrownBy(
            () -> Courier.deliver(noPages, port.cluster.clusterJson(), dir.resolve("none"), null))
        .hasMessageContaining("altered");
    mate.files().read(file);
    assertThat(members(mate, "large")).doesNotContain(lost.name());
    Courier.deliver(file, port.cluster.clusterJson(), dir.resolve("large-signed"), null);
    assertShutOut(lost);
  }

  @Test
  void aCourierShowsItsRevocationsAgainIfTheClusterHasOthersInBetween() {
    Device deputy = deputy("between");
    List<Device> lost =
        List.of(port.writer("between"), port.writer("between"), port.writer("between"));
    sync(deputy);
    revoke(lost.get(0));
    lost.subList(1, 3).forEach(each -> deputy.organization().revoke(each.name(), false));
    put(deputy, "between", "report");
    Path file = dir.resolve("between");
    deputy.files().write(file);
    AtomicBoolean dropped = new AtomicBoolean();
    Dialer dropsAfterTheList =
        (address, pin, line) ->
            new TlsDialer(null)
                .dial(
                    address,
                    pin,
                    new Link.Listener() {
                      private boolean isDown;

                      @Override
                      public void opened(Link link, Hash tlsPin) {}

                      @Override
                      public void received(Link link, Frame frame) {
                        if (frame.hasRevocations() && !dropped.getAndSet(true)) {
                          isDown = true;
                          line.received(link, frame);
                          line.closed(link, "the link dropped");
                        } else if (!isDown) {
                          line.received(link, frame);
                        }
                      }

                      @Override
                      public void closed(Link link, String reason) {
                        line.closed(link, reason);
                      }
                    });

    try (FrameWriter out = new FrameWriter(dir.resolve("between-signed"))) {
      FileResult result = new Delivery(dropsAfterTheList, port.cluster.map(), out, null).run(file);
      assertThat(result.problems()).isEmpty();
      assertThat(result.changes()).isEqualTo(1);
    }
    lost.forEach(each -> assertShutOut(each));
  }

  /** With a new checksum, and without the frames that the change makes null. */
  private static Path copy(Path file, String name, UnaryOperator<Frame> change) {
    try (FrameReader in = new FrameReader(file);
        FrameWriter out = new FrameWriter(dir.resolve(name))) {
      for (Frame frame = in.next(); frame != null; frame = in.next()) {
        Optional.ofNullable(change.apply(frame)).ifPresent(out);
      }
      out.finish();
    }
    return dir.resolve(name);
  }

  @Test
  void shipmatesPassItOnAndRefuseTheDeviceBothWays() {
    Device lost = port.writer("ship");
    Device first = port.writer("ship");
    Device second = port.writer("ship");
    meet(lost, first, second);
    port.admin.organization().revoke(lost.name(), false);
    peers(port.admin, first);
    peers(second, first);
    put(lost, "ship", "forged");

    assertThatThrownBy(() -> peers(second, lost)).hasMessageContaining("revocation");
    assertThatThrownBy(() -> peers(lost, second)).hasMessageContaining("revoked");
    assertThat(second.space("ship").documents()).isEmpty();
    sync(second);
    assertShutOut(lost);
  }

  @Test
  void anAdministratorWithNoDocumentsKeepsJustTheWorkThatWasSaved() {
    Device lost = port.writer("freed");
    Device mate = port.writer("freed");
    sync(port.admin);
    port.admin.space("freed").unfollow();
    port.admin.space("freed").freeStorage();
    put(lost, "freed", "saved");
    meet(lost, mate);
    revoke(lost);
    put(lost, "freed", "forged");
    peers(lost, mate);

    sync(mate);
    assertThat(members(mate, "freed")).doesNotContain(lost.name());
    assertThat(mate.space("freed").documents()).containsExactly("saved");
    assertThat(mate.space("freed").held()).hasSize(1);
  }

  @Test
  void aSyncOfAccessAloneCarriesItOutAndKeepsTheSavedWork() {
    Device lost = port.writer("brief");
    put(lost, "brief", "saved");
    sync(lost);
    port.admin.organization().revoke(lost.name(), false);

    assertThat(port.admin.sync(SYNC.withAccessOnly(true)).problems()).isEmpty();
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains(lost.name()));
    sync(port.admin);
    assertThat(port.admin.space("brief").documents()).containsExactly("saved");
  }

  @Test
  void workSavedWhileTheRevokerWasAtSeaStays() {
    Device lost = port.writer("unseen");
    Device mate = port.writer("unseen");
    sync(port.admin);
    port.admin.organization().revoke(lost.name(), false);
    put(lost, "unseen", "saved");
    sync(lost);
    meet(port.admin, mate);
    assertThat(mate.space("unseen").documents()).containsExactly("saved");
    assertShutOut(lost);
  }

  @Test
  void itIsCarriedOutInASpaceThatTheRevokerLacks() {
    Device lost = port.writer("other-ship");
    Device mate = port.writer("other-ship");
    Device deputy = deputy("other-ship");
    Space unknown = deputy.createSpace("unknown");
    unknown.add(lost.name(), Role.WRITER);
    unknown.add(mate.name(), Role.WRITER);
    unknown.remove("admin");
    meet(deputy, lost, mate);
    put(lost, "unknown", "saved");
    sync(lost);
    revoke(lost);
    put(lost, "unknown", "forged");
    peers(lost, mate);
    sync(mate);
    assertShutOut(lost);

    meet(deputy, mate);
    assertThat(members(mate, "unknown")).doesNotContain(lost.name());
    assertThat(mate.space("unknown").documents()).containsExactly("saved");
  }

  @Test
  void aSpaceFoundedInIgnoranceLosesTheDeviceAtTheSameSync() {
    Device lost = port.writer("old-ship");
    Device deputy = deputy("old-ship");
    revoke(lost);
    deputy.createSpace("new-ship").add(lost.name(), Role.WRITER);
    meet(deputy, port.admin);
    assertThat(members(port.admin, "new-ship")).doesNotContain(lost.name());
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains(lost.name()));
    assertShutOut(lost);
  }

  @Test
  void onlyTheDevicesAndSpacesThatWereKnownOutliveTheirAdministrator() {
    Device thief = deputy("yard");
    Device honest = enrol(thief, "honest");
    thief.createSpace("honest-ship").add("honest", Role.WRITER);
    meet(thief, honest, port.admin);
    revoke(thief);
    try (honest;
        Device puppet = enrol(thief, "puppet")) {
      assertThat(puppet.sync(SYNC).problems()).anyMatch(each -> each.contains("enrol it again"));
      sync(honest);
      put(honest, "honest-ship", "report");
      sync(honest);

      puppet.join(port.admin.enroll(puppet.enrolmentRequest()));
      sync(puppet);
      String invite = thief.enroll(honest.enrolmentRequest());
      assertThatThrownBy(() -> honest.join(invite)).hasMessageContaining("revoked");
    }
  }

  @Test
  void anImpostorSpaceGetsNoEditsAndGivesUpItsName() {
    Device tablet = port.writer("quay");
    Device thief = deputy("quay");
    sync(tablet);
    revoke(thief);
    Space impostor = thief.createSpace("borealis");
    impostor.add(tablet.name(), Role.WRITER);
    peers(thief, tablet);
    assertThat(tablet.space("borealis").id()).isEqualTo(impostor.id());
    sync(tablet);
    assertThatThrownBy(() -> put(tablet, "borealis", "report")).hasMessageContaining("impostor");

    sync(port.admin);
    Space real = port.admin.createSpace("borealis");
    real.add(tablet.name(), Role.WRITER);
    meet(port.admin, tablet);
    put(tablet, "borealis", "report");
    meet(tablet, port.admin);
    assertThat(real.documents()).containsExactly("report");
  }

  @Test
  void itErasesUnsentWorkOnlyIfTheRecoveryKeyForcesIt() {
    Device lost = port.writer("erased");
    put(lost, "erased", "unsent");
    port.admin.organization().revoke(lost.name(), Erase.UNLESS_UNSENT);
    sync(port.admin);
    assertShutOut(lost);
    assertThat(lost.space("erased").documents()).containsExactly("unsent");

    assertThatThrownBy(() -> port.admin.organization().revoke(lost.name(), Erase.ALWAYS))
        .hasMessageContaining("Only the recovery key");
    String kit = port.admin.organization().exportRecoveryKey();
    try (Device safe =
        Device.recover(
            port.home("wiper"), Unlock.key(new byte[32]), kit, DeviceOptions.defaults())) {
      safe.connect(port.cluster.clusterJson());
      sync(safe);
      safe.organization().revoke(lost.name(), Erase.ALWAYS);
      sync(safe);
    }
    assertShutOut(lost);
    assertThat(lost.spaces()).isEmpty();
  }

  /** An administrator of the organization that is up to date. */
  private static Device deputy(String space) {
    Device deputy = port.newcomer(space, Role.WRITER);
    port.admin.organization().promote(deputy.name());
    sync(port.admin);
    sync(deputy);
    return deputy;
  }

  private static Device enrol(Device by, String name) {
    Device device = Device.request(port.home(name), KEY, name, DeviceOptions.defaults());
    device.join(by.enroll(device.enrolmentRequest()));
    return device;
  }

  private static void revoke(Device device) {
    port.admin.organization().revoke(device.name(), false);
    sync(port.admin);
  }

  static void assertShutOut(Device device) {
    SyncResult result = device.sync(SYNC.withTimeout(Duration.ofSeconds(30)));
    assertThat(result.problems()).anyMatch(problem -> problem.contains("was revoked"));
    assertThat(result.upToDate()).isFalse();
    assertThat(result.changesSent() + result.changesReceived()).isZero();
  }

  static void put(Device device, String space, String document) {
    device.space(space).document(document).put("{\"by\":\"" + device.name() + "\"}");
  }

  static Iterable<String> members(Device device, String space) {
    return device.space(space).members().stream().map(Member::name).toList();
  }

  static void peers(Device dialler, Device listener) {
    try (PeerServer server =
        listener.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      dialler.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
  }
}
