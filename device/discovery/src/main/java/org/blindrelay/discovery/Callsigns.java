package org.blindrelay.discovery;

import java.util.Locale;
import java.util.Random;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * The names under which devices announce themselves: a random salt, and two hashes of it, with the
 * organization's id and with the device's. Whoever knows neither id cannot link two of them.
 */
record Callsigns(Hash organization, PublicKey device, Random random) {
  private static final int PART_CHARS = 16;

  String anonymous() {
    return hex(random.nextLong());
  }

  /** A new one at each call. */
  String own() {
    String salt = anonymous();
    return salt + tag(salt, organization) + tag(salt, device);
  }

  /** Whether it is of this organization, and not this device's own. */
  boolean isShipmate(String callsign) {
    if (callsign.length() != 3 * PART_CHARS) {
      return false;
    }
    String salt = callsign.substring(0, PART_CHARS);
    return callsign.startsWith(salt + tag(salt, organization))
        && !callsign.endsWith(tag(salt, device));
  }

  private static String tag(String salt, FixedBytes<?> id) {
    return hex(Domain.CALLSIGN.begin().string(salt).id(id).hash().longAt(0));
  }

  private static String hex(long number) {
    return String.format(Locale.ROOT, "%016x", number);
  }
}
