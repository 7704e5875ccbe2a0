package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.chaos.cases.Vessel.sync;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Small file systems that really fill. The scenes run in a child process with mounts of its own, so
 * they need no root and leave nothing mounted.
 */
@Tag("slow")
class FullDiskTest {
  private static final List<String> OWN_MOUNTS = List.of("unshare", "--map-root-user", "--mount");
  private static final String CLEAR_ERROR = "(?is).*\\b(full|room|space left)\\b.*";
  private static final byte[] PHOTO = Vessel.noise(3_000_000);

  @Test
  void aFullDiskIsReportedLosesNothingAndRecovers(@TempDir Path dir) throws Exception {
    play(FullDiskTest.class, dir);
  }

  @Test
  void aSpaceThatIsLargerThanTheDiskCanBeReadAndFreed(@TempDir Path dir) throws Exception {
    play(TooLargeASpace.class, dir);
  }

  @Test
  void anUpgradeLeavesTheRoomForEdits(@TempDir Path dir) throws Exception {
    play(NearlyFullUpgrade.class, dir);
  }

  private static void play(Class<?> main, Path dir) throws Exception {
    Stream<String> probe = Stream.of("mount", "-t", "tmpfs", "tmpfs", dir.toString());
    assumeTrue(
        Errand.works(Stream.concat(OWN_MOUNTS.stream(), probe).toArray(String[]::new)),
        "this needs Linux with user namespaces");
    Process scenes = Errand.java(OWN_MOUNTS, main, dir.toString()).start();
    String output = new String(scenes.getInputStream().readAllBytes(), UTF_8);
    assertThat(scenes.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) throws Exception {
    try (Harbour harbour = new Harbour(Path.of(args[0]))) {
      mountSmallDisk(harbour.cluster.dataDir(0));
      mountSmallDisk(harbour.cluster.dataDir(1));
      try (Vessel vessel = harbour.newVessel()) {
        mountSmallDisk(vessel.home("tablet"));
        Device other = vessel.board("other");
        Device tablet = vessel.board("tablet");
        duringAnEdit(vessel, tablet);
        duringADownload(vessel, tablet, other);
        onTwoReplicas(vessel, other);
      }
    }
  }

  private static void duringAnEdit(Vessel vessel, Device tablet) throws IOException {
    vessel.countOne(tablet);
    Path filler = fill(vessel.home("tablet"));
    assertThatThrownBy(() -> vessel.report(tablet).attach("refused", PHOTO))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageMatching(CLEAR_ERROR);
    long[] saved = {1};
    assertThatThrownBy(
            () -> {
              for (; saved[0] < 100_000; saved[0]++) {
                vessel.countOne(tablet);
              }
            })
        .isInstanceOf(BlindrelayException.class)
        .hasMessageMatching(CLEAR_ERROR);
    assertThat(vessel.count(tablet)).isEqualTo(saved[0]);

    Files.delete(filler);
    vessel.countOne(tablet);
    assertThat(sync(tablet).changesSent()).isEqualTo(saved[0] + 1);
    assertThat(vessel.report(tablet).attachments()).isEmpty();
  }

  private static void duringADownload(Vessel vessel, Device tablet, Device other)
      throws IOException {
    vessel.report(other).attach("photo", PHOTO);
    sync(other);
    Path filler = fill(vessel.home("tablet"));
    assertThatThrownBy(() -> tablet.sync(Vessel.PATIENTLY))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageMatching(CLEAR_ERROR);

    Files.delete(filler);
    sync(tablet);
    assertThat(vessel.attachment(tablet, Vessel.REPORT, "photo")).isEqualTo(PHOTO);
    assertThat(vessel.report(tablet).json()).isEqualTo(vessel.report(other).json());
  }

  static final class TooLargeASpace {
    private TooLargeASpace() {}

    public static void main(String[] args) throws Exception {
      try (Harbour harbour = new Harbour(Path.of(args[0]));
          Vessel vessel = harbour.newVessel()) {
        mountSmallDisk(vessel.home("tablet"));
        Device other = vessel.board("other");
        Device tablet = vessel.board("tablet");
        vessel.countOne(tablet);
        sync(tablet);
        for (int i = 0; i < 400; i++) {
          vessel.document(other, "r" + i).attach("sketch", Vessel.noise(5000));
          vessel.document(other, "r" + i).edit(edit -> edit.set("/a", "x".repeat(130_000)));
        }
        sync(other);
        assertThatThrownBy(() -> tablet.sync(Vessel.PATIENTLY)).hasMessageMatching(CLEAR_ERROR);
        tablet.close();

        Device again = vessel.open("tablet");
        assertThat(vessel.count(again)).isOne();
        again.spaces().get(0).unfollow();
        sync(again);
        again.spaces().get(0).freeStorage();
        assertThat(vessel.home("tablet").toFile().getUsableSpace()).isGreaterThan(45_000_000);
      }
    }
  }

  static final class NearlyFullUpgrade {
    /** Half of the small disk. */
    private static final long RESERVE = 24 << 20;

    private static final int ROOM_FOR_EDITS = 400_000;

    private NearlyFullUpgrade() {}

    public static void main(String[] args) throws Exception {
      Path home = Path.of(args[0], "tablet");
      DeviceOptions options = DeviceOptions.defaults();
      mountSmallDisk(home);
      try (Device tablet = Internals.createOrganization(home, Harbour.UNLOCK, "Tests", options)) {
        Space space = tablet.createSpace("aurora");
        for (int i = 0; i < 3000; i++) {
          space.document("r" + i).put("{}");
          Internals.core(tablet).seal();
        }
      }
      dropMirrors(home.resolve("store.db"));
      long filler = home.toFile().getUsableSpace() - RESERVE - ROOM_FOR_EDITS;
      Files.write(home.resolve("filler"), new byte[Math.toIntExact(filler)]);

      try (Device upgraded = Device.open(home, Harbour.UNLOCK, options)) {
        upgraded.space("aurora").document("hull").put("{\"sound\":true}");
        assertThat(upgraded.space("aurora").documents()).hasSize(3001);
      }
    }

    /** Leaves the rows that an earlier release wrote. */
    private static void dropMirrors(Path store) {
      try (Engine file = SqliteEngine.open(store, false)) {
        Batch mirrors = new Batch();
        byte[] end = {(byte) 0xff};
        file.scanKeys(
            INDEX,
            new byte[] {(byte) 0xfc},
            end,
            key -> mirrors.writes().add(new Batch.Write(INDEX, key, null)));
        assertThat(mirrors.writes()).hasSizeGreaterThan(3000);
        file.write(mirrors);
        file.shrink();
      }
    }
  }

  private static void onTwoReplicas(Vessel vessel, Device writer) throws IOException {
    Path first = fill(vessel.cluster.dataDir(0));
    Path second = fill(vessel.cluster.dataDir(1));
    vessel.document(writer, "later").attach("photo", PHOTO);
    SyncOptions briefly = SyncOptions.defaults().withTimeout(Duration.ofSeconds(3));
    SyncResult refused = writer.sync(briefly);
    assertThat(refused.upToDate()).isFalse();
    assertThat(String.join(" ", refused.problems())).matches(CLEAR_ERROR);
    assertThat(writer.status().unackedChanges()).isEqualTo(1);

    vessel.cluster.kill(1);
    vessel.cluster.start(1);
    Files.delete(first);
    Files.delete(second);
    vessel.cluster.up();
    sync(writer);
    vessel.cluster.kill(2);
    Device fresh = vessel.board("fresh");
    assertThat(vessel.attachment(fresh, "later", "photo")).isEqualTo(PHOTO);
    assertThat(vessel.report(fresh).json()).isEqualTo(vessel.report(writer).json());
  }

  private static void mountSmallDisk(Path dir) throws IOException, InterruptedException {
    String place = Files.createDirectories(dir).toString();
    assertThat(Errand.works("mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", place)).isTrue();
  }

  private static Path fill(Path dir) throws IOException {
    Path filler = dir.resolve("filler");
    try (OutputStream out = Files.newOutputStream(filler)) {
      assertThatThrownBy(
              () -> {
                for (int page = 0; page < 20_000; page++) {
                  out.write(new byte[4096]);
                }
              })
          .isInstanceOf(IOException.class);
    }
    assertThat(dir.toFile().getUsableSpace()).isZero();
    return filler;
  }
}
