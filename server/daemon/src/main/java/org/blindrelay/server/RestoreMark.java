package org.blindrelay.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that says that a node came from a backup or lost its store, and that nobody has vouched
 * for its map since. While it is there the node votes in nothing. It lies outside the store, since
 * the node's keys and map are as old as the backup too.
 */
record RestoreMark(NodeDirectory node) {
  private static final String TEXT =
      "This node was restored from a backup, or lost its store. See docs/operations/backup.md.\n";
  private static final Pattern TIME = Pattern.compile("at (\\d{1,15}) ms");

  private Path file() {
    return node.path().resolve("restored");
  }

  void set() {
    set(Instant.now());
  }

  private void set(Instant time) {
    Disk.write(file(), TEXT + "That was at " + time.toEpochMilli() + " ms since 1970.\n");
  }

  /**
   * When an {@link #isUnproven unproven} store was restored or found missing. Now at the latest.
   */
  Instant time() {
    Instant now = Instant.now();
    Matcher noted = TIME.matcher(text(isSet() ? file() : unproven()));
    return noted.find()
        ? Instant.ofEpochMilli(Math.min(Long.parseLong(noted.group(1)), now.toEpochMilli()))
        : now;
  }

  /** Empty if there is no such file. A running node may delete it at any moment. */
  private static String text(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException absent) {
      return "";
    }
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** Whether it is set, or will be when the node starts. */
  boolean isDue() {
    return isSet() || (node.store().isEmpty() && (Files.exists(node.started()) || isUnproven()));
  }

  /** Sets it if it is due, and gives one that an earlier release has left a time. */
  void setIfDue() {
    if (isDue()) {
      set(isSet() ? time() : Instant.now());
    }
  }

  /** Call it before the store is opened, which makes an empty one if there is none. */
  void beforeStart() {
    setIfDue();
    if (node.store().isEmpty() && !isUnproven()) {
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

  /** The map is vouched for. The store stays {@link #isUnproven unproven}. */
  void clear() {
    if (isSet()) {
      Disk.write(unproven(), text(file()));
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
