package org.blindrelay.fleet.kit;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Random;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.storage.DeviceHome;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;

/**
 * What it takes to make the home of an enrolled device that has never synced. The invite names no
 * cluster, since a large map would be most of the kit if every device brought its own.
 *
 * @param seed the secret from which the device's keys follow, in hex
 */
record Enrolled(String name, String seed, String invite) {
  private static final DeviceHome.Mode NEW = new DeviceHome.Mode(true, false, Duration.ZERO, null);

  void makeHome(Path dir, KeyLock lock, String clusterJson) {
    Random random = new SecureRandom();
    try (DeviceHome home = DeviceHome.open(dir, lock, NEW, random)) {
      ContentKey secret = ContentKey.fromSecret(FixedBytes.unhex(seed));
      Core core = Core.request(home.engine(), random, Integer.MAX_VALUE, name, secret);
      core.join(invite);
      core.connect(clusterJson);
    }
  }
}
