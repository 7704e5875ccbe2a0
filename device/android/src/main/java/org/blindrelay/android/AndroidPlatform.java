package org.blindrelay.android;

import android.os.SystemClock;
import java.nio.file.Path;
import org.blindrelay.client.Platform;
import org.blindrelay.store.Engine;

/**
 * Android's own SQLite, and its clock that counts deep sleep.
 *
 * <pre>{@code
 * Path home = context.getNoBackupFilesDir().toPath().resolve("device");
 * DeviceOptions options = DeviceOptions.defaults().withPlatform(new AndroidPlatform());
 * Device tablet = Device.open(home, KeystoreLock.unlock(home), options);
 * }</pre>
 */
public final class AndroidPlatform implements Platform {
  @Override
  public Engine openStore(Path file, boolean fsync) {
    return new AndroidEngine(file, fsync);
  }

  @Override
  public long elapsedMillis() {
    return SystemClock.elapsedRealtime();
  }
}
