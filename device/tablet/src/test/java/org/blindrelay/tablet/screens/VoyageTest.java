package org.blindrelay.tablet.screens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.app.job.JobScheduler;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.MediaStore;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import com.google.gson.JsonElement;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import javax.imageio.ImageIO;
import org.blindrelay.access.Role;
import org.blindrelay.app.Browser;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.merge.Json;
import org.blindrelay.server.LocalCluster;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowActivity;

/** The screens under Robolectric, their pages in Chromium, and a cluster of real processes. */
@Config(sdk = 29)
public class VoyageTest extends OnTablet {
  private static final String TITLE = "Ballast tank of the Aurora";

  private Chromium engine;
  private Browser page;
  private LocalCluster cluster;

  @Before
  public void startEngine() throws IOException {
    engine = new Chromium(folder.getRoot().toPath());
    page = engine.browser;
  }

  @After
  public void stop() {
    if (engine != null) {
      page.screenshot("end");
      engine.close();
    }
    if (cluster != null) {
      cluster.down();
    }
  }

  @Test
  public void fromAnInviteToASavedAndSignedReportWithPhotos() throws IOException {
    cluster = startCluster();
    open(JoinScreen.class);
    name(NAME);
    Path invite = inviteFrom(admin);
    admin.space(SPACE).add(NAME, Role.ADMIN);
    assertThat(admin.sync(SyncOptions.defaults()).upToDate()).isTrue();
    press("Open the invite");
    pick(invite);
    press("Join");
    follow(ReportsScreen.class);
    engine.attach();
    page.awaitText(".sync", "Up to date");

    startReport();
    byte[] taken = picture(1);
    answer(takePhoto(taken), Activity.RESULT_OK, null);
    byte[] picked = picture(2);
    page.choose(".report .card > [type=file]", Files.write(path("picked.png"), picked));
    Browser.eventually(() -> assertThat(photosIn(report())).containsExactly(taken, picked));
    page.awaitText(".report .badge", "Saved");
    page.screenshot("report");

    engine.touch("Sign off");
    engine.touch("Sign this version");
    page.awaitText(".sign-off", "Signed by " + NAME);
    engine.touch("Issue");
    engine.touch("Save the file");
    Path issued = create("issued.html");
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    report().signOffs().issue(report().signOffs().current().id(), expected);
    Browser.eventually(() -> assertThat(issued).hasBinaryContent(expected.toByteArray()));
    assertThat(
            IssuedReport.verify(Files.newInputStream(issued), admin.publicFile(gap -> {})).signer())
        .isEqualTo(NAME);
    printBoth(expected.toByteArray());

    // Work that is left behind is saved by the job, in a process that has no screen.
    app.home().session().api().sync().setOnline(false);
    app.home().session().device().space(SPACE).document("late").put("{\"rudder\": \"worn\"}");
    engine.endPage();
    leave();
    Browser.eventually(() -> assertThat(notifications()).isNotEmpty());
    endProcess();
    assertThat(runJob(app.getSystemService(JobScheduler.class).getAllPendingJobs().get(0)))
        .isFalse();
    Browser.eventually(() -> assertThat(notifications()).isEmpty());

    assertThat(admin.sync(SyncOptions.defaults()).upToDate()).isTrue();
    assertThat(admin.space(SPACE).documents()).hasSize(2).contains("late");
    Document ashore = admin.space(SPACE).document(report().name());
    assertThat(ashore.signOffs().state()).isEqualTo(SignOff.State.SIGNED);
    assertThat(photosIn(ashore)).containsExactly(taken, picked);
    for (byte[] plain : List.of(taken, picked, TITLE.getBytes(UTF_8))) {
      Browser.eventually(() -> assertThat(filesWith(plain)).isEmpty());
    }

    // A photo that waits is wiped with its space.
    app.home().session().cameraRoll().begin(Json.parse("{\"space\": \"" + SPACE + "\"}"));
    admin.organization().revoke(NAME, true);
    admin.sync(SyncOptions.defaults());
    Browser.eventually(
        () -> {
          runJob(app.getSystemService(JobScheduler.class).getAllPendingJobs().get(0));
          assertThat(cameraFolder()).isEmptyDirectory();
        });
  }

