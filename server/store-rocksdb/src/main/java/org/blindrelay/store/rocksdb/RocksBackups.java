package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.StoreException;
import org.rocksdb.BackupEngine;
import org.rocksdb.BackupEngineOptions;
import org.rocksdb.BackupInfo;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Env;
import org.rocksdb.RestoreOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A directory of one store's backups. They share the files that they have in common, so each writes
 * only what is new. Every file has a checksum, which a restore verifies. One user at a time.
 */
public final class RocksBackups {
  /** One backup. Its size counts the files that it shares with others. */
  public record Backup(int id, Instant time, long bytes, String label) {}

  private enum State {
    WHOLE,
    FLAWED,
    INCOMPLETE
  }

  private interface Work<T> {
    T run(BackupEngine engine) throws RocksDBException, IOException;
  }

  static {
    RocksIndex.loadLibrary();
  }

  /** In a backup's metadata, it parts the label from the name of the list of segments. */
  private static final String SEPARATOR = "\n";

  /** Those in which RocksDB keeps its part. */
  public static final List<String> FOLDERS =
      List.of("meta", "private", "shared", "shared_checksum");

  private final Path dir;
  private final Predicate<Path> isWritable;
  private final SegmentBackups segments;

  public RocksBackups(Path dir) {
    this(dir, Files::isWritable);
  }

  RocksBackups(Path dir, Predicate<Path> isWritable) {
    this.isWritable = isWritable;
    this.dir = dir.toAbsolutePath();
    this.segments = new SegmentBackups(this.dir.resolve(Segment.FOLDER));
  }

  /** The backups that seem whole, oldest first. */
  public List<Backup> list() {
    return open("read", 0, engine -> list(engine, State.WHOLE));
  }

  /** Those that have all their files, but in which a body was damaged when it was copied. */
  public List<Backup> flawed() {
    return open("read", 0, engine -> list(engine, State.FLAWED));
  }

  /** The ids of the others, in order: a file is missing, cut short or cannot be read. */
  public List<Integer> damaged() {
    return open("read", 0, this::damaged);
  }

  /**
   * Backs up what {@link RocksEngine#checkpoint} made, and then deletes all but the newest few. The
   * files that it shares with earlier backups are checked, and copied again if they have rotted. If
   * a body is damaged it throws, and leaves a {@link #flawed} backup.
   */
  public Backup add(Path checkpoint, String label, int keep, long bytesPerSecond) {
    return open(
        "write",
        bytesPerSecond,
        engine -> {
          List<ColumnFamilyHandle> families = new ArrayList<>();
          List<Family> present = Family.in(checkpoint);
          boolean sound;
          try (RocksSettings settings = new RocksSettings();
              RocksDB db =
                  RocksDB.openReadOnly(
                      settings.database(),
                      checkpoint.toString(),
                      settings.families(present),
                      families)) {
            try {
              requireSound(db);
              int addresses = present.indexOf(Family.ADDRESSES);
              // The bodies are checked between two readings that must agree.
              Map<Segment, String> names =
                  SegmentBackups.namesFor(checkpoint.resolve(Segment.FOLDER), bytesPerSecond);
              boolean areSound =
                  addresses < 0
                      || BodyCheck.areSound(
                          checkpoint, db.newIterator(families.get(addresses)), bytesPerSecond);
              String list = segments.add(names, areSound, bytesPerSecond);
              sound = !SegmentBackups.isFlawed(list);
              engine.createNewBackupWithMetadata(db, label + SEPARATOR + list, false);
            } finally {
              families.forEach(ColumnFamilyHandle::close);
            }
          }
          List<Backup> all = list(engine, sound ? State.WHOLE : State.FLAWED);
          Backup made = all.get(all.size() - 1);
          new SharedTables(dir).mend(made.id(), checkpoint, bytesPerSecond);
          purge(engine, keep);
          if (!sound) {
            throw new BlindrelayException(
                ("backup "
                        + made.id()
                        + " lacks something that is damaged on the node's own disk, and displaces no sound one;")
                    + " check that disk. The node's scrub will mend the damage, or you can rebuild the node from its peers");
          }
          return made;
        });
  }

  /** The backup's own checksums are of the files as they are now, and would vouch for any rot. */
  private static void requireSound(RocksDB index) {
    try {
      index.verifyChecksum();
    } catch (RocksDBException e) {
      throw new StoreException(
          ("no backup was made, since the node's own index cannot be read (" + e.getMessage())
              + "); check its disk, and rebuild the node from its peers",
          e);
    }
  }

