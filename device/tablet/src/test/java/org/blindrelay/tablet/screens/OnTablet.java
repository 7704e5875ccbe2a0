package org.blindrelay.tablet.screens;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.app.AlertDialog;
import android.app.Notification;
import android.app.NotificationManager;
import android.app.job.JobInfo;
import android.app.job.JobParameters;
import android.content.Intent;
import android.content.pm.PackageInfo;
import android.net.Uri;
import android.os.Bundle;
import android.os.Handler;
import android.os.Looper;
import android.view.View;
import android.view.ViewGroup;
import android.widget.Button;
import android.widget.EditText;
import android.widget.TextView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.android.StandInKeystore;
import org.blindrelay.app.Browser;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.tablet.background.SyncJob;
import org.blindrelay.tablet.home.Home;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.annotation.LooperMode;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowActivity;
import org.robolectric.shadows.ShadowAlertDialog;
import org.robolectric.shadows.ShadowWebView;
import org.robolectric.util.ReflectionHelpers;

/** The installed app under Robolectric, a user's hands, and an administrator who is a shipmate. */
@RunWith(RobolectricTestRunner.class)
@Config(
    sdk = {29, 35},
    shadows = {
      StandIns.Web.class,
      StandIns.Workers.class,
      StandIns.Printer.class,
      StandIns.Clock.class
    })
@ConscryptMode(ConscryptMode.Mode.OFF)
@LooperMode(LooperMode.Mode.INSTRUMENTATION_TEST)
public abstract class OnTablet {
  static final String SPACE = "aurora";
  static final String NAME = "tablet-1";

  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  final StandInKeystore keystore = new StandInKeystore();
  Tablet app;
  Device admin;
  ActivityController<? extends Screen> screen;

  @Before
  public void install() {
    Security.addProvider(keystore);
    app = Tablet.of(RuntimeEnvironment.getApplication());
    StandIns.Web.latest = null;
    setEngine("120.0.6099.1");
    admin =
        Internals.createOrganization(
            path("admin"), Unlock.key(new byte[32]), "Tidewater", Home.OPTIONS);
    admin.createSpace(SPACE);
  }

  @After
  public void uninstall() {
    if (screen != null) {
      leave();
    }
    app.home().close();
    admin.close();
    Security.removeProvider(keystore.getName());
  }

  static void setEngine(String version) {
    PackageInfo engine = new PackageInfo();
    engine.versionName = version;
    ShadowWebView.setCurrentWebViewPackage(engine);
  }

  Path path(String name) {
    return folder.getRoot().toPath().resolve(name);
  }

  /** The caller takes it down. */
  LocalCluster startCluster() {
    LocalCluster cluster =
        LocalCluster.create(
            path("cluster"),
            3,
            LocalCluster.freeBasePort(),
            admin.organizationJson(),
            LocalCluster.Options.defaults().withOwned(true));
    cluster.up();
    admin.connect(cluster.clusterJson());
    return cluster;
  }

