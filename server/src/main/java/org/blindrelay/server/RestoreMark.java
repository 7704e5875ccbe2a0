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

  void clear() {
    if (Disk.attempt("delete", file(), () -> Files.deleteIfExists(file()))) {
      Disk.sync(node.path());
    }
  }
}
