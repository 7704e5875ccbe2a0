package org.blindrelay.merge.crdt;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The author's clock in a change's plaintext, as minutes since 1970. It follows the page hint, and
 * the merge passes over it.
 */
public final class Timestamp {
  /** The page hint 0, which is otherwise left out. */
  static final int TAG = OperationReader.HINT;

  private static final int WIDTH = Integer.BYTES;

  /** Stands for a time that is not known, which must not be taken from the change before. */
  public static final Instant UNKNOWN = Instant.EPOCH;

  private Timestamp() {}

  /** Null if the change has none. */
  public static @Nullable Instant of(byte[] plaintext) {
    if (length(plaintext) == 0) {
      return null;
    }
    long minutes = new Decoder(plaintext, start(plaintext) + 1, WIDTH).fixed(WIDTH);
    return Instant.ofEpochSecond(TimeUnit.MINUTES.toSeconds(minutes));
  }

  /** A clock that is outside the format's range gives the nearest time that is in it. */
  public static long minutesOf(Instant time) {
    return Math.max(
        0, Math.min(TimeUnit.SECONDS.toMinutes(time.getEpochSecond()), Integer.MAX_VALUE));
  }

  static byte[] add(byte[] plaintext, Instant time) {
    int start = start(plaintext);
    return new Encoder(plaintext.length + 1 + WIDTH)
        .raw(plaintext, 0, start)
        .u8(TAG)
        .fixed(minutesOf(time), WIDTH)
        .raw(plaintext, start, plaintext.length - start)
        .toBytes();
  }

  static int length(byte[] plaintext) {
    int start = start(plaintext);
    return plaintext.length > start + WIDTH && plaintext[start] == TAG ? 1 + WIDTH : 0;
  }

  /** Where the operations begin. */
  static int end(byte[] plaintext) {
    return start(plaintext) + length(plaintext);
  }

  private static int start(byte[] plaintext) {
    return OperationReader.hasHint(plaintext) ? 1 : 0;
  }
}
