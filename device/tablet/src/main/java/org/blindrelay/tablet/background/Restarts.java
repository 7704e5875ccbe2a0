package org.blindrelay.tablet.background;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Hears that the tablet has started, or the app was updated. Both clear its notifications. */
public final class Restarts extends BroadcastReceiver {
  @Override
  public void onReceive(Context context, Intent intent) {
    SyncJob.scheduleAfterRestart(context);
  }
}
