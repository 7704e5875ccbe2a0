package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that says that a node came from a backup, and that nobody has vouched for its map since.
 * While it is there the node votes in nothing. It lies outside the store, since the node's keys and
 * map are as old as the backup too.
 */
record RestoreMark(NodeDirectory node) {
  private Path file() {
    return node.path().resolve("restored");
  }

  void set() {
    Disk.write(file(), "This node was restored from a backup. See docs/backup.md.\n");
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** The map is vouched for. The store stays {@link #isUnproven unproven}. */
  void clear() {
    if (isSet()) {
      Disk.write(unproven(), "This node has yet to catch up after a restore.\n");
      delete(file());
    }
  }

  /** Whether the node has yet to vote in all its partitions since it was restored. */
  boolean isUnproven() {
    return isSet() || Files.exists(unproven());
  }

  void proven() {
    delete(unproven());
  }

  private Path unproven() {
    return node.path().resolve("unproven");
  }

  private void delete(Path file) {
    if (Disk.attempt("delete", file, () -> Files.deleteIfExists(file))) {
      Disk.sync(node.path());
    }
  }
}
