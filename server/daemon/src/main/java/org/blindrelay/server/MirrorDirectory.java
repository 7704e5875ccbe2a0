package org.blindrelay.server;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.host.RevocationCopy;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.JsonFiles;
import org.jspecify.annotations.Nullable;

/** All that a mirror keeps. None of it can read a document. */
public record MirrorDirectory(Path path) {
  static final Gson GSON = JsonFiles.gson().create();
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(1);
  private static final Duration NOTICE_PATIENCE = Duration.ofSeconds(20);

  private Path keyFile() {
    return path.resolve("mirror.key");
  }

  Path data() {
    return path.resolve("data");
  }

  /** Makes the mirror's key, unless it has one, and returns the public half. */
  public PublicKey init() {
    if (!Files.exists(keyFile())) {
      if (Disk.tree(path).size() > 1) {
        throw new BlindrelayException(path + " is not empty; give the mirror a folder of its own");
      }
      Signer made = Signer.generate(new SecureRandom());
      Disk.write(keyFile(), HexFormat.of().formatHex(made.exportSeed()) + "\n");
    }
    return signer().publicKey();
  }

  Signer signer() {
    if (!Files.exists(keyFile())) {
      throw new BlindrelayException(path + " holds no mirror; make one with 'mirror init'");
    }
    String seed = Disk.read(keyFile()).strip();
    if (!seed.matches("[0-9a-f]{64}")) {
      throw new BlindrelayException(keyFile() + " is damaged; put a copy back");
    }
    return new Signer(FixedBytes.unhex(seed));
  }

  MirrorAdmission admission() {
    PublicKey key = signer().publicKey();
    Path file = path.resolve("admission.json");
    String remedy = "; save there what an administrator's 'org admit-mirror " + key + "' prints";
    if (!Files.exists(file)) {
      throw new BlindrelayException(file + " is missing" + remedy);
    }
    MirrorAdmission admission = MirrorAdmission.fromJson(Disk.read(file));
    if (!admission.isFor(key)) {
      throw new BlindrelayException(file + " is another mirror's" + remedy);
    }
    Path pinned = path.resolve(NodeDirectory.ORGANIZATION_FILE);
    if (!Files.exists(pinned)) {
      Disk.write(pinned, admission.organization().toJson());
    } else if (!Organization.fromJson(Disk.read(pinned))
        .toJson()
        .equals(admission.organization().toJson())) {
      throw new BlindrelayException(file + " is from another organization than before" + remedy);
    }
    return admission;
  }

  /** Works with the store, which one process at a time may. */
  <T> T withStore(Supplier<RocksEngine> open, Function<RocksEngine, T> work) {
    // A command that asks whether it runs holds the lock for a moment.
    Polling.until(LOCK_PATIENCE, () -> !isLocked());
    return Disk.locked(
        lock(),
        "the mirror",
        () -> {
          Disk.delete(pid());
          try (RocksEngine engine = open.get()) {
            return work.apply(engine);
          }
        });
  }

  Path lock() {
    return path.resolve("lock");
  }

  Path pid() {
    return path.resolve("pid");
  }

  /** Whether it has verified its store, and follows the cluster. A process's id proves nothing. */
  public boolean isRunning() {
    return isLocked() && Files.exists(pid());
  }

  private boolean isLocked() {
    return Disk.isLocked(lock());
  }

  RevocationCopy revocations() {
    return new RevocationFile(new NodeDirectory(path), false);
  }

  private Path statusFile() {
    return path.resolve("status.json");
  }

  void keep(BlindMirror.Status status) {
    Disk.write(statusFile(), GSON.toJson(status) + "\n");
  }

  /** What the mirror last said of itself, whether or not it still runs. */
  public BlindMirror.Status status() {
    admission();
    BlindMirror.Status status = read(statusFile(), BlindMirror.Status.class);
    return status != null
        ? status
        : new BlindMirror.Status(0, 0, List.of("it has yet to run"), null);
  }

  /**
   * Waits for the mirror to ask the cluster that it last heard of a move to for later notices.
   * Returns false if it does not in time. What it said before may be of a move long undone.
   */
  public boolean awaitLatestMove() {
    long begun = Instant.now().getEpochSecond();
    long before = latestMoveAsOf(); // It lies ahead if the clock has gone back.
    BooleanSupplier hasAsked =
        () -> {
          long asOf = latestMoveAsOf();
          return asOf > begun && asOf != before;
        };
    return isRunning() && Polling.until(NOTICE_PATIENCE, hasAsked);
  }

  private long latestMoveAsOf() {
    BlindMirror.Status status = read(statusFile(), BlindMirror.Status.class);
    BlindMirror.Move move = status == null ? null : status.move();
    return move == null ? 0 : move.latestAsOf();
  }

  static <T> @Nullable T read(Path file, Class<T> shape) {
    try {
      return GSON.fromJson(Disk.readIfThere(file), shape);
    } catch (JsonParseException e) {
      return null; // The mirror writes it again.
    }
  }
}
