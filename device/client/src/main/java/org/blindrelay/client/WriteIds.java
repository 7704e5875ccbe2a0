package org.blindrelay.client;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Ids for writes that may be sent again. Every try of such a write is the same change, so its time
 * must come with it. An id that is a UUID of version 7 (RFC 9562) has one.
 */
public final class WriteIds {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern VERSION_7 =
      Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  private WriteIds() {}

  /** A new id with the present time. */
  public static String next() {
    return at(Instant.now());
  }

  public static String at(Instant time) {
    long high = time.toEpochMilli() << 16 | 0x7000 | RANDOM.nextInt(0x1000);
    return new UUID(high, RANDOM.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }

  /** Empty for any other kind of id. */
  public static Optional<Instant> timeOf(String id) {
    return VERSION_7.matcher(id).matches()
        ? Optional.of(Instant.ofEpochMilli(UUID.fromString(id).getMostSignificantBits() >>> 16))
        : Optional.empty();
  }
}
