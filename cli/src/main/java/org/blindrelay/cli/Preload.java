package org.blindrelay.cli;

import java.security.GeneralSecurityException;
import java.security.Security;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Cipher;
import org.blindrelay.server.AwsLc;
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

  /** The launcher denies it the optimizing compiler, without which the JDK's ciphers are slow. */
  private static final String NATIVE_CRYPTO_COMMAND = "sync";

  /** These run long enough to repay the loading of the quickest verifier. */
  private static final Set<String> LONG_COMMANDS = Set.of("app", "chaos", "fleet");

  private final boolean hasNativeCrypto;
  private final CompletableFuture<Void> verifier;
  private final CompletableFuture<Void> tls;
  private final CompletableFuture<Void> store;

  Preload(String command) {
    hasNativeCrypto = command.equals(NATIVE_CRYPTO_COMMAND);
    verifier = startIf(LONG_COMMANDS.contains(command), Preload::awsLc);
    tls = startIf(CONNECTING_COMMANDS.contains(command), () -> conscrypt(hasNativeCrypto));
    store = startIf(DEVICE_COMMANDS.contains(command), () -> store(!hasNativeCrypto));
  }

  /** Call it before a device is opened, which keeps the providers that it begins with. */
  void awaitProviders() {
    verifier.join();
    if (hasNativeCrypto) {
      tls.join();
    }
  }

  /** Exiting sooner would leave a file behind. */
  void awaitAll() {
    CompletableFuture.allOf(tls, store).join();
  }

  private static CompletableFuture<Void> startIf(boolean needed, Runnable load) {
    return needed
        ? CompletableFuture.runAsync(load, task -> new Thread(task, "preload").start())
        : CompletableFuture.completedFuture(null);
  }

  /**
   * Gives this process's devices the TLS that Android has, which is quicker than the JDK's.
   *
   * @param first whether it also does AES and SHA-256, as on Android. Otherwise only links use it.
   */
  static void conscrypt(boolean first) {
    if (Conscrypt.isAvailable()) {
      Security.insertProviderAt(Conscrypt.newProvider(), first ? 1 : Integer.MAX_VALUE);
    }
  }

  static void awsLc() {
    AwsLc.load().ifPresent(Security::addProvider);
  }

  private static void store(boolean withCipher) {
    try {
      if (withCipher) {
        Cipher.getInstance("AES/GCM/NoPadding");
      }
      SqliteEngine.preload();
    } catch (GeneralSecurityException | SQLException e) {
      // Opening the device meets the same failure, and reports it.
    }
  }
}
