package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.SnapshotWorker;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncRunTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @Test
  void onlyACompleteSyncObeysARemovalsOrderToErase(@TempDir Path dir) {
    try (Device admin =
            Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
        Device tablet = Device.request(dir.resolve("tablet"), KEY, "tablet", OPTIONS)) {
      Hash space = admin.createSpace("aurora").id();
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.space("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").remove(List.of("tablet"), true);
      Core core = tablet.core();
      Office.deliver(admin.core(), Office.items(admin.core(), space), core);
      core.run(() -> core.outbox().saved().vouchForAll(space));

      assertThat(endSync(core, null).warnings()).isEmpty();
      assertThat(Office.items(core, space)).isNotEmpty();

      assertThat(endSync(core, Instant.EPOCH).warnings()).anyMatch(one -> one.contains("erased"));
      assertThat(Office.items(core, space)).isEmpty();
    }
  }

  private static SyncResult endSync(Core core, @Nullable Instant asOf) {
    Supplier<Syncer> offline =
        () -> {
          throw new AssertionError("there is nothing to fetch");
        };
    SyncResult result =
        new SyncResult(asOf, 0, asOf, null, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of());
    SnapshotWorker worker = new SnapshotWorker(core, offline);
    try {
      return new SyncRun(core, worker, offline)
          .run(SyncOptions.defaults(), options -> result, () -> true);
    } finally {
      worker.close();
    }
  }
}
