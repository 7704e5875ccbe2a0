package org.blindrelay.sync;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Makes the status that a device leaves for its administrators. Use it inside a transaction. */
public interface OwnStatus {
  /** The tag of the key that it encrypts to, or zero if it has none. */
  long keyTag();

  /** Takes a gateway's key if that is genuine, and this device has none that fits. */
  void offerKey(byte[] key);

  /** The key for the nodes to hand out, if this device is an administrator and has one. */
  byte @Nullable [] keyToSpread();

  /**
   * What there is to say, or null if the device has no key that fits, or cannot tell.
   *
   * @param synced whether a whole sync has just succeeded
   */
  byte @Nullable [] describe(boolean synced);

  /** Signs and encrypts what {@link #describe} has just returned. */
  byte[] encrypt(byte[] description, Instant now);
}
