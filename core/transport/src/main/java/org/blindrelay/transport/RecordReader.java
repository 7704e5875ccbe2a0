package org.blindrelay.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.blindrelay.format.FormatException.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Link;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into {@link Records}. A length is checked before anything is allocated for it. Each
 * frame is copied once, and its byte strings are views of that copy.
 */
final class RecordReader {
  /** The first frame comes from someone unknown, and needs to hold only a Hello. */
  private static final int MAX_FIRST_FRAME_BYTES = 64 << 10;

  /** A link that may stop reading half way through a frame keeps only about what it has read. */
  private static final int FIRST_PIECE_BYTES = 32 << 10;

  private final BooleanSupplier mayStop;
  private final Consumer<byte[]> frames;
  private final Consumer<String> goodbye;
  private boolean stranger;
  private boolean ended;
  private int header;
  private int filled;
  private int length;
  private byte @Nullable [] body;
  private volatile int arrivingBytes;

  RecordReader(
      boolean stranger,
      BooleanSupplier mayStop,
      Consumer<byte[]> frames,
      Consumer<String> goodbye) {
    this.stranger = stranger;
    this.mayStop = mayStop;
    this.frames = frames;
    this.goodbye = goodbye;
  }

  /** Takes all the bytes, or throws {@link FormatException}. */
  void read(ByteBuffer in) {
    while (in.hasRemaining()) {
      if (body == null) {
        header = header >>> Byte.SIZE | in.get() << Records.LENGTH_BITS;
        if (++filled < Records.HEADER_BYTES) {
          continue;
        }
        length = checkedLength();
        body = new byte[mayStop.getAsBoolean() ? Math.min(length, FIRST_PIECE_BYTES) : length];
        filled = 0;
      } else if (filled == body.length) {
        body = Arrays.copyOf(body, mayStop.getAsBoolean() ? Math.min(length, 2 * filled) : length);
      }
      int count = Math.min(in.remaining(), body.length - filled);
      in.get(body, filled, count);
      filled += count;
      if (filled == length) {
        byte[] whole = body;
        body = null;
        filled = 0;
        deliver(whole);
      }
    }
    arrivingBytes = body == null ? 0 : body.length;
  }

  /** The memory that an unfinished record takes. Any thread may call. */
  int arrivingBytes() {
    return arrivingBytes;
  }

  private int kind() {
    return header >>> Records.LENGTH_BITS;
  }

  private int checkedLength() {
    int length = header & ((1 << Records.LENGTH_BITS) - 1);
    check(!ended, "bytes follow the end of the link");
    if (kind() == Records.FRAME) {
      check(
          !stranger || length <= MAX_FIRST_FRAME_BYTES,
          "a frame is over the limit of 64 KiB for the first");
      check(length <= Link.MAX_FRAME_BYTES, "a frame is over the limit of 1 MiB");
    } else {
      check(
          kind() == Records.GOODBYE
              ? length <= Records.MAX_REASON_BYTES
              : kind() == Records.ALIVE && length == 0,
          Link.OTHER_PROTOCOL);
    }
    return length;
  }

  private void deliver(byte[] whole) {
    if (kind() == Records.FRAME) {
      stranger = false;
      frames.accept(whole);
    } else if (kind() == Records.GOODBYE) {
      ended = true;
      goodbye.accept(whole.length == 0 ? "" : printable(whole));
    }
  }

  private static String printable(byte[] words) {
    return new String(words, US_ASCII).replaceAll("[^\\x20-\\x7e]", "?");
  }
}
