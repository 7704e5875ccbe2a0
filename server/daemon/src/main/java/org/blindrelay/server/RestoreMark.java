package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
 *
 * <p>It gives the store the name by which a confirmation covers it. The store has a label with the
 * same name, so that no other store that is mounted in its place passes for it.
 */
record RestoreMark(NodeDirectory node) {
  private static final String TEXT =
      "This node was restored from a backup, or lost its store. See docs/operations/backup.md.\n";
  private static final String EMPTY = "The store has yet to be made.\n";
  private static final Pattern NAME = Pattern.compile("Its name is ([0-9a-f]{1,16})\\.");
  private static final Pattern GONE = Pattern.compile("Node (\\d{1,5}) had left");
  private static final Pattern MISSING =
      Pattern.compile("The missing store's last fsync was (\\d{1,18}) of run ([0-9a-f]{1,16})\\.");

  private Path file() {
    return node.path().resolve("restored");
  }

  private static Path labelIn(Path store) {
    return store.resolve("restored");
  }

  /** Gives the store a new name. Takes the nodes that had left when its backup was made. */
  void set(List<Integer> gone) {
    String text = withNewName(gone);
    if (node.store().exists()) {
      try {
        Disk.write(labelIn(node.data()), text);
      } catch (BlindrelayException e) {
        Log.warn(e.getMessage() + "; the store stays closed until it can be written");
      }
    }
    String missing =
        MISSING
            .matcher(Disk.readIfThere(file()))
            .results()
            .map(line -> line.group() + "\n")
            .collect(Collectors.joining());
    Disk.write(file(), text + missing + (node.store().exists() ? "" : EMPTY));
  }

  /** The same for a restored store that is about to move in. */
  void setFor(Path store, List<Integer> gone) {
    String text = withNewName(gone);
    Disk.write(labelIn(store), text);
    Disk.write(file(), text);
  }

  private static String withNewName(List<Integer> gone) {
    StringBuilder text = new StringBuilder(TEXT);
    text.append("Its name is ").append(Long.toHexString(unnamed().getName())).append(".\n");
    gone.forEach(number -> text.append("Node ").append(number).append(" had left before.\n"));
    return text.toString();
  }

  private String text() {
    String text = Disk.readIfThere(file());
    return text.isEmpty() ? Disk.readIfThere(unproven()) : text;
  }

  private String label() {
    return node.store().exists() ? Disk.readIfThere(labelIn(node.data())) : "";
  }

  private static String nameIn(String text) {
    Matcher name = NAME.matcher(text);
    return name.find() ? name.group(1) : "";
  }

  private static List<Integer> goneIn(String text) {
    return GONE.matcher(text).results().map(gone -> Integer.valueOf(gone.group(1))).toList();
  }

  /** The label is read first, since a running node deletes it last. */
  private boolean namesAnotherStore() {
    String labelled = isUnproven() ? nameIn(label()) : "";
    String text = text();
    return !nameIn(text).isEmpty()
        && !nameIn(text).equals(labelled)
        && !(text.contains(EMPTY) && !node.store().exists())
        && !node.store().isOutOfReach();
  }

  /** Whether {@link #beforeStart} has yet to judge what is now in the store's place. */
  boolean isStoreUnjudged() {
    return namesAnotherStore()
        || new Founding(node).isStandIn()
        || (node.store().isEmpty()
            && !isUnproven()
            && (Files.exists(node.started()) || !new Founding(node).isUnexplained()));
  }

  private static Origin.Builder unnamed() {
    return Origin.newBuilder().setName(new SecureRandom().nextLong());
  }

  /**
   * Only an {@link #isUnproven unproven} store keeps its name. Any other gets a new one each time.
   */
  Origin origin() {
    String text = text();
    Origin.Builder origin = unnamed().setBlank(isUnproven() || node.store().isEmpty());
    if (!nameIn(text).isEmpty()) {
      origin.setName(Long.parseUnsignedLong(nameIn(text), 16));
    }
    return origin.addAllGone(goneIn(text)).build();
  }

  boolean isSet() {
    return Files.exists(file());
  }

  /** Whether it is set, or will be when the node starts. */
  boolean isDue() {
    return isSet()
        || namesAnotherStore()
        || new Founding(node).isStandIn()
        || (node.store().isEmpty() && (Files.exists(node.started()) || isUnproven()));
  }

  /** Sets it if it is due. The store gets a new name unless it has one of its own. */
  void setIfDue() {
    if (namesAnotherStore() || (isDue() && nameIn(Disk.readIfThere(file())).isEmpty())) {
      set(goneIn(label()));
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
      Disk.delete(labelIn(node.data()));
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
    String text = text();
    if (text.contains(EMPTY)) {
      String named = text.replace(EMPTY, "");
      Disk.write(labelIn(node.data()), named);
      Disk.write(isSet() ? file() : unproven(), named);
    }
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
    Disk.delete(labelIn(node.data()));
  }

  private Path unproven() {
    return node.path().resolve("unproven");
  }
}
