package org.blindrelay.tablet.screens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.content.Intent;
import android.content.pm.ApplicationInfo;
import android.net.Uri;
import android.view.WindowManager;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.blindrelay.android.AndroidPlatform;
import org.blindrelay.android.StandInKeystore;
import org.blindrelay.app.Browser;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.merge.Json;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.tablet.home.CameraRoll;
import org.junit.Test;

public class TabletScreensTest extends OnTablet {
  @Test
  public void workGoesToAShipmateAndComesBackByFile() throws IOException {
    Document ours = join().space(SPACE).document("survey");
    ours.put("{\"hull\": \"sound\"}");
    open(TabletScreen.class);

    press("Write unsaved work to a file");
    Path stick = Files.write(path("stick"), new byte[100_000]);
    answer(asked(Intent.ACTION_CREATE_DOCUMENT), Activity.RESULT_OK, stick);
    awaitShown("The file is written");
    admin.files().read(stick);
    Document theirs = admin.space(SPACE).document("survey");
    theirs.edit(edit -> edit.set("/rudder", "worn"));
    admin.files().write(path("back"));
    press("Done");
    press("Read a sync file or receipts");
    pick(Files.writeString(path("letter"), "no sync file"));
    awaitShown("That did not work");
    press("Done");
    press("Read a sync file or receipts");
    pick(path("back"));

    awaitShown("New here: changes 1, photos 0.");
    assertThat(ours.json()).contains("sound", "worn");
    assertThat(app.getNoBackupFilesDir().toPath().resolve("scratch")).isEmptyDirectory();
  }

  @Test
  public void aStoreThatDoesNotOpenIsSalvagedWithoutThePages() throws IOException {
    Device device = join();
    for (int i = 0; i < 3; i++) {
      device.space(SPACE).document("survey-" + i).put("{\"hull\": \"sound\"}");
    }
    Path home = app.getNoBackupFilesDir().toPath().resolve("device");
    Map<Path, byte[]> asItRan = new HashMap<>();
    try (Stream<Path> files = Files.list(home)) {
      for (Path file : files.filter(each -> each.toString().contains("store.db")).toList()) {
        asItRan.put(file, Files.readAllBytes(file));
      }
    }
    endProcess();
    byte[] log = asItRan.get(home.resolve("store.db-wal"));
    log[log.length - 100] ^= 1;
    for (Map.Entry<Path, byte[]> file : asItRan.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }

    open(ReportsScreen.class);
    awaitShown("Do not uninstall");
    press("This tablet");
    follow(TabletScreen.class);
    press("Salvage a damaged store");

    awaitShown("The store was salvaged");
    assertThat(app.home().session().device().space(SPACE).document("survey-0").json())
        .contains("sound");
  }

  @Test
  public void aDeviceThatASalvageLeftUnjoinedIsNeverGivenUp() throws IOException {
    join().space(SPACE).document("survey").put("{}");
    endProcess();
    Path store = app.getNoBackupFilesDir().toPath().resolve("device/store.db");
    try (Engine file = new AndroidPlatform().openStore(store, false)) {
      byte[] row = file.get(Engine.Table.PRIVATE, Identity.ORGANIZATION);
      row[row.length / 2] ^= 1;
      file.write(new Batch().put(Engine.Table.PRIVATE, Identity.ORGANIZATION, row));
    }
    app.home().salvage();

    open(JoinScreen.class);
    awaitShown("still holds its work");
    assertThat(shown()).doesNotContain("Choose another name");
    app.home().startAgain();
    assertThat(store).exists();
  }

  @Test
  public void noShotIsLostOrHeldUpByAnother() throws IOException {
    join();
    CameraRoll roll = app.home().session().cameraRoll();
    Path files = app.getNoBackupFilesDir().toPath().resolve("camera");
    List<String> ids = new ArrayList<>();
    for (byte i = 0; i < 4; i++) {
      ids.add(roll.begin(Json.parse("{\"space\": \"gone\"}")));
      Files.write(files.resolve(ids.get(i) + ".jpg"), new byte[] {i});
    }
    Files.write(files.resolve(ids.get(1) + ".note"), new byte[40]);

    roll.followWipe(app.home().device());
    roll.settle(ids.get(3));
    Files.write(files.resolve(ids.get(2) + ".photo"), new byte[40]);

    assertThatThrownBy(() -> roll.photo(ids.get(2))).hasMessageContaining("damaged");
    assertThat(roll.waiting())
        .extracting(CameraRoll.Shot::id)
        .containsExactlyInAnyOrder(ids.get(0), ids.get(1));
    assertThat(roll.photo(ids.get(1))).containsExactly(1);
  }

  @Test
  public void anOldEngineIsNamedAndALostKeyDeletesNothing() throws IOException {
    join();
    setEngine("116.0.5845.1");
    open(ReportsScreen.class);
    awaitShown("Update Android System WebView to version 117");

    endProcess();
    Security.removeProvider(keystore.getName());
    StandInKeystore failing = new StandInKeystore();
    Security.addProvider(failing);
    open(ReportsScreen.class);
    awaitShown("The Android Keystore has no key");
    setEngine("116.0");
    open(SelfTestScreen.class);
    awaitShown("FAILED  The keystore");
    assertThat(failing.keys).as("the self-test makes none in its place").isEmpty();
    open(ReportsScreen.class);
    awaitShown("The Android Keystore has no key");
    setEngine("117.0");

    Security.removeProvider(keystore.getName());
    Security.addProvider(keystore);
    press("Try again");
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotNull());
  }

  @Test
  public void theViewTakesOnlyOurPagesAndTheChosenFiles() throws IOException {
    join();
    open(ReportsScreen.class);
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotNull());
    WebView view = StandIns.Web.latest;
    WebViewClient client = shadowOf(view).getWebViewClient();

    for (String url :
        List.of(
            "https://example.invalid/index.html",
            "https://appassets.androidplatform.net.invalid/")) {
      var request = new StandIns.Request(Uri.parse(url), true);
      assertThat(client.shouldOverrideUrlLoading(view, request)).isTrue();
      assertThat(client.shouldInterceptRequest(view, request).getStatusCode()).isEqualTo(404);
    }
    assertThat(
            screen.get().getWindow().getAttributes().flags & WindowManager.LayoutParams.FLAG_SECURE)
        .isNotZero();
    assertThat(app.getApplicationInfo().flags & ApplicationInfo.FLAG_ALLOW_BACKUP).isZero();

    List<Uri[]> answers = new CopyOnWriteArrayList<>();
    Runnable choose =
        () ->
            shadowOf(view)
                .getWebChromeClient()
                .onShowFileChooser(view, answers::add, new StandIns.PictureChooser());
    runOnMain(choose);
    answer(asked("image/*"), Activity.RESULT_CANCELED, null);
    runOnMain(choose);
    pick(path("bow.jpg"));
    assertThat(answers).containsExactly(null, new Uri[] {Uri.fromFile(path("bow.jpg").toFile())});

    runOnMain(() -> client.onRenderProcessGone(view, null));
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotSameAs(view));
  }
}
