package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** However a folder went back in time, an edit with an id that is sent again adds its row once. */
@Tag("slow")
class RolledBackFoldersTest extends WithPort {
  private static int spaces;

  private String space;
  private String home;
  private Device tablet;

  @BeforeEach
  void board() {
    space = "vessel" + ++spaces;
    tablet = port.writer(space);
    home = tablet.name();
    report().put("{\"defects\": []}");
    sync(tablet);
  }

  private Document report() {
    return tablet.space(space).document("report");
  }

  private Hash send(List<Hash> seen) {
    return report()
        .editAt(seen, "one", edit -> edit.insert("/defects", 0, new JsonPrimitive("crack")));
  }

  private void switchTo(String folder) {
    tablet.close();
    tablet = port.open(folder);
  }

  /** Closes the tablet. The copy's key file has an old time, as if the copy had kept its times. */
  private String copy() throws IOException {
    tablet.close();
    Path to = Files.createDirectory(port.home(home + "-copy"));
    try (Stream<Path> files = Files.list(port.home(home))) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    Files.setLastModifiedTime(to.resolve("key"), FileTime.fromMillis(0));
    return home + "-copy";
  }

  private void dropWhatEarlierReleasesLacked() {
    Core core = Internals.core(tablet);
    core.run(
        () -> {
          Engine engine = core.verifiedStore().store().engine();
          Batch batch = new Batch().delete(PRIVATE, PrivateRow.FIRST_FOLDER.key());
          PrivateRow.CAUGHT_UP_COPY.deleteAll(engine, batch);
          engine.write(batch);
        });
  }

  private void assertMadeOnce(List<Hash> seen, Hash first) {
    assertThatThrownBy(() -> send(seen)).hasMessageContaining("restored");
    sync(tablet);
    assertThat(send(seen)).isEqualTo(first);
    sync(tablet);
    assertThat(report().json()).isEqualTo("{\"defects\":[\"crack\"]}");
    assertThat(report().conflicts()).isEmpty();
  }

  // cleat-3
  @Test
  void aBackupByAnEarlierReleaseIsRestored() throws IOException {
    List<Hash> seen = report().heads();
    dropWhatEarlierReleasesLacked();
    String backup = copy();
    switchTo(home);
    Hash first = send(seen);
    sync(tablet);
    switchTo(backup);
    assertMadeOnce(seen, first);
  }

  // cleat-3
  @Test
  void aSalvageGivesUpTheLog() throws IOException {
    tablet.close();
    tablet = port.open(home, options -> DeviceOptions.defaults());
    List<Hash> seen = report().heads();
    Hash first = send(seen);
    Path folder = port.home(home);
    byte[] store = Files.readAllBytes(folder.resolve("store.db"));
    byte[] end = Files.readAllBytes(folder.resolve("store.db-end"));
    sync(tablet);
    tablet.close();
    Files.write(folder.resolve("store.db"), store);
    Files.write(folder.resolve("store.db-end"), end);
    Device.salvage(folder, Unlock.key(new byte[32]), DeviceOptions.defaults().withoutFsync());
    switchTo(home);
    assertMadeOnce(seen, first);
  }

  // cleat-3
  @Test
  void itReturnsFromACopyToTheOriginal() throws IOException {
    switchTo(copy());
    List<Hash> seen = report().heads();
    Hash first = send(seen);
    sync(tablet);
    switchTo(home);
    assertMadeOnce(seen, first);
  }

  // marlin-2
  @Test
  void anUploadDoesNotEndACopysWait() throws IOException {
    List<Hash> seen = report().heads();
    dropWhatEarlierReleasesLacked();
    String backup = copy();
    switchTo(backup);
    tablet.space(space).document("other").put("{}");
    tablet.sync(SYNC.withAccessOnly(true));
    switchTo(backup);
    assertThatThrownBy(() -> send(seen)).hasMessageContaining("restored");
  }
}
