package org.blindrelay.cli;

import java.security.GeneralSecurityException;
import java.security.Security;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Cipher;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.conscrypt.Conscrypt;

/** Loads libraries on other threads, while a command parses its arguments and unlocks its keys. */
final class Preload {
  private static final Set<String> CONNECTING_COMMANDS =
      Set.of("sync", "peer", "app", "demo", "chaos", "fleet", "bench");
  private static final Set<String> DEVICE_COMMANDS =
      Set.of(
          "org", "device", "space", "doc", "index", "query", "search", "feed", "import", "export",
          "sync", "file", "status");

  private Preload() {}

  /** Exiting before the result completes would leave a file behind. */
  static CompletableFuture<Void> start(String command) {
    return CompletableFuture.allOf(
        startIf(CONNECTING_COMMANDS.contains(command), Preload::tls),
        startIf(DEVICE_COMMANDS.contains(command), Preload::store));
  }

  private static CompletableFuture<Void> startIf(boolean needed, Runnable load) {
    return needed
        ? CompletableFuture.runAsync(load, task -> new Thread(task, "preload").start())
        : CompletableFuture.completedFuture(null);
  }

  /**
   * Gives this process's devices the TLS that Android has, which is quicker than the JDK's. It goes
   * last among the providers, so that nothing but links uses it.
   */
  static void tls() {
    if (Conscrypt.isAvailable()) {
      Security.addProvider(Conscrypt.newProvider());
    }
  }

  private static void store() {
    try {
      Cipher.getInstance("AES/GCM/NoPadding");
      SqliteEngine.preload();
    } catch (GeneralSecurityException | SQLException e) {
      // Opening the device meets the same failure, and reports it.
    }
  }
}
