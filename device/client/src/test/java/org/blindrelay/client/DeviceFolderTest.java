package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.storage.DeviceHome;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What someone finds who gets at a device's folder. */
@Tag("slow")
class DeviceFolderTest {
  private static final Unlock OLD = Unlock.key(new byte[32]);
  private static final Unlock NEW = Unlock.key("n".repeat(32).getBytes(ISO_8859_1));
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final int PHOTO_BYTES = 9 << 20;

  @TempDir Path dir;

  /** Exits with 0 if it could open the device. */
  public static void main(String[] args) {
    Device.open(Path.of(args[0]), OLD, OPTIONS.withLockWait(Duration.ZERO)).close();
  }

  private static boolean anotherProcessOpens(Path home, String... launcher)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(
        List.of(java, "-cp", classes, DeviceFolderTest.class.getName(), home.toString()));
    Process other = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(other.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(other.waitFor() == 0 || output.contains("is in use")).as(output).isTrue();
    return other.exitValue() == 0;
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anApplicationThatCopiesItsOwnFolderStillHoldsItAndNotTheCopy() throws Exception {
    Path home = dir.resolve("admin");
    try (Device unused = Internals.createOrganization(home, OLD, "Tidewater", OPTIONS)) {
      Path backup = copy(home, "backup");
      assertThat(anotherProcessOpens(home)).isFalse();
      assertThat(anotherProcessOpens(backup)).isTrue();
    }
    assertThat(anotherProcessOpens(home)).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void itHoldsItAgainstAProcessThatCannotSeeIt() throws Exception {
    String[] container = {
      "unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc"
    };
    Path home = dir.resolve("admin");
    try (Device unused = Internals.createOrganization(home, OLD, "Tidewater", OPTIONS)) {
      Path backup = copy(home, "backup");
      assertThat(anotherProcessOpens(home, container)).isFalse();
      assertThat(anotherProcessOpens(backup, container)).isTrue();
    }
    assertThat(anotherProcessOpens(home, container)).isTrue();
  }

  @Test
  void aPassphraseThatIsQuicklyGuessedLocksNothing() {
    Path home = dir.resolve("tablet");
    List<String> weak =
        List.of(
            " ",
            "1",
            "sesame",
            "        x",
            "aaaabbbbcccc",
            "19840317",
            "abcdefghij",
            "Password1!");
    for (String text : weak) {
      assertThatThrownBy(() -> Device.request(home, words(text), "t", OPTIONS))
          .hasMessageContaining("easy to guess");
    }
    assertThat(home).doesNotExist();
    try (Device device = Device.request(home, words("rust på skroget"), "t", OPTIONS)) {
      assertThatThrownBy(() -> device.changeUnlock(words("1")))
          .hasMessageContaining("easy to guess");
    }
    Device.open(home, words("rust på skroget"), OPTIONS).close();
  }

  @Test
  void theKeyFileFromBeforeAChangeOfLockOpensNoRow() throws IOException {
    Path home = founded();
    byte[] oldKeyFile = Files.readAllBytes(home.resolve("key"));
    List<String> oldRows = samples(home);
    try (Device device = Device.open(home, OLD, OPTIONS)) {
      device.changeUnlock(NEW);
      device.space("aurora").document("later").put("{}");
      assertNoFileHolds(home, oldRows);
    }
    byte[] newKeyFile = Files.readAllBytes(home.resolve("key"));
    Files.write(home.resolve("key"), oldKeyFile);
    assertThatThrownBy(() -> Device.open(home, OLD, OPTIONS)).hasMessageContaining("key file");
    assertThatThrownBy(() -> Device.salvage(home, OLD, OPTIONS)).hasMessageContaining("key file");
    Files.write(home.resolve("key"), newKeyFile);
    assertWhole(home, "later", "survey");
  }

  @Test
  void aChangeOfLockThatIsCutShortAnywhereIsFinishedAtTheNextOpening() throws IOException {
    Path home = founded();
    List<String> oldRows = samples(home);
    List<Path> crashes = new ArrayList<>();
    Runnable[] beforeWrite = {() -> {}};
    try (Device device = Device.open(home, OLD, watching(beforeWrite))) {
      beforeWrite[0] = () -> crashes.add(copy(home, "crash-" + crashes.size()));
      device.changeUnlock(NEW);
      beforeWrite[0] = () -> {};
    }
    assertThat(crashes).hasSizeGreaterThan(2);
    for (Path crashed : crashes) {
      assertThatThrownBy(() -> Device.open(crashed, OLD, OPTIONS)).hasMessageContaining("Wrong");
      assertWhole(crashed, "survey");
      assertNoFileHolds(crashed, oldRows);
      assertThat(crashed.resolve("key")).hasSize(Files.size(home.resolve("key")));
    }
  }

  @Test
  void aDeviceWorksOnAfterItsDiskFailedDuringAChangeOfLock() {
    Path home = founded();
    Runnable[] beforeWrite = {() -> {}};
    try (Device device = Device.open(home, OLD, watching(beforeWrite))) {
      beforeWrite[0] =
          () -> {
            throw new StoreException("the disk is full");
          };
      assertThatThrownBy(() -> device.changeUnlock(NEW)).hasMessageContaining("new lock");
      beforeWrite[0] = () -> {};
      device.space("aurora").document("later").put("{}");
    }
    assertWhole(home, "later", "survey");
  }

  @Test
  void servingPeersEndsWithTheLockThatItWasStartedUnder() {
    Path home = dir.resolve("admin");
    try (Device admin = Internals.createOrganization(home, OLD, "Tidewater", OPTIONS);
        Device tablet = Device.request(dir.resolve("tablet"), OLD, "tablet", OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      try (PeerServer server =
          admin.closeAndServePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
        try (Device meanwhile = Device.open(home, OLD, OPTIONS)) {
          meanwhile.changeUnlock(NEW);
        }
        assertThatThrownBy(
                () -> tablet.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults()))
            .isInstanceOf(BlindrelayException.class);
      }
    }
    assertThat(Device.salvage(home, NEW, OPTIONS).damagedRows()).isZero();
  }

  @Test
  void anErasedSpaceAndAnExportedKeyLeaveTheFilesAtOnce() throws IOException {
    Path home = dir.resolve("tablet");
    Path office = founded();
    List<String> erased;
    try (Device admin = Device.open(office, OLD, OPTIONS)) {
      Hash space = admin.space("aurora").id();
      try (Device tablet = Device.request(home, OLD, "tablet", OPTIONS)) {
        tablet.join(admin.enroll(tablet.enrolmentRequest()));
        admin.space("aurora").add("tablet", Role.WRITER);
        Office.deliver(admin.core(), Office.items(admin.core(), space), tablet.core());
        tablet.space("aurora").document("own").put("{\"a\":1}");
        tablet.space("aurora").document("own").attach("photo", new byte[200_000]);
        admin.space("aurora").remove("tablet");
        Office.deliver(admin.core(), Office.items(admin.core(), space), tablet.core());
      }
    }
    erased = samples(home);
    try (Device tablet = Device.open(home, OLD, OPTIONS)) {
      tablet.space("aurora").erase(true);
      erased.removeAll(samples(copy(home, "erased")));
      assertThat(erased).hasSizeGreaterThan(5);
      assertNoFileHolds(home, erased);
    }
    List<String> forgotten = samples(office);
    try (Device admin = Device.open(office, OLD, OPTIONS)) {
      admin.organization().forgetRecoveryKey();
      forgotten.removeAll(samples(copy(office, "exported")));
      assertThat(forgotten).isNotEmpty();
      assertNoFileHolds(office, forgotten);
    }
  }

  @Test
  void onlyItsOwnerCanEnterTheFolder() throws IOException {
    Path home = founded();
    assertThat(mode(home)).isEqualTo("rwx------");
    Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwxr-xr-x"));
    Device.open(home, OLD, OPTIONS).close();
    assertThat(mode(home)).isEqualTo("rwx------");
  }

  // signal-10
  @Test
  void aCopyKnowsThatItIsOne() throws IOException {
    Path home = dir.resolve("home");
    Path copy = Files.createDirectory(dir.resolve("copy"));
    List<Hash> seen;
    try (Device device = Internals.createOrganization(home, OLD, "o", OPTIONS)) {
      seen = List.of(device.createSpace("aurora").document("survey").put("{}"));
    }
    for (String file : List.of("key", "store.db")) {
      Files.copy(home.resolve(file), copy.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
    }
    try (Device first = Device.open(home, OLD, OPTIONS);
        Device second = Device.open(copy, OLD, OPTIONS)) {
      first.space("aurora").document("survey").editAt(seen, "id", edit -> edit.set("/n", 1));
      Document restored = second.space("aurora").document("survey");
      assertThatThrownBy(() -> restored.editAt(seen, "id", edit -> edit.set("/n", 1)))
          .hasMessageContaining("restored");
    }
  }

  // signal-10
  @Test
  void soDoesAFolderWhoseLogASalvageHasCut() throws IOException {
    Path home = dir.resolve("home");
    try (Device device = Internals.createOrganization(home, OLD, "o", OPTIONS)) {
      device.createSpace("aurora").document("survey").put("{}");
    }
    for (int round = 0; round < 2; round++) {
      List<Hash> seen;
      byte[] store;
      byte[] end;
      try (Device device = Device.open(home, OLD, DeviceOptions.defaults())) {
        seen = device.space("aurora").document("survey").heads();
        editWithId(device, seen);
        store = Files.readAllBytes(home.resolve("store.db"));
        end = Files.readAllBytes(home.resolve("store.db-end"));
      }
      Files.write(home.resolve("store.db"), store);
      Files.write(home.resolve("store.db-end"), end);
      assertThat(Device.salvage(home, OLD, OPTIONS).damagedRows()).isEqualTo(1);
      try (Device device = Device.open(home, OLD, OPTIONS)) {
        assertThatThrownBy(() -> editWithId(device, seen)).hasMessageContaining("restored");
      }
    }
  }

  // signal-10
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierReleasesFolderIsACopyIfItsKeyFileGotOldTimes(boolean isCopy) throws IOException {
    Path home = dir.resolve("home");
    List<Hash> seen;
    try (Device device = Internals.createOrganization(home, OLD, "o", OPTIONS)) {
      seen = List.of(device.createSpace("aurora").document("survey").put("{}"));
    }
    DeviceHome.Mode mode = new DeviceHome.Mode(false, false, Duration.ZERO, null);
    try (DeviceHome earlier = DeviceHome.open(home, OLD.lock, mode, new Random(1))) {
      earlier.engine().write(new Batch().delete(Table.PRIVATE, PrivateRow.FIRST_FOLDER.key()));
    }
    if (isCopy) {
      Files.setLastModifiedTime(home.resolve("key"), FileTime.fromMillis(0));
    }
    for (int round = 0; round < 2; round++) {
      try (Device device = Device.open(home, OLD, OPTIONS)) {
        assertThat(catchThrowable(() -> editWithId(device, seen)) != null).isEqualTo(isCopy);
        device.changeUnlock(OLD);
      }
    }
  }

  private static void editWithId(Device device, List<Hash> seen) {
    device.space("aurora").document("survey").editAt(seen, "id", edit -> edit.set("/n", 1));
  }

  // cleat-2
  @Test
  void aNewLockNeitherMakesACopyNorHidesOne() throws IOException {
    Path home = dir.resolve("home");
    Path copy = Files.createDirectory(dir.resolve("copy"));
    try (Device device = Internals.createOrganization(home, OLD, "o", OPTIONS)) {
      device.createSpace("aurora").document("survey").put("{}");
    }
    for (String file : List.of("key", "store.db")) {
      Files.copy(home.resolve(file), copy.resolve(file));
    }
    List<Hash> seen = editAcrossNewLocks(home);
    editAcrossNewLocks(copy);
    try (Device device = Device.open(copy, NEW, OPTIONS)) {
      Document restored = device.space("aurora").document("survey");
      assertThatThrownBy(() -> restored.editAt(seen, "other", edit -> edit.set("/n", 2)))
          .hasMessageContaining("restored");
    }
  }

  private static List<Hash> editAcrossNewLocks(Path home) {
    List<Hash> seen;
    try (Device device = Device.open(home, OLD, OPTIONS)) {
      seen = device.space("aurora").document("survey").heads();
      device.changeUnlock(OLD);
      device.changeUnlock(NEW);
    }
    try (Device device = Device.open(home, NEW, OPTIONS)) {
      editWithId(device, seen);
    }
    return seen;
  }

  @Test
  void aFolderWithOtherFilesKeepsItsModeAndTheStoreIsPrivate() throws IOException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.writeString(dir.resolve("index.html"), "");
    try (Device device = Device.request(dir, OLD, "tablet", OPTIONS)) {
      assertThat(device.name()).isEqualTo("tablet");
      assertThat(mode(dir)).isEqualTo("rwxr-xr-x");
      for (String file : List.of("key", "store.db", "store.db-wal")) {
        assertThat(mode(dir.resolve(file))).isEqualTo("rw-------");
      }
    }
  }

  @Test
  void aNewFolderThoseMadeForItAndAFileOfBodiesAreFsynced() throws IOException {
    Path home = dir.resolve("fleet/tablet");
    Path events = dir.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      try (Device device = Internals.createOrganization(home, OLD, "o", DeviceOptions.defaults())) {
        Document survey = device.createSpace("aurora").document("survey");
        survey.put("{}");
        survey.attach("photo", new byte[200_000]);
      }
      recording.stop();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> Path.of(event.getString("path")).normalize())
        .contains(dir, home.getParent(), home, home.resolve("bodies.1"));
    assertThat(mode(home.resolve("bodies.1"))).isEqualTo("rw-------");
  }

  private Path founded() {
    Path home = dir.resolve("admin");
    try (Device device = Internals.createOrganization(home, OLD, "Tidewater", OPTIONS)) {
      Document survey = device.createSpace("aurora").document("survey");
      survey.put("{\"hull\":\"sound\"}");
      survey.attach("photo", photo());
    }
    return home;
  }

  private static void assertWhole(Path home, String... documents) {
    try (Device device = Device.open(home, NEW, OPTIONS)) {
      assertThat(device.space("aurora").documents()).containsExactly(documents);
      ByteArrayOutputStream photo = new ByteArrayOutputStream();
      device.space("aurora").document("survey").attachment("photo", photo);
      assertThat(photo.toByteArray()).isEqualTo(photo());
    }
    assertThat(Device.salvage(home, NEW, OPTIONS).damagedRows()).isZero();
  }

  private static byte[] photo() {
    byte[] photo = new byte[PHOTO_BYTES];
    new Random(1).nextBytes(photo);
    return photo;
  }

  /** Runs whatever the array holds before each write to the file. */
  private static DeviceOptions watching(Runnable[] beforeWrite) {
    return OPTIONS.withPlatform(
        new Platform() {
          @Override
          public Engine openStore(Path file, boolean fsync) {
            return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
              @Override
              public void write(Batch batch) {
                beforeWrite[0].run();
                super.write(batch);
              }

              @Override
              public void shrink() {
                beforeWrite[0].run();
                super.shrink();
              }
            };
          }

          @Override
          public long elapsedMillis() {
            return System.nanoTime() / 1_000_000;
          }
        });
  }

