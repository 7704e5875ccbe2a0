package org.blindrelay.store.rocksdb;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** RocksDB's column families. */
enum Family {
  INDEX("default"),
  /** The bodies that version 0.1 stored. Nothing is added. */
  BLOBS("bodies"),
  PRIVATE("private"),
  /** A body's key, to its {@link BodyAddress}. */
  ADDRESSES("addresses"),
  /** One {@link LogPosition}. Version 0.1 refuses a family that it does not know, and names it. */
  POSITION("this-store-needs-a-newer-blindrelay"),
  /** Empty. It keeps out version 0.2, which would take the newer kinds of item for damage. */
  GUARD("this-store-needs-blindrelay-0.3"),
  /** The same, for version 0.3. */
  GUARD_V0_4("this-store-needs-blindrelay-0.4"),
  /** The same, for version 0.4. */
  GUARD_V0_5("this-store-needs-blindrelay-0.5");

  private final String stored;

  Family(String stored) {
    this.stored = stored;
  }

  /** Those that a store has. One of an earlier release has fewer. */
  static List<Family> in(Path store) throws RocksDBException {
    try (Options options = new Options()) {
      List<byte[]> names = RocksDB.listColumnFamilies(options, store.toString());
      return Arrays.stream(values())
          .filter(family -> names.stream().anyMatch(n -> Arrays.equals(n, family.storedName())))
          .toList();
    }
  }

  byte[] storedName() {
    return stored.getBytes(StandardCharsets.US_ASCII);
  }
}
