package org.blindrelay.tablet.background;

import android.content.Context;
import android.content.Intent;
import android.os.PowerManager;
import android.util.Log;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.client.SyncState;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.tablet.home.Choices.Switch;
import org.blindrelay.tablet.home.Home;
import org.blindrelay.tablet.home.Session;
import org.blindrelay.transport.Daemons;

/**
 * Decides what must run for unsaved work to reach the cluster, and what the user is told of it.
 * Every event leads to one {@link #review}, which looks at how things stand then.
 */
public final class Upkeep {
  private final Context context;
  private final Home home;
  private final Networks networks;
  private final Nearby nearby;
  private final Notices notices;
  private final PowerManager.WakeLock awake;
  private final Executor thread = Executors.newSingleThreadExecutor(Daemons.named("upkeep"));
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final AtomicBoolean hasLinkChanged = new AtomicBoolean();
  private final AtomicInteger screensInSight = new AtomicInteger();
  private volatile boolean isServiceRunning;

  public Upkeep(Context context, Home home) {
    this.context = context;
    this.home = home;
    notices = new Notices(context);
    nearby = new Nearby(context);
    awake =
        context
            .getSystemService(PowerManager.class)
            .newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "blindrelay:photos");
    awake.setReferenceCounted(false);
    networks = new Networks(context, this::linkChanged, this::reviewSoon);
  }

  private void linkChanged() {
    hasLinkChanged.set(true);
    reviewSoon();
  }

  public void screenShown() {
    screensInSight.incrementAndGet();
    reviewSoon();
  }

  public void screenHidden() {
    screensInSight.decrementAndGet();
    reviewSoon();
  }

  void setServiceRunning(boolean isRunning) {
    isServiceRunning = isRunning;
    if (isRunning) {
      reviewSoon();
    } else {
      awake.release();
    }
  }

  /** A sentence on how syncing with shipmates goes. */
  public String shipmates() {
    return nearby.describe();
  }

  public void reviewSoon() {
    if (isDue.compareAndSet(false, true)) {
      thread.execute(
          () -> {
            isDue.set(false);
            try {
              review();
            } catch (RuntimeException e) {
              // The device may just have been closed, or Android may have refused the service.
              Log.w(Tablet.LOG, "the upkeep failed, and is tried again at the next event", e);
            }
          });
    }
  }

  synchronized void review() {
    Session session = home.running();
    if (session == null) {
      nearby.leave();
      return;
    }
    if (hasLinkChanged.getAndSet(false)) {
      session.api().setMetered(home.isMetered());
      session.api().sync().syncNow();
    }
    SyncState state = session.api().sync().state();
    boolean isInSight = screensInSight.get() > 0;
    boolean isOnline = state.phase() != SyncState.Phase.OFFLINE;
    boolean isUnsaved = state.unackedChanges() + state.unackedAttachments() > 0;
    notices.showUnsaved(isUnsaved && !isInSight ? state : null);
    SyncJob.keepScheduled(context, isUnsaved && isOnline && !isInSight);

    boolean wantsShipmates = home.choices().isOn(Switch.SHIPMATES);
    nearby.keep(session.device(), wantsShipmates ? networks.localAddress() : null);

    boolean hasPhotos = isOnline && state.unackedAttachments() > 0;
    boolean isSending = hasPhotos && state.phase() == SyncState.Phase.SYNCING;
    if (isSending && isServiceRunning) {
      awake.acquire(SyncService.LONGEST.toMillis());
    } else {
      awake.release();
    }
    Intent service = new Intent(context, SyncService.class);
    boolean wantsService = wantsShipmates || isSending || (hasPhotos && networks.reachInternet());
    if (wantsService && !isServiceRunning && isInSight) {
      context.startService(service); // Android allows that only to an app in sight.
    } else if (!wantsService && isServiceRunning) {
      context.stopService(service);
    }
  }
}
