package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ErasureGrowthTest {
  private static final int BUNDLES_PER_RECORD = 1024;

  @Test
  void noRecordOfAnErasureHasAllOfItsBundlesReadAgain(@TempDir Path dir) {
    int bundles = 8 * BUNDLES_PER_RECORD;
    assertThat(readsToErase(bundles, dir.resolve("admin"))).isBetween((long) bundles, 8L * bundles);
  }

  private static long readsToErase(int bundles, Path home) {
    AtomicLong reads = new AtomicLong();
    DeviceOptions options =
        DeviceOptions.defaults().withoutFsync().withBundleLimit(1).withPlatform(counting(reads));
    try (Device admin =
        Internals.createOrganization(home, Unlock.key(new byte[32]), "Tidewater", options)) {
      Space space = admin.createSpace("aurora");
      for (int n = 0; n < bundles; n++) {
        int reading = n;
        space.document("log").edit(edit -> edit.set("/reading", reading));
      }
      List<String> names = List.of("log");
      String code = space.erasures().plan(names).code();
      reads.set(0);
      space.erasures().confirm(names, code, admin.organization().exportRecoveryKey(), null);
      long total = reads.get();
      assertThat(space.erasures().plan(names).documents()).isEmpty();
      return total;
    }
  }

  private static Platform counting(AtomicLong reads) {
    return new Platform() {
      @Override
      public Engine openStore(Path file, boolean fsync) {
        return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
          @Override
          public byte[] get(Table table, byte[] key) {
            reads.incrementAndGet();
            return super.get(table, key);
          }
        };
      }

      @Override
      public long elapsedMillis() {
        return 0;
      }
    };
  }
}
