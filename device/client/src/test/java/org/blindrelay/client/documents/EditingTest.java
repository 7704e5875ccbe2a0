package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Nonces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditingTest {
  private final Office office = new Office(1);
  private final Tablet tablet = Tablet.join(office, "tablet");

  @Test
  void everyEditThatReturnedSurvivesAPowerCut() {
    for (int done = 1; done <= 120; done++) {
      tablet.count(1);
      if (done % 50 == 0) {
        tablet.core.seal();
      }
      tablet.crash();
      assertThat(tablet.report().json()).isEqualTo("{\"n\":" + done + "}");
      assertThat(tablet.core.status().unackedChanges()).isEqualTo(done + 1);
    }
  }

  @Test
  void aFullDiskRefusesTheEditAndTakesItOnceThereIsRoom() {
    tablet.count(1);
    tablet.disk.setFull(true);
    assertThatThrownBy(() -> tablet.count(1)).hasMessageContaining("disk is full");
    assertThat(tablet.report().json()).isEqualTo("{\"n\":1}");

    tablet.disk.setFull(false);
    tablet.count(1);
    assertThat(tablet.report().json()).isEqualTo("{\"n\":2}");
  }

  @Test
  void aBacklogIsCutIntoChainedBundlesWithConsecutiveNonces() {
    tablet.count(12_000);
    List<Bundle> bundles = tablet.bundles();

    assertThat(bundles).hasSize(2);
    assertThat(bundles.get(1).header().previous()).isEqualTo(bundles.get(0).id());
    List<Change> changes = bundles.stream().flatMap(bundle -> bundle.changes().stream()).toList();
    assertThat(changes).hasSize(12_001);
    for (int i = 1; i < changes.size(); i++) {
      assertThat(changes.get(i).nonce()).isEqualTo(Nonces.next(changes.get(i - 1).nonce()));
    }
    assertThat(tablet.decrypted()).isZero();
  }

  @Test
  void aBundleLimitOfOneSignsEachChange() {
    Tablet textbook = Tablet.join(office, "textbook", 1);
    textbook.count(4);
    assertThat(textbook.bundles()).extracting(Bundle::changeCount).containsExactly(1, 1, 1, 1, 1);
  }

  @Test
  void anEditOnMoreHeadsThanAChangeMayNameNeedsAllTheirBundles() {
    tablet.count(0);
    tablet.core.seal();
    Tablet backup = tablet.backup();
    for (int i = 0; i < 70; i++) {
      Tablet clone = backup.backup();
      clone.count(1);
      tablet.pullFrom(clone);
    }
    List<Hash> before = tablet.bundles().stream().skip(1).map(Bundle::id).toList();
    assertThat(tablet.report().heads()).hasSize(70);

    Hash edit = tablet.report().edit(transaction -> transaction.increment("/n", 1));
    assertThat(tablet.report().heads()).containsExactly(edit);
    assertThat(tablet.report().json()).isEqualTo("{\"n\":71}");
    assertThat(tablet.bundles().get(71).needs()).containsAll(before);
  }

  @Test
  void savingAnUnchangedValueWritesNothing() {
    Hash created = tablet.report().put("{\"a\": [1]}");
    assertThat(tablet.report().put("{\"a\": [1]}")).isEqualTo(created);
    assertThat(tablet.core.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void refusedCallsLeaveNoTrace(@TempDir Path dir) throws IOException {
    tablet.count(0);
    Document report = tablet.report();
    Path huge = dir.resolve("huge");
    try (RandomAccessFile sparse = new RandomAccessFile(huge.toFile(), "rw")) {
      sparse.setLength(Document.MAX_ATTACHMENT_BYTES + 1);
    }
    InputStream broken = InputStream.nullInputStream();
    broken.close();

    assertThatThrownBy(() -> report.attach("photo", huge)).hasMessageContaining("at most");
    assertThatThrownBy(() -> report.attach("photo", broken)).hasMessageContaining("not attached");
    assertThatThrownBy(() -> report.attach("", new byte[1])).hasMessageContaining("needs a name");
    assertThatThrownBy(() -> report.edit(edit -> report.put("{}")))
        .hasMessageContaining("use only the transaction");
    assertThatThrownBy(report::restore).hasMessageContaining("not deleted");
    assertThatThrownBy(() -> tablet.core.documents().document(tablet.core, office.space, "\uD83D"))
        .hasMessageContaining("valid text");
    assertThat(report.history()).hasSize(1);
    assertThat(report.json()).isEqualTo("{\"n\":0}");
  }
}
