package org.blindrelay.transport;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/** Sets up TLS 1.3, from a provider or, given null, from the platform's own. */
public final class Tls {
  private static final String VERSION = "TLSv1.3";

  private Tls() {}

  /** Conscrypt, if the application has installed it at any priority. It is faster than the JDK. */
  static @Nullable Provider installed() {
    return Security.getProvider("Conscrypt");
  }

  /** For one end of one connection. It speaks no other version. */
  public static SSLEngine engine(SSLContext context, boolean dialled) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(dialled);
    engine.setEnabledProtocols(new String[] {VERSION});
    return engine;
  }

  /**
   * Frees an engine's native memory and file descriptors now, in whatever state it is. Conscrypt
   * keeps them until its last output has been taken, so that is taken and thrown away.
   *
   * @param scratch room for one TLS record
   */
  public static void release(SSLEngine engine, ByteBuffer scratch) {
    engine.closeOutbound();
    try {
      try {
        while (!engine.isOutboundDone()
            && engine.wrap(ByteBuffer.allocate(0), scratch.duplicate()).bytesProduced() > 0) {}
      } finally {
        engine.closeInbound();
      }
    } catch (SSLException ignored) {
      // The other side has not said goodbye in TLS's way. Links have their own.
    }
  }

  /** For one connection, so that it resumes no session and its trust is always asked. */
  public static SSLContext dialling(@Nullable Provider provider, PinnedTrust trust) {
    return context(provider, new KeyManager[0], trust);
  }

  public static SSLContext listening(@Nullable Provider provider, TlsIdentity identity) {
    return context(provider, new KeyManager[] {new OnlyKey(identity)}, new PinnedTrust(null));
  }

  private static SSLContext context(
      @Nullable Provider provider, KeyManager[] keys, TrustManager trust) {
    try {
      SSLContext context =
          provider == null
              ? SSLContext.getInstance(VERSION)
              : SSLContext.getInstance(VERSION, provider);
      context.init(keys, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new BlindrelayException(
          "cannot set up TLS 1.3 (" + e + "); install a provider of it", e);
    }
  }
}
