package org.blindrelay.server;

import java.util.concurrent.CompletableFuture;
import org.blindrelay.format.Signer;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.Daemons;
import org.conscrypt.Conscrypt;

/** Loads a node's libraries on other threads, while the first reads its files. */
final class Libraries {
  private Libraries() {}

  static CompletableFuture<Void> load() {
    return CompletableFuture.allOf(
        start(RocksEngine::loadLibrary),
        start(AwsLc::load),
        start(Conscrypt::isAvailable), // If it is not, BoringSsl says why.
        start(() -> new Signer(new byte[Signer.SEED_BYTES]))); // Fills the curve's tables.
  }

  private static CompletableFuture<Void> start(Runnable load) {
    return CompletableFuture.runAsync(load, task -> Daemons.start("preload", task));
  }
}
