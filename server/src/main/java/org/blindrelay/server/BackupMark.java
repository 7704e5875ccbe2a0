package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** A file in a node's directory that says that its last backup failed, so that its metrics can. */
record BackupMark(Path nodeDirectory) {
  private Path file() {
    return nodeDirectory.resolve("backup.failed");
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** Makes a backup, and notes how that ended. */
  <T> T around(Supplier<T> backup) {
    T made;
    try {
      made = backup.get();
    } catch (RuntimeException e) {
      try {
        Disk.write(file(), e.getMessage() + "\n");
      } catch (RuntimeException unwritten) {
        e.addSuppressed(unwritten);
      }
      throw e;
    }
    Disk.attempt("delete", file(), () -> Files.deleteIfExists(file()));
    return made;
  }
}
