package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * How a backup gets a still copy of a node's store: it leaves an empty file in the node's
 * directory, and the node makes the copy from hard links and deletes that file. So whoever may
 * write there may ask, and nobody else.
 */
record CheckpointRequest(NodeDirectory node) {
  /** The node may be busy compacting its store. */
  private static final Duration LIMIT = Duration.ofHours(1);

  private Path checkpoint() {
    return node.store().checkpoint();
  }

  /** Why the node made none. */
  private Path failure() {
    return node.path().resolve("checkpoint.failure");
  }

  private Path file() {
    return node.path().resolve("checkpoint.request");
  }

  /** Returns the checkpoint, once it exists. Makes it here if the node does not run. */
  Path make() {
    discard();
    Disk.deleteTree(failure());
    Disk.write(file(), "");
    boolean served = Polling.until(LIMIT, this::isServed);
    withdraw();
    Optional<Path> made = node.store().checkpoints().stream().filter(Files::exists).findFirst();
    if (!served || made.isEmpty()) {
      throw new BlindrelayException(
          "the node in "
              + node.path()
              + " made no checkpoint of its store"
              + (Files.exists(failure()) ? ": " + Disk.read(failure()) : "; see its log"));
    }
    return made.get();
  }

  void discard() {
    node.store().checkpoints().forEach(Disk::deleteTree);
  }

  /** A backup holds this for as long as it needs its checkpoint. */
  Path lock() {
    return node.path().resolve("backup.lock");
  }

  /** Deletes the checkpoint of a backup that was killed, since its links keep erased bytes. */
  void discardIfAbandoned() {
    if (node.store().hasCheckpoint()) {
      try (FileChannel held = Disk.tryLock(lock()).orElse(null)) {
        if (held != null) {
          discard();
        }
      } catch (IOException e) {
        throw new BlindrelayException("cannot unlock " + lock() + " (" + e + ")", e);
      }
    }
  }

  private boolean isServed() {
    if (Files.exists(file())) {
      node.tryLock().ifPresent(this::serveHere);
    }
    return !Files.exists(file());
  }

  private void serveHere(FileChannel lock) {
    try (lock;
        RocksEngine engine = RocksEngine.openToCopy(node.data())) {
      serve(engine);
    } catch (IOException e) {
      throw new BlindrelayException("cannot unlock " + node.path() + " (" + e + ")", e);
    } finally {
      withdraw();
    }
  }

  /** Makes the checkpoint, if one has been asked for. */
  void serve(RocksEngine engine) {
    if (file().toFile().exists()) {
      try {
        if (new FsyncNote(node).isAheadOf(engine)) {
          throw new BlindrelayException(
              node.data()
                  + " is older than the store that the node last had, and its backup would displace better ones;"
                  + " mount the right disk, or let the node catch up first");
        }
        Disk.deleteTree(checkpoint());
        Disk.createFolder(requireNonNull(checkpoint().toAbsolutePath().getParent()));
        engine.checkpoint(checkpoint());
      } catch (BlindrelayException e) {
        Disk.deleteTree(checkpoint());
        Disk.write(failure(), String.valueOf(e.getMessage()));
        throw e;
      } finally {
        withdraw();
      }
    }
  }

  private void withdraw() {
    Disk.attempt("delete", file(), () -> Files.deleteIfExists(file()));
  }
}
