package org.blindrelay.tablet.background;

import android.app.job.JobInfo;
import android.app.job.JobParameters;
import android.app.job.JobScheduler;
import android.app.job.JobService;
import android.content.ComponentName;
import android.content.Context;
import android.util.Log;
import java.io.IOException;
import java.time.Duration;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.tablet.home.Session;
import org.blindrelay.transport.Daemons;

/** Syncs while the app is out of sight, or has been ended. One that is cut short resumes. */
public final class SyncJob extends JobService {
  private static final int REGULAR = 1;
  private static final int UNSAVED = 2;
  private static final int AFTER_RESTART = 3;
  private static final Duration PERIOD = Duration.ofMinutes(15);

  /** Android allows ten minutes. */
  private static final Duration LONGEST = Duration.ofMinutes(8);

  /** The job for unsaved work runs as soon as there is a link. */
  static void keepScheduled(Context context, boolean hasUnsavedWork) {
    schedule(context, onAnyLink(context, REGULAR).setPeriodic(PERIOD.toMillis()));
    if (hasUnsavedWork) {
      schedule(context, onAnyLink(context, UNSAVED));
    }
  }

  /** Has a tablet that is waiting to join go on asking while the app is out of sight. */
  public static void keepAsking(Context context) {
    keepScheduled(context, false);
  }

  /** This one waits for no link, so that a tablet at sea shows its unsaved work again. */
  static void scheduleAfterRestart(Context context) {
    schedule(context, job(context, AFTER_RESTART).setOverrideDeadline(0));
  }

  private static JobInfo.Builder job(Context context, int id) {
    return new JobInfo.Builder(id, new ComponentName(context, SyncJob.class));
  }

  private static JobInfo.Builder onAnyLink(Context context, int id) {
    return job(context, id).setRequiredNetworkType(JobInfo.NETWORK_TYPE_ANY).setPersisted(true);
  }

  /** Scheduling a job again would stop its present run. */
  private static void schedule(Context context, JobInfo.Builder job) {
    JobScheduler jobs = context.getSystemService(JobScheduler.class);
    JobInfo built = job.build();
    if (jobs.getPendingJob(built.getId()) == null) {
      jobs.schedule(built);
    }
  }

  @Override
  public boolean onStartJob(JobParameters job) {
    // The regular job comes again by itself, and asking for that would only put it off.
    Daemons.start("sync-job", () -> jobFinished(job, !run(job) && job.getJobId() == UNSAVED));
    return true;
  }

  /** Returns whether all was done that can be. */
  private boolean run(JobParameters job) {
    Tablet tablet = Tablet.of(this);
    try {
      Device device = tablet.home().device();
      if (device != null && !device.hasJoined() && device.invitation().offer() != null) {
        JoinProgress unused = device.invitation().ask();
      }
      if (!tablet.home().hasJoined()) {
        return true;
      }
      Session session = tablet.home().session();
      BackgroundSync sync = session.api().sync();
      tablet.upkeep().review();
      if (job.getJobId() == AFTER_RESTART || sync.state().phase() == SyncState.Phase.OFFLINE) {
        return true;
      }
      SyncResult result = sync.syncAndWait(SyncOptions.defaults().withTimeout(LONGEST));
      session.cameraRoll().followWipe(session.device());
      tablet.upkeep().review(); // Android may freeze the process as soon as the job ends.
      return result.currentAsOf() != null;
    } catch (IOException | RuntimeException e) {
      Log.w(Tablet.LOG, "the sync failed", e);
      return false;
    }
  }

  @Override
  public boolean onStopJob(JobParameters job) {
    return true;
  }
}
