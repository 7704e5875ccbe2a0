package org.blindrelay.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that says that a node came from a backup or lost its store, and that nobody has vouched
 * for its map since. While it is there the node votes in nothing. It lies outside the store, since
 * the node's keys and map are as old as the backup too.
 */
record RestoreMark(NodeDirectory node) {
  private static final String TEXT =
      "This node was restored from a backup, or lost its store. See docs/backup.md.\n";
  private static final Pattern GENERATION = Pattern.compile("generation (\\d{1,18})\n");

  private Path file() {
    return node.path().resolve("restored");
  }

  void set() {
    Disk.write(file(), TEXT);
  }

  /** That of the node's map at its first start with this mark. It may have learnt a later one. */
  long generation() {
    Matcher noted = GENERATION.matcher(text());
    return noted.find()
        ? Long.parseLong(noted.group(1))
        : CharterFile.readDecided(node.path()).map().generation();
  }

  /** Empty if there is no mark. The operator may clear it at any moment. */
  private String text() {
    try {
      return Files.readString(file());
    } catch (IOException absent) {
      return "";
    }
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
      Disk.write(file(), TEXT + "It came back in generation " + generation() + "\n");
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
