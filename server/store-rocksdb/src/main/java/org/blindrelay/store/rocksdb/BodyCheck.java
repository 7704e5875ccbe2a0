package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.store.DamagedException;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads every body that a checkpoint's index names. A checksum of a whole file would vouch for any
 * rot in it.
 */
final class BodyCheck {
  private BodyCheck() {}

  static boolean areSound(Path checkpoint, RocksIterator addresses, long bytesPerSecond)
      throws IOException, RocksDBException {
    long start = System.nanoTime();
    long bytes = 0;
    try (addresses;
        Segments segments = new Segments(checkpoint, DiskFile::new)) {
      for (addresses.seekToFirst(); addresses.isValid(); addresses.next()) {
        bytes += segments.read(BodyAddress.decode(addresses.value())).length;
        PacedFiles.pace(start, bytes, bytesPerSecond);
      }
      addresses.status();
      return true;
    } catch (DamagedException e) {
      return false;
    }
  }
}
