package org.blindrelay.client;

import java.time.Duration;
import javax.net.SocketFactory;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;
import org.jspecify.annotations.Nullable;

/** How to open a device. Immutable; the defaults are the safe choice. */
public final class DeviceOptions {
  private static final DeviceOptions DEFAULTS =
      new DeviceOptions(
          null, Integer.MAX_VALUE, true, Duration.ofSeconds(5), null, FormatLevel.NEWEST);

  final @Nullable SocketFactory sockets;
  final int bundleLimit;
  final boolean fsync;
  final Duration lockWait;
  final @Nullable Platform platform;
  final FormatLevel foundingLevel;

  private DeviceOptions(
      @Nullable SocketFactory sockets,
      int bundleLimit,
      boolean fsync,
      Duration lockWait,
      @Nullable Platform platform,
      FormatLevel foundingLevel) {
    this.sockets = sockets;
    this.bundleLimit = bundleLimit;
    this.fsync = fsync;
    this.lockWait = lockWait;
    this.platform = platform;
    this.foundingLevel = foundingLevel;
  }

  /** Safe settings: every edit is fsynced before it returns. */
  public static DeviceOptions defaults() {
    return DEFAULTS;
  }

  /**
   * Makes outgoing connections with this factory, for instance to bind them to one network. The
   * route is then the factory's business, and the system's HTTP proxy is not used.
   */
  public DeviceOptions withSocketFactory(SocketFactory factory) {
    return new DeviceOptions(factory, bundleLimit, fsync, lockWait, platform, foundingLevel);
  }

  /** Takes the store and the clock from another system than a plain JVM. */
  public DeviceOptions withPlatform(Platform other) {
    return new DeviceOptions(sockets, bundleLimit, fsync, lockWait, other, foundingLevel);
  }

  /**
   * Signs at most this many changes together. Set 1 if each change must have a signature of its
   * own. By default only a bundle's size limits it, since small bundles take several times the CPU
   * and bytes. See journal/bundle-signatures.md.
   */
  public DeviceOptions withBundleLimit(int changes) {
    if (changes < 1) {
      throw new BlindrelayException("A bundle limit must be at least 1 change.");
    }
    return new DeviceOptions(sockets, changes, fsync, lockWait, platform, foundingLevel);
  }

  /**
   * Skips fsync, so that no edit waits for the disk, but a power cut can lose edits. Only for
   * building test data. See journal/storage-engines.md.
   */
  public DeviceOptions withoutFsync() {
    return new DeviceOptions(sockets, bundleLimit, false, lockWait, platform, foundingLevel);
  }

  /**
   * Has {@link Device#createOrganization} found the organization at this format level, for a firm
   * whose devices or nodes still run an earlier release. The default is the newest.
   */
  public DeviceOptions withFoundingLevel(FormatLevel level) {
    return new DeviceOptions(sockets, bundleLimit, fsync, lockWait, platform, level);
  }

  /** How long to wait for another process to close the device. The default is 5 seconds. */
  public DeviceOptions withLockWait(Duration wait) {
    return new DeviceOptions(sockets, bundleLimit, fsync, wait, platform, foundingLevel);
  }
}
