package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.MirroredEngine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Something rots on a tablet that has unsent work. After a salvage, all the rest is saved. */
@Tag("slow")
class SalvagedWorkTest extends WithPort {
  private static final byte[] PHOTO = new byte[300_000];
  private static int spaces;

  @TempDir Path dir;
  private String space;
  private Device tablet;
  private Device office;

  @BeforeEach
  void board() {
    new Random(1).nextBytes(PHOTO);
    space = "vessel" + ++spaces;
    tablet = port.writer(space);
    office = port.writer(space);
    document("hull").put("{\"verdict\": \"sound\"}");
    sync(tablet);
  }

  private Document document(String name) {
    return tablet.space(space).document(name);
  }

  private Path home() {
    return port.home(tablet.name());
  }

  /** Changes both copies of a row, as a bug of an earlier version would have. */
  private void onTheDisk(Consumer<Engine> change) {
    tablet.close();
    try (Engine file = SqliteEngine.open(home().resolve("store.db"), false)) {
      change.accept(new MirroredEngine(file));
    }
    tablet = port.open(tablet.name());
  }

  private static List<ByteString> keys(Engine file, Engine.Table table) {
    List<ByteString> keys = new ArrayList<>();
    file.scanKeys(
        table, new byte[1], Keys.after(new byte[1]), key -> keys.add(ByteString.copyFrom(key)));
    return keys;
  }

  /** Seals some work, and returns the keys of the rows that this adds to a table. */
  private List<ByteString> sealed(Engine.Table table, Runnable work) {
    List<ByteString> before = new ArrayList<>();
    List<ByteString> added = new ArrayList<>();
    onTheDisk(file -> before.addAll(keys(file, table)));
    work.run();
    Internals.core(tablet).seal();
    onTheDisk(file -> added.addAll(keys(file, table)));
    added.removeAll(before);
    return added;
  }

  private void rot(List<ByteString> bodies) {
    onTheDisk(
        file ->
            bodies.forEach(key -> file.write(new Batch().put(BODIES, key.toByteArray(), PHOTO))));
  }

  private SalvageReport salvage() {
    tablet.close();
    SalvageReport report =
        Device.salvage(home(), Unlock.key(new byte[32]), DeviceOptions.defaults().withoutFsync());
    tablet = port.open(tablet.name());
    return report;
  }

  private Map<String, String> saved() {
    sync(tablet);
    sync(office);
    assertThat(documents(office)).isEqualTo(documents(tablet));
    assertThat(tablet.status().unackedChanges()).isZero();
    assertThat(salvage().damagedRows()).isZero();
    return documents(office);
  }

  private Map<String, String> documents(Device device) {
    Map<String, String> all = new TreeMap<>();
    Space here = device.space(space);
    here.documents().forEach(name -> all.put(name, here.document(name).json()));
    return all;
  }

  @Test
  void aRottenUnsentBundleCostsOnlyItsOwnEdits() {
    List<ByteString> lost =
        sealed(BODIES, () -> document("hull").edit(edit -> edit.set("/lost", "yes")));
    document("deck").put("{\"notes\": \"wet\"}");
    document("deck").attach("bow", PHOTO);
    document("hull").edit(edit -> edit.set("/verdict", 2));
    Internals.core(tablet).seal();
    document("deck").edit(edit -> edit.splice("/notes", 3, 0, " planks"));
    rot(lost);
    assertThat(tablet.sync(SYNC).problems())
        .anyMatch(problem -> problem.contains("device salvage"))
        .noneMatch(problem -> problem.contains("ran out of time"));

    SalvageReport report = salvage();
    assertThat(report.toEnterAgain()).containsExactly("hull: set \"/verdict\" 2");
    assertThat(report.notes()).anyMatch(note -> note.contains("given up"));
    document("hull").edit(edit -> edit.set("/verdict", 2));

    assertThat(saved())
        .isEqualTo(Map.of("hull", "{\"verdict\":2}", "deck", "{\"notes\":\"wet planks\"}"));
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    office.space(space).document("deck").attachment("bow", photo);
    assertThat(photo.toByteArray()).isEqualTo(PHOTO);
  }

