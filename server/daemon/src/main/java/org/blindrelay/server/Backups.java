package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.server.store.StoreFiles;
import org.blindrelay.server.store.StoreFolder;
import org.blindrelay.store.rocksdb.RocksBackups;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.TlsIdentity;
import org.jspecify.annotations.Nullable;

/**
 * A directory of one node's backups: its store as of several moments, and the newest copy of its
 * keys and settings. The copying runs in the caller's process, and the node goes on serving.
 *
 * <p>A restored store is an old disk, which every start of a node allows for. So the nodes of a
 * cluster need not be backed up at the same moment. But several of them could agree on an old map,
 * so each is marked as restored.
 */
public final class Backups {
  /** One backup. Its size counts the files that it shares with others. */
  public record Backup(int id, Instant time, long bytes, String of) {}

  private final Path dir;
  private final Supplier<UserPrincipal> user;
  private final RocksBackups stores;
  private final BackedUpFiles files;

  public Backups(Path dir) {
    this(dir, Disk::user);
  }

  Backups(Path dir, Supplier<UserPrincipal> user) {
    this.user = user;
    this.dir = dir;
    this.stores = new RocksBackups(dir);
    this.files = new BackedUpFiles(dir.resolve("node"));
  }

  /** Backs up a node, running or not, and then deletes all but the newest {@code keep} backups. */
  public Backup create(NodeDirectory node, int keep, long bytesPerSecond) {
    node.requireUser(user.get());
    String name = nameOf(node);
    return new BackupMark(node.path()).around(() -> create(node, name, keep, bytesPerSecond));
  }

  private Backup create(NodeDirectory node, String name, int keep, long bytesPerSecond) {
    if (!node.store().exists()) {
      throw new BlindrelayException(node.data() + " holds no store; start the node first");
    }
    if (!node.storeFiles().holdsOwn(OwnStore.State.WHOLE)) {
      throw new BlindrelayException(
          node.data()
              + " is new, or was lost, restored or damaged, and its backup would displace better ones;"
              + " let the node catch up first, or restore it");
    }
    if (dir.toAbsolutePath().normalize().startsWith(node.path().toAbsolutePath().normalize())) {
      throw new BlindrelayException(dir + " is inside the node's directory; choose another disk");
    }
    requireSoundKeys(node);
    RocksBackups.requireNamable(dir);
    requireOwnFolder();
    Disk.createFolder(dir);
    Supplier<Backup> copy =
        () -> {
          stores.list().forEach(earlier -> requireSame(earlier.label(), name));

          CheckpointRequest request = new CheckpointRequest(node);
          try {
            Path checkpoint = request.make();
            files.copyFrom(node.path());
            Backup made = describe(stores.add(checkpoint, name, keep, bytesPerSecond));
            Disk.write(newest(), made.id + "\n");
            return made;
          } finally {
            request.discard();
          }
        };
    return exclusively(() -> Disk.locked(new CheckpointRequest(node).lock(), "a backup", copy));
  }

  /** All backups share one copy of the keys, which may be the last sound one. */
  private void requireSoundKeys(NodeDirectory node) {
    NodeConfig config = ServerMain.config(node);
    TlsIdentity tls = node.tls();
    if (!tls.isPair() || !tls.pin().equals(config.map().nodes().get(config.self()).tlsPin())) {
      throw new BlindrelayException(
          node.path().resolve(NodeDirectory.IDENTITY_FILE)
              + (" is damaged, so no backup was made; copy it back from " + savedNode().path()));
    }
  }

  /** Those that lack only what was damaged on the node. They are restored only by their ids. */
  public List<Backup> flawed() {
    return reading(() -> stores.flawed().stream().map(Backups::describe).toList());
  }

  /** The ids of the backups that lack a file, or cannot read one. */
  public List<Integer> damaged() {
    return reading(
        () ->
            Stream.concat(stores.damaged().stream(), missing().stream())
                .distinct()
                .sorted()
                .toList());
  }

  /**
   * Holds the id of the last one that was finished. RocksDB takes one without its meta/ file for
   * interrupted.
   */
  private Path newest() {
    return dir.resolve("newest");
  }