  static <T> T onMain(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, new Handler(Looper.getMainLooper())::post).join();
  }

  static void runOnMain(Runnable task) {
    CompletableFuture.runAsync(task, new Handler(Looper.getMainLooper())::post).join();
  }

  void open(Class<? extends Screen> type) {
    if (screen != null) {
      leave();
    }
    screen = onMain(() -> Robolectric.buildActivity(type).setup());
  }

  void leave() {
    runOnMain(() -> screen.pause().stop().destroy());
    screen = null;
  }

  /** Android ends the process. Only the disk and the keystore remain. */
  void endProcess() {
    if (screen != null) {
      leave();
    }
    Home former = app.home();
    runOnMain(app::onCreate);
    former.close();
  }

  /** A new process shows the screen, which gets another app's answer first. */
  void reopenWith(ShadowActivity.IntentForResult asked, int result, Path file) {
    screen =
        onMain(() -> Robolectric.buildActivity(ReportsScreen.class).create(new Bundle()).start());
    answer(asked, result, file);
    runOnMain(() -> screen.resume().visible());
  }

  /** Waits until the screen starts an activity with this action, or of this class. */
  ShadowActivity.IntentForResult asked(String what) {
    AtomicReference<ShadowActivity.IntentForResult> next = new AtomicReference<>();
    Browser.eventually(
        () -> {
          next.set(onMain(() -> shadowOf(screen.get()).getNextStartedActivityForResult()));
          assertThat(next.get()).as(what).isNotNull();
          assertThat(next.get().intent.toString()).contains(what);
        });
    return next.get();
  }

  void follow(Class<? extends Screen> type) {
    asked(type.getSimpleName());
    open(type);
  }

  void answer(ShadowActivity.IntentForResult asked, int result, Path file) {
    Intent data = file == null ? null : new Intent().setData(Uri.fromFile(file.toFile()));
    runOnMain(
        () ->
            shadowOf(screen.get())
                .internalCallDispatchActivityResult(null, asked.requestCode, result, data));
  }

  void pick(Path file) {
    answer(asked(Intent.ACTION_OPEN_DOCUMENT), Activity.RESULT_OK, file);
  }

  Path create(String name) throws IOException {
    Path file = Files.createFile(path(name));
    answer(asked(Intent.ACTION_CREATE_DOCUMENT), Activity.RESULT_OK, file);
    return file;
  }

  private static Stream<TextView> textsIn(View view) {
    if (view instanceof ViewGroup group) {
      return IntStream.range(0, group.getChildCount())
          .mapToObj(group::getChildAt)
          .flatMap(OnTablet::textsIn);
    }
    return view instanceof TextView text ? Stream.of(text) : Stream.empty();
  }

  private List<TextView> texts() {
    return onMain(() -> textsIn(screen.get().getWindow().getDecorView()).toList());
  }

  String shown() {
    return texts().stream().map(TextView::getText).collect(joining("\n"));
  }

  void awaitShown(String words) {
    Browser.eventually(() -> assertThat(shown()).contains(words));
  }

  /** Waits for a message, and dismisses it. */
  void awaitTold(String words) {
    Browser.eventually(
        () -> {
          AlertDialog dialog = ShadowAlertDialog.getLatestAlertDialog();
          assertThat(dialog != null && dialog.isShowing()).as(words).isTrue();
          assertThat(shadowOf(dialog).getMessage().toString()).contains(words);
          runOnMain(dialog::dismiss);
        });
  }

  void press(String label) {
    Predicate<TextView> isIt =
        view -> view instanceof Button && label.contentEquals(view.getText());
    Browser.eventually(() -> assertThat(texts()).as(label).anyMatch(isIt));
    runOnMain(texts().stream().filter(isIt).findFirst().orElseThrow()::performClick);
  }

  void name(String name) {
    awaitShown("Name this tablet");
    TextView field = texts().stream().filter(EditText.class::isInstance).findFirst().orElseThrow();
    runOnMain(() -> field.setText(name));
    press("Next");
  }

  Path inviteFrom(Device organization) throws IOException {
    press("Save the request");
    Path request = create(UUID.randomUUID() + ".request");
    awaitTold("The request is in that file");
    return Files.writeString(
        path(UUID.randomUUID() + ".invite"), organization.enroll(Files.readString(request)));
  }

  /** Joins without the screens, and gets the space from the shipmate. */
  Device join() throws IOException {
    app.home().create(NAME);
    Device device = app.home().device();
    device.join(admin.enroll(device.enrolmentRequest()));
    admin.space(SPACE).add(NAME, Role.WRITER);
    meet();
    return device;
  }

  void meet() {
    try (PeerServer server =
        admin.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      app.home().device().syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
  }

  /** Runs the job to its end, and returns whether it asked to be run again. */
  static boolean runJob(JobInfo job) {
    JobParameters run = Shadow.newInstanceOf(JobParameters.class);
    ReflectionHelpers.setField(run, "jobId", job.getId());
    SyncJob service = onMain(() -> Robolectric.buildService(SyncJob.class).create().get());
    runOnMain(() -> service.onStartJob(run));
    Browser.eventually(() -> assertThat(shadowOf(service).getIsJobFinished()).isTrue());
    return shadowOf(service).getIsRescheduleNeeded();
  }

  List<String> notifications() {
    return shadowOf(app.getSystemService(NotificationManager.class)).getAllNotifications().stream()
        .map(each -> each.extras.getString(Notification.EXTRA_TEXT))
        .toList();
  }

  /** Those of the app's files that hold these bytes. */
  List<Path> filesWith(byte[] plain) {
    String sought = new String(plain, ISO_8859_1);
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(app.getDataDir().toPath())) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(sought)) {
          found.add(file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new AssertionError("a file went meanwhile", e);
    }
    return found;
  }
}
