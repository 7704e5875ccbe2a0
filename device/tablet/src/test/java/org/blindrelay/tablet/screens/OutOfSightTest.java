package org.blindrelay.tablet.screens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.NotificationManager;
import android.app.job.JobInfo;
import android.app.job.JobScheduler;
import android.content.Intent;
import android.content.pm.ServiceInfo;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.NetworkCapabilities;
import android.net.NetworkInfo;
import android.net.wifi.WifiManager;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import org.blindrelay.android.AndroidPlatform;
import org.blindrelay.app.Browser;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Platform;
import org.blindrelay.discovery.NearbySync;
import org.blindrelay.tablet.background.SyncService;
import org.blindrelay.tablet.home.Choices.Switch;
import org.junit.Test;
import org.robolectric.Robolectric;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowConnectivityManager;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowNetworkCapabilities;
import org.robolectric.shadows.ShadowNetworkInfo;

public class OutOfSightTest extends OnTablet {
  private List<JobInfo> jobs() {
    return app.getSystemService(JobScheduler.class).getAllPendingJobs();
  }

  @Test
  public void theClockOfASyncsTimersRuns() {
    Platform platform = new AndroidPlatform();
    long start = platform.elapsedMillis();
    Browser.eventually(() -> assertThat(platform.elapsedMillis()).isGreaterThan(start + 100));
  }

  @Test
  public void unsavedWorkIsShownAndScheduledAlsoAfterARestart() throws IOException {
    Document survey = join().space(SPACE).document("survey");
    app.home().session();
    open(TabletScreen.class);
    survey.put("{\"hull\": \"sound\"}");
    survey.attach("bow.jpg", new byte[100]);

    leave();

    Browser.eventually(
        () -> assertThat(notifications()).containsExactly("2 changes and 1 photo to send."));
    Browser.eventually(
        () ->
            assertThat(jobs())
                .hasSize(2)
                .allMatch(job -> job.isPersisted() && job.getRequiredNetwork() != null));
    app.home().choices().set(Switch.OFFLINE, true);
    endProcess();
    app.getSystemService(NotificationManager.class).cancelAll();
    app.sendBroadcast(new Intent(Intent.ACTION_BOOT_COMPLETED));
    Browser.eventually(() -> assertThat(jobs()).anyMatch(job -> job.getRequiredNetwork() == null));
    runJob(
        jobs().stream().filter(job -> job.getRequiredNetwork() == null).findFirst().orElseThrow());
    assertThat(notifications())
        .containsExactly("2 changes and 1 photo to send. The app is set to work offline.");
    open(TabletScreen.class);
    Browser.eventually(() -> assertThat(notifications()).isEmpty());
  }

  @Test
  public void aLinkIsMeteredIfAndroidOrTheUserSaysSo() throws IOException {
    Device device = join();
    setLink(ConnectivityManager.TYPE_MOBILE);
    app.home().session();
    assertThat(device.isMetered()).as("before its first sync").isTrue();

    setLink(ConnectivityManager.TYPE_WIFI);
    Browser.eventually(() -> assertThat(device.isMetered()).isFalse());

    app.home().choices().set(Switch.METERED, true);
    setLink(ConnectivityManager.TYPE_WIFI);
    Browser.eventually(() -> assertThat(device.isMetered()).isTrue());
  }

  @Test
  @Config(sdk = 35)
  public void photosThatCanBeSentStartTheServiceWhichStopsWhenAndroidSays() throws IOException {
    Document survey = join().space(SPACE).document("survey");
    app.home().session();
    open(TabletScreen.class);
    NetworkCapabilities working = ShadowNetworkCapabilities.newInstance();
    shadowOf(working).addCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED);
    for (var callback :
        shadowOf(app.getSystemService(ConnectivityManager.class)).getNetworkCallbacks()) {
      callback.onCapabilitiesChanged(ShadowNetwork.newInstance(1), working);
    }

    survey.put("{}");
    survey.attach("bow.jpg", new byte[100]);

    SyncService service = startedService();
    runOnMain(() -> service.onTimeout(1, ServiceInfo.FOREGROUND_SERVICE_TYPE_DATA_SYNC));
    assertThat(shadowOf(service).isStoppedBySelf()).isTrue();
  }

  private SyncService startedService() {
    Browser.eventually(() -> assertThat(onMain(shadowOf(app)::getNextStartedService)).isNotNull());
    SyncService service =
        onMain(() -> Robolectric.buildService(SyncService.class).create().startCommand(0, 1).get());
    assertThat(shadowOf(service).getLastForegroundNotification()).isNotNull();
    return service;
  }

  @SuppressWarnings("deprecation")
  private void setLink(int type) {
    ShadowConnectivityManager networks = shadowOf(app.getSystemService(ConnectivityManager.class));
    networks.setActiveNetworkInfo(
        ShadowNetworkInfo.newInstance(
            NetworkInfo.DetailedState.CONNECTED, type, 0, true, NetworkInfo.State.CONNECTED));
    for (var callback : networks.getNetworkCallbacks()) {
      callback.onLost(ShadowNetwork.newInstance(1));
      callback.onCapabilitiesChanged(
          ShadowNetwork.newInstance(1), ShadowNetworkCapabilities.newInstance());
    }
  }

  @Test
  public void shipmatesOnTheWifiSyncWhileAServiceKeepsTheAppRunning() throws IOException {
    Device device = join();
    app.home().session();
    admin.space(SPACE).document("theirs").put("{\"rudder\": \"worn\"}");
    open(TabletScreen.class);
    press("Sync with shipmates");
    awaitShown("Waiting for Wi-Fi");
    startedService();

    InetAddress own = InetAddress.getLoopbackAddress();
    try (NearbySync unused = NearbySync.start(admin, own, problem -> {})) {
      LinkProperties wifi = new LinkProperties();
      wifi.addLinkAddress(new LinkAddress(own, 8));
      for (var callback :
          shadowOf(app.getSystemService(ConnectivityManager.class)).getNetworkCallbacks()) {
        callback.onLinkPropertiesChanged(ShadowNetwork.newInstance(1), wifi);
      }
      Browser.eventually(() -> assertThat(device.space(SPACE).documents()).contains("theirs"));
    }

    press("Stop syncing with shipmates");
    Browser.eventually(() -> assertThat(onMain(shadowOf(app)::getNextStoppedService)).isNotNull());
    assertThat(shadowOf(app.getSystemService(WifiManager.class)).getActiveLockCount()).isZero();
  }
}
