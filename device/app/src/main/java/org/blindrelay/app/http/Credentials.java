package org.blindrelay.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secrets of one run of a server.
 *
 * <p>The token admits a caller, and is worthless once the run ends. The key outlasts runs: with it,
 * a page that holds unsent edits can tell a restarted server from another program that has taken
 * the port, and work out the new token. Both are bound to the port, so neither can be relayed.
 * {@code js/session.js} is the other half.
 */
@DesktopOnly
public final class Credentials {
  private static final String HMAC = "HmacSHA256";

  /** The answer to a page that asks who is listening. */
  record Hello(String run, String proof) {}

  final String key;
  final String token;
  private final String run = newSecret();
  private final int port;

  Credentials(String key, int port) {
    this.key = key;
    this.port = port;
    this.token = sign("token");
  }

  /** 256 random bits, in hex. */
  public static String newSecret() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  Hello hello(String nonce) {
    return new Hello(run, sign("proof " + nonce));
  }

  boolean admit(String authorization) {
    return MessageDigest.isEqual(
        ("Bearer " + token).getBytes(UTF_8), authorization.getBytes(UTF_8));
  }

  private String sign(String purpose) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key.getBytes(UTF_8), HMAC));
      String message = port + " " + run + " " + purpose;
      return HexFormat.of().formatHex(mac.doFinal(message.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
