package org.blindrelay.cli.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.Spreadsheets;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A device joins a space with a long history, through real servers and with real threads. */
@Tag("slow")
class JoiningTest extends WithPort {
  private static final int REPORTS = 60;
  private static final String TODAY = "report-" + (REPORTS - 1);

  /** Its history has over 4 MiB, which makes it long. */
  private Device author(String space) {
    Device author = port.writer(space);
    for (int i = 0; i < REPORTS; i++) {
      String text = "x".repeat(i < 10 ? 100_000 : 10);
      for (int edits = i < 10 ? 5 : 1; edits > 0; edits--) {
        String pointer = "/text" + edits;
        author.space(space).document("report-" + i).edit(edit -> edit.set(pointer, text));
      }
      Internals.core(author).seal();
    }
    Port.sync(author);
    return author;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).isLessThan(deadline);
      Thread.sleep(20);
    }
  }

  @Test
  void onAMeteredLinkABackgroundSyncGetsWhatIsOpenedAndSaysWhatItLeavesOut() throws Exception {
    String name = "metered";
    Device author = author(name);
    Device tablet = port.newcomer(name, Role.WRITER);
    tablet.setMetered(true);
    try (BackgroundSync sync = tablet.syncInBackground(BackgroundOptions.defaults())) {
      await(() -> sync.state().phase() == SyncState.Phase.UP_TO_DATE);
      assertThat(sync.state().summary()).contains("except for space metered");
      assertThat(sync.state().histories()).singleElement().matches(one -> one.documents() == 48);
      Space space = tablet.space(name);
      assertThat(space.warnings()).singleElement().asString().contains("in full");

      assertThat(space.document("report-3").exists()).isFalse();
      await(() -> space.documents().contains("report-3"));
      space.document("report-3").edit(edit -> edit.set("/text", "checked"));
      await(() -> space.document("report-3").status() == DocumentStatus.SAVED);

      author.space(name).document(TODAY).edit(edit -> edit.set("/text", "news"));
      Port.sync(author);
      assertThat(author.space(name).document("report-3").json()).contains("checked");
      await(() -> space.document(TODAY).json().contains("news"));
    }
    assertThat(tablet.sync(SYNC.withHistory(SyncOptions.History.ALL)).leftOut()).isEmpty();
    assertThat(tablet.space(name).documents()).hasSize(REPORTS);
    assertThat(tablet.historyProgress()).isEmpty();
  }

  @Test
  void aSpreadsheetOfWhatIsPartlyHereIsMadeOnlyIfAskedFor() {
    String name = "sheets";
    author(name);
    Device tablet = port.newcomer(name, Role.WRITER);
    tablet.sync(SYNC.withHistory(SyncOptions.History.NEWEST));
    Spreadsheets sheets = tablet.space(name).spreadsheets();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertThatThrownBy(() -> sheets.exportQuery(Query.all(), out))
        .hasMessageContaining("--partial");
    assertThatThrownBy(() -> sheets.exportTable("report-0", "/rows", out))
        .hasMessageContaining("--partial");
    assertThat(out.size()).isZero();

    assertThat(sheets.withPartialExports(true).exportQuery(Query.all(), out)).isNotEmpty();
    assertThat(out.toString(UTF_8).lines()).hasSize(1 + 48);

    tablet.sync(SYNC);
    out.reset();
    sheets.exportQuery(Query.all(), out);
    assertThat(out.toString(UTF_8).lines()).hasSize(1 + REPORTS);
  }

  @Test
  void whileTheHistoryComesEditsAreSavedAndOpenedDocumentsOvertakeIt() throws Exception {
    String name = "beside";
    author(name);
    BadLink link = new BadLink(0, 100_000).hanging(Duration.ofMinutes(2));
    Device joined = port.newcomer(name, Role.WRITER);
    joined.close();
    Device tablet = port.open(joined.name(), options -> options.withSocketFactory(link));

    CompletableFuture<SyncResult> sync = CompletableFuture.supplyAsync(() -> tablet.sync(SYNC));
    await(() -> tablet.hasSpace(name) && tablet.space(name).documents().contains(TODAY));
    Space space = tablet.space(name);
    space.document(TODAY).edit(edit -> edit.set("/text", "checked"));
    await(() -> space.document(TODAY).status() == DocumentStatus.SAVED);
    await(() -> space.document("report-10").exists());
    assertThat(sync).isNotDone();

    link.mend();
    assertThat(sync.get().upToDate()).isTrue();
    assertThat(space.documents()).hasSize(REPORTS);
  }
}
