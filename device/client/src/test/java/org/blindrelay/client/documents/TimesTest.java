package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Revision;
import org.blindrelay.client.WriteIds;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

class TimesTest {
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

  private final Office office = new Office(1);
  private final Tablet anna = Tablet.join(office, "anna");
  private final Tablet ben = Tablet.join(office, "ben");

  @Test
  void eachChangeHasItsOwnAuthorsMinuteAndAnEarlierOneHasNone() {
    anna.count(0);
    anna.core.setClock(() -> NOON.plusSeconds(20));
    anna.count(2);
    anna.core.setClock(() -> NOON.plusSeconds(70));
    anna.count(1);
    ben.pullFrom(anna);
    ben.count(1);
    ben.core.setClock(() -> NOON.minusSeconds(3600));
    ben.count(1);

    assertThat(ben.report().history())
        .extracting(Revision::writtenAt)
        .containsExactly(null, NOON, NOON, NOON.plusSeconds(60), null, NOON.minusSeconds(3600));
    assertThat(ben.report().json()).isEqualTo("{\"n\":5}");
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ben.report().exportHistory(file);
    assertThat(
            new ExportReader(new ByteArrayInputStream(file.toByteArray()), null).read().revisions())
        .isEqualTo(ben.report().history());
  }

  // signal-10
  @Test
  void aWriteWithAnIdHasItsTimeFromThatAndIsOneChangeWheneverItIsTried() {
    anna.core.setClock(() -> NOON);
    anna.count(0);
    Tablet restored = anna.backup();
    restored.core.setClock(() -> NOON.plusSeconds(7200));
    String id = WriteIds.at(NOON.plusSeconds(20));
    List<Hash> seen = anna.report().heads();
    for (Tablet tablet : List.of(anna, restored)) {
      Hash timed = tablet.report().editAt(seen, id, edit -> edit.set("/a", 1));
      tablet.report().editAt(List.of(timed), "no time", edit -> edit.set("/b", 1));
    }
    assertThat(restored.report().heads()).isEqualTo(anna.report().heads());
    anna.count(1);

    assertThat(anna.report().history())
        .extracting(Revision::writtenAt)
        .containsExactly(NOON, NOON, null, NOON);
  }

  @Test
  void besideTheReleaseThatWouldShowAnUnknownTimeAs1970ItHasTheClocks() {
    Tablet cy = Tablet.join(new Office(2, FormatLevel.V0_5), "cy");
    cy.core.setClock(() -> NOON);
    cy.report().editAt(List.of(), "no time", edit -> edit.set("/b", 1));

    assertThat(cy.report().history()).extracting(Revision::writtenAt).containsExactly(NOON);
  }

  @Test
  void aRunOfEditsWithinAMinuteCostsFiveBytes() {
    anna.core.setClock(() -> NOON);
    anna.count(5000);
    ben.count(5000);

    assertThat(ciphertextBytes(anna) - ciphertextBytes(ben)).isEqualTo(5);
    anna.core.setClock(() -> NOON.plusSeconds(60));
    anna.count(1);
    anna.restart();
    assertThat(anna.report().json()).isEqualTo("{\"n\":5001}");
    assertThat(anna.report().history())
        .extracting(Revision::writtenAt)
        .endsWith(NOON, NOON.plusSeconds(60))
        .doesNotContainNull();
  }

  @Test
  void historyShowsValuesBeforeAndAfter() {
    anna.report().put("{\"mm\":11.5,\"rows\":[{\"id\":1,\"x\":1},{\"id\":2,\"x\":2}]}");
    anna.report().put("{\"mm\":7.9,\"rows\":[{\"id\":2,\"x\":3}]}");
    anna.report().attach("bow.jpg", new byte[1]);
    List<String> lines = new ArrayList<>();
    anna.report()
        .historyWithValues(
            (revision, found) ->
                found.forEach(
                    at -> lines.add(at.pointer() + " " + at.before() + " " + at.after())));

    assertThat(lines.subList(2, lines.size()))
        .containsExactlyInAnyOrder(
            "/mm 11.5 7.9",
            "/rows/0/x 2 3",
            "/rows/0 {\"id\":1,\"x\":1} null",
            "attachment:bow.jpg null \"bow.jpg\"");
  }

  private static int ciphertextBytes(Tablet tablet) {
    return tablet.bundles().stream()
        .flatMap(bundle -> bundle.changes().stream())
        .mapToInt(change -> change.ciphertext().length)
        .sum();
  }
}
