package org.blindrelay.android;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.EngineContract;
import org.blindrelay.store.sqlite.SqliteSchema;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.shadows.ShadowSystemClock;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 26, manifest = Config.NONE)
@ConscryptMode(ConscryptMode.Mode.OFF)
public class AndroidTest {
  private static final byte[] KEY = {1};

  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  private final AndroidPlatform android = new AndroidPlatform();
  private final DeviceOptions options = DeviceOptions.defaults().withPlatform(android);
  private final StandInKeystore keystore = new StandInKeystore();

  @Before
  public void install() {
    Security.addProvider(keystore);
  }

  @After
  public void uninstall() {
    Security.removeProvider(keystore.getName());
  }

  private Path path(String name) {
    return folder.getRoot().toPath().resolve(name);
  }

  private EngineContract contract() throws IOException {
    Path fresh = folder.newFolder().toPath();
    return new EngineContract() {
      {
        dir = fresh;
      }

      @Override
      protected Engine open(Path in) {
        return android.openStore(in.resolve("store.db"), true);
      }
    };
  }

  @Test
  public void theStoreKeepsTheEnginesContract() throws IOException {
    contract().agreesWithTheMemoryEngineAcrossReopening();
    contract().aScanExcludesItsEndStopsWhenToldAndMayNest();
    contract().aSoundTableIsInOrderAndKeepsItsRowsWhenItIsIndexedAgain();
    contract().keepsLargeValues();
    contract().aRollbackDropsWhatIsUnsyncedForGood();
    contract().severalThreadsMayWriteAndSync();
  }

  @Test
  public void aRowWhoseKeyHasRottedInTheTreeIsDisputedAndFoundAgain() throws IOException {
    byte[] key = "a key".getBytes(ISO_8859_1);
    try (Engine engine = android.openStore(path("a.db"), true)) {
      engine.write(new Batch().put(BODIES, key, KEY));
    }
    byte[] file = Files.readAllBytes(path("a.db"));
    file[new String(file, ISO_8859_1).lastIndexOf("a key")] ^= 2;
    Files.write(path("a.db"), file);
    try (Engine engine = android.openStore(path("a.db"), true)) {
      assertThat(engine.isInOrder(BODIES)).isFalse();
      assertThat(engine.disputed(BODIES)).hasSize(1);
      Batch overwrite = new Batch().put(BODIES, "c key".getBytes(ISO_8859_1), key);
      assertThatThrownBy(() -> engine.write(overwrite)).hasMessageContaining("device salvage");

      engine.reindex(BODIES);

      assertThat(engine.get(BODIES, key)).isEqualTo(KEY);
      assertThat(engine.isInOrder(BODIES)).isTrue();
    }
  }

  @Test
  public void aCrashKeepsWhatWasSyncedAndNothingElse() throws IOException {
    try (Engine engine = android.openStore(path("a.db"), true)) {
      engine.write(new Batch().put(BODIES, KEY, new byte[] {1}));
      engine.sync();
      engine.write(new Batch().put(BODIES, KEY, new byte[] {2}));
      Files.copy(path("a.db"), path("b.db"));
      Files.copy(path("a.db-wal"), path("b.db-wal"));
    }
    try (Engine engine = android.openStore(path("b.db"), true)) {
      assertThat(engine.get(BODIES, KEY)).containsExactly(1);
    }
  }

  @Test
  public void aLogIsNotReplayedOntoAnOlderFile() throws IOException {
    for (int run = 0; run < 3; run++) {
      try (Engine engine = android.openStore(path("a.db"), true)) {
        engine.write(new Batch().put(BODIES, KEY, new byte[] {(byte) run}));
        engine.sync();
        if (run == 2) {
          Files.copy(path("a.db-wal"), path("b.db-wal"));
        }
      }
      if (run == 0) {
        Files.copy(path("a.db"), path("b.db"));
      }
    }
    assertThatThrownBy(() -> android.openStore(path("b.db"), true))
        .hasMessageContaining("different ages");
  }

  @Test
  public void aSpareFileHoldsTheRoomThatOpeningNeeds() {
    android.openStore(path("a.db"), true).close();
    assertThat(path("a.db-spare")).hasSize(256 * 1024);
  }

  @Test
  public void deletedRowsGiveTheirRoomBack() throws IOException {
    try (Engine engine = android.openStore(path("a.db"), true)) {
      engine.write(new Batch().put(BODIES, KEY, new byte[12 << 20]));
      engine.sync();
      engine.write(new Batch().delete(BODIES, KEY));
      engine.shrink();
      assertThat(Files.size(path("a.db"))).isLessThan(1 << 20);
    }
  }

  @Test
  public void anOlderStoreTakesThisVersionWithItsFirstWrite() {
    android.openStore(path("a.db"), true).close();
    try (Connection plain = new Connection(path("a.db"), true)) {
      plain.number("PRAGMA user_version = 1");
    }
    try (Engine engine = android.openStore(path("a.db"), true)) {
      engine.write(new Batch().put(BODIES, KEY, KEY));
    }
    try (Connection plain = new Connection(path("a.db"), true)) {
      assertThat(plain.number("PRAGMA user_version")).isEqualTo(SqliteSchema.VERSION);
    }
  }

  @Test
  public void aDamagedStoreIsReportedAndNotDeleted() throws IOException {
    byte[] junk = "not a database ".repeat(1000).getBytes(UTF_8);
    Files.write(path("a.db"), junk);
    assertThatThrownBy(() -> android.openStore(path("a.db"), true)).hasMessageContaining("damaged");
    assertThat(path("a.db")).hasBinaryContent(junk);
  }

  @Test
  public void theClockCountsDeepSleep() {
    long before = android.elapsedMillis();
    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(1));
    assertThat(android.elapsedMillis() - before).isEqualTo(Duration.ofHours(1).toMillis());
  }

  @Test
  public void twoDevicesSyncAndReopenOnlyWithTheKeystoresKey() {
    Path home = path("tablet");
    try (Device admin =
            Internals.createOrganization(path("a"), KeystoreLock.unlock(path("a")), "o", options);
        Device tablet = Device.request(home, KeystoreLock.unlock(home), "tablet", options);
        PeerServer server =
            admin.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").document("survey").put("{\"hull\": \"sound\"}");
      admin.space("aurora").document("survey").attach("photo", new byte[200_000]);
      tablet.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
    try (Device tablet = Device.open(home, KeystoreLock.unlock(home), options)) {
      Document survey = tablet.space("aurora").document("survey");
      assertThat(survey.json()).isEqualTo("{\"hull\":\"sound\"}");
      assertThat(survey.attachment("photo", new ByteArrayOutputStream())).isEqualTo(200_000);
    }
    keystore.keys.clear();
    assertThatThrownBy(() -> KeystoreLock.unlock(home)).hasMessageContaining("has no key");
  }
}