  private void printBoth(byte[] issued) throws IOException {
    int jobs = StandIns.Printer.JOBS.get();
    WebView pages = StandIns.Web.latest;
    engine.touch("Print it");
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotSameAs(pages));
    WebView paper = StandIns.Web.latest;
    String url = shadowOf(paper).getLastLoadedUrl();
    WebViewClient client = shadowOf(paper).getWebViewClient();
    assertThat(
            client
                .shouldInterceptRequest(paper, new StandIns.Request(Uri.parse(url), true))
                .getData()
                .readAllBytes())
        .isEqualTo(issued);
    assertThat(onMain(() -> paper.getSettings().getJavaScriptEnabled())).isFalse();
    runOnMain(() -> client.onPageFinished(paper, url));
    engine.touch("Close");
    engine.touch("Print");
    Browser.eventually(() -> assertThat(StandIns.Printer.JOBS).hasValue(jobs + 2));
  }

  @Test
  public void aPhotoSurvivesTheEndOfTheProcessBehindTheCamera() throws IOException {
    join();
    open(ReportsScreen.class);
    engine.attach();
    startReport();
    byte[] blurred = picture(3);
    answer(takePhoto(blurred), Activity.RESULT_CANCELED, null);
    Browser.eventually(() -> assertThat(filesWith(blurred)).isEmpty());

    byte[] first = picture(4);
    ShadowActivity.IntentForResult camera = takePhoto(first);
    engine.endPage();
    endProcess();
    reopenWith(camera, Activity.RESULT_OK, null);
    engine.attach();
    page.awaitText(".unsent-list", "Android closed the app while it took a photo");
    Browser.eventually(() -> assertThat(photosIn(report())).containsExactly(first));
    Browser.eventually(() -> assertThat(cameraFolder()).isEmptyDirectory());
    page.screenshot("after-the-camera");

    engine.touch("This tablet");
    asked(TabletScreen.class.getSimpleName());

    // The battery runs out, so that no answer ever comes.
    byte[] second = picture(5);
    takePhoto(second);
    engine.endPage();
    endProcess();
    open(ReportsScreen.class);
    engine.attach();
    Browser.eventually(() -> assertThat(photosIn(report())).containsExactly(first, second));
    Browser.eventually(() -> assertThat(cameraFolder()).isEmptyDirectory());
    assertThat(report().json()).contains(TITLE);
  }

  @Test
  public void aPhotoGoesToItsItemOrIsOfferedAsAFileIfTheReportWasSignedMeanwhile()
      throws IOException {
    Space space = join().space(SPACE);
    String form =
        """
        {"$id": "weld", "title": "Weld", "type": "object", "properties": {
          "seam": {"title": "Seam", "type": "array", "items": {"type": "string"}, "x-widget": "photos"}}}""";
    admin.space(SPACE).forms().publish(Form.parse(form));
    Document theirs = admin.space(SPACE).document("weld");
    theirs.put("{\"$form\": \"" + Form.parse(form).id() + "\", \"title\": \"A weld\"}");
    meet();
    open(ReportsScreen.class);
    engine.attach();
    engine.touch("A weld");
    page.find(".item-photos");
    page.driver.executeScript(
        "[...document.querySelectorAll('.card > .add')].forEach((each) => (each.hidden = true))");

    answer(takePhoto(picture(6)), Activity.RESULT_OK, null);
    Document ours = space.document("weld");
    Browser.eventually(
        () ->
            assertThat(ours.attachments())
                .singleElement()
                .isEqualTo(ours.get("/seam/0").map(JsonElement::getAsString).orElse("")));
    page.screenshot("item");

    byte[] late = picture(7);
    ShadowActivity.IntentForResult camera = takePhoto(late);
    meet();
    theirs.signOffs().sign(theirs.heads(), "");
    meet();
    page.awaitText(".sign-off", "Signed by admin");
    page.driver.executeScript("asked = []; alert = confirm = (words) => void asked.push(words)");
    answer(camera, Activity.RESULT_OK, null);
    answer(asked(Intent.ACTION_CREATE_DOCUMENT), Activity.RESULT_OK, path("no-stick/late.jpg"));
    Browser.eventually(
        () ->
            assertThat(page.driver.executeScript("return asked.join()").toString())
                .contains("not written", "Delete it?"));
    page.driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "alert = confirm = () => {}"));
    engine.endPage();
    open(ReportsScreen.class);
    engine.attach();
    Path file = create("late.jpg");
    Browser.eventually(() -> assertThat(file).hasBinaryContent(late));
    assertThat(ours.signOffs().state()).isEqualTo(SignOff.State.SIGNED);
  }

  @Test
  public void theSelfTestPassesAndIsExported() throws IOException {
    for (String feature :
        List.of(PackageManager.FEATURE_CAMERA_ANY, PackageManager.FEATURE_PRINTING)) {
      shadowOf(app.getPackageManager()).setSystemFeature(feature, true);
    }
    open(SelfTestScreen.class);
    engine.attach();

    press("Save the result");
    Path result = create("self-test.txt");
    awaitTold("The result is in that file");

    assertThat(Files.readString(result))
        .startsWith("20 passed, 0 failed")
        .contains("Keeping drafts");
    assertThat(app.getNoBackupFilesDir().toPath().resolve("scratch")).isEmptyDirectory();
  }

  private Path cameraFolder() {
    return app.getNoBackupFilesDir().toPath().resolve("camera");
  }

  private void startReport() {
    engine.touch("New report");
    page.find(".report");
    page.field("/title").sendKeys(TITLE);
    Browser.eventually(() -> assertThat(app.home().device().space(SPACE).documents()).isNotEmpty());
    Browser.eventually(() -> assertThat(report().json()).contains(TITLE));
  }

  private Document report() {
    Space space = app.home().device().space(SPACE);
    return space.document(
        space.documents().stream().filter(name -> !name.equals("late")).findFirst().orElseThrow());
  }

  /** The camera writes its file, and has yet to answer. */
  @SuppressWarnings("deprecation")
  private ShadowActivity.IntentForResult takePhoto(byte[] picture) throws IOException {
    engine.touch("Take photo");
    ShadowActivity.IntentForResult asked = asked(MediaStore.ACTION_IMAGE_CAPTURE);
    Uri file = asked.intent.getParcelableExtra(MediaStore.EXTRA_OUTPUT);
    try (ParcelFileDescriptor opened = app.getContentResolver().openFileDescriptor(file, "w")) {
      new FileOutputStream(opened.getFileDescriptor()).write(picture);
    }
    return asked;
  }

  private static List<byte[]> photosIn(Document report) {
    List<byte[]> photos = new ArrayList<>();
    for (String name : report.attachments()) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      report.attachment(name, bytes);
      photos.add(bytes.toByteArray());
    }
    return photos;
  }

  /** Noise, so that it takes several of the bridge's chunks. */
  private static byte[] picture(int seed) throws IOException {
    BufferedImage image = new BufferedImage(600, 400, BufferedImage.TYPE_INT_RGB);
    image.setRGB(0, 0, 600, 400, new Random(seed).ints(600 * 400).toArray(), 0, 600);
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(image, "png", png);
    return png.toByteArray();
  }
}
