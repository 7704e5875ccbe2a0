package org.blindrelay.cli.demo;

import com.google.gson.JsonPrimitive;
import java.util.List;
import java.util.Random;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;

/** The hull report, and what each inspector writes in it. */
final class Survey {
  static final String SPACE = "aurora";
  static final String NAME = "hull-survey";
  static final String PHOTO = "frame12.jpg";
  static final String BLANK =
      """
      {"vessel": "MV Aurora", "frame12": "not seen", "defects": 0, "findings": [], "notes": ""}""";

  /** Words from names, fields and values, none of which the host may have. */
  static final List<String> SECRETS =
      List.of("aurora", "hull-survey", "tablet-1", "frame12", "pitted", "ballast", "Rudder");

  private static final int PHOTO_BYTES = 3_000_000;
  private static final int READINGS = 1000;

  /** One inspector's tablet. */
  record Tablet(String name, Device device) {
    Document report() {
      return device.space(SPACE).document(NAME);
    }
  }

  private final Narrator narrator;

  Survey(Narrator narrator) {
    this.narrator = narrator;
  }

  /** Noise of a photo's size. */
  static byte[] photo() {
    byte[] photo = new byte[PHOTO_BYTES];
    new Random(12).nextBytes(photo);
    return photo;
  }

  void inspect(Tablet first, Tablet second, Tablet third) {
    rate(first, "pitted");
    find(first, "Pitting at frame 12");
    note(first, "Bow plating sound. ");
    gauge(first);
    first.report().attach(PHOTO, photo());
    narrator.tell(first.name(), "attaches %s (%d MB)", PHOTO, PHOTO_BYTES / 1_000_000);

    rate(second, "light rust");
    find(second, "Cracked weld in ballast tank 3");
    note(second, "Midships needs paint. ");

    find(third, "Rudder anode worn out");
    note(third, "Stern tube dry. ");
  }

  private void rate(Tablet tablet, String rating) {
    tablet.report().edit(tx -> tx.set("/frame12", rating));
    narrator.tell(tablet.name(), "rates frame 12 \"%s\"", rating);
  }

  private void find(Tablet tablet, String finding) {
    tablet
        .report()
        .edit(
            tx -> {
              tx.insert("/findings", tx.length("/findings"), new JsonPrimitive(finding));
              tx.increment("/defects", 1);
            });
    narrator.tell(tablet.name(), "finds \"%s\", and counts a defect", finding);
  }

  private void note(Tablet tablet, String note) {
    tablet.report().edit(tx -> tx.splice("/notes", 0, 0, note));
    narrator.tell(tablet.name(), "types \"%s\" at the start of the notes", note.strip());
  }

  private void gauge(Tablet tablet) {
    Document log = tablet.device().space(SPACE).document("plate-thickness");
    Random gauge = new Random(1);
    for (int point = 0; point < READINGS; point++) {
      String pointer = "/point" + point;
      JsonPrimitive millimetres = new JsonPrimitive((110 + gauge.nextInt(20)) / 10.0);
      log.edit(tx -> tx.set(pointer, millimetres));
    }
    narrator.tell(tablet.name(), "logs %,d thickness readings in a second document", READINGS);
  }
}
