package org.blindrelay.host;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Revocations;
import org.blindrelay.wire.Revocations.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the revocation list, and how far it can be relied on. An entry counts at once,
 * before it is on the disk. Any thread may read; only the gateway's loop makes changes.
 */
public final class KnownRevocations {
  private static final byte[] DOUBT = {'V', 'd'};
  private static final byte[] OUTLIVED = {'V', 'o'};

  private final Engine engine;
  private final NodeEnvironment environment;
  private final Noting noting;
  private final RevocationCopy copy;
  private final boolean wasSure;
  private final List<RevocationEntry> fromCopy;
  private volatile RevocationList list;
  private volatile RevocationList saved;
  private volatile Doubt doubt;
  private volatile long currentUntil = Long.MIN_VALUE;
  private volatile boolean isJustRecovered;
  private long outlived;
  private int writing;

  public KnownRevocations(
      Engine engine, Noting noting, Organization organization, NodeEnvironment environment) {
    this.engine = engine;
    this.noting = noting;
    this.environment = environment;
    this.copy = environment.events().revocationCopy();
    this.list = RevocationRows.load(engine, organization);
    List<RevocationEntry> kept = onlyIn(copy, list);
    byte[] row = engine.get(PRIVATE, DOUBT);
    int before = row == null ? Doubt.SURE_VALUE : row[0];
    boolean isLost =
        kept == null && (before == Doubt.RESTORED_VALUE || environment.events().cameFromBackup());
    if (isLost || copy.mayBeOld()) {
      doubt = Doubt.RESTORED;
    } else {
      // A store of 0.1.0 never had a list, and so has lost none.
      boolean neverListed = row == null && !Store.namespaces(engine).isEmpty();
      doubt = kept == null && !neverListed ? Doubt.UNKEPT : Doubt.KEPT;
    }
    wasSure = before == Doubt.SURE_VALUE && !isLost;
    byte[] loss = engine.get(PRIVATE, OUTLIVED);
    outlived = loss == null ? 0 : new Decoder(loss).varint();
    fromCopy = kept == null ? List.of() : kept;
    saved = list;
    list = list.with(fromCopy);
  }

  /**
   * Call it before the run's first fsync, so that no later run can take the store for sure.
   *
   * @param intact whether the store is proved to have lost nothing
   */
  public void start(boolean intact) {
    if (intact && wasSure) {
      doubt = Doubt.SURE;
    }
    engine.write(batch(fromCopy, doubt));
    saved = doubt == Doubt.SURE || doubt == Doubt.KEPT ? list : saved;
    if (doubt == Doubt.SURE || doubt == Doubt.KEPT) {
      copy.write(encoded(list));
    }
  }

  /** Null if there is no sound copy. */
  private static @Nullable List<RevocationEntry> onlyIn(RevocationCopy copy, RevocationList list) {
    List<byte[]> kept = copy.read();
    if (kept == null) {
      return null;
    }
    try {
      List<RevocationEntry> entries = new ArrayList<>();
      kept.forEach(each -> entries.add(new RevocationEntry(list.organization(), each)));
      return RevocationWire.verified(entries, list::lacks, list, new Verifier());
    } catch (FormatException e) {
      return null;
    }
  }

  private static List<byte[]> encoded(RevocationList list) {
    return list.entries().stream().map(RevocationEntry::encoded).toList();
  }

  private static Batch batch(List<RevocationEntry> entries, Doubt doubt) {
    byte[] row = {(byte) doubt.getNumber()};
    return RevocationRows.put(new Batch(), entries).put(PRIVATE, DOUBT, row);
  }

  public RevocationList list() {
    return list;
  }

  /** Whether the organization has left that cluster, and a restart would not make it forget. */
  public boolean isClosedForGood(PublicKey cluster) {
    return saved.relocations().hasLeft(cluster) && list.relocations().hasLeft(cluster);
  }

  /** What frames to other nodes carry, so that they notice a difference. */
  public long shortHash() {
    return list.hash().longAt(0);
  }

  public Doubt doubt() {
    return doubt;
  }

  /** Whether the node started without its own copy, and has yet to make up for that. */
  public boolean isLost() {
    Doubt now = doubt;
    return now == Doubt.RESTORED || now == Doubt.UNKEPT;
  }

  /** The list has again whatever was acked before this node started. */
  public void beSure() {
    if (doubt != Doubt.SURE) {
      isJustRecovered = true;
      doubt = Doubt.SURE;
      save(List.of(), () -> {});
    }
  }

  /** Others may have acked an entry that no node can show any more. */
  public void beUnsure() {
    if (doubt == Doubt.SURE) {
      doubt = Doubt.KEPT;
      save(List.of(), () -> {});
    }
  }

  /** The list has all that was acked by the nodes that were lost up to this version of the map. */
  public long outlived() {
    return outlived;
  }

  public void outlive(long version) {
    if (version > outlived) {
      outlived = version;
      save(List.of(), () -> {});
    }
  }

  /** Whether it has missed no ack. */
  public boolean isFresh() {
    return isCurrent() || isJustRecovered;
  }

  /** As {@link #beSure}, from any thread. */
  public void beSureSoon() {
    environment.gateway().execute(this::beSure);
  }

  /** Whether the operator has said that the cluster goes on from this store, and so is not new. */
  public boolean isConfirmed() {
    return environment.events().confirmedGeneration() < Long.MAX_VALUE;
  }

  /** A node that had no list of its own is no surer than the restored ones that it has met. */
  public void learntFromBackups() {
    if (doubt == Doubt.UNKEPT) {
      doubt = Doubt.RESTORED;
      save(List.of(), () -> {});
    }
  }

  /** Whether the list has every entry that is acked by now. */
  public boolean isCurrent() {
    return environment.gateway().nowMillis() < currentUntil;
  }

  /** This node's word for its list. One that a twin may have replaced is not sure. */
  public Revocations word() {
    return Revocations.newBuilder()
        .setDoubt(doubt == Doubt.SURE && !noting.isOpen() ? Doubt.KEPT : doubt)
        .setUnexplained(doubt == Doubt.UNKEPT && environment.events().isEmptinessUnexplained())
        .setFresh(isFresh())
        .build();
  }

  /** No entry that the list lacks will be acked before this time. */
  public void currentUntil(long millis) {
    currentUntil = Math.max(currentUntil, millis);
    isJustRecovered &= !isCurrent();
  }

  /**
   * Adds verified entries, and runs a task on the gateway's loop once the whole list is durable. A
   * shard does the waiting for the disk.
   */
  public void add(List<RevocationEntry> entries, Runnable then) {
    list = list.with(entries);
    if (!entries.isEmpty()) {
      save(entries, then);
    } else if (writing > 0) {
      afterWrites(() -> {}, then);
    } else {
      then.run();
    }
  }

  private void save(List<RevocationEntry> entries, Runnable then) {
    RevocationList all = list;
    Doubt now = doubt;
    Batch batch = batch(entries, now);
    if (outlived > 0) {
      batch.put(PRIVATE, OUTLIVED, new Encoder().varint(outlived).toBytes());
    }
    Runnable write =
        () -> {
          engine.write(batch);
          engine.sync();
          saved = all;
          if (now == Doubt.SURE || now == Doubt.KEPT) {
            copy.write(encoded(all));
          }
        };
    afterWrites(write, then);
  }

  private void afterWrites(Runnable write, Runnable then) {
    writing++;
    Runnable written =
        () -> {
          writing--;
          then.run();
        };
    Runnable both =
        () -> {
          write.run();
          noting.whenNoted(() -> environment.gateway().execute(written));
        };
    environment.shards().get(0).execute(both);
  }
}
