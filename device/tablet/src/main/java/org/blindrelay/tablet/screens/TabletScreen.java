package org.blindrelay.tablet.screens;

import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.widget.TextView;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.blindrelay.client.Device;
import org.blindrelay.client.FileResult;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.tablet.home.Choices.Switch;
import org.blindrelay.tablet.home.Scratch;
import org.blindrelay.tablet.home.Session;
import org.blindrelay.tablet.pages.Documents;
import org.jspecify.annotations.Nullable;

/** What the command does on a desktop: shipmates, sync files, the cluster's file and salvage. */
public final class TabletScreen extends Screen {
  private static final int WRITE_UNSAVED = 1;
  private static final int WRITE_ALL = 2;
  private static final int READ = 3;
  private static final int CLUSTER = 4;
  private static final long REFRESH_MILLIS = 1000;
  private static final DateTimeFormatter MINUTE =
      DateTimeFormatter.ofPattern("yyyy-MM-dd-HHmm", Locale.ROOT);

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    keepOutOfPictures();
    showMenu();
  }

  private void showMenu() {
    Column column = column("This tablet");
    column.button("Back to the reports", this::finish);

    column.heading("Shipmates");
    column.text(
        "Tablets on one Wi-Fi exchange their work. That saves nothing, but whichever reaches port first sends it all.");
    boolean isOn = home().choices().isOn(Switch.SHIPMATES);
    if (isOn) {
      followShipmates(column.text(""));
    }
    column.button(
        isOn ? "Stop syncing with shipmates" : "Sync with shipmates", () -> setShipmates(!isOn));

    column.heading("Sync files");
    column.text(
        "A file carries work, encrypted, to a shipmate or a courier. A courier's receipts save it.");
    column.button("Write unsaved work to a file", () -> askToWrite(WRITE_UNSAVED));
    column.button("Write everything, for a new shipmate", () -> askToWrite(WRITE_ALL));
    column.button("Read a sync file or receipts", () -> ask(READ, Documents.toOpen("*/*")));

    column.heading("Trouble");
    column.button("Salvage a damaged store", () -> run("Salvaging…", this::salvage));
    column.button("Open a cluster's file", () -> ask(CLUSTER, Documents.toOpen("*/*")));
    column.button("Join again, if shut out", () -> go(JoinScreen.class));
    column.button("Self-test", () -> go(SelfTestScreen.class));
  }

  private void followShipmates(TextView line) {
    line.setText(Tablet.of(this).upkeep().shipmates());
    // A view that has left the screen runs nothing that is posted to it.
    line.postDelayed(() -> followShipmates(line), REFRESH_MILLIS);
  }

  private void setShipmates(boolean on) {
    work(
        () -> {
          home().choices().set(Switch.SHIPMATES, on);
          Tablet.of(this).upkeep().reviewSoon();
          return this::showMenu;
        });
  }

  private void askToWrite(int code) {
    ask(
        code,
        Documents.toCreate("work-" + MINUTE.format(LocalDateTime.now(ZoneId.systemDefault()))));
  }

  @Override
  protected void onActivityResult(int code, int result, @Nullable Intent answer) {
    Uri file = chosen(result, answer);
    if (file == null) {
      return;
    }
    switch (code) {
      case READ -> run("Reading the file…", () -> read(file));
      case CLUSTER -> confirmCluster(file);
      default -> run("Writing the file…", () -> write(file, code == WRITE_ALL));
    }
  }

  private void run(String doing, Work work) {
    column(doing);
    work(work, problem -> showOutcome("That did not work", List.of(problem)));
  }

  private void showOutcome(String title, List<String> lines) {
    Column column = column(title);
    lines.forEach(column::text);
    column.button("Done", this::showMenu);
  }

  private Runnable write(Uri file, boolean isWhole) throws IOException {
    try (Scratch scratch = home().scratch()) {
      Path copy = scratch.resolve("work");
      FileResult written;
      try {
        Device device = home().session().device();
        written = device.files().write(copy, isWhole ? device.spaces() : List.of());
      } catch (RuntimeException e) {
        Documents.deleteIfEmpty(this, file);
        throw e;
      }
      Documents.write(this, file, () -> Files.newInputStream(copy));
      return outcome(
          "The file is written", "In the file", written, "Writing a file saves nothing.");
    }
  }

  private Runnable read(Uri file) throws IOException {
    try (Scratch scratch = home().scratch();
        InputStream in = Documents.open(this, file)) {
      Path copy = scratch.resolve("chosen-file");
      Files.copy(in, copy);
      FileResult read = home().session().device().files().read(copy);
      return read.kind() == FileResult.Kind.RECEIPTS
          ? outcome(
              "The receipts are read", "Newly saved", read, "Only a sync brings others' work.")
          : outcome(
              "The file is read", "New here", read, "Reading a shipmate's file saves nothing.");
    }
  }

  private Runnable outcome(String title, String label, FileResult result, String caveat) {
    List<String> lines = new ArrayList<>(result.problems());
    lines.add(label + ": changes " + result.changes() + ", photos " + result.attachments() + ".");
    lines.add(caveat);
    return () -> showOutcome(result.problems().isEmpty() ? title : title + ", in part", lines);
  }

  private void confirmCluster(Uri file) {
    Column column = column("Use this cluster?");
    column.text(
        "The tablet will trust its servers to save your work. Go on only if the file came from your administrator.");
    column.button("Use it", () -> run("Reading the file…", () -> connect(file)));
    column.button("Cancel", this::showMenu);
  }

  private Runnable connect(Uri file) throws IOException {
    Session session = home().session();
    session.device().connect(Documents.readText(this, file));
    session.api().sync().syncNow();
    return () -> showOutcome("The tablet now syncs with that cluster", List.of());
  }

  private Runnable salvage() {
    SalvageReport report = home().salvage();
    List<String> lines = new ArrayList<>(report.notes());
    report.toEnterAgain().forEach(edit -> lines.add("Enter again: " + edit));
    try {
      home().session();
    } catch (BlindrelayException e) {
      lines.add(sentence(e)); // The notes are shown only once, so this must not replace them.
    }
    boolean isSound = report.damagedRows() == 0 && lines.isEmpty();
    return () -> showOutcome(isSound ? "Nothing was damaged" : "The store was salvaged", lines);
  }
}
