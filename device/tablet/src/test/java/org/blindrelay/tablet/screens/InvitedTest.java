package org.blindrelay.tablet.screens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.job.JobInfo;
import android.app.job.JobScheduler;
import android.content.Intent;
import android.content.RestrictionsManager;
import android.net.Uri;
import android.os.Bundle;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.app.Browser;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.tablet.home.Home;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.robolectric.Robolectric;
import org.robolectric.annotation.Config;

/** A tablet joins by a link, through a cluster of real processes. */
@Config(sdk = 29)
public class InvitedTest extends OnTablet {
  private LocalCluster cluster;
  private String link;

  @Before
  public void invite() {
    cluster = startCluster();
    applyRoster();
    link = admin.invitations().make(List.of(NAME), Duration.ofDays(1)).get(0).link();
  }

  private void applyRoster() {
    Roster roster =
        new Roster(
            List.of(
                Roster.invited("inspector", NAME),
                Roster.personRole("inspector", SPACE, Role.WRITER)));
    People people = admin.organization().people();
    people.apply(roster, people.plan(roster).code());
  }

  @After
  public void stop() {
    cluster.down();
  }

  private void tap(String text) {
    if (screen != null) {
      leave();
    }
    Intent view = new Intent(Intent.ACTION_VIEW, Uri.parse(text));
    screen = onMain(() -> Robolectric.buildActivity(JoinScreen.class, view).setup());
  }

  @Test
  public void aLinkNeedsOneTapAndOutlastsTheProcess() throws IOException {
    app.home().create("a-slip");
    tap(link.substring(0, 200));
    awaitTold("cut short");
    tap(link);
    awaitShown("Join Tidewater as " + NAME + "?");
    assertThat(app.home().device().name()).as("a link alone changes nothing").isEqualTo("a-slip");
    press("Join");
    awaitShown("waits for an administrator");

    endProcess();
    JobInfo job = app.getSystemService(JobScheduler.class).getAllPendingJobs().get(0);
    Browser.eventually(
        () -> {
          admin.invitations().answerWaiting(Duration.ofMinutes(2), problem -> {});
          runJob(job);
          assertThat(app.home().hasJoined()).isTrue();
        });
    assertThat(app.home().device().hasSpace(SPACE)).isTrue();
    tap(link);
    asked("ReportsScreen");
  }

  @Test
  public void aManagedTabletNeedsNoTapAndTakesTheLinkThatReplacesOne() {
    try (BackgroundSync unused = admin.syncInBackground(BackgroundOptions.defaults())) {
      String next = admin.invitations().make(List.of(NAME), Duration.ofDays(1)).get(0).link();
      manage(link);
      awaitShown("was withdrawn or replaced");
      manage(next);
      follow(ReportsScreen.class);
      Browser.eventually(() -> assertThat(app.home().device().hasSpace(SPACE)).isTrue());
    }
  }

  @Test
  public void aTabletThatIsShutOutJoinsAgainWithItsWork() throws IOException {
    app.home().accept(link);
    Device tablet = app.home().device();
    try (Device deputy =
        Device.request(path("deputy"), Unlock.key(new byte[32]), "deputy", Home.OPTIONS)) {
      deputy.join(admin.organization().enroll(List.of(deputy.enrolmentRequest())).get(0));
      admin.organization().promote("deputy");
      admin.sync(SyncOptions.defaults());
      Browser.eventually(
          () -> {
            deputy.invitations().answerWaiting(Duration.ofMinutes(2), problem -> {});
            assertThat(tablet.invitation().ask().state()).isEqualTo(JoinProgress.State.JOINED);
          });
    }
    tablet.sync(SyncOptions.defaults());
    tablet.space(SPACE).document("voyage").put("{}");
    admin.organization().revoke("deputy", false);
    admin.sync(SyncOptions.defaults());
    tablet.sync(SyncOptions.defaults());
    assertThat(app.home().isIn()).isFalse();

    open(JoinScreen.class);
    awaitShown("This tablet is shut out");
    applyRoster();
    try (BackgroundSync unused = admin.syncInBackground(BackgroundOptions.defaults())) {
      tap(admin.invitations().make(List.of(NAME), Duration.ofDays(1)).get(0).link());
      press("Join");
      follow(ReportsScreen.class);
      Browser.eventually(() -> assertThat(admin.space(SPACE).document("voyage").exists()).isTrue());
    }
  }

  private void manage(String invitation) {
    Bundle managed = new Bundle();
    managed.putString("invitation", invitation);
    shadowOf(app.getSystemService(RestrictionsManager.class)).setApplicationRestrictions(managed);
    open(JoinScreen.class);
  }
}
