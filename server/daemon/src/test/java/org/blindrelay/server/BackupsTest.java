package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Order;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** A restore gives exactly the backup that was asked for, or refuses. No node runs here. */
class BackupsTest {
  private static final int BASE_PORT = LocalCluster.freeBasePort(4);
  static final List<ClusterLayout.Host> HOSTS =
      IntStream.range(1, 4)
          .mapToObj(n -> ClusterLayout.Host.parse("127.0.0.1:" + (BASE_PORT + n)))
          .toList();

  @TempDir Path dir;
  private NodeDirectory node;
  private Path folder;
  private Backups backups;
  private int rows;
  private int restores;

  @BeforeEach
  void layOut() {
    ClusterLayout.create(dir.resolve("c"), HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    folder = dir.resolve("backups");
    backups = new Backups(folder);
  }

  @Test
  void aLostStoreIsNotBackedUpUntilItHasCaughtUp() {
    backUp(1);
    node.storeFiles().upgrade(0);
    node.store().moveOut();
    StoreTrust trust = trust();
    Surveys.peersAreCurrent(trust);
    assertThatThrownBy(() -> backUp(1)).hasMessageContaining("catch up first");
    assertThat(backups.list()).map(Backups.Backup::id).containsExactly(1);

    trust.caughtUp(trust.charter().map());
    backUp(1);

    assertThat(backups.list()).map(Backups.Backup::id).containsExactly(2);
  }

  @Test
  void aRestoredFolderHasTheFileThatStopsANodeOf050UntilItHasCaughtUp() {
    backUp(1);
    node.store().moveOut();
    backups.restore(node, null);
    assertThat(node.path().resolve("restored")).exists();

    takeUpAndCatchUp();

    assertThat(node.path().resolve("restored")).doesNotExist();
  }

  @Test
  void aStoreThatOnceStoodInForTheRealOneCountsAsLostWhenItShowsAgain() throws IOException {
    Path disk = dir.resolve("disk");
    Path bare = dir.resolve("bare");
    trust().begin();
    Files.move(node.data(), disk);
    takeUpAndCatchUp();
    Files.move(node.data(), bare);
    Files.move(disk, node.data());
    takeUpAndCatchUp();
    backUp(1);
    Files.move(node.data(), disk);
    Files.move(bare, node.data());

    assertThatThrownBy(() -> backUp(1)).hasMessageContaining("catch up first");
    assertThat(new DiskAge(node, trust()).trustDisk()).isFalse();

    takeUpAndCatchUp();
    assertThat(new DiskAge(node, trust()).trustDisk()).isTrue();
    backUp(1);
  }

  private void takeUpAndCatchUp() {
    StoreTrust trust = trust();
    Surveys.peersAreCurrent(trust);
    assertThat(new DiskAge(node, trust).trustDisk()).isFalse();
    assertThatThrownBy(() -> backUp(1)).hasMessageContaining("catch up first");

    trust.caughtUp(trust.charter().map());
  }

  private StoreTrust trust() {
    return node.trust(0, CharterFile.read(node.path()));
  }

  @Test
  void whatAKilledRestoreLeftIsNoPartOfTheNext() {
    backUp(7);
    NodeDirectory target = new NodeDirectory(dir.resolve("target"));
    Disk.write(target.path().resolve("data.partial/segments/leftover"), "half a file");

    backups.restore(target, null);

    assertThat(target.data().resolve("segments/leftover")).doesNotExist();
  }

  @Test
  void aBackupFromTheMiddleOfARotationIsConfirmedUnderKeysThatItNeverHad() {
    Keys next = node.prepareNextIdentity();
    ClusterConfig founded = CharterFile.read(node.path());
    ClusterMap.Node old = founded.map().nodes().get(0);
    PublicKey key = PublicKey.fromBytes(next.getKey().toByteArray());
    ClusterMap.Node fresh =
        new ClusterMap.Node(old.address(), "", key, Wire.hash(next.getTlsPin()));
    backUp(7);
    NodeDirectory target = new NodeDirectory(dir.resolve("target"));
    backups.restore(target, null);
    CharterFile.write(target.path(), put(founded, 0, fresh, 2));

    Path operatorKey = dir.resolve("c/operator.key");
    assertThatThrownBy(() -> new Confirmation(target).give(null))
        .hasMessageContaining("--operator-key");
    assertThatThrownBy(() -> new Confirmation(target).give(operatorKey))
        .hasMessageEndingWith("--without 1,2");
    ClusterLayout.create(dir.resolve("stranger"), HOSTS, LocalClusterTest.ORGANIZATION);
    Path otherKey = dir.resolve("stranger/operator.key");
    assertThatThrownBy(() -> new Confirmation(target).without(List.of(1, 2)).give(otherKey))
        .hasMessageContaining("not this cluster's operator key");
    assertThat(CharterFile.read(target.path()).map().generation()).isZero();
    new Confirmation(target).without(List.of(1, 2)).give(operatorKey);

    assertThat(target.signer().publicKey()).isNotIn(key, old.key());

    assertThat(target.numberIn(CharterFile.read(target.path()).map())).isZero();
  }

  @Test
  void theBackupOfANodeWhoseNumberWasGivenOutAgainGoesIntoANewNode() {
    ClusterConfig founded = CharterFile.read(node.path());
    NodeDirectory founder = node;
    node = laidOut("forgotten", founded, 1);
    backUp(7);
    ClusterConfig restored = new Generation(founded, 0, Instant.now()).build();
    long serial = restored.map().firstSerial();
    ClusterConfig grown = CharterFile.read(laidOut("successor", restored, serial).path());
    NodeDirectory target = laidOut("target", grown, serial);
    String keys = Disk.read(target.path().resolve(NodeDirectory.IDENTITY_FILE));
    NodeDirectory mistaken = laidOut("mistaken", CharterFile.read(node.path()), 1);

    backups.restore(target, null);

    assertThat(target.store().exists()).isTrue();
    assertThat(target.path().resolve(NodeDirectory.IDENTITY_FILE)).hasContent(keys);
    for (NodeDirectory other : List.of(founder, mistaken)) {
      assertThatThrownBy(() -> backups.restore(other, null)).hasMessageContaining("of its own");
    }
  }

  // bilge-1
  @Test
  void soDoesALateOneOfANodeThatHasBeenBackedUpSinceTheRestore() {
    backUp(7);
    ClusterConfig founded = CharterFile.read(node.path());
    ClusterConfig restored = new Generation(founded, 0, Instant.now()).build();
    NodeDirectory target = laidOut("target", restored, restored.map().firstSerial());
    assertThat(new NodeDirectory(folder.resolve("node")).numberIn(restored.map())).isZero();

    backups.restore(target, 1);

    assertThat(target.store().exists()).isTrue();
  }

  /** The folder of one more node. */
  private NodeDirectory laidOut(String name, ClusterConfig clusterConfig, long serial) {
    NodeDirectory added = new NodeDirectory(dir.resolve(name));
    ClusterMap.Node entry = added.create(ClusterLayout.Host.parse(name + ":1"));
    CharterFile.publish(
        added.path(), put(clusterConfig, clusterConfig.map().nodes().size(), entry, serial));
    Disk.write(
        added.path().resolve(NodeDirectory.ORGANIZATION_FILE),
        Disk.read(dir.resolve("c").resolve(NodeDirectory.ORGANIZATION_FILE)));
    return added;
  }

  private ClusterConfig put(
      ClusterConfig clusterConfig, int number, ClusterMap.Node entry, long serial) {
    Signer operator = Operator.readKey(dir.resolve("c/operator.key"));
    Order.Entry put = AdminCommands.entry(number, entry.endorsed(operator, number, serial));
    return AdminCommands.apply(
        clusterConfig, Order.newBuilder().addPut(put).build(), new FailureDetector());
  }

  @Test
  void aStoreOnAnotherDiskIsBackedUpAndRestoredThere(@TempDir(factory = InMemory.class) Path disk)
      throws IOException {
    Files.createSymbolicLink(node.data(), disk);
    backUp(7);
    assertThatThrownBy(() -> backups.restore(node, null)).hasMessageContaining("not empty");
    node.store().moveOut();
    // A restore that was killed while it moved its files into place.
    Disk.write(node.store().partial().resolve("moving"), "");
    Disk.write(node.data().resolve("000001.sst"), "of another backup");

    backups.restore(node, null);

    assertThat(node.data()).isSymbolicLink();
    assertThat(disk.resolve("000001.sst")).doesNotExist();
    assertThat(node.store().damaged().resolve("CURRENT")).exists();
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      assertThat(engine.get(Table.BODIES, new byte[] {0})).hasSize(5000);
    }
  }

