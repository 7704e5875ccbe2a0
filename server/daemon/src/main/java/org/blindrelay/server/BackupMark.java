package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Files in a node's directory that say how its backups went, so that its metrics can. */
record BackupMark(Path nodeDirectory) {
  private Path file() {
    return nodeDirectory.resolve("backup.failed");
  }

  boolean isSet() {
    return Files.exists(file());
  }

  private Path success() {
    return nodeDirectory.resolve("backup.made");
  }

  /** When a backup last succeeded, in Unix time, or zero. This shows one that is killed, too. */
  long lastSuccessSeconds() {
    return success().toFile().lastModified() / 1000;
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
    Disk.write(success(), "");
    Disk.attempt("delete", file(), () -> Files.deleteIfExists(file()));
    return made;
  }
}