  @Test
  void oneSyncSavesAFileThatWaitedForItWhateverTheBudget() {
    List<ByteString> lost = sealed(BODIES, () -> document("hull").edit(edit -> edit.set("/mm", 1)));
    document("hull").attach("bow", PHOTO);
    Internals.core(tablet).seal();
    rot(lost);
    salvage();
    tablet.setAttachmentBudget(1L);
    tablet.evictAttachmentsWithoutSync();

    sync(tablet);

    assertThat(tablet.status().unackedChanges()).isZero();
    assertThat(document("hull").status()).isEqualTo(DocumentStatus.SAVED);
    sync(office);
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    office.space(space).document("hull").attachment("bow", photo);
    assertThat(photo.toByteArray()).isEqualTo(PHOTO);
  }

  @Test
  void ifAShipmateHadItAfterAllItComesBackAndNothingDoubles() {
    List<ByteString> lost = sealed(BODIES, () -> document("engine").put("{}"));
    document("deck").put("{\"n\": 0, \"rows\": [1]}");
    document("deck").edit(edit -> edit.increment("/n", 1));
    tablet.files().write(dir.resolve("stick"));
    document("deck").edit(edit -> edit.increment("/n", 1));
    rot(lost);
    salvage();
    assertThat(saved()).containsOnlyKeys("hull", "deck");

    office.files().read(dir.resolve("stick"));
    sync(office);

    assertThat(saved()).containsKey("engine").containsEntry("deck", "{\"n\":2,\"rows\":[1]}");
  }

  @Test
  void aRottenBundleThatIsSavedIsLeftForASyncToFetch() {
    List<ByteString> rotten = sealed(BODIES, () -> document("engine").put("{\"oil\": \"low\"}"));
    sync(tablet);
    document("engine").edit(edit -> edit.splice("/oil", 0, 0, "very "));
    Internals.core(tablet).seal();
    rot(rotten);

    SalvageReport report = salvage();

    assertThat(report.notes()).singleElement().asString().contains("a sync fetches");
    assertThat(saved()).containsEntry("engine", "{\"oil\":\"very low\"}");
  }

  @Test
  void aRottenUnsentPhotoIsNamedAndCostsNoEdit() throws IOException {
    document("hull").attach("crack", PHOTO);
    document("deck").put("{}");
    Internals.core(tablet).seal();
    try (RandomAccessFile file = new RandomAccessFile(home().resolve("bodies.1").toFile(), "rw")) {
      file.seek(100_000);
      file.writeLong(0);
    }
    assertThat(tablet.files().write(dir.resolve("stick")).problems()).isNotEmpty();

    assertThat(salvage().notes()).anyMatch(note -> note.contains("'crack' of hull"));

    assertThat(saved()).containsOnlyKeys("hull", "deck");
  }

  @Test
  void anyRowThatABundleAddedToTheIndexIsMadeAgain() {
    for (char tag : "LIT".toCharArray()) {
      String name = "report " + tag;
      List<ByteString> rows = sealed(INDEX, () -> document(name).put("{\"a\": 1}"));
      rows.removeIf(key -> key.byteAt(2) != tag);
      document("later").put("{\"after\": \"" + tag + "\"}");
      Internals.core(tablet).seal();
      onTheDisk(file -> file.write(new Batch().delete(INDEX, rows.get(0).toByteArray())));

      assertThat(salvage().notes()).singleElement().asString().contains("index was wrong");

      assertThat(tablet.status().unackedChanges()).isEqualTo(2);
      assertThat(saved()).containsEntry(name, "{\"a\":1}");
    }
  }

  /** Versions up to 0.2.0 could leave this when memory ran out in a download. */
  @Test
  void aGapInTheLogIsFetchedAgain() {
    List<ByteString> gap = null;
    for (int i = 0; i < 3; i++) {
      office.space(space).document("notice " + i).put("{}");
      sync(office);
      List<ByteString> added = sealed(BODIES, () -> sync(tablet));
      gap = i == 1 ? added : gap;
    }
    document("deck").put("{}");
    byte[] key = gap.get(0).toByteArray();
    onTheDisk(file -> file.write(new Batch().delete(BODIES, key).delete(INDEX, key)));
    assertThatThrownBy(() -> documents(tablet)).hasMessageContaining("device salvage");

    salvage();

    assertThat(saved()).containsOnlyKeys("hull", "deck", "notice 0", "notice 1", "notice 2");
  }
}
