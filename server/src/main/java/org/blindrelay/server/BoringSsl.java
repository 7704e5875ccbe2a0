package org.blindrelay.server;

import java.security.Provider;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Primitives;
import org.conscrypt.Conscrypt;

/** A node's TLS, hashing and signing. Being native, they are at full speed from the first call. */
final class BoringSsl {
  /** The JDK's SHA-256 is quicker for short values, but only under the optimizing compiler. */
  private static final String JDK_SHA256_PROPERTY = "blindrelay.jdkSha256";

  private BoringSsl() {}

  /** Loads the library, and has this process hash and sign with it. */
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
    Primitives.signWith(provider);
    if (!Boolean.getBoolean(JDK_SHA256_PROPERTY)) {
      Primitives.hashWith(provider);
    }
    return provider;
  }
}