  /** A piece of the ciphertext of each encrypted row. */
  private static List<String> samples(Path home) throws IOException {
    List<String> samples = new ArrayList<>();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      for (Table table : List.of(Table.BODIES, Table.PRIVATE)) {
        file.scan(
            table,
            new byte[1],
            new byte[] {-1, -1, -1, -1},
            (key, value) ->
                value.length == 12 || samples.add(new String(value, 12, 16, ISO_8859_1)));
      }
    }
    for (String name : home.toFile().list((folder, each) -> each.startsWith("bodies."))) {
      String large = Files.readString(home.resolve(name), ISO_8859_1);
      for (int at = 0; at + 16 < large.length(); at += 500_000) {
        samples.add(large.substring(at, at + 16));
      }
    }
    return samples;
  }

  private static void assertNoFileHolds(Path home, List<String> samples) throws IOException {
    for (String name : home.toFile().list((folder, each) -> !each.equals("lock"))) {
      String content = Files.readString(home.resolve(name), ISO_8859_1);
      assertThat(samples.stream().filter(content::contains).count()).as(name).isZero();
    }
  }

  /** What a killed process would leave. */
  private Path copy(Path home, String name) {
    try (Stream<Path> files = Files.list(home)) {
      Path to = Files.createDirectory(dir.resolve(name));
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
      return to;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Unlock words(String text) {
    return Unlock.passphrase(text.toCharArray());
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
