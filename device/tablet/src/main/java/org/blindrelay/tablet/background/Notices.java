package org.blindrelay.tablet.background;

import static java.util.stream.Collectors.joining;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import java.util.stream.Stream;
import org.blindrelay.client.SyncState;
import org.jspecify.annotations.Nullable;

/** The app's notifications. Android stores them and shows them when locked, so they only count. */
final class Notices {
  static final int RUNNING = 1;
  private static final int UNSAVED = 2;
  private static final String CHANNEL = "sync";

  private final Context context;

  /** Null until this process has said anything: an earlier one may have left a notification. */
  private @Nullable String shown;

  Notices(Context context) {
    this.context = context;
  }

  /** Null takes it away. */
  void showUnsaved(@Nullable SyncState state) {
    String text = state == null ? "" : unsaved(state);
    if (text.equals(shown)) {
      return;
    }
    if (state == null) {
      manager().cancel(UNSAVED);
    } else {
      manager().notify(UNSAVED, notice(android.R.drawable.stat_sys_warning, "Not saved yet", text));
    }
    shown = text;
  }

  private static String unsaved(SyncState state) {
    String work =
        Stream.of(
                count(state.unackedChanges(), "change"), count(state.unackedAttachments(), "photo"))
            .filter(words -> !words.isEmpty())
            .collect(joining(" and "));
    boolean isOffline = state.phase() == SyncState.Phase.OFFLINE;
    return work + " to send." + (isOffline ? " The app is set to work offline." : "");
  }

  private static String count(long number, String noun) {
    return number == 0 ? "" : number + " " + noun + (number == 1 ? "" : "s");
  }

  Notification running() {
    return notice(
        android.R.drawable.stat_notify_sync,
        "Syncing",
        "Sending photos, or syncing with shipmates.");
  }

  private Notification notice(int icon, String title, String text) {
    manager()
        .createNotificationChannel(
            new NotificationChannel(CHANNEL, "Unsaved work", NotificationManager.IMPORTANCE_LOW));
    Intent open = context.getPackageManager().getLaunchIntentForPackage(context.getPackageName());
    return new Notification.Builder(context, CHANNEL)
        .setSmallIcon(icon)
        .setContentTitle(title)
        .setContentText(text)
        .setOngoing(true)
        .setOnlyAlertOnce(true)
        .setContentIntent(PendingIntent.getActivity(context, 0, open, PendingIntent.FLAG_IMMUTABLE))
        .build();
  }

  private NotificationManager manager() {
    return context.getSystemService(NotificationManager.class);
  }
}
