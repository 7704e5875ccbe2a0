package org.blindrelay.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import org.blindrelay.format.Build;

/**
 * Tells the builds that spoke gRPC to upgrade. They show their users a node's words only if TLS has
 * agreed on HTTP/2, and those words come in its GOAWAY frame.
 */
public final class Http2Farewell {
  /** HTTP/2's name in a TLS handshake. */
  public static final String ALPN = "h2";

  public static final String WORDS =
      ("this node has blindrelay " + Build.VERSION + ", and was dialled by an early build of 0.1.0")
          + " that speaks gRPC; upgrade that device or node";

  /** "PRI ", with which HTTP/2 starts, read as a record's header. */
  static final int PREFACE = 0x20495250;

  private static final int HEADER_BYTES = 9;
  private static final int SETTINGS = 4;
  private static final int GOAWAY = 7;

  private Http2Farewell() {}

  /**
   * Empty settings, which must come first, and a GOAWAY with no stream, no error, and the words.
   */
  static byte[] bytes() {
    byte[] words = WORDS.getBytes(US_ASCII);
    int length = Long.BYTES + words.length;
    ByteBuffer out = ByteBuffer.allocate(2 * HEADER_BYTES + length);
    out.putInt(SETTINGS).put((byte) 0).putInt(0);
    out.putInt(length << Byte.SIZE | GOAWAY).put((byte) 0).putInt(0);
    return out.putLong(0).put(words).array();
  }
}