  private Optional<Integer> missing() {
    return Optional.of(newest())
        .filter(Files::exists)
        .map(file -> Disk.read(file).strip())
        .filter(text -> text.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .filter(id -> stores.list().stream().allMatch(whole -> whole.id() < id));
  }

  /** The others, oldest first. */
  public List<Backup> list() {
    if (!files.exist()) {
      throw new BlindrelayException(dir + " holds no backups; check the directory's name");
    }
    return reading(() -> stores.list().stream().map(Backups::describe).toList());
  }

  /**
   * Restores the newest backup, or the one with this id, into a stopped node that has no store. A
   * directory that has no node gets its keys and settings too.
   */
  public Backup restore(NodeDirectory node, @Nullable Integer id) {
    node.requireUser(user.get());
    List<Backup> whole = list();
    int newest = whole.isEmpty() ? 0 : whole.get(whole.size() - 1).id;
    for (int damaged : damaged()) {
      if (id == null ? damaged > newest : damaged == id) {
        throw new BlindrelayException(
            ("backup " + damaged + " in " + dir + " is damaged or incomplete; put its files back,")
                + " or choose another with --id (see 'backup list')");
      }
    }
    List<Backup> flawed = flawed();
    for (Backup each : flawed) {
      if (id == null && each.id > newest) {
        throw new BlindrelayException(
            ("backup " + each.id + " in " + dir + " lacks something that was damaged on its node;")
                + " choose it or an older one with --id (see 'backup list')");
      }
    }
    Backup backup =
        Stream.concat(flawed.stream(), whole.stream())
            .filter(each -> id == null || each.id == id)
            .reduce((older, newer) -> newer)
            .orElseThrow(
                () -> new BlindrelayException(dir + " has no such backup; see 'backup list'"));
    Disk.createFolder(node.path());
    return reading(() -> Disk.locked(node.lock(), "the node", () -> restoreInto(node, backup)));
  }

  private Backup restoreInto(NodeDirectory node, Backup backup) {
    StoreFolder store = node.store();
    store.clearPartial();
    if (!store.isEmpty()) {
      throw new BlindrelayException(node.data() + " is not empty; move it away first");
    }
    boolean hasKeys = Files.exists(node.path().resolve(NodeDirectory.IDENTITY_FILE));
    boolean heir = hasKeys && !backup.of.equals(nameOf(node));
    if (heir && !mayInherit(node, 0)) {
      requireSame(backup.of, nameOf(node));
    }
    Path partial = store.partial();
    Map<String, String> saved = heir ? Map.of() : files.read();
    try {
      Disk.createFolder(partial);
      stores.restore(backup.id, partial);
      ClusterMap stored = mapIn(partial);
      if (heir && !mayInherit(node, stored == null ? 0 : stored.generation())) {
        requireSame(backup.of, nameOf(node));
      }
      long id = StoreTrust.newId(new SecureRandom());
      StoreFiles.label(partial, id);
      // The keys go last: with them, the folder is taken for a node's.
      saved.keySet().stream()
          .sorted(Comparator.comparing(NodeDirectory.IDENTITY_FILE::equals))
          .filter(name -> !Files.exists(node.path().resolve(name)))
          .forEach(name -> Disk.write(node.path().resolve(name), requireNonNull(saved.get(name))));
      if (heir) {
        NodeSettings.inheritColdTier(
            node.path().resolve(NodeSettings.FILE), savedNode().path().resolve(NodeSettings.FILE));
      }
      int number = (heir ? node : savedNode()).number();
      OwnStore.Backup knew =
          stored == null || heir ? OwnStore.Backup.NONE : OwnStore.Backup.of(number, stored);
      node.storeFiles().keep(new OwnStore(number, id, OwnStore.State.RESTORED, 0, knew));
      Disk.delete(node.stranded());
      store.moveIn();
    } finally {
      store.clearPartial();
    }
    return backup;
  }

  /** The saved map may be that of a later backup. */
  private static @Nullable ClusterMap mapIn(Path store) {
    try (RocksEngine engine = RocksEngine.open(store)) {
      return Maps.storedIn(engine);
    }
  }

  /**
   * Whether a backup is from before the cluster was restored, or of a node that it has forgotten or
   * given up. Its own node cannot take it, but any new one hands a store over.
   */
  private boolean mayInherit(NodeDirectory node, long generationOfBackup) {
    ClusterMap map = CharterFile.read(node.path()).map();
    NodeDirectory forgotten = savedNode();
    return map.generation() > 0
        && !node.storeFiles().hasHadStore()
        && CharterFile.read(forgotten.path()).map().cluster().equals(map.cluster())
        && (generationOfBackup < map.generation()
            || forgotten.numberIn(map) < 0
            || map.isGone(forgotten.numberIn(map)));
  }

  private NodeDirectory savedNode() {
    return new NodeDirectory(dir.resolve("node"));
  }

  /** Old backups are cleared away by the names of their folders, so those must be its own. */
  private void requireOwnFolder() {
    for (String name :
        Stream.concat(Stream.of("node", "segments"), RocksBackups.FOLDERS.stream()).toList()) {
      Path folder = dir.resolve(name);
      if (!files.exist() && !Files.exists(dir.resolve("lock")) && Disk.tree(folder).size() > 1) {
        throw new BlindrelayException(
            folder + " holds files that are no backups; give the backups a folder of their own");
      }
    }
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

  /** It writes nothing here, so the disk may be read-only. */
  private <T> T reading(Supplier<T> work) {
    return Disk.shared(dir.resolve("lock"), "another backup command", work);
  }

  private <T> T exclusively(Supplier<T> work) {
    return Disk.locked(dir.resolve("lock"), "another backup command", work);
  }
}