  /**
   * Deleting any backup also deletes the files of the damaged ones, whose missing file may come
   * back. So nothing goes until enough newer backups are whole.
   */
  private void purge(BackupEngine engine, int keep) throws RocksDBException, IOException {
    List<Backup> whole = list(engine, State.WHOLE);
    List<Backup> flawed = list(engine, State.FLAWED);
    List<Integer> damaged = damaged(engine);
    for (int id : damaged) {
      if (newerThan(id, whole) < keep) {
        return;
      }
    }
    for (int id : damaged) {
      engine.deleteBackup(id);
    }
    for (Backup each : whole) {
      if (newerThan(each.id(), whole) >= keep) {
        engine.deleteBackup(each.id());
      }
    }
    for (Backup each : flawed) {
      if (newerThan(each.id(), whole) + newerThan(each.id(), flawed) >= keep) {
        engine.deleteBackup(each.id());
      }
    }
    segments.keepOnly(
        engine.getBackupInfo().stream().flatMap(info -> listOf(info).stream()).toList());
  }

  private static long newerThan(int id, List<Backup> backups) {
    return backups.stream().filter(each -> each.id() > id).count();
  }

  private List<Integer> damaged(BackupEngine engine) {
    return Stream.concat(
            Arrays.stream(engine.getCorruptedBackups()).boxed(),
            list(engine, State.INCOMPLETE).stream().map(Backup::id))
        .sorted()
        .toList();
  }

  private State stateOf(String list) {
    if (!segments.isComplete(list)) {
      return State.INCOMPLETE;
    }
    return SegmentBackups.isFlawed(list) ? State.FLAWED : State.WHOLE;
  }

  /** RocksDB's binding spells such characters otherwise, and would use another folder. */
  public static void requireNamable(Path folder) {
    if (folder
        .toAbsolutePath()
        .toString()
        .codePoints()
        .anyMatch(Character::isSupplementaryCodePoint)) {
      throw new BlindrelayException(
          "the store cannot use a path with an emoji or a like character, as in "
              + (folder + "; choose another folder"));
    }
  }

  /** Makes a store in a directory that holds nothing of value. */
  public void restore(int id, Path to) {
    requireNamable(to);
    open(
        "restore from",
        0,
        engine -> {
          try (RestoreOptions options = new RestoreOptions(false)) {
            engine.restoreDbFromBackup(id, to.toString(), to.toString(), options);
          }
          for (BackupInfo info : engine.getBackupInfo()) {
            Optional<String> list = listOf(info);
            if (info.backupId() == id && list.isPresent()) {
              segments.restore(list.get(), to.resolve(Segment.FOLDER));
            }
          }
          return id;
        });
  }

  private List<Backup> list(BackupEngine engine, State wanted) {
    return engine.getBackupInfo().stream()
        .filter(info -> listOf(info).map(this::stateOf).orElse(State.WHOLE) == wanted)
        .map(
            info ->
                new Backup(
                    info.backupId(),
                    Instant.ofEpochSecond(info.timestamp()),
                    info.size() + listOf(info).map(segments::bytes).orElse(0L),
                    info.appMetadata().split(SEPARATOR, 2)[0]))
        .toList();
  }

  /** Empty for a backup that version 0.1 made, in which RocksDB has the bodies. */
  private static Optional<String> listOf(BackupInfo info) {
    return Arrays.stream(info.appMetadata().split(SEPARATOR, 2)).skip(1).findFirst();
  }

  private <T> T open(String verb, long bytesPerSecond, Work<T> work) {
    try {
      return isWritable.test(dir) ? openAt(dir, bytesPerSecond, work) : openByLinks(work);
    } catch (RocksDBException | IOException e) {
      throw new StoreException(
          ("cannot " + verb + " the backups in " + dir + " (" + e.getMessage() + "); ")
              + "check both disks for room and permissions, or choose another backup",
          e);
    }
  }

  private static <T> T openAt(Path folder, long bytesPerSecond, Work<T> work)
      throws RocksDBException, IOException {
    try (BackupEngineOptions options =
            new BackupEngineOptions(folder.toString()).setBackupRateLimit(bytesPerSecond);
        BackupEngine engine = BackupEngine.open(Env.getDefault(), options)) {
      return work.run(engine);
    }
  }

  /** RocksDB's binding insists on a folder that it may write to, even to read. */
  private <T> T openByLinks(Work<T> work) throws RocksDBException, IOException {
    Path links = Files.createTempDirectory("blindrelay-backups");
    try {
      for (String name : FOLDERS) {
        if (Files.exists(dir.resolve(name))) {
          Files.createSymbolicLink(links.resolve(name), dir.resolve(name));
        }
      }
      return openAt(links, 0, work);
    } finally {
      for (String name : FOLDERS) {
        Files.deleteIfExists(links.resolve(name));
      }
      Files.delete(links);
    }
  }
}
