package org.blindrelay.tablet.background;

import android.app.Service;
import android.content.Intent;
import android.os.IBinder;
import java.time.Duration;
import org.blindrelay.tablet.Tablet;
import org.jspecify.annotations.Nullable;

/** Keeps the process running out of sight. {@link Upkeep} starts and stops it. */
public final class SyncService extends Service {
  /** What Android 15 allows a day, counted from when the app was last in sight. */
  static final Duration LONGEST = Duration.ofHours(6);

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    try {
      startForeground(Notices.RUNNING, new Notices(this).running());
      Tablet.of(this).upkeep().setServiceRunning(true);
    } catch (IllegalStateException outOfSightAlready) {
      stopSelf();
    }
    return START_NOT_STICKY;
  }

  /** Android ends an app that does not stop now. The job carries on. */
  @Override
  public void onTimeout(int startId, int type) {
    stopSelf();
  }

  @Override
  public void onDestroy() {
    Tablet.of(this).upkeep().setServiceRunning(false);
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }
}
