package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.replica.FsyncWatermark.Fsync;
import org.blindrelay.replica.MarkedEngine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.wire.control.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A file that says that a node came from a backup or lost its store, and that nobody has vouched
 * for its map since. While it is there the node votes in nothing. It lies outside the store, since
 * the node's keys and map are as old as the backup too.
 */
record RestoreMark(NodeDirectory node) {
  private static final String TEXT =
      "This node was restored from a backup, or lost its store. See docs/operations/backup.md.\n";
  private static final Pattern NAME = Pattern.compile("Its name is ([0-9a-f]{1,16})\\.");
  private static final Pattern GONE = Pattern.compile("Node (\\d{1,5}) had left");
  private static final Pattern MISSING =
      Pattern.compile("The missing store's last fsync was (\\d{1,18}) of run ([0-9a-f]{1,16})\\.");

  private Path file() {
    return node.path().resolve("restored");
  }

  /** Gives the store a new name. Takes the nodes that had left when its backup was made. */
  void set(List<Integer> gone) {
    StringBuilder text = new StringBuilder(TEXT);
    text.append("Its name is ").append(Long.toHexString(unnamed().getName())).append(".\n");
    gone.forEach(number -> text.append("Node ").append(number).append(" had left before.\n"));
    Disk.write(file(), text.toString());
  }

  private static Origin.Builder unnamed() {
    return Origin.newBuilder().setName(new SecureRandom().nextLong());
  }

  /**
   * Only an {@link #isUnproven unproven} store keeps its name. Any other gets a new one each time.
   */
  Origin origin() {
    String text = Disk.readIfThere(file());
    text = text.isEmpty() ? Disk.readIfThere(unproven()) : text;
    Origin.Builder origin = unnamed().setBlank(isUnproven() || node.store().isEmpty());
    NAME.matcher(text)
        .results()
        .forEach(name -> origin.setName(Long.parseUnsignedLong(name.group(1), 16)));
    GONE.matcher(text).results().forEach(gone -> origin.addGone(Integer.parseInt(gone.group(1))));
    return origin.build();
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** Whether it is set, or will be when the node starts. */
  boolean isDue() {
    return isSet()
        || new Founding(node).isStandIn()
        || (node.store().isEmpty() && (Files.exists(node.started()) || isUnproven()));
  }

  /** Sets it if it is due, and gives one that an earlier release has left a name. */
  void setIfDue() {
    if (isDue() && !NAME.matcher(Disk.readIfThere(file())).find()) {
      set(List.of());
    }
  }

  /**
   * Call it before the store is opened, which makes an empty one if there is none.
   *
   * @param remembered the node's last fsync, if the machine remembers it
   */
  void beforeStart(@Nullable Fsync remembered) {
    Fsync last =
        remembered == null || remembered.equals(Fsync.NONE)
            ? new FsyncNote(node).last()
            : remembered;
    boolean wentMissing = isDue() && !isUnproven() && !new Founding(node).isUnexplained();
    setIfDue();
    if (wentMissing && last != null) {
      String line =
          "The missing store's last fsync was "
              + last.count()
              + " of run "
              + Long.toHexString(last.run());
      Disk.write(file(), Disk.read(file()) + line + ".\n");
    } else if (isMissingStoreBack()) {
      new Founding(node).explained();
      Disk.delete(file());
      Log.line("the store that was missing is back");
    }
    if (node.store().isEmpty() || new Founding(node).isStandIn()) {
      new Founding(node).beginsEmpty();
    }
    if (node.store().isEmpty() && !isUnproven()) {
      Disk.write(novice(), "This node began empty, and has yet to meet the cluster.\n");
    }
  }

  /** While the mark is set the node votes in nothing, so that store has all that it has acked. */
  private boolean isMissingStoreBack() {
    Matcher missing = MISSING.matcher(Disk.readIfThere(file()));
    if (!missing.find() || !node.store().exists()) {
      return false;
    }
    Fsync last =
        new Fsync(Long.parseUnsignedLong(missing.group(2), 16), Long.parseLong(missing.group(1)));
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      return MarkedEngine.hasMade(engine, last);
    } catch (BlindrelayException damaged) {
      return false; // The start that follows reports it.
    }
  }

  /** From now on, a missing store is a lost one. */
  void storeOpened(int number) {
    new Founding(node).storeOpened(number);
    if (!Files.exists(node.started())) {
      Disk.write(node.started(), number + "\n");
    }
  }

  /**
   * Call it before the later charter is kept. If that has the node as gone, and knows nothing of
   * its confirmation, there were two clusters, and nobody has read what this one acked.
   */
  void noteIfStranded(ClusterConfig own, ClusterConfig later, int self) {
    Long name = own.confirmed().stores().get(self);
    if (name != null
        && later.map().isGone(self)
        && later.map().generation() > own.map().generation()
        && !name.equals(later.confirmed().stores().get(self))) {
      Disk.write(stranded(), "This store may have acked changes that the cluster lacks.\n");
    }
  }

  boolean isStranded() {
    return Files.exists(stranded());
  }

  private Path stranded() {
    return node.path().resolve("stranded");
  }

  boolean isNovice() {
    return Files.exists(novice());
  }

  void settledIn() {
    Disk.delete(novice());
  }

  private Path novice() {
    return node.path().resolve("novice");
  }

  /** The map is vouched for. The store stays {@link #isUnproven unproven}. */
  void clear() {
    if (isSet()) {
      Disk.write(unproven(), Disk.readIfThere(file()));
      Disk.delete(file());
    }
  }

  /** Whether the node has yet to vote in all its partitions since it was restored. */
  boolean isUnproven() {
    return isSet() || Files.exists(unproven());
  }

  void proven() {
    Disk.delete(unproven());
  }

  private Path unproven() {
    return node.path().resolve("unproven");
  }
}
