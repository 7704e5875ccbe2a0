package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.blindrelay.client.Revision;
import org.blindrelay.client.VerifiedHistory;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExportTest {
  private final Office office = new Office(1);
  private final Tablet first = Tablet.join(office, "first");
  private final Tablet second = Tablet.join(office, "second");
  private byte[] export;

  @BeforeEach
  void exportAReportThatSharesItsBundlesWithAnother() {
    first.count(1);
    first.core.documents().document(first.core, office.space, "other").put("{\"secret\": 1}");
    first.count(1);
    second.pullFrom(first);
    second.count(1);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    second.report().exportHistory(out);
    export = out.toByteArray();
  }

  @Test
  void aHistoryVerifiesAloneAndGivesItsAuthorsAndValue() {
    VerifiedHistory history = read(export);

    assertThat(history.organization().toJson()).isEqualTo(office.admin.organization().toJson());
    assertThat(history.document()).isEqualTo("report");
    assertThat(history.exporter()).isEqualTo(second.core.identity().id());
    assertThat(history.revisions()).isEqualTo(second.report().history());
    assertThat(history.revisions())
        .extracting(Revision::author)
        .containsExactly("first", "first", "first", "second");
    assertThat(Json.print(history.value())).isEqualTo("{\"n\":3}");
  }

  @Test
  void noAlteredShortenedOrExtendedFileVerifies() {
    for (int at = 0; at < export.length; at += 3) {
      byte[] altered = export.clone();
      altered[at] ^= (byte) (1 << (at % 8));
      assertRejected(altered);
      if (at % 99 == 0) {
        assertRejected(Arrays.copyOf(export, at));
      }
    }
    assertRejected(Arrays.copyOf(export, export.length + 1));
  }

  private static void assertRejected(byte[] file) {
    assertThatThrownBy(() -> read(file))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContaining("does not verify");
  }

  private static VerifiedHistory read(byte[] file) {
    return new ExportReader(new ByteArrayInputStream(file), null).read();
  }
}
