package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.ExportResult;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits that do not show are named by lists, queries and exports, and can be brought back. */
class HiddenEditsTest {
  private Ship ship;
  private Space space;

  @BeforeEach
  void shareASurvey(@TempDir Path dir) {
    ship = new Ship(dir);
    space = ship.shipmate.space(Ship.SPACE);
    ship.ours("survey").put("{\"weld\": \"sound\"}");
    ship.meet();
    assertThat(space.query(Query.all()).warnings()).isEmpty();
  }

  @AfterEach
  void close() {
    ship.close();
  }

  @Test
  void aReportDeletedWhileItWasEditedIsNamedUntilThatIsSettled() {
    ship.theirs("survey").delete();
    ship.ours("survey").put("{\"weld\": \"CRACKED\"}");
    ship.meet();
    assertAllWarn("deleted while being edited: 'survey'");
    assertThatThrownBy(ship.ours("survey")::read).hasMessageContaining("see its conflicts");

    Conflict conflict = ship.theirs("survey").conflicts().get(0);
    assertThat(conflict.values().get(1).value().toString()).contains("CRACKED");
    ship.theirs("survey").resolve(conflict.id(), 0);
    assertThat(space.deletedDocuments()).containsExactly("survey");
    assertThat(space.warnings()).isEmpty();
  }

  @Test
  void aReportWhoseEveryEditIsHeldIsNamed() {
    ship.ours("new").put("{}");
    space.withoutSync().remove("tablet-1");
    space.add("tablet-1", Role.WRITER);
    ship.meet();
    assertThat(space.documents()).containsExactly("survey");
    assertThat(space.heldDocuments()).containsExactly("new");
    assertAllWarn("edits of 'new' are held");
  }

  @Test
  void anAdmittedEditThatWasBuiltOnAndThenOverwrittenUnseenIsAConflict() {
    try (Device third = enrolThird()) {
      ship.ours("survey").put("{\"weld\": \"CRACKED\", \"keel\": \"bent\"}");
      Document survey = heldAfterBuildingOn(third, "survey");
      assertThat(survey.json()).contains("sound");
      survey.edit(edit -> edit.set("/weld", "worn"));
      survey.edit(edit -> edit.set("/weld", "painted"));
      assertThat(survey.conflicts()).isEmpty();

      admitAndTell(third);
      assertThat(survey.json()).contains("painted", "bent");
      assertThat(survey.conflicts()).hasSize(1).isEqualTo(ship.theirs("survey").conflicts());
      assertThat(survey.conflicts().get(0).values())
          .extracting(value -> value.value().getAsString() + " by " + value.author())
          .containsExactly("painted by tablet-2", "CRACKED by tablet-1");
      survey.edit(edit -> edit.set("/weld", "repaired"));
      assertThat(survey.conflicts()).isEmpty();
    }
  }

  @Test
  void twoDevicesThatBringBackOneItemWhileApartAreOfferedOneCopy() {
    ship.ours("survey").put("{\"l\": [{\"mm\": 1}]}");
    ship.meet();
    ship.theirs("survey").edit(edit -> edit.remove("/l/0"));
    ship.ours("survey").edit(edit -> edit.set("/l/0/mm", 5));
    ship.meet();
    List<Document> both = List.of(ship.ours("survey"), ship.theirs("survey"));
    both.forEach(survey -> survey.resolve(survey.conflicts().get(0).id(), 1));
    ship.meet();
    both.get(0).resolve(both.get(0).conflicts().get(0).id(), 1);
    ship.meet();
    assertThat(both).extracting(Document::json).containsOnly("{\"l\":[{\"mm\":5}]}");
    assertThat(both).allMatch(survey -> survey.conflicts().isEmpty());
  }

  @Test
  void anAdmittedListThatWasBuiltOnAndThenWrittenAnewUnseenIsAConflict() {
    try (Device third = enrolThird()) {
      ship.ours("hull").put("{\"findings\": [\"CRACKED\"]}");
      Document hull = heldAfterBuildingOn(third, "hull");
      assertThat(hull.read().keySet()).isEmpty();
      hull.put("{\"findings\": [\"rust\"]}");
      assertThat(hull.conflicts()).isEmpty();

      admitAndTell(third);
      assertThat(hull.conflicts()).hasSize(1).isEqualTo(ship.theirs("hull").conflicts());
      assertThat(hull.conflicts().get(0).values())
          .extracting(value -> value.value() + " by " + value.author())
          .containsExactly("[\"rust\"] by tablet-2", "[\"CRACKED\"] by tablet-1");
      hull.resolve(hull.conflicts().get(0).id(), 1);
      assertThat(hull.json()).contains("CRACKED");
      assertThat(hull.conflicts()).isEmpty();
    }
  }

  @Test
  void anAdmittedPhotoWhoseNameWasRemovedUnseenCanBeBroughtBack() {
    try (Device third = enrolThird()) {
      ship.ours("hull").attach("keel", new byte[] {1});
      ship.meet();
      ship.ours("hull").attach("keel", new byte[] {2});
      Document hull = heldAfterBuildingOn(third, "hull");
      hull.edit(edit -> edit.detach("keel"));
      assertThat(hull.conflicts()).isEmpty();

      admitAndTell(third);
      Document office = ship.theirs("hull");
      assertThat(office.conflicts()).hasSize(1).isEqualTo(hull.conflicts());
      office.resolve(office.conflicts().get(0).id(), 1);
      ship.meet(third, ship.shipmate);
      assertThat(hull.conflicts()).isEmpty();
      ByteArrayOutputStream photo = new ByteArrayOutputStream();
      hull.attachment("keel", photo);
      assertThat(photo.toByteArray()).containsExactly(2);
    }
  }

  @Test
  void anExportNamesTheDocumentsWhoseLosingValuesItLeavesOut() {
    assertThat(export().warnings()).isEmpty();
    ship.theirs("survey").overwrite("{\"weld\": \"worn\"}");
    ship.ours("survey").put("{\"weld\": \"CRACKED\"}");
    ship.meet();
    assertThat(export().warnings()).singleElement().asString().contains("'survey' has conflicts");
  }

  private Device enrolThird() {
    Device third = ship.enrol("tablet-2");
    ship.meet();
    return third;
  }

  /** The third device builds on the tablet's unsent edits, and then hears that they are held. */
  private Document heldAfterBuildingOn(Device third, String name) {
    Document document = third.space(Ship.SPACE).document(name);
    ship.meet(third, ship.tablet);
    document.attach("bow", new byte[1]);
    space.withoutSync().remove("tablet-1");
    ship.meet(third, ship.shipmate);
    return document;
  }

  private void admitAndTell(Device third) {
    space.admit(space.held().stream().map(HeldEdits::bundle).toList());
    ship.meet(third, ship.shipmate);
  }

  private void assertAllWarn(String words) {
    assertThat(space.query(Query.all()).warnings()).singleElement().asString().contains(words);
    assertThat(space.warnings()).singleElement().asString().contains(words);
    assertThat(export().warnings()).singleElement().asString().contains(words);
  }

  private ExportResult export() {
    ExportResult result = space.exportJsonLines(OutputStream.nullOutputStream());
    assertThat(result.problems()).isEmpty();
    return result;
  }
}
