package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.cli.demo.Narrator.require;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.Device;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.format.BlindrelayException;

/** A report's way from the firm's form to the ship's owner. */
record Certificate(Narrator narrator, Device office, Device approver, Device colleague) {
  private static final String NAME = "thickness-2027";

  static Form exampleForm(String name) throws IOException {
    try (InputStream in = Certificate.class.getResourceAsStream("forms/" + name + ".json")) {
      return Form.parse(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8));
    }
  }

  void play() throws IOException {
    narrator.chapter("A report on the firm's own form is signed off, amended and issued");
    Form form = exampleForm("thickness");
    office.space(Survey.SPACE).forms().publish(form);
    office.space(Survey.SPACE).appointApprover(approver.name());
    on(office)
        .put(
            """
        {"$form": "%s", "vessel": "MV Aurora", "date": "2027-01-05", "gauge": {"serial": "G-7"}}"""
                .formatted(form.id()));
    measure(office, "11.5");
    sync(office, approver, colleague);
    narrator.tell("office", "publishes %s, and imports frame 12 as 11.5 mm", form.id());

    Document report = on(approver);
    SignOff first = report.signOffs().sign(report.heads(), "");
    narrator.tell(approver.name(), "signs it off at sea");
    measure(colleague, "7.9");
    narrator.tell(colleague.name(), "does not know that, and measures 7.9 mm");
    sync(colleague, approver);
    require(report.signOffs().state() == SignOff.State.AMENDED, "an edit slipped into a sign-off");
    Difference late = report.signOffs().amendments(first.id()).get(0);
    narrator.tell(
        approver.name(),
        "sees %s as signed, and %s as an amendment",
        String.valueOf(late.before()),
        String.valueOf(late.after()));

    SignOff second = report.signOffs().sign(report.heads(), "Frame 12 was measured again");
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    report.signOffs().issue(second.id(), file);
    narrator.tell(approver.name(), "signs again with a reason, and issues one HTML file");
    String html = file.toString(UTF_8);
    require(verifies(html), "an issued file does not verify");
    require(!verifies(html.replace(">7.9<", ">11.5<")), "an altered file verifies");
    narrator.tell("owner", "verifies it with no device. A copy that was altered to 11.5 mm fails.");
  }

  private boolean verifies(String html) {
    try {
      IssuedReport.verify(stream(html), PublicFile.fromJson(office.organizationJson()));
      return true;
    } catch (BlindrelayException e) {
      return false;
    }
  }

  private static void measure(Device device, String millimetres) {
    InputStream file = stream("Point,Measured\nFrame 12," + millimetres);
    device
        .space(Survey.SPACE)
        .spreadsheets()
        .importTable(NAME, "/readings", file, CsvOptions.keyedBy("Point"));
  }

  private static void sync(Device... devices) {
    List.of(devices).forEach(device -> Sandbox.sync(device, SyncOptions.defaults()));
  }

  private static Document on(Device device) {
    return device.space(Survey.SPACE).document(NAME);
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
