package org.blindrelay.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.blindrelay.access.RevocationEntry.Content;
import org.blindrelay.access.RevocationEntry.Vouch;
import org.blindrelay.format.Hash;

/**
 * The entries of the {@link RevocationList} that raise the organization's format level. One is a
 * {@link Vouch} for a subject that is no hash of anything, so that a release which knows no levels
 * still stores it, judges whether it is late, and passes it on.
 */
public final class Raises {
  private static final byte[] PREFIX = "blindrelay: format level is ".getBytes(US_ASCII);

  private Raises() {}

  /** The entry that raises the level to the one with this number. */
  public static Content to(int level) {
    return new Vouch(
        Hash.fromBytes(ByteBuffer.allocate(Hash.BYTES).put(PREFIX).putInt(level).array()));
  }

  /** The number of the level that an entry raises to, or zero if it is no raise. */
  public static int levelOf(RevocationEntry entry) {
    if (!(entry.content() instanceof Vouch vouch)) {
      return 0;
    }
    byte[] subject = vouch.subject().toBytes();
    return Arrays.equals(Arrays.copyOf(subject, PREFIX.length), PREFIX)
        ? Math.max(0, ByteBuffer.wrap(subject).getInt(PREFIX.length))
        : 0;
  }
}
