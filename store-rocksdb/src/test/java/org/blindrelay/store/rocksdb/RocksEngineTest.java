package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.EngineContract;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

public class RocksEngineTest extends EngineContract {
  @Override
  protected Engine open(Path folder) {
    return RocksEngine.open(folder);
  }

  @Test
  void aDamagedBodyIsReportedAloneAndCanBeWrittenAgain() throws IOException {
    try (Engine engine = open(dir)) {
      engine.write(
          new Batch().put(BODIES, key(1), value(1, 9000)).put(BODIES, key(2), value(2, 9000)));
      engine.sync();
    }
    open(dir).close(); // Recovery moves the log into a blob file.
    try (Stream<Path> files = Files.list(dir)) {
      Path blobs = files.filter(file -> file.toString().endsWith(".blob")).findAny().orElseThrow();
      byte[] bytes = Files.readAllBytes(blobs);
      bytes[4000] ^= 1;
      Files.write(blobs, bytes);
    }
    try (Engine engine = open(dir)) {
      assertThatThrownBy(() -> engine.get(BODIES, key(1))).isInstanceOf(DamagedException.class);
      assertThat(engine.get(BODIES, key(2))).isEqualTo(value(2, 9000));
      engine.write(new Batch().put(BODIES, key(1), value(1, 9000)));
      engine.sync();
      assertThat(engine.get(BODIES, key(1))).isEqualTo(value(1, 9000));
    }
  }

  @Test
  void theCachedLibraryIsNamedAfterTheVersionInUse() {
    open(dir).close();
    assertThat(RocksDB.class.getProtectionDomain().getCodeSource().getLocation().getPath())
        .contains("rocksdbjni-" + RocksEngine.ROCKSDB_VERSION);
  }
}
