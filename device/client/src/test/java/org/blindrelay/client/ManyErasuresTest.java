package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs itself in a small heap. */
@Tag("slow")
class ManyErasuresTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final int PHOTOS = 20_000;
  private static final int PHOTOS_PER_RECORD = 100;
  private static final int PARTS = 16;

  @Test
  void whatErasuresListNeedNotFitTheHeap(@TempDir Path dir) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process run =
        new ProcessBuilder(
                java,
                "-Xmx40m",
                "-XX:+UseSerialGC",
                "-cp",
                classes,
                getClass().getName(),
                dir.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(run.getInputStream().readAllBytes(), UTF_8);
    assertThat(run.waitFor()).as(said).isZero();
  }

  public static void main(String[] args) {
    Path home = Path.of(args[0], "admin");
    try (Device admin = Internals.createOrganization(home, KEY, "Tidewater", OPTIONS)) {
      Hash space = admin.createSpace("aurora").id();
      Core core = admin.core();
      String kit = core.with(parts -> parts.administration().exportRecoveryKey());
      Signer recovery = new DeviceSecrets(RecoveryKit.fromJson(kit).key()).signer();
      for (int first = 0; first < PHOTOS; first += PHOTOS_PER_RECORD) {
        Item record =
            AccessRecord.sign(
                space, recovery, space, List.of(), erasureFrom(first), Wraps.of(Map.of()));
        core.run(() -> core.verifiedStore().addOwn(record, new Batch()));
      }
    }
    try (Device admin = Device.open(home, KEY, OPTIONS)) {
      Hash space = admin.space("aurora").id();
      admin.core().run(() -> check(admin.core().verifiedStore().access(space).erasures()));
    }
  }

  private static void check(ErasureIndex index) {
    int[] headers = {0};
    index.forEachHeader(header -> headers[0]++);
    assertThat(headers[0]).isEqualTo(PHOTOS);
    for (int n = 0; n < PHOTOS; n += PHOTOS_PER_RECORD) {
      Hash header = header(n);
      assertThat(index.lostParts(header))
          .isEqualTo(partsOf(header))
          .allMatch(index::isLost)
          .noneMatch(index::lists);
      assertThat(index.withSharers(header)).containsExactly(header);
    }
    assertThat(index.lists(header(PHOTOS))).isFalse();
    assertThat(index.records()).noneMatch(index::lists).noneMatch(index::isLost);
  }

  private static Action erasureFrom(int first) {
    Topic document = Topic.fromBytes(Arrays.copyOf(header(first).toBytes(), Topic.BYTES));
    return new Action.Erase(
        new TreeSet<>(List.of(document)),
        List.of(),
        IntStream.range(first, first + PHOTOS_PER_RECORD)
            .mapToObj(ManyErasuresTest::header)
            .sorted()
            .map(id -> new Action.Erased(id, Hash.ZERO, partsOf(id)))
            .toList());
  }

  private static Hash header(int number) {
    return new Encoder().varint(number).hash();
  }

  private static List<Hash> partsOf(Hash header) {
    return IntStream.range(0, PARTS)
        .mapToObj(n -> new Encoder().id(header).varint(n).hash())
        .sorted()
        .toList();
  }
}
