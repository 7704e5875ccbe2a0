package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that says that a node came from a backup or lost its store, and that nobody has vouched
 * for its map since. While it is there the node votes in nothing. It lies outside the store, since
 * the node's keys and map are as old as the backup too.
 */
record RestoreMark(NodeDirectory node) {
  private Path file() {
    return node.path().resolve("restored");
  }

  void set() {
    Disk.write(
        file(), "This node was restored from a backup, or lost its store. See docs/backup.md.\n");
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** Whether it is set, or will be when the node starts. */
  boolean isDue() {
    return isSet() || (node.store().isEmpty() && Files.exists(node.started()));
  }

  /** Call it before the store is opened, which makes an empty one if there is none. */
  void beforeStart() {
    if (isDue()) {
      set();
    } else if (node.store().isEmpty() && !isUnproven()) {
      Disk.write(novice(), "This node began empty, and has yet to meet the cluster.\n");
    }
  }

  /** From now on, a missing store is a lost one. */
  void storeOpened(int number) {
    if (!Files.exists(node.started())) {
      Disk.write(node.started(), number + "\n");
    }
  }

  boolean isNovice() {
    return Files.exists(novice());
  }

  void settledIn() {
    delete(novice());
  }

  private Path novice() {
    return node.path().resolve("novice");
  }

  /** The operator vouches for the map, and accepts a store that is lost. */
  void confirm() {
    if (isDue()) {
      set();
      if (node.store().isEmpty()) {
        delete(node.started());
      }
    }
    clear();
    settledIn();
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
