package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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

  private interface Work<T> {
    T run(BackupEngine engine) throws RocksDBException, IOException;
  }

  static {
    RocksIndex.loadLibrary();
  }

  /** In a backup's metadata, it parts the label from the name of the list of segments. */
  private static final String SEPARATOR = "\n";

  private final Path dir;
  private final SegmentBackups segments;

  public RocksBackups(Path dir) {
    this.dir = dir.toAbsolutePath();
    this.segments = new SegmentBackups(this.dir.resolve(Segment.FOLDER));
  }

  /** Oldest first. */
  public List<Backup> list() {
    return open("read", 0, this::list);
  }

  /** Backs up what {@link RocksEngine#checkpoint} made, and then deletes all but the newest few. */
  public Backup add(Path checkpoint, String label, int keep, long bytesPerSecond) {
    return open(
        "write",
        bytesPerSecond,
        engine -> {
          List<ColumnFamilyHandle> families = new ArrayList<>();
          try (RocksSettings settings = new RocksSettings();
              RocksDB db =
                  RocksDB.openReadOnly(
                      settings.database(),
                      checkpoint.toString(),
                      settings.families(List.of(Family.values())),
                      families)) {
            try {
              String list = segments.add(checkpoint.resolve(Segment.FOLDER), bytesPerSecond);
              engine.createNewBackupWithMetadata(db, label + SEPARATOR + list, false);
            } finally {
              families.forEach(ColumnFamilyHandle::close);
            }
          }
          engine.purgeOldBackups(keep);
          segments.keepOnly(
              engine.getBackupInfo().stream().flatMap(info -> listOf(info).stream()).toList());
          List<Backup> all = list(engine);
          return all.get(all.size() - 1);
        });
  }

  /** Makes a store in a directory that holds nothing of value. */
  public void restore(int id, Path to) {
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

  private List<Backup> list(BackupEngine engine) {
    return engine.getBackupInfo().stream()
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
    try (BackupEngineOptions options =
            new BackupEngineOptions(dir.toString()).setBackupRateLimit(bytesPerSecond);
        BackupEngine engine = BackupEngine.open(Env.getDefault(), options)) {
      return work.run(engine);
    } catch (RocksDBException | IOException e) {
      throw new StoreException(
          ("cannot " + verb + " the backups in " + dir + " (" + e.getMessage() + "); ")
              + "check both disks for room and permissions, or choose another backup",
          e);
    }
  }
}
