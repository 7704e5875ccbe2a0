package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** What no real client would write inside TLS. */
enum RawStream {
  NOISE(Vessel.noise(1000)),
  HTTP_2("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII)),
  RECORD_THAT_IS_NO_FRAME(record(1, 64, Vessel.noise(64))),
  FRAME_OF_TWO_MEBIBYTES(record(1, 2 << 20, new byte[2 << 20])),
  FRAME_OF_THE_LARGEST_LENGTH(record(1, 0xffffff, new byte[1000])),
  RECORD_OF_NO_KNOWN_KIND(record(9, 64, Vessel.noise(64)));

  @SuppressWarnings("ImmutableEnumChecker") // Never changed.
  private final byte[] bytes;

  RawStream(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The hello goes first, so that the server has no other reason to hang up. */
  byte[] after(byte[] hello) {
    byte[] first = record(1, hello.length, hello);
    return ByteBuffer.allocate(first.length + bytes.length).put(first).put(bytes).array();
  }

  /** Returns once the server has ended the connection. */
  static void awaitEnd(InputStream stream) throws IOException {
    stream.transferTo(OutputStream.nullOutputStream());
  }

  private static byte[] record(int kind, int claimedLength, byte[] body) {
    ByteBuffer out = ByteBuffer.allocate(4 + body.length).order(ByteOrder.LITTLE_ENDIAN);
    return out.putInt(kind << 24 | claimedLength).put(body).array();
  }
}
