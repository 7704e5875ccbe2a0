package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DoubtedBodies;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.ClusterMapJson;

/**
 * Makes a cluster from a stopped mirror, under a new operator's key. Each node gets its partitions'
 * rows as if from a backup, and a {@link Confirmation} does the rest. A host may have kept a
 * revocation from the mirror, so the nodes serve nobody until a named administrator has synced.
 */
public record MirrorFounding(MirrorDirectory mirror) {
  private static final int BATCH_BYTES = 4 << 20;

  /** Marks a folder that an interrupted founding has left. A damaged store is rebuilt in it. */
  private static final String UNFINISHED = "unfinished";

  /**
   * What the new nodes have.
   *
   * @param currentAsOf as in {@link BlindMirror.Status}, by the rows that were copied
   * @param lacking what they know of, and have no sound copy of
   */
  public record Founded(long currentAsOf, Set<Store.Damage> lacking) {}

  /** The folder appears whole or not at all. */
  public Founded found(Path dir, List<ClusterLayout.Host> hosts, PublicKey administrator) {
    mirror.admission();
    MirrorStore store = new MirrorStore(mirror);
    Path target = dir.toAbsolutePath().normalize();
    Path partial = target.resolveSibling(target.getFileName() + ".partial");
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new BlindrelayException(dir + " exists; name a new folder for the cluster");
    } else if (Disk.tree(partial).size() > 1 && !Files.exists(partial.resolve(UNFINISHED))) {
      throw new BlindrelayException(partial + " is in the way; move it, or name another folder");
    } else if (store.isEmpty()) {
      throw hasNothing();
    }
    Optional<Founded> founded =
        mirror.withStore(
            () -> {
              Disk.deleteTree(partial);
              Disk.createFolder(partial.resolve(UNFINISHED));
              return store.openToRead(partial.resolve(UNFINISHED));
            },
            copy ->
                hasSpaces(copy)
                    ? Optional.of(create(partial, hosts, administrator, copy))
                    : Optional.empty());
    if (founded.isEmpty()) {
      Disk.deleteTree(partial);
      throw hasNothing();
    }
    Disk.attempt("make", target, () -> Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE));
    Disk.sync(requireNonNull(target.getParent()));
    Disk.deleteTree(target.resolve(UNFINISHED));
    return founded.get();
  }

  private Founded create(
      Path dir, List<ClusterLayout.Host> hosts, PublicKey administrator, Engine copy) {
    MirrorAdmission admission = mirror.admission();
    if (BlindMirror.lacksRevocations(copy, admission.organization())) {
      throw new BlindrelayException(
          (mirror.path() + " has lost its revocation list, so a revoked device's late edits would")
              + " count; use 'mirror run' until it is current, or found from another copy");
    }
    ClusterMap followed =
        Objects.requireNonNullElseGet(
            BlindMirror.mapIn(copy), () -> ClusterMapJson.parse(admission.clusterJson()));
    List<ClusterMap.Partition> partitions =
        Placement.place(
            hosts.stream().map(ClusterLayout.Host::zone).toList(), followed.partitions().size());
    ClusterMap map =
        ClusterLayout.create(dir, hosts, admission.organization().toJson(), partitions);
    Set<Store.Damage> lacking = new LinkedHashSet<>();
    for (int node = 0; node < hosts.size(); node++) {
      Founding.useUp(dir, node);
      fill(ClusterLayout.node(dir, node), OwnStore.Backup.of(node, map), node, copy, lacking);
    }
    new Confirmation(ClusterLayout.node(dir, 0)).naming(administrator).give(null);
    return new Founded(BlindMirror.currentAsOfIn(copy, followed), lacking);
  }

  private static boolean hasSpaces(Engine copy) {
    return Store.namespaces(copy).stream()
        .anyMatch(one -> new Store(copy, one).spaceAfter(null) != null);
  }

  private BlindrelayException hasNothing() {
    return new BlindrelayException(mirror.path() + " has copied nothing yet; use 'mirror run'");
  }

  private void fill(
      NodeDirectory node,
      OwnStore.Backup share,
      int number,
      Engine copy,
      Set<Store.Damage> lacking) {
    Disk.createFolder(node.data());
    try (RocksEngine store = RocksEngine.open(node.data())) {
      Writer out = new Writer(store);
      for (int partition : share.held()) {
        byte[] from = Store.firstKey(partition);
        byte[] to = Store.endKey(partition);
        DoubtedBodies unreadable = new DoubtedBodies();
        copy.scan(Table.INDEX, from, to, (key, value) -> out.put(Table.INDEX, key, value));
        copy.scanKeys(
            Table.BODIES,
            from,
            to,
            key -> {
              byte[] body = copy.getUnlessDamaged(Table.BODIES, key);
              if (body == null) {
                unreadable.add(key);
              }
              return body == null || out.put(Table.BODIES, key, body);
            });
        out.flush();
        Store filled = new Store(store, partition);
        unreadable.markIn(unused -> filled);
        lacking.addAll(filled.damage(Integer.MAX_VALUE));
      }
      copy.scan(
          Table.PRIVATE,
          RevocationRows.prefix(),
          (key, value) -> out.put(Table.PRIVATE, key, value));
      out.flush();
      store.sync();
    }
    long id = StoreTrust.newId(new SecureRandom());
    node.storeFiles().label(id);
    node.storeFiles().keep(new OwnStore(number, id, OwnStore.State.RESTORED, 0, share));
  }

  private static final class Writer {
    private final Engine engine;
    private Batch batch = new Batch();
    private int bytes;

    Writer(Engine engine) {
      this.engine = engine;
    }

    /** Returns true, so that a scan goes on. */
    boolean put(Table table, byte[] key, byte[] value) {
      batch.put(table, key, value);
      bytes += key.length + value.length;
      if (bytes >= BATCH_BYTES) {
        flush();
      }
      return true;
    }

    void flush() {
      engine.write(batch);
      batch = new Batch();
      bytes = 0;
    }
  }
}
