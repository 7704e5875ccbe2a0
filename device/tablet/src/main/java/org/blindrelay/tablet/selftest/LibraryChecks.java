package org.blindrelay.tablet.selftest;

import static org.blindrelay.tablet.selftest.Findings.require;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.SocketFactory;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.PeerListener;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;

/**
 * A short voyage of two throwaway devices, on this runtime's own database, TLS and regular
 * expressions. It talks only to itself, and names no class of Android.
 */
public final class LibraryChecks {
  private static final String SPACE = "test";
  private static final String PHOTO = "photo.jpg";
  private static final int EDITS = 100;

  @SuppressWarnings("AddressSelection") // Android's own loopback address is IPv6's.
  private static final InetSocketAddress LOOPBACK = new InetSocketAddress("127.0.0.1", 0);

  private static final String FORM =
      """
      {"$id": "test", "title": "Test", "type": "object", "properties": {
        "code": {"title": "Code", "type": "string", "maxLength": 4, "pattern": "^[A-Z]+$"}}}""";

  private final Path folder;
  private final Unlock unlock;
  private final DeviceOptions options;
  private final byte[] photo = new byte[3 << 20];

  public LibraryChecks(Path folder, Unlock unlock, DeviceOptions options) {
    this.folder = folder;
    this.unlock = unlock;
    this.options = options;
    new Random(1).nextBytes(photo);
  }

  /** Throws if it cannot even make the devices. */
  public void run(Findings findings) {
    Path home = folder.resolve("tablet");
    try (Device admin =
        Device.createOrganization(
            folder.resolve("admin"),
            unlock,
            "Test",
            folder.resolve("recovery"),
            RecoveryCode.generate(),
            options)) {
      try (Device tablet = Device.request(home, unlock, "tablet", options)) {
        tablet.join(admin.enroll(tablet.enrolmentRequest()));
        admin.createSpace(SPACE).add("tablet", Role.WRITER);
        findings.check("Storing edits and a photo", () -> write(admin));
        findings.check("Syncing with a shipmate", () -> meet(tablet, admin));
        findings.check("Syncing by file", () -> carry(tablet, admin));
      }
      findings.check("Salvage, and opening again", () -> reopen(home));
      findings.check("Signing and issuing", () -> issue(admin));
    }
    findings.check("A form's rules", LibraryChecks::checkForm);
    findings.check("A bound on old forms' patterns", LibraryChecks::boundPattern);
    findings.check("Refusing a wrong certificate", LibraryChecks::refuseCertificate);
  }

  private static Document report(Device device) {
    return device.space(SPACE).document("report");
  }

  private String write(Device admin) {
    long start = System.nanoTime();
    for (int i = 0; i < EDITS; i++) {
      String title = "Edit " + i;
      report(admin).edit(edit -> edit.set("/title", title));
    }
    long micros = (System.nanoTime() - start) / 1000 / EDITS;
    report(admin).attach(PHOTO, photo);
    return micros + " microseconds an edit";
  }

  private String meet(Device tablet, Device admin) {
    try (PeerServer server = admin.servePeers(LOOPBACK)) {
      tablet.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
    require(report(tablet).read().equals(report(admin).read()), "the two devices differ");
    return requirePhoto(tablet);
  }

  private String requirePhoto(Device device) {
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    report(device).attachment(PHOTO, copy);
    require(Arrays.equals(copy.toByteArray(), photo), "the photo differs");
    return "";
  }

  private String carry(Device tablet, Device admin) {
    report(tablet).edit(edit -> edit.set("/title", "By file"));
    tablet.files().write(folder.resolve("file"));
    admin.files().read(folder.resolve("file"));
    require(report(admin).json().contains("By file"), "the edit did not arrive");
    return "";
  }

  private String reopen(Path home) {
    require(Device.salvage(home, unlock, options).damagedRows() == 0, "the store was damaged");
    try (Device again = Device.open(home, unlock, options)) {
      require(report(again).json().contains("By file"), "an edit is missing");
      return requirePhoto(again);
    }
  }

  private static String issue(Device admin) {
    Document report = report(admin);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    report.signOffs().issue(report.signOffs().sign(report.heads(), "").id(), file);
    IssuedReport.verify(new ByteArrayInputStream(file.toByteArray()), admin.publicFile(gap -> {}));
    return "";
  }

  private static String checkForm() {
    Form form = Form.parse(FORM);
    Predicate<String> fits =
        code ->
            form.check(Json.parse("{\"code\": \"" + code + "\"}").getAsJsonObject(), List.of())
                .isEmpty();
    require(fits.test("HULL") && !fits.test("RUDDER") && !fits.test("hull"), "it judged wrongly");
    return "";
  }

  /** Unbounded, this match would take some seconds, and then give an answer. */
  private static String boundPattern() {
    Form old = FormParser.parse(FORM.replace("^[A-Z]+$", "^(?=A)(.*){1,9}B"));
    JsonObject report = new JsonObject();
    report.addProperty("code", "AAAAAAAAAAAAAAAAAAAA");
    String problems = old.check(report, List.of()).toString();
    require(problems.contains("its form's patterns"), "it was not stopped");
    return "";
  }

  private static String refuseCertificate() throws Exception {
    Ending dialled = new Ending();
    try (PeerListener other = PeerListener.start(LOOPBACK, Ending::new)) {
      new TlsDialer((SocketFactory) null).dial("127.0.0.1:" + other.port(), Hash.ZERO, dialled);
      String reason = dialled.reason.get(1, TimeUnit.MINUTES);
      require(reason.contains("its certificate is not the one"), "the reason was: " + reason);
    }
    return "";
  }

  private static final class Ending implements Link.Listener {
    final CompletableFuture<String> reason = new CompletableFuture<>();

    @Override
    public void opened(Link link, Hash tlsPin) {
      reason.complete("none, since the link opened");
      link.abort();
    }

    @Override
    public void received(Link link, Frame frame) {}

    @Override
    public void closed(Link link, String why) {
      reason.complete(why);
    }
  }
}
