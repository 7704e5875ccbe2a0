package org.blindrelay.server;

import java.security.Provider;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Primitives;
import org.conscrypt.Conscrypt;

/** A node's TLS and Ed25519. Being native, they are at full speed from the first call. */
final class BoringSsl {
  private BoringSsl() {}

  /** Loads the library, and has this process sign and check with {@link AwsLc}, or else with it. */
  static Provider load() {
    try {
      Conscrypt.checkAvailability();
    } catch (UnsatisfiedLinkError e) {
      throw new BlindrelayException(
          ("cannot load the TLS library (" + e.getMessage() + "); a node needs x86-64 or ARM64,")
              + " and a temporary folder that it may write and execute in (-Djava.io.tmpdir)",
          e);
    }
    Provider provider = Conscrypt.newProvider();
    Primitives.use(AwsLc.load().orElse(provider));
    return provider;
  }
}
