package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
  void theCachedLibraryIsNamedAfterTheVersionInUse() {
    open(dir).close();
    assertThat(RocksDB.class.getProtectionDomain().getCodeSource().getLocation().getPath())
        .contains("rocksdbjni-" + RocksIndex.ROCKSDB_VERSION);
  }
}
