package org.blindrelay.client;

import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Build;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EnrolledDevice}, and what it last said of itself.
 *
 * @param status null if it is unknown: the device has never synced, runs 0.5.0, sends its work only
 *     by others, or the node that kept its status is gone
 * @param traits none if it is revoked
 */
public record FleetDevice(
    String name,
    PublicKey id,
    boolean administrator,
    boolean revoked,
    boolean shutOut,
    @Nullable String person,
    @Nullable Status status,
    Set<Trait> traits) {
  /**
   * A device's own signed word. Whatever it has done since, it is still the newest that was found.
   *
   * @param asOf by the device's clock or the node's, whichever was behind
   * @param synced whether a whole sync had just succeeded. If not, one was under way or had failed.
   * @param unsentChanges edits, its own or a shipmate's, that it had yet to get acked
   * @param unsentItems the same of bundles, attachments, access records and revocations
   * @param revocations whether it had those that the reader has now
   * @param erasures the same, in the spaces that it held
   * @param erasuresLackedIn the spaces that kept that from being {@link Heard#ALL}, if it named
   *     them
   * @param fromCopy whether it ran from a copy of its folder. The status is of that copy alone.
   */
  public record Status(
      Instant asOf,
      String version,
      boolean synced,
      long unsentChanges,
      long unsentItems,
      Heard revocations,
      Heard erasures,
      List<String> erasuresLackedIn,
      boolean fromCopy) {
    private static final Pattern NUMBERS = Pattern.compile("(\\d{1,6})\\.(\\d{1,6})(\\.\\d{1,6})?");

    /** Whether its version is earlier than one such as "0.6" or "0.6.1", or makes no sense. */
    public boolean isBefore(String other) {
      return rank(version) < rank(other);
    }

    private static long rank(String version) {
      Matcher found = NUMBERS.matcher(version);
      if (!found.lookingAt()) {
        return -1;
      }
      String patch = found.group(3);
      return Long.parseLong(found.group(1)) << 40
          | Long.parseLong(found.group(2)) << 20
          | (patch == null ? 0 : Long.parseLong(patch.substring(1)));
    }
  }

  /** Whether a device has heard of certain decisions. */
  public enum Heard {
    ALL,
    NOT_ALL,
    UNKNOWN
  }

  /** What to pick devices by. A device has each that its status does not rule out. */
  public enum Trait {
    /** It has a status. */
    KNOWN,
    /** It has none, and so it has all of the following too. */
    UNKNOWN,
    /** It runs an earlier version than the reader. */
    OLD_VERSION,
    UNSENT_WORK,
    LACKS_REVOCATION,
    LACKS_ERASURE;

    /** Reads a name such as "unsent_work" or "unsent-work". */
    public static Trait parse(String name) {
      try {
        return valueOf(name.replace('-', '_').toUpperCase(Locale.ROOT));
      } catch (IllegalArgumentException e) {
        throw new BlindrelayException(
            "'" + name + "' is not one of " + Arrays.toString(values()).toLowerCase(Locale.ROOT),
            e);
      }
    }

    private boolean holds(Status status) {
      return switch (this) {
        case KNOWN -> true;
        case UNKNOWN -> false;
        case OLD_VERSION -> status.isBefore(Build.VERSION);
        case UNSENT_WORK -> status.unsentChanges + status.unsentItems > 0;
        case LACKS_REVOCATION -> status.revocations != Heard.ALL;
        case LACKS_ERASURE -> status.erasures != Heard.ALL;
      };
    }
  }

  /** Works out the traits. */
  public static FleetDevice of(EnrolledDevice device, @Nullable Status status) {
    Set<Trait> traits = EnumSet.allOf(Trait.class);
    traits.removeIf(
        trait ->
            device.revoked() || (status == null ? trait == Trait.KNOWN : !trait.holds(status)));
    return new FleetDevice(
        device.name(),
        device.id(),
        device.administrator(),
        device.revoked(),
        device.shutOut(),
        device.person(),
        status,
        traits);
  }
}