  @Test
  void aLinkedStoreIsBackedUpThoughItsNodePutsTheCheckpointWhereVersion02Does() throws IOException {
    Files.createSymbolicLink(node.data(), Files.createDirectory(dir.resolve("store")));
    backUp(7);
    Path request = node.path().resolve("checkpoint.request");
    Path beside = node.path().resolve("data.checkpoint");
    try (FileChannel unusedLock = node.tryLock().orElseThrow();
        RocksEngine engine = RocksEngine.open(node.data())) {
      engine.write(new Batch().put(Table.BODIES, new byte[] {(byte) rows++}, new byte[5000]));
      engine.sync();
      CompletableFuture<?> backup = CompletableFuture.runAsync(() -> backups.create(node, 7, 0));
      assertThat(Polling.until(Duration.ofMinutes(1), () -> Files.exists(request))).isTrue();
      engine.checkpoint(beside);
      Files.delete(request);
      backup.join();
    }

    assertThat(restoredRows(null)).isEqualTo(2);
    assertThat(beside).doesNotExist();
  }

  /** Another file system than that of the other folders, on Linux. */
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "store");
    }
  }

  @Test
  void listingAndRestoringWriteNothingAmongTheBackups() throws IOException {
    backUp(7);
    try (FileChannel unusedWriter = Disk.tryLock(folder.resolve("lock")).orElseThrow()) {
      assertThatThrownBy(backups::list).hasMessageContaining("another backup command");
    }
    Files.delete(folder.resolve("lock"));
    List<Path> before = Disk.tree(folder);

    assertThat(backups.list()).hasSize(1);
    assertThat(restoredRows(null)).isEqualTo(1);

    assertThat(Disk.tree(folder)).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aBackupThatLacksAFileIsNamedAndKeptAndNoOlderOnePassesForIt() throws IOException {
    backUp(2);
    backUp(2);
    Path manifest =
        files("MANIFEST").stream().filter(f -> f.toString().contains("/2/")).findAny().get();
    Files.move(manifest, dir.resolve("aside"));

    assertThat(backups.damaged()).containsExactly(2);
    assertThatThrownBy(() -> restoredRows(null)).hasMessageContaining("backup 2", "damaged");
    assertThat(restoredRows(1)).isEqualTo(1);
    backUp(2);
    Files.move(dir.resolve("aside"), manifest);
    assertThat(restoredRows(2)).isEqualTo(2);

    Files.delete(manifest);
    backUp(2);
    assertThat(backups.damaged()).isEmpty();
    assertThat(backups.list()).extracting(Backups.Backup::id).containsExactly(3, 4);
  }

  @Test
  void aBackupThatLacksItsListOfFilesIsNamedAndNoOlderOnePassesForIt() throws IOException {
    backUp(2);
    backUp(2);
    Files.move(folder.resolve("meta/2"), dir.resolve("aside"));

    assertThatThrownBy(() -> restoredRows(null)).hasMessageContaining("backup 2", "damaged");
    assertThat(backups.damaged()).containsExactly(2);
    assertThat(restoredRows(1)).isEqualTo(1);

    Files.move(dir.resolve("aside"), folder.resolve("meta/2"));
    assertThat(restoredRows(null)).isEqualTo(2);
  }

  @Test
  void aRottenBodyFailsTheBackupWhichDisplacesNoSoundOne() throws IOException {
    backUp(1);
    Path segment =
        Disk.tree(node.data()).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    flip(segment);

    for (int time = 0; time < 2; time++) {
      assertThatThrownBy(() -> backUp(1)).hasMessageContaining("damaged on the node's own disk");
    }

    assertThat(new BackupMark(node.path()).isSet()).isTrue();
    assertThat(backups.list()).extracting(Backups.Backup::id).containsExactly(1);
    assertThat(backups.flawed()).extracting(Backups.Backup::id).containsExactly(3);
    assertThatThrownBy(() -> restoredRows(null)).hasMessageContaining("--id");
    assertThat(restoredRows(3)).isEqualTo(3);
    flip(segment);
    backUp(1);
    assertThat(backups.flawed()).isEmpty();
  }

  @Test
  void aBackupWhoseBodiesAreMissingOrCutShortIsNotListedAsWhole() throws IOException {
    backUp(1);
    for (Path file : List.of(files(".segment_").get(0), files(".list_").get(0))) {
      byte[] whole = Files.readAllBytes(file);
      Files.write(file, new byte[1]);
      assertThat(backups.damaged()).containsExactly(1);
      Files.delete(file);
      assertThat(backups.damaged()).containsExactly(1);
      assertThat(backups.list()).isEmpty();
      Files.write(file, whole);
      assertThat(backups.damaged()).isEmpty();
    }
  }

  @Test
  void anotherUserThanTheNodesIsRefusedBeforeAnythingIsWritten() {
    backUp(2);
    List<Path> before = Disk.tree(dir);
    Backups asAnother = new Backups(folder, () -> () -> "another");

    assertThatThrownBy(() -> asAnother.create(node, 2, 0)).hasMessageContaining("as that user");
    assertThatThrownBy(() -> asAnother.restore(node, null)).hasMessageContaining("as that user");

    assertThat(Disk.tree(dir)).isEqualTo(before);
  }

  @Test
  void aBackupOfARottenIndexFailsAndTheNodeShowsThatUntilOneSucceeds() throws IOException {
    backUp(2);
    Path table =
        Disk.tree(node.data()).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .findFirst()
            .orElseThrow();
    byte[] sound = Files.readAllBytes(table);
    byte[] rotten = sound.clone();
    rotten[10] ^= 1;
    Files.write(table, rotten);

    assertThatThrownBy(() -> backups.create(node, 2, 0)).hasMessageContaining("node's own index");
    assertThat(backups.list()).hasSize(1);
    assertThat(new BackupMark(node.path()).isSet()).isTrue();

    Files.write(table, sound);
    backUp(2);
    assertThat(new BackupMark(node.path()).isSet()).isFalse();
  }

  @Test
  void aBackupThatFailsBeforeItCopiesShowsTooAndSoDoesTheLastSuccess() {
    BackupMark mark = new BackupMark(node.path());
    assertThat(mark.lastSuccessSeconds()).isZero();
    backUp(1);
    assertThat(mark.lastSuccessSeconds()).isPositive();
    Disk.deleteTree(folder);
    Disk.write(folder, "no folder");

    assertThatThrownBy(() -> backups.create(node, 1, 0)).hasMessageContaining("cannot");

    assertThat(mark.isSet()).isTrue();
  }

  @Test
  void aNewBackupRestoresWhicheverFileOfAnEarlierOneHasRotted() throws IOException {
    backUp(1);
    for (String kind : List.of(".sst", ".segment_", "identity.json", "checksums")) {
      assertThat(files(kind)).isNotEmpty();
      for (Path file : files(kind)) {
        flip(file);
      }
      backUp(1);
      assertThat(restoredRows(null)).as(kind).isEqualTo(rows);
    }
  }

  @Test
  void aListOfChecksumsThatIsNoTextAnyMoreNamesTheWayOutAndTheNextBackupMendsIt()
      throws IOException {
    backUp(1);
    Path list = folder.resolve("node/checksums");
    byte[] bytes = Files.readAllBytes(list);
    bytes[3] ^= (byte) 0x80;
    Files.write(list, bytes);
    assertThatThrownBy(() -> restoredRows(null)).hasMessageContaining("delete " + list);

    backUp(1);

    assertThat(restoredRows(null)).isEqualTo(2);
  }

  @Test
  void aRestoreChangesNothingIfAKeyOrAMapHasRotted() throws IOException {
    backUp(1);
    assertThat(files(".json")).hasSizeGreaterThan(3);
    for (Path file : files(".json")) {
      flip(file);
      NodeDirectory target = new NodeDirectory(dir.resolve("target"));
      assertThatThrownBy(() -> backups.restore(target, null)).hasMessageContaining("checksum");
      assertThat(target.data()).doesNotExist();
      flip(file);
    }
  }

  @Test
  void aFolderThatTheStoreWouldMisspellOrClearOutIsRefused() {
    backUp(1);
    assertThatThrownBy(() -> new Backups(dir.resolve("\uD83D\uDEA2")).create(node, 1, 0))
        .hasMessageContaining("emoji");
    Disk.write(dir.resolve("nas/private/2026/payroll"), "the only copy");
    assertThatThrownBy(() -> new Backups(dir.resolve("nas")).create(node, 1, 0))
        .hasMessageContaining("a folder of their own");
    assertThat(dir.resolve("nas/private/2026/payroll")).exists();
  }

  @Test
  void aNewClusterReplacesNoKeyOfOneWhoseMapIsMissing() throws IOException {
    Path cluster = dir.resolve("c");
    String key = Files.readString(cluster.resolve("operator.key"));
    Files.delete(cluster.resolve("cluster.json"));

    assertThatThrownBy(() -> ClusterLayout.create(cluster, HOSTS, LocalClusterTest.ORGANIZATION))
        .hasMessageContaining("copy that back");
    assertThatThrownBy(() -> ClusterLayout.require(cluster)).hasMessageContaining("copy that back");
    assertThat(cluster.resolve("operator.key")).hasContent(key);
  }

  private void backUp(int keep) {
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      engine.write(new Batch().put(Table.BODIES, new byte[] {(byte) rows++}, new byte[5000]));
      engine.sync();
    }
    backups.create(node, keep, 0);
  }

  private long restoredRows(@Nullable Integer id) {
    NodeDirectory target = new NodeDirectory(dir.resolve("restored-" + restores++));
    backups.restore(target, id);
    try (RocksEngine engine = RocksEngine.open(target.data())) {
      return IntStream.range(0, rows)
          .filter(row -> engine.get(Table.BODIES, new byte[] {(byte) row}) != null)
          .count();
    }
  }

  private List<Path> files(String part) {
    return Disk.tree(folder).stream()
        .filter(f -> f.getFileName().toString().contains(part))
        .toList();
  }

  private static void flip(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  @Test
  @SuppressWarnings("try") // The resources work by being open.
  void aNodeDeletesTheCheckpointOfABackupThatWasKilled() throws IOException {
    backUp(7);
    CheckpointRequest request = new CheckpointRequest(node);
    Path checkpoint = request.make();
    try (FileChannel unusedLock = Disk.tryLock(request.lock()).orElseThrow()) {
      request.discardIfAbandoned();
      assertThat(checkpoint).exists();
    }
    try (RocksEngine engine = RocksEngine.openToCopy(node.data());
        Chores unusedChores =
            new Chores(engine, node, node.settings(), new FsyncNote(node), displaced -> {})) {
      assertThat(Polling.until(Duration.ofMinutes(1), () -> Files.notExists(checkpoint))).isTrue();
    }
  }
}
