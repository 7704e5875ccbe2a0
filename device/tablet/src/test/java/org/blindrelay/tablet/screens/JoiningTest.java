package org.blindrelay.tablet.screens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.content.RestrictionsManager;
import android.os.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.app.Browser;
import org.blindrelay.client.OrganizationView;
import org.junit.Test;

public class JoiningTest extends OnTablet {
  @Test
  public void aTabletJoinsByFilesOnceItsUserHasComparedTheFingerprint() throws IOException {
    open(ReportsScreen.class);
    follow(JoinScreen.class);
    name("");
    awaitTold("name");
    name("a-slip");
    press("Choose another name");
    press("Start again");
    name(NAME);
    Path invite = inviteFrom(admin);

    endProcess();
    open(JoinScreen.class);
    press("Open the invite");
    pick(Files.writeString(path("holiday.jpg"), "no invite"));
    awaitTold("invite");
    press("Open the invite");
    pick(invite);
    awaitShown(OrganizationView.fingerprintOfInvite(Files.readString(invite)));
    assertThat(app.home().hasJoined()).isFalse();
    press("Join");

    follow(ReportsScreen.class);
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotNull());
    assertThat(app.home().device().name()).isEqualTo(NAME);
    app.home().startAgain();
    assertThat(app.home().hasJoined()).as("a device that has joined is never given up").isTrue();
  }

  @Test
  public void aManagedTabletIsOfferedItsName() {
    Bundle managed = new Bundle();
    managed.putString("device_name", "tablet-7");
    shadowOf(app.getSystemService(RestrictionsManager.class)).setApplicationRestrictions(managed);
    open(JoinScreen.class);
    press("Next");
    awaitShown("Join as tablet-7");
  }
}
