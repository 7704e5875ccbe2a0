package org.blindrelay.server;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;
import java.util.Optional;

/** The quickest Ed25519. The jars have it for Linux on x86-64 alone. */
public final class AwsLc {
  private AwsLc() {}

  /** Empty if it cannot be loaded here. */
  public static Optional<Provider> load() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    return provider.getLoadingError() == null ? Optional.of(provider) : Optional.empty();
  }
}
