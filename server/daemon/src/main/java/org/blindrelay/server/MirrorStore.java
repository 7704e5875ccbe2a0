package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.replica.MirrorSalvage;
import org.blindrelay.server.store.StoreFolder;
import org.blindrelay.store.DoubtedBodies;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.rocksdb.LooseBodies;
import org.blindrelay.store.rocksdb.LostRowsException;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;

/**
 * Opens a mirror's store only once its files are verified. It may be the only copy, so one whose
 * index or log is damaged is never cut: a new one is filled from its bodies. The caller holds the
 * mirror's lock.
 */
final class MirrorStore {
  /** In the store that was set aside, once all of it has been read. */
  private static final String SALVAGED = "SALVAGED";

  private final MirrorDirectory mirror;
  private final StoreFolder folder;

  MirrorStore(MirrorDirectory mirror) {
    this.mirror = mirror;
    this.folder = new StoreFolder(mirror.data());
  }

  boolean isEmpty() {
    return folder.isEmpty() && !isHalfRebuilt();
  }

  private boolean isHalfRebuilt() {
    return Files.exists(folder.damaged()) && !Files.exists(folder.damaged().resolve(SALVAGED));
  }

  /** Sets a damaged store aside, as a node does. What a lost or short segment held is marked. */
  RocksEngine openToRun() {
    RocksEngine engine = openIfSound().orElseGet(this::setAside);
    return prepared(
        engine,
        () -> {
          if (isHalfRebuilt()) {
            salvage(List.of(folder.damaged()), engine);
            Disk.write(folder.damaged().resolve(SALVAGED), "");
            Log.error("check the disk, and delete " + folder.damaged() + " once it is current");
          }
          doubtedIn(engine).markIn(partition -> new Store(engine, partition));
        });
  }

  /** Leaves a damaged store as it is, and gives one that is made from it in a new folder. */
  RocksEngine openToRead(Path scratch) {
    Optional<RocksEngine> sound = isHalfRebuilt() ? Optional.empty() : openIfSound();
    if (sound.isPresent()) {
      return sound.get();
    }
    List<Path> sources =
        isHalfRebuilt() ? List.of(folder.damaged(), folder.path()) : List.of(folder.path());
    RocksEngine made = RocksEngine.open(scratch);
    return prepared(made, () -> salvage(sources, made));
  }

  /** Any thread may call. */
  static DoubtedBodies doubtedIn(RocksEngine engine) {
    DoubtedBodies doubted = new DoubtedBodies();
    engine.scanBodiesOfShortSegments(doubted::add);
    return doubted;
  }

  private Optional<RocksEngine> openIfSound() {
    try {
      RocksEngine engine = RocksEngine.openWhole(folder.path());
      return Optional.of(prepared(engine, engine::verifyIndex));
    } catch (LostRowsException | StoreException e) {
      if (e instanceof StoreException && !RocksEngine.blamesIndex(e)) {
        throw e;
      }
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Log.error(folder.path() + " is damaged: " + cause.getMessage());
      return Optional.empty();
    }
  }

  private RocksEngine setAside() {
    if (!isHalfRebuilt()) {
      Rebuilding.requireRoom(folder, "make some");
    }
    folder.moveOut();
    return RocksEngine.open(folder.path());
  }

  private void salvage(List<Path> sources, RocksEngine into) {
    MirrorAdmission admission = mirror.admission();
    MirrorSalvage salvage =
        new MirrorSalvage(
            admission.organization(),
            keptRevocations(new RevocationList(admission.organization())),
            ClusterMapJson.parse(admission.clusterJson()),
            into,
            new SecureRandom());
    sources.forEach(source -> LooseBodies.scan(source, salvage::take));
    long items = salvage.finish(Log::warn);
    into.flushIndex();
    Log.line("made a new store of the " + items + " items that the damaged one still held");
  }

  private @Nullable List<RevocationEntry> keptRevocations(RevocationList none) {
    List<byte[]> kept = mirror.revocations().read();
    String fault = "is gone";
    try {
      if (kept != null) {
        List<RevocationEntry> entries =
            kept.stream().map(each -> new RevocationEntry(none.organization(), each)).toList();
        return RevocationWire.verified(entries, none::lacks, none, new Verifier());
      }
    } catch (FormatException e) {
      fault = "is damaged too";
    }
    Log.warn("the copy of the revocation list " + fault + ", so the cluster must give it again");
    return null;
  }

  private static RocksEngine prepared(RocksEngine engine, Runnable work) {
    try {
      work.run();
      return engine;
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }
}
