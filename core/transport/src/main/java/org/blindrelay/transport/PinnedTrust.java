package org.blindrelay.transport;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.jspecify.annotations.Nullable;

/**
 * Trusts one certificate for one connection: the pinned one or, given no pin, the first it sees.
 */
public final class PinnedTrust extends X509ExtendedTrustManager {
  static final String SOMETHING_ELSE =
      "; something else answers at that address, such as a login page";
  static final String REFUSAL = Link.OTHER_CERTIFICATE + SOMETHING_ELSE + " or another cluster";

  private volatile @Nullable Hash pin;
  private volatile boolean hasRefused;

  public PinnedTrust(@Nullable Hash pin) {
    this.pin = pin;
  }

  /** The hash of the other side's certificate, once the handshake is over. */
  public Hash pin() {
    return Objects.requireNonNull(pin);
  }

  /** Android 10's engine ends such a handshake without the reason. */
  boolean hasRefused() {
    return hasRefused;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    Hash seen = TlsIdentity.pinOf(chain[0]);
    if (pin != null && !seen.equals(pin)) {
      hasRefused = true;
      throw new CertificateException(REFUSAL);
    }
    pin = seen;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("diallers prove who they are in their first frame");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
