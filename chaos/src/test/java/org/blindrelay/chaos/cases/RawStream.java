package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** What no real client would write inside TLS, as HTTP/2 put together by hand. */
enum RawStream {
  NOT_HTTP_2(null),
  MESSAGE_THAT_IS_NO_FRAME(message(0, 64, Vessel.noise(64))),
  MESSAGE_OF_TWO_MEBIBYTES(message(0, 2 << 20, new byte[2 << 20])),
  MESSAGE_OF_FOUR_GIBIBYTES(message(0, -1, new byte[1000])),
  MESSAGE_THAT_CLAIMS_COMPRESSION(message(1, 64, Vessel.noise(64)));

  private static final int MAX_DATA_BYTES = 16 << 10;
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RESET = 3;
  private static final int SETTINGS = 4;
  private static final int GO_AWAY = 7;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  @SuppressWarnings("ImmutableEnumChecker") // Never changed.
  private final byte[] message;

  RawStream(byte[] message) {
    this.message = message;
  }

  /** The hello goes first, so that the server has no other reason to hang up. */
  byte[] after(byte[] hello) {
    if (message == null) {
      return Vessel.noise(1000);
    }
    ByteArrayOutputStream headers = new ByteArrayOutputStream();
    for (String header :
        List.of(
            ":method POST",
            ":scheme https",
            ":authority blindrelay",
            ":path /blindrelay.Relay/Connect",
            "content-type application/grpc",
            "te trailers")) {
      headers.write(0);
      for (String half : header.split(" ", -1)) {
        headers.write(half.length());
        headers.writeBytes(half.getBytes(US_ASCII));
      }
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    out.writeBytes(frame(SETTINGS, 0, 0, new byte[0]));
    out.writeBytes(frame(HEADERS, END_HEADERS, 1, headers.toByteArray()));
    out.writeBytes(frame(DATA, 0, 1, message(0, hello.length, hello)));
    for (int from = 0; from < message.length; from += MAX_DATA_BYTES) {
      int to = Math.min(message.length, from + MAX_DATA_BYTES);
      out.writeBytes(frame(DATA, 0, 1, Arrays.copyOfRange(message, from, to)));
    }
    return out.toByteArray();
  }

  /** Returns once the server has ended the stream or the connection. */
  static void awaitEnd(InputStream stream) throws IOException {
    DataInputStream in = new DataInputStream(stream);
    try {
      for (boolean ended = false; !ended; ) {
        int lengthAndType = in.readInt();
        int type = lengthAndType & 0xff;
        boolean last = (in.readByte() & END_STREAM) != 0 && type <= HEADERS;
        in.skipNBytes(Integer.BYTES + (long) (lengthAndType >>> 8));
        ended = last || type == RESET || type == GO_AWAY;
      }
    } catch (EOFException expected) {
      // It hung up.
    }
  }

  private static byte[] message(int compressed, int claimedLength, byte[] content) {
    ByteBuffer out = ByteBuffer.allocate(5 + content.length);
    return out.put((byte) compressed).putInt(claimedLength).put(content).array();
  }

  private static byte[] frame(int type, int flags, int stream, byte[] payload) {
    ByteBuffer out = ByteBuffer.allocate(9 + payload.length);
    return out.putInt(payload.length << 8 | type)
        .put((byte) flags)
        .putInt(stream)
        .put(payload)
        .array();
  }
}
