package org.blindrelay.fleet.bench.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PowerCutTrialTest {
  @TempDir Path dir;

  @Test
  void theCheckerPassesWhatWasWrittenAndCatchesALossOrAGap() {
    List<Long> synced = new ArrayList<>();
    PowerCutTrial.write(dir, 100, synced::add);
    PowerCutTrial.write(dir, 200, synced::add);
    assertThat(synced).isSorted().contains(100L, 200L);
    assertThat(PowerCutTrial.check(dir, 150)).isEqualTo(200);
    assertThatThrownBy(() -> PowerCutTrial.check(dir, 201)).hasMessageContaining("went back");

    try (Engine engine = RocksEngine.open(dir)) {
      byte[] key = ByteBuffer.allocate(9).putLong(7).array();
      engine.write(new Batch().delete(Engine.Table.BODIES, key));
      engine.sync();
    }
    assertThatThrownBy(() -> PowerCutTrial.check(dir, 200)).hasMessageContaining("batch 7");
  }

  @Test
  void theWriterLeavesAnyOtherStoreAlone() {
    RocksEngine.open(dir).close();
    assertThatThrownBy(() -> PowerCutTrial.write(dir, 1, number -> {}))
        .hasMessageContaining("not empty");
  }
}
