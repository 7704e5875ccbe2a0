package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.sync;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Build;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Backups;
import org.blindrelay.server.Disk;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.DialSockets;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Restarts, scrubs, backups and restores, on real server processes with real devices. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class OperationsTest {
  private static final Console CONSOLE = new Console();
  private static Port port;

  private final Random random = new Random(1);

  @TempDir Path scratch;

  @BeforeAll
  static void start(@TempDir Path dir) {
    port = new Port(dir, CONSOLE::configure);
  }

  @AfterAll
  static void stop() {
    port.close();
  }

  private static NodeDirectory node(int node) {
    return new NodeDirectory(port.cluster.dataDir(node).getParent());
  }

  private Backups backUp(int node) {
    Backups backups = new Backups(scratch.resolve("backups-" + node));
    backups.create(node(node), 7, 1 << 30);
    return backups;
  }

  private static Document log(Device device, String space) {
    return device.space(space).document("log");
  }

  private static SyncResult note(Device device, String space, String field) {
    log(device, space).edit(edit -> edit.set("/" + field, "noted"));
    return sync(device);
  }

  @Test
  void aRollingRestartFailsNoSyncAndLosesNoEdit() throws Exception {
    List<Device> crew = List.of(port.writer("roll"), port.writer("roll"), port.writer("roll"));
    log(crew.get(0), "roll").put("{\"count\": 0}");
    crew.forEach(Port::sync);
    crew.get(0).subscribe(new SyncListener() {});
    AtomicBoolean over = new AtomicBoolean();
    List<CompletableFuture<Integer>> syncs = new ArrayList<>();
    for (Device device : crew) {
      syncs.add(
          CompletableFuture.supplyAsync(
              () -> syncUntil(over, device), task -> new Thread(task).start()));
    }
    try {
      for (int node = 0; node < 3; node++) {
        port.cluster.stop(node);
        port.cluster.start(node);
        CONSOLE.awaitReady(node);
      }
    } finally {
      over.set(true);
    }
    int edits = syncs.stream().mapToInt(CompletableFuture::join).sum();
    Device witness = port.writer("roll");
    assertThat(log(witness, "roll").json()).isEqualTo("{\"count\":" + edits + "}");
    for (int node = 0; node < 3; node++) {
      assertThat(port.cluster.logFile(node))
          .content()
          .contains("stopping")
          .doesNotContain("\"error\"");
    }
  }

  private static int syncUntil(AtomicBoolean over, Device device) {
    int edits = 0;
    for (; !over.get(); edits++) {
      log(device, "roll").edit(edit -> edit.increment("/count", 1));
      assertThat(sync(device).warnings()).isEmpty();
    }
    return edits;
  }

  @Test
  void metricsCountTheWorkAndNameNothing() throws Exception {
    Device device = port.writer("counted");
    note(device, "counted", "first");
    for (int node = 0; node < 3; node++) {
      int each = node;
      Console.await("a receipt", () -> CONSOLE.metric(each, "receipted_items_total") > 0);
      assertThat(CONSOLE.metric(node, "fsync_seconds_count")).isPositive();
      assertThat(CONSOLE.metric(node, "partitions_voting"))
          .isEqualTo(port.cluster.map().partitions().size());
      assertThat(CONSOLE.metric(node, "disk_free_bytes")).isPositive();
      assertThat(CONSOLE.get(node, "/healthz").statusCode()).isEqualTo(200);
      assertThat(CONSOLE.get(node, "/other").statusCode()).isEqualTo(404);
      assertThat(CONSOLE.get(node, "/metrics").body().lines())
          .contains("blindrelay_build_info{version=\"" + Build.VERSION + "\"} 1")
          .filteredOn(line -> !line.startsWith("blindrelay_build_info{"))
          .allMatch(line -> line.matches("# .*|[a-z_]+(\\{le=\"[^\"]+\"})? [0-9.E-]+"));
    }
  }

  /** First, so that the photo is most of the node's data. */
  @Test
  @Order(1)
  void theScrubFindsRotThatNobodyHasReadAndAPeerMendsIt() throws Exception {
    Device author = port.writer("rot");
    byte[] photo = new byte[300_000];
    random.nextBytes(photo);
    log(author, "rot").attach("photo", new ByteArrayInputStream(photo));
    sync(author);
    Console.await("a copy", () -> CONSOLE.metric(0, "scrubbed_bytes_total") > photo.length);
    flipAByteOfTheLargestSegment();

    Console.await("a find", () -> CONSOLE.metric(0, "scrub_finds_total") > 0);
    Console.await("a repair", () -> CONSOLE.metric(0, "damaged_objects") == 0);

    double checked = CONSOLE.metric(0, "scrubbed_bytes_total") + 2.0 * photo.length;
    Console.await("another pass", () -> CONSOLE.metric(0, "scrubbed_bytes_total") > checked);
    assertThat(CONSOLE.metric(0, "scrub_finds_total")).isEqualTo(1);
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    log(port.writer("rot"), "rot").attachment("photo", read);
    assertThat(read.toByteArray()).isEqualTo(photo);
  }

  private static void flipAByteOfTheLargestSegment() throws IOException {
    Path segment =
        Disk.tree(port.cluster.dataDir(0)).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    flipABit(segment, segment.toFile().length() / 2);
  }

  private static void flipABit(Path path, long at) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(at);
      int sound = file.read();
      file.seek(at);
      file.write(sound ^ 1);
    }
  }

  /** Late, since it leaves an error in the node's log. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aNodeWhoseLogHasRottedSaysSoAndCatchesUp() throws Exception {
    Device author = port.writer("log");
    note(author, "log", "acked");
    port.cluster.stop(2);
    Path log =
        Disk.tree(port.cluster.dataDir(2)).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    flipABit(log, log.toFile().length() - 1);

    port.cluster.up();

    assertThat(port.cluster.logFile(2)).content().contains("the disk went back");
    assertThat(CONSOLE.metric(2, "rows_lost_total")).isPositive();
    List<Hash> items = new ArrayList<>();
    author.space("log").inventory(item -> items.add(item.id()));
    assertThat(items).isNotEmpty();
    assertThat(port.cluster.missing(2, author.space("log").id(), items)).isEmpty();
  }

  @Test
  void supersededSnapshotsAreReclaimedAndNobodyMissesThem() throws Exception {
    Device author = port.writer("long");
    for (int changes : new int[] {10_500, 1500, 1500, 1500}) {
      Document log = log(author, "long");
      for (int i = 0; i < changes; i++) {
        log.edit(edit -> edit.set("/field" + random.nextInt(50), "value " + random.nextInt()));
      }
      sync(author);
      author = port.restart(author);
    }
    for (int node = 0; node < 3; node++) {
      int each = node;
      Console.await("a deletion", () -> CONSOLE.metric(each, "reclaimed_parts_total") > 0);
    }
    Device reader = port.newcomer("long", Role.READER);
    assertThat(reader.fetch("long", "log", Port.SYNC).snapshotAuthor()).isEqualTo(author.name());
    assertThat(log(reader, "long").json()).isEqualTo(log(author, "long").json());
    assertThat(sync(reader).warnings()).isEmpty();
    assertThat(sync(author).warnings()).isEmpty();
    assertThat(CONSOLE.metric(0, "damaged_objects")).isZero();
  }

  @Test
  void aRestoredNodeCatchesUpAndMeanwhileServesADeviceThatCanReachNoOther() throws Exception {
    Device device = port.writer("one");
    note(device, "one", "before");
    Backups backups = backUp(0);
    note(device, "one", "after");
    assertThatThrownBy(() -> backups.restore(node(0), null)).hasMessageContaining("is running");
    assertThatThrownBy(() -> backups.create(node(1), 7, 1 << 30))
        .hasMessageContaining("a directory of its own");
    assertThatThrownBy(() -> new Backups(node(0).data()).create(node(0), 7, 1 << 30))
        .hasMessageContaining("is inside the node's directory");
    port.cluster.stop(0);
    assertThatThrownBy(() -> backups.restore(node(0), null)).hasMessageContaining("not empty");
    assertThat(backups.create(node(0), 7, 1 << 30).id()).as("of a stopped node").isEqualTo(2);
    device.close();
    Device confined = port.open(device.name(), each -> each.withSocketFactory(onlyTo(0)));

    port.cluster.wipe(0);
    backups.restore(node(0), 1);
    port.cluster.start(0);

    assertThat(note(confined, "one", "meanwhile").warnings()).isEmpty();
    assertThat(CONSOLE.metric(0, "devices_sent_on_total")).isLessThan(2);
    CONSOLE.awaitReady(0);
    assertThat(log(port.writer("one"), "one").json()).contains("before", "after", "meanwhile");
  }

  private static DialSockets onlyTo(int node) {
    int open = Addresses.parse(port.cluster.map().nodes().get(node).address()).getPort();
    return new DialSockets() {
      @Override
      public Socket createSocket(InetAddress host, int wanted) throws IOException {
        if (wanted != open) {
          throw new ConnectException("no route");
        }
        return new Socket(host, wanted);
      }
    };
  }

  /** Last, since it takes the cluster back in time. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aClusterComesBackFromBackupsOfDifferentMomentsAndDevicesHealTheRest() {
    Device author = port.writer("all");
    List<Backups> backups = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      note(author, "all", "before" + node);
      backups.add(backUp(node));
    }
    note(author, "all", "unsaved");

    port.cluster.down();
    for (int node = 0; node < 3; node++) {
      Disk.deleteTree(node(node).path());
      backups.get(node).restore(node(node), null);
    }
    assertThatThrownBy(port.cluster::up).hasMessageContaining("backup confirm");
    IntStream.range(0, 3).forEach(port.cluster::start);
    assertThat(new Confirmation(node(1)).naming(port.admin.id()).give(null))
        .isEqualTo(Confirmation.Outcome.FOUNDED);
    port.cluster.up();

    Device newcomer = port.writer("all");
    assertThat(log(newcomer, "all").json())
        .contains("before0", "before1", "before2")
        .doesNotContain("unsaved");
    SyncResult healing = sync(author);
    assertThat(healing.warnings()).anyMatch(warning -> warning.contains("the host lacks data"));
    assertThat(healing.losses()).hasSize(1);
    sync(newcomer);
    assertThat(log(newcomer, "all").json())
        .contains("unsaved")
        .isEqualTo(log(author, "all").json());
  }
}
