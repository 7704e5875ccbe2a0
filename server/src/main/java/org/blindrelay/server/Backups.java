package org.blindrelay.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.store.rocksdb.RocksBackups;
import org.jspecify.annotations.Nullable;

/**
 * A directory of one node's backups: its store as of several moments, and the newest copy of its
 * keys and settings. The copying runs in the caller's process, and the node goes on serving.
 *
 * <p>A restored store is an old disk, which every start of a node allows for. So the nodes of a
 * cluster need not be backed up at the same moment. But several of them could agree on an old map,
 * so each gets a {@link RestoreMark}.
 */
public final class Backups {
  /** One backup. Its size counts the files that it shares with others. */
  public record Backup(int id, Instant time, long bytes, String of) {}

  private final Path dir;
  private final RocksBackups stores;

  public Backups(Path dir) {
    this.dir = dir;
    this.stores = new RocksBackups(dir);
  }

  /** Backs up a node, running or not, and then deletes all but the newest {@code keep} backups. */
  public Backup create(NodeDirectory node, int keep, long bytesPerSecond) {
    String name = nameOf(node);
    if (!Files.exists(node.data().resolve("CURRENT"))) {
      throw new BlindrelayException(node.data() + " holds no store; start the node first");
    }
    if (dir.toAbsolutePath().normalize().startsWith(node.path().toAbsolutePath().normalize())) {
      throw new BlindrelayException(dir + " is inside the node's directory; choose another disk");
    }
    Disk.createFolder(dir);
    Supplier<Backup> copy =
        () -> {
          stores.list().forEach(earlier -> requireSame(earlier.label(), name));
          CheckpointRequest request = new CheckpointRequest(node);
          try {
            request.make();
            copyFiles(node.path(), files());
            return describe(stores.add(request.checkpoint(), name, keep, bytesPerSecond));
          } finally {
            Disk.deleteTree(request.checkpoint());
          }
        };
    return exclusively(() -> locked(node.path().resolve("backup.lock"), "a backup", copy));
  }

  /** Oldest first. */
  public List<Backup> list() {
    if (!Files.isDirectory(files())) {
      throw new BlindrelayException(dir + " holds no backups; check the directory's name");
    }
    return exclusively(() -> stores.list().stream().map(Backups::describe).toList());
  }

  /**
   * Restores the newest backup, or the one with this id, into a stopped node that has no store. A
   * directory that has no node gets its keys and settings too.
   */
  public Backup restore(NodeDirectory node, @Nullable Integer id) {
    Backup backup =
        list().stream()
            .filter(each -> id == null || each.id == id)
            .reduce((older, newer) -> newer)
            .orElseThrow(
                () -> new BlindrelayException(dir + " has no such backup; see 'backup list'"));
    Disk.createFolder(node.path());
    return exclusively(() -> locked(node.lock(), "the node", () -> restoreInto(node, backup)));
  }

  /**
   * Says that the whole cluster was restored, so that no node is left to vouch for this one. It may
   * be running or not, and will vouch for the others. Returns whether it was waiting for that.
   */
  public static boolean confirm(NodeDirectory node) {
    ServerMain.config(node);
    RestoreMark mark = new RestoreMark(node);
    boolean waiting = mark.isSet();
    mark.clear();
    return waiting;
  }

  private Backup restoreInto(NodeDirectory node, Backup backup) {
    if (Disk.tree(node.data()).size() > 1) {
      throw new BlindrelayException(node.data() + " is not empty; move it away first");
    }
    if (Files.exists(node.path().resolve(NodeDirectory.IDENTITY_FILE))) {
      requireSame(backup.of, nameOf(node));
    }
    Path partial = node.path().resolve("data.partial");
    try {
      stores.restore(backup.id, partial);
      Disk.sync(partial);
      new RestoreMark(node).set();
      for (Path file : jsonFiles(files())) {
        Path target = node.path().resolve(file.getFileName());
        if (!Files.exists(target)) {
          Disk.write(target, Disk.read(file));
        }
      }
      Disk.attempt("replace", node.data(), () -> Files.move(partial, node.data(), ATOMIC_MOVE));
      Disk.sync(node.path());
    } finally {
      Disk.deleteTree(partial);
    }
    return backup;
  }

  private Path files() {
    return dir.resolve("node");
  }

  private static void copyFiles(Path from, Path to) {
    jsonFiles(from).forEach(file -> Disk.write(to.resolve(file.getFileName()), Disk.read(file)));
  }

  private static List<Path> jsonFiles(Path folder) {
    return Disk.attempt(
        "list",
        folder,
        () -> {
          try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".json")).toList();
          }
        });
  }

  /** Unlike its keys, a node's number never changes. */
  private static String nameOf(NodeDirectory node) {
    NodeConfig config = ServerMain.config(node);
    return "node " + config.self() + " of cluster " + config.map().cluster().brief();
  }

  private void requireSame(String backedUp, String node) {
    if (!backedUp.equals(node)) {
      throw new BlindrelayException(
          "%s holds backups of %s, and this is %s; each node needs a directory of its own"
              .formatted(dir, backedUp, node));
    }
  }

  private static Backup describe(RocksBackups.Backup backup) {
    return new Backup(backup.id(), backup.time(), backup.bytes(), backup.label());
  }

  private <T> T exclusively(Supplier<T> work) {
    return locked(dir.resolve("lock"), "another backup command", work);
  }

  private static <T> T locked(Path file, String holder, Supplier<T> work) {
    String busy = holder + " is running in " + file.getParent() + "; let it end, or stop it";
    return Disk.attempt(
        "unlock",
        file,
        () -> {
          try (FileChannel unused =
              Disk.tryLock(file).orElseThrow(() -> new BlindrelayException(busy))) {
            return work.get();
          }
        });
  }
}
