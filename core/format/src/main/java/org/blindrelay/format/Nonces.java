package org.blindrelay.format;

import java.util.Arrays;

/** The order in which nonces count up. A bundle spells out only those that break it. */
public final class Nonces {
  private Nonces() {}

  /** Returns the big-endian successor, wrapping around. */
  public static byte[] next(byte[] nonce) {
    byte[] next = Arrays.copyOf(nonce, nonce.length);
    advance(next);
    return next;
  }

  static void advance(byte[] nonce) {
    int at = nonce.length - 1;
    while (at >= 0 && ++nonce[at] == 0) {
      at--;
    }
  }
}
