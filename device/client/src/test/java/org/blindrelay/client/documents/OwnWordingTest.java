package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

/** Two tablets correct one figure apart (ledger7-6). */
class OwnWordingTest {
  private Office office;
  private Tablet ada;
  private Tablet bo;

  @Test
  void equalCorrectionsAreSignedAndIssuedAsBothWroteThem() {
    correct(FormatLevel.V0_7, "0", "0");
    office.settle(ada.core, office.admin);
    Document report = office.report(office.admin);

    SignOff signed = report.signOffs().sign(report.heads(), "");
    assertThat(report.signOffs().state()).isEqualTo(SignOff.State.SIGNED);
    report.edit(edit -> edit.splice("/notes", 12, 0, " Keel dry."));

    ByteArrayOutputStream issued = new ByteArrayOutputStream();
    report.signOffs().issue(signed.id(), issued);
    assertThat(issued.toString(UTF_8)).contains("Plate 10 mm.").doesNotContain("Plate 100");
    assertThat(report.json()).contains("Plate 10 mm. Keel dry.");
    assertThat(report.conflicts()).isEmpty();
  }

  @Test
  void positionsCountInTheWordingThatWasRead() {
    correct(FormatLevel.V0_7, "5", "7");
    List<Hash> seen = ada.report().heads();
    String read = notes(ada);
    bo.report().edit(edit -> edit.splice("/notes", 0, 0, "Bow sound. "));
    ada.pullFrom(bo);
    ada.restart();

    assertThat(read).isIn("Plate 15 mm.", "Plate 17 mm.");
    assertThat(ada.report().follow(seen, "/notes", 9)).hasValue(20);
    Hash made = ada.report().editAt(seen, edit -> edit.splice("/notes", 9, 1, "c"));
    assertThat(ada.report().readAt(List.of(made)).get("notes").getAsString())
        .isEqualTo(read.replace("mm", "cm"));
    assertThat(notes(ada)).isEqualTo("Bow sound. " + read.replace("mm", "cm"));
    assertThat(ada.report().conflicts()).hasSize(1);
  }

  @Test
  void belowTheLevelTheyReadAsInTheEarlierRelease() {
    correct(FormatLevel.V0_6, "0", "0");
    assertThat(notes(ada)).isEqualTo("Plate 100 mm.");
    assertThat(ada.report().conflicts()).hasSize(1);
  }

  private void correct(FormatLevel level, String adas, String bos) {
    office = new Office(1, level);
    ada = Tablet.join(office, "ada");
    bo = Tablet.join(office, "bo");
    ada.report().put("{\"notes\": \"Plate 12 mm.\"}");
    bo.pullFrom(ada);
    ada.report().edit(edit -> edit.splice("/notes", 7, 1, adas));
    bo.report().edit(edit -> edit.splice("/notes", 7, 1, bos));
    ada.pullFrom(bo);
    bo.pullFrom(ada);
  }

  private static String notes(Tablet tablet) {
    return tablet.report().read().get("notes").getAsString();
  }
}
