package org.blindrelay.cli;

import java.security.Security;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.conscrypt.Conscrypt;

/** Gives this process's devices the TLS that Android has, which is quicker than the JDK's. */
final class FastTls {
  private static final Set<String> CONNECTING_COMMANDS =
      Set.of("sync", "peer", "app", "demo", "chaos", "fleet", "bench");

  private FastTls() {}

  /** Loads it while the command unlocks its keys. Exiting before the end would leave a file. */
  static CompletableFuture<Void> loadFor(String command) {
    return CONNECTING_COMMANDS.contains(command)
        ? CompletableFuture.runAsync(FastTls::load, task -> new Thread(task, "tls").start())
        : CompletableFuture.completedFuture(null);
  }

  /** It goes last among the providers, so that nothing but links uses it. */
  static void load() {
    if (Conscrypt.isAvailable()) {
      Security.addProvider(Conscrypt.newProvider());
    }
  }
}
