package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.OpenBundle;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit of a real store's private row is flipped, and the device is salvaged. */
class SalvageTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @TempDir Path dir;
  private Path home;
  private Device admin;
  private Hash space;

  @BeforeEach
  void enrol() {
    home = dir.resolve("tablet");
    admin = Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
    space = admin.createSpace("aurora").id();
    try (Device tablet = Device.request(home, KEY, "tablet", OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.space("aurora").add("tablet", Role.WRITER);
      carry(admin, tablet);
    }
  }

  @AfterEach
  void close() {
    admin.close();
  }

  private void carry(Device from, Device to) {
    Office.deliver(from.core(), Office.items(from.core(), space), to.core());
  }

  private static List<String> keys(Path home) {
    List<String> keys = new ArrayList<>();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      file.scanKeys(
          PRIVATE, new byte[1], new byte[] {-1}, key -> keys.add(new String(key, ISO_8859_1)));
    }
    return keys;
  }

  private static void rot(Path home, String key) {
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      byte[] row = file.get(PRIVATE, key.getBytes(ISO_8859_1));
      row[row.length / 2] ^= 1;
      file.write(new Batch().put(PRIVATE, key.getBytes(ISO_8859_1), row));
    }
  }

  private Path copy(Path from, String name) throws IOException {
    Path to = Files.createDirectory(dir.resolve(name));
    try (var files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }

  private static Map<String, String> documents(Device device) {
    Map<String, String> all = new TreeMap<>();
    Space aurora = device.space("aurora");
    aurora.documents().forEach(name -> all.put(name, aurora.document(name).json()));
    return all;
  }

  @Test
  void anUnsavedRaiseOfTheLevelOutlastsAnyOneRottenRowOfItsOwn() throws IOException {
    Path office = dir.resolve("office");
    DeviceOptions options = OPTIONS.withFoundingLevel(FormatLevel.V0_5);
    Internals.createOrganization(office, KEY, "Tidewater", options).close();
    List<String> before = keys(office);
    try (Device device = Device.open(office, KEY, OPTIONS)) {
      device.organization().raiseLevel(device.organization().planLevel(FormatLevel.V0_6), false);
    }
    List<String> added = keys(office);
    added.removeAll(before);
    assertThat(added).isNotEmpty();

    for (int i = 0; i < added.size(); i++) {
      Path rotten = copy(office, "rotten-" + i);
      rot(rotten, added.get(i));
      Device.salvage(rotten, KEY, OPTIONS);
      try (Device device = Device.open(rotten, KEY, OPTIONS)) {
        assertThat(device.organization().level()).isEqualTo(FormatLevel.V0_6);
        assertThat(device.core().revocations().unacked()).hasSize(1);
      }
    }
  }

  @Test
  void aRottenPageCostsOnlyItsOwnEditsAndTheRestSyncs() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Space aurora = tablet.space("aurora");
      Document log = aurora.document("log");
      log.put("{\"notes\": \"\"}");
      for (int i = 0; i < 100; i++) {
        String field = "/f" + i;
        log.edit(edit -> edit.set(field, "sound"));
        log.edit(edit -> edit.splice("/notes", edit.length("/notes"), 0, "x"));
      }
      log.edit(edit -> edit.splice("/notes", 100, 0, "the end"));
      aurora.document("other").put("{\"late\": true}");
      aurora.documents();
    }
    List<String> pages = keys(home).stream().filter(key -> key.startsWith("up")).toList();
    assertThat(pages).hasSizeGreaterThan(4);
    int kept = editsIn(pages.subList(0, 2)).size() - 1;
    List<Change> lost = editsIn(pages.subList(2, 3));
    assertThat(lost).hasSizeBetween(1, 40);
    assertThat(lost.stream().mapToInt(edit -> edit.ciphertext().length).sum())
        .isLessThanOrEqualTo(3000);
    int firstOrphan = kept + lost.size();
    rot(home, pages.get(2));
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThatThrownBy(tablet::status).hasMessageContaining("device salvage");
    }

    SalvageReport report = Device.salvage(home, KEY, OPTIONS);

    assertThat(report.damagedRows()).isEqualTo(1);
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      expected.add("log: set \"/f" + i + "\" \"sound\"");
      expected.add("log: type into \"/notes\" " + (i < 99 ? "\"x\"" : "\"xthe end\""));
    }
    assertThat(report.toEnterAgain()).isEqualTo(expected.subList(firstOrphan, 200));
    assertThat(Device.salvage(home, KEY, OPTIONS))
        .isEqualTo(new SalvageReport(0, List.of(), report.toEnterAgain()));
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(tablet, admin);
      assertThat(documents(admin))
          .isEqualTo(documents(tablet))
          .containsEntry("other", "{\"late\":true}");
      JsonObject before = new JsonObject();
      before.addProperty("notes", "x".repeat(kept / 2));
      for (int i = 0; 2 * i < kept; i++) {
        before.addProperty("f" + i, "sound");
      }
      assertThat(tablet.space("aurora").document("log").read()).isEqualTo(before);
    }
  }

  private List<Change> editsIn(List<String> pages) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Core core = tablet.core();
      Engine engine = core.verifiedStore().store().engine();
      return core.with(
          parts ->
              pages.stream()
                  .map(key -> engine.get(PRIVATE, key.getBytes(ISO_8859_1)))
                  .flatMap(
                      page ->
                          OpenBundle.decodePage(core.keyring().writeContext(space), page).stream())
                  .map(OpenBundle.Stored::change)
                  .toList());
    }
  }

  @Test
  void unsentWorkIsNotGivenUpForReadsThatFail() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("hull").attach("crack", new byte[1000]);
      tablet.core().seal();
    }
    Platform failing =
        new Platform() {
          @Override
          public Engine openStore(Path file, boolean fsync) {
            return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
              @Override
              public byte[] get(Table table, byte[] key) {
                if (table == BODIES) {
                  throw new DamagedException("input/output error", new IOException());
                }
                return super.get(table, key);
              }
            };
          }

          @Override
          public long elapsedMillis() {
            return 0;
          }
        };

    assertThatThrownBy(() -> Device.salvage(home, KEY, OPTIONS.withPlatform(failing)))
        .hasMessageContaining("Nothing was changed");

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(fileBytes(tablet, "hull")).isEqualTo(1000);
    }
  }

  @Test
  void soundEditsStayWhileAnAccessRecordIsDamaged() throws IOException {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("hull").put("{\"a\": 1}");
    }
    rot(home, keys(home).stream().filter(key -> key.startsWith("m")).findFirst().orElseThrow());
    List<byte[]> bodies = new ArrayList<>();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      file.scanKeys(BODIES, new byte[1], new byte[] {1}, bodies::add);
    }
    for (byte[] body : bodies) {
      Path copy = copy(home, "copy" + bodies.indexOf(body));
      try (Engine file = SqliteEngine.open(copy.resolve("store.db"), false)) {
        file.write(new Batch().put(BODIES, body, new byte[100]));
      }
      assertThat(Device.salvage(copy, KEY, OPTIONS).notes()).noneMatch(n -> n.contains("lost"));
      assertThat(keys(copy)).anyMatch(key -> key.startsWith("up"));
    }
  }

  private static long fileBytes(Device device, String document) {
    return device
        .space("aurora")
        .document(document)
        .attachment("crack", new ByteArrayOutputStream());
  }

  @Test
  void aFileOutlivesItsDocumentsFirstEditAndWhatIsSpelledOutOutlivesFreeing() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Document hull = tablet.space("aurora").document("hull");
      hull.put("{\"template\": \"" + "x".repeat(2900) + "\"}");
      hull.edit(edit -> edit.set("/notes", "y".repeat(200)));
      hull.attach("crack", new byte[1000]);
    }
    rot(home, keys(home).stream().filter(key -> key.startsWith("up")).findFirst().orElseThrow());

    List<String> spelledOut = Device.salvage(home, KEY, OPTIONS).toEnterAgain();

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(tablet.status().unackedChanges()).isOne();
      assertThatThrownBy(tablet.space("aurora")::freeStorage)
          .isInstanceOf(BlindrelayException.class);
      tablet.core().with(parts -> parts.attachWaitingFiles());
      assertThat(fileBytes(tablet, tablet.space("aurora").documents().get(0))).isEqualTo(1000);
      Core core = tablet.core();
      core.seal();
      core.run(() -> core.outbox().erase(space));
      core.run(() -> core.outbox().saved().vouchForAll(space));
      tablet.space("aurora").freeStorage();
    }
    assertThat(Device.salvage(home, KEY, OPTIONS).toEnterAgain())
        .isNotEmpty()
        .isEqualTo(spelledOut);
  }

  @Test
  void aWholePhotoWhoseHeaderIsRottenGetsANewOne() {
    byte[] header;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("hull").attach("crack", new byte[30_000]);
      tablet.core().seal();
      header =
          Office.items(tablet.core(), space).stream()
              .filter(AttachmentHeader.class::isInstance)
              .findFirst()
              .orElseThrow()
              .encoded();
    }
    int nonceAndTagBytes = 28;
    rotOneBody(row -> row.length == header.length + nonceAndTagBytes);

    assertThat(Device.salvage(home, KEY, OPTIONS).notes())
        .anyMatch(note -> note.contains("'crack' of hull is whole"));
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(tablet.attachmentProgress().toSend()).isOne();
    }
  }

  @Test
  void aRottenPreviewIsNamed() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet
          .space("aurora")
          .document("hull")
          .attach("crack", new ByteArrayInputStream(new byte[3000]), new byte[30_000]);
    }
    rotOneBody(row -> row.length > 30_000);

    assertThat(Device.salvage(home, KEY, OPTIONS).notes())
        .anyMatch(note -> note.contains("check attachment 'crack' of hull"));
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Core core = tablet.core();
      PositionSet allButThePreview = new PositionSet();
      Office.items(core, space).stream()
          .filter(item -> !(item instanceof AttachmentHeader header && header.isPreview()))
          .forEach(
              item ->
                  allButThePreview.add(
                      core.verifiedStore().store().space(space).position(item.id())));
      core.run(() -> core.outbox().erase(space));
      core.run(() -> core.outbox().saved().vouch(space, allButThePreview));
      assertThat(tablet.space("aurora").document("hull").status())
          .isEqualTo(DocumentStatus.TEXT_SAVED);
    }
  }

  @Test
  void whatIsMadeAgainOverwritesNoWorkOfAColleague() {
    hull(admin).put("{\"mm\": 0}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      sealALargeEdit(tablet);
      hull(tablet).edit(edit -> edit.set("/mm", 12));
      hull(tablet).edit(edit -> edit.set("/berth", 7));
      hull(tablet).attach("crack", new byte[10]);
      hull(admin).edit(edit -> edit.set("/mm", 6));
      hull(admin).attach("crack", new byte[20]);
      carry(admin, tablet);
    }
    rotOneBody(row -> row.length > 30_000);

    List<String> spelledOut = Device.salvage(home, KEY, OPTIONS).toEnterAgain();

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(spelledOut)
          .containsExactly(
              "hull: set \"/mm\" 12",
              "hull: set \"/berth\" 7",
              ("hull: attach \"crack\": it is listed as \"" + hull(tablet).attachments().get(1))
                  + "\"; detach any other file that it was to replace");
      assertThat(hull(tablet).json()).isEqualTo("{\"mm\":6}");
      assertThat(hull(tablet).attachmentInfo())
          .extracting(AttachmentInfo::bytes)
          .containsExactly(20L, 10L);
    }
  }

  @Test
  void nothingDoublesWhenAShipmateHadTheEditsBehindARottenBundle() {
    hull(admin).put("{\"cracks\": 10, \"findings\": [], \"notes\": \"\"}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      sealALargeEdit(tablet);
      hull(tablet).edit(edit -> edit.increment("/cracks", 5));
      hull(tablet).put(hull(tablet).json().replace("[]", "[1]"));
      hull(tablet).edit(edit -> edit.splice("/notes", 0, 0, "12"));
      carry(tablet, admin);
    }
    String meant = hull(admin).json();
    rotOneBody(row -> row.length > 30_000);

    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(tablet, admin);
    }
    assertThat(hull(admin).json()).isEqualTo(meant);
  }

  @Test
  void aRemovalOfWhatMayComeBackIsSpelledOut() {
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      sealALargeEdit(tablet);
      hull(tablet).edit(edit -> edit.remove("/log"));
    }
    rotOneBody(row -> row.length > 30_000);

    assertThat(Device.salvage(home, KEY, OPTIONS).toEnterAgain())
        .containsExactly("hull: remove \"/log\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSalvageLeavesAValueThatTheDocumentOnceHad(boolean losesABundle) {
    hull(admin).put("{\"n\": 0}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      if (losesABundle) {
        hull(tablet).edit(edit -> edit.set("/n", 100));
        sealALargeEdit(tablet);
      } else {
        hull(tablet).overwrite("{\"n\": 100, \"log\": \"" + "x".repeat(4000) + "\"}");
      }
      hull(tablet).edit(edit -> edit.increment("/n", 5));
      hull(tablet).edit(edit -> edit.set("/verdict", "seaworthy"));
      hull(tablet).edit(edit -> edit.splice("/verdict", 0, 0, "not "));
    }
    if (losesABundle) {
      rotOneBody(row -> row.length > 30_000);
    } else {
      rotFirstPage();
    }

    List<String> spelledOut = Device.salvage(home, KEY, OPTIONS).toEnterAgain();

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(hull(tablet).json()).isEqualTo("{\"n\":0}");
    }
    assertThat(spelledOut).hasSize(3);
  }

  @Test
  void aSealedFileThatReplacedOneOfTwoRivalsIsKept() {
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      hull(admin).attach("crack", new byte[10]);
      hull(tablet).attach("crack", new byte[20]);
      tablet.core().seal();
      carry(admin, tablet);
      sealAFileAfterALargeEdit(tablet);
    }
    rotOneBody(row -> row.length > 30_000);

    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.core().with(parts -> parts.attachWaitingFiles());
      assertThat(tablet.attachmentProgress().bytesToSend()).isGreaterThan(3000);
    }
  }

  // hawser-2
  @Test
  void theValuesOfAnEditThatAlsoBringsBackAFileAreSpelledOut() {
    Outcome outcome =
        salvageAfter(
            tablet -> {
              List<Hash> earlier = hull(tablet).heads();
              hull(tablet).edit(edit -> edit.set("/mm", 60));
              hull(tablet).edit(edit -> edit.detach("crack"));
              hull(tablet).edit(hull(tablet).backTo(earlier));
              tablet.core().seal();
            });

    assertThat(outcome.lines).containsSubsequence("hull: set \"/mm\" 60", "hull: set \"/mm\" 6");
    assertThat(outcome.fileSizes).containsExactly(10L);
  }

  // hawser-3
  @Test
  void theRemovalOfAFileWhoseNameIsUsedAgainIsSpelledOut() {
    Outcome outcome =
        salvageAfter(
            tablet -> {
              hull(tablet).edit(edit -> edit.detach("crack"));
              hull(tablet).attach("crack", new byte[20]);
              tablet.core().seal();
            });

    assertThat(outcome.lines)
        .satisfiesExactly(
            line -> assertThat(line).startsWith("hull: detach \"crack\", but look first"),
            line -> assertThat(line).contains("listed as \"crack~"));
    assertThat(outcome.fileSizes).containsExactly(10L, 20L);
  }

  // hawser-4
  @Test
  void aFileOutlivesARemovalThatHadNotSeenIt() {
    Outcome outcome =
        salvageAfter(
            tablet -> {
              List<Hash> seen = hull(tablet).heads();
              hull(tablet).attach("crack", new byte[20]);
              hull(tablet).editAt(seen, edit -> edit.detach("crack"));
            });

    assertThat(outcome.fileSizes).containsExactly(10L, 20L);
  }

  // hawser-6
  @Test
  void aWithdrawnFileDoesNotComeBackWithItsRivalsReplacement() {
    Outcome outcome =
        salvageAfter(
            tablet -> {
              hull(admin).attach("crack", new byte[20]);
              hull(tablet).attach("crack", new byte[30]);
              carry(admin, tablet);
              hull(tablet).attach(nameOfFile(tablet, 20), new byte[40]);
              String own = nameOfFile(tablet, 30);
              hull(tablet).edit(edit -> edit.detach(own));
            });

    assertThat(outcome.fileSizes).containsExactly(20L, 40L);
  }

  private static String nameOfFile(Device device, long bytes) {
    return hull(device).attachmentInfo().stream()
        .filter(file -> file.bytes() == bytes)
        .findFirst()
        .orElseThrow()
        .name();
  }

  private record Outcome(List<String> lines, List<Long> fileSizes) {}

  /** The work follows a bundle that rots. Before that, the report has a file of 10 bytes. */
  private Outcome salvageAfter(Consumer<Device> work) {
    hull(admin).put("{\"mm\": 6}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      hull(tablet).attach("crack", new byte[10]);
      carry(tablet, admin);
      sealALargeEdit(tablet);
      work.accept(tablet);
    }
    rotOneBody(row -> row.length > 30_000);
    List<String> lines = Device.salvage(home, KEY, OPTIONS).toEnterAgain();
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.core().with(parts -> parts.attachWaitingFiles());
      return new Outcome(
          lines, hull(tablet).attachmentInfo().stream().map(AttachmentInfo::bytes).toList());
    }
  }

  @Test
  void aDocumentIsNotSavedWhileItsFileWaits() {
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      sealAFileAfterALargeEdit(tablet);
    }
    rotOneBody(row -> row.length > 30_000);
    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(statusWithAllItemsSaved(tablet)).isEqualTo(DocumentStatus.TEXT_SAVED);
      tablet.core().with(parts -> parts.attachWaitingFiles());
      assertThat(statusWithAllItemsSaved(tablet)).isEqualTo(DocumentStatus.SAVED);
    }
  }

  @Test
  void aDocumentIsNotSavedWhileItsFileIsKeptForTheNextSalvage() {
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      hull(tablet).attach("crack", new byte[1000]);
    }
    rot(home, keys(home).stream().filter(key -> key.endsWith("self")).findFirst().orElseThrow());
    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.space("aurora").add(tablet.name(), Role.READER);
      carry(admin, tablet);
      assertThat(statusWithAllItemsSaved(tablet)).isEqualTo(DocumentStatus.TEXT_SAVED);
    }
  }

  private DocumentStatus statusWithAllItemsSaved(Device tablet) {
    tablet.core().seal();
    callAllSaved(tablet.core());
    DocumentStatus status = hull(tablet).status();
    assertThat(tablet.space("aurora").query(Query.all()).rows())
        .singleElement()
        .matches(row -> row.status() == status);
    return status;
  }

  @Test
  void aSignOffAndAFormBehindALostEditAreSpelledOut() {
    String schema = "{'$id':'hull','properties':{'state':{'enum':['%s']}}}".replace('\'', '"');
    admin.space("aurora").add("tablet", Role.ADMIN);
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      sealALargeEdit(tablet);
      hull(tablet).signOffs().sign(hull(tablet).heads(), "");
      tablet.core().seal();
      Forms forms = tablet.space("aurora").forms();
      forms.publish(Form.parse(schema.formatted("x".repeat(4000))));
      forms.publish(Form.parse(schema.formatted("Second")));
    }
    rotOneBody(row -> row.length > 30_000);
    rotFirstPage();

    assertThat(Device.salvage(home, KEY, OPTIONS).toEnterAgain())
        .hasSize(2)
        .contains("hull: sign off")
        .anyMatch(line -> line.contains("publish the form") && line.contains("Second"));
  }

  @Test
  void anUndoThatWasLostIsNotAnsweredAsMadeAndCanBeMadeAnew() {
    List<Hash> slip;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      hull(tablet).put("{\"mm\": 6}");
      slip = List.of(hull(tablet).edit(edit -> edit.set("/mm", 60)));
      tablet.core().seal();
      hull(tablet).undo(slip, "first");
    }
    rotFirstPage();
    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThatThrownBy(() -> hull(tablet).undo(slip, "first")).hasMessageContaining("a new id");
      hull(tablet).undo(slip, "second");
      assertThat(hull(tablet).json()).isEqualTo("{\"mm\":6}");
    }
  }

  @Test
  void typingInTwoPlacesIsNotSpelledOutAsOneValue() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      hull(tablet).put("{\"notes\": \"Port 14 mm. Starboard  mm.\"}");
      tablet.core().seal();
      hull(tablet).edit(edit -> edit.set("/log", "x".repeat(4000)));
      hull(tablet).edit(edit -> edit.splice("/notes", 22, 0, "9"));
      hull(tablet).edit(edit -> edit.splice("/notes", 7, 0, "."));
      hull(tablet).edit(edit -> edit.splice("/notes", 8, 0, "25"));
      hull(tablet).edit(edit -> edit.splice("/notes", 10, 0, "0"));
    }
    rotFirstPage();

    assertThat(Device.salvage(home, KEY, OPTIONS).toEnterAgain())
        .containsExactly("hull: type into \"/notes\" \"9\"", "hull: type into \"/notes\" \".250\"");
  }

  @Test
  void aPhotoThatIsLeftWithoutItsHeaderIsNotFreedAndASalvageSendsIt() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      hull(tablet).attach("crack", new byte[1000]);
      Core core = tablet.core();
      core.seal();
      List<Item> items = Office.items(core, space);
      Hash root =
          items.stream()
              .filter(AttachmentHeader.class::isInstance)
              .findFirst()
              .orElseThrow()
              .parts()
              .get(0);
      Part chunk = Part.decode(core.verifiedStore().store().space(space).part(root));
      callAllSaved(core);
      tablet.space("aurora").freeStorage();
      tablet.space("aurora").follow();
      Office.deliver(core, items.stream().filter(Bundle.class::isInstance).toList(), core);
      core.run(() -> core.verifiedStore().store().space(space).addPart(chunk));
      callAllSaved(core);

      assertThatThrownBy(tablet.space("aurora")::freeStorage).hasMessageContaining("Salvage");
    }
    Device.salvage(home, KEY, OPTIONS);
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(tablet.attachmentProgress().toSend()).isOne();
    }
  }

  private void callAllSaved(Core core) {
    core.run(() -> core.outbox().erase(space));
    core.run(() -> core.outbox().saved().vouchForAll(space));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Pp", "Pb"})
  void aLostPinOrBudgetIsNamed(String row) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.setAttachmentBudget(1L);
      tablet.space("aurora").setAttachmentPolicy(AttachmentPolicy.PINNED);
    }
    rot(home, keys(home).stream().filter(key -> key.startsWith(row)).findFirst().orElseThrow());

    assertThat(Device.salvage(home, KEY, OPTIONS).notes())
        .anyMatch(n -> n.contains("set it again"));
  }

  private static Document hull(Device device) {
    return device.space("aurora").document("hull");
  }

  private static void sealALargeEdit(Device tablet) {
    byte[] noise = new byte[40_000];
    new Random(1).nextBytes(noise);
    hull(tablet).edit(edit -> edit.set("/log", Base64.getEncoder().encodeToString(noise)));
    tablet.core().seal();
  }

  private static void sealAFileAfterALargeEdit(Device tablet) {
    sealALargeEdit(tablet);
    hull(tablet).attach("crack", new byte[3000]);
    tablet.core().seal();
  }

  private void rotFirstPage() {
    rot(home, keys(home).stream().filter(key -> key.startsWith("up")).findFirst().orElseThrow());
  }

  private void rotOneBody(Predicate<byte[]> which) {
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      Batch batch = new Batch();
      file.scan(
          BODIES,
          new byte[1],
          new byte[] {-1},
          (key, row) -> {
            if (which.test(row)) {
              row[100] ^= 1;
              batch.put(BODIES, key, row);
            }
            return true;
          });
      assertThat(batch.writes()).hasSize(1);
      file.write(batch);
    }
  }

  @Test
  void aRottenChunkOfAnUnsealedEditIsFound() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("hull").attach("crack", new byte[30_000]);
    }
    rotOneBody(row -> row.length > 30_000);

    assertThat(Device.salvage(home, KEY, OPTIONS).notes())
        .anyMatch(note -> note.contains("check attachment 'crack' of hull"));
    assertThat(Device.salvage(home, KEY, OPTIONS).damagedRows()).isZero();
  }

  @Test
  void aSalvageThatFailsLeavesTheLossOfTheLogsEndToBeReported() throws IOException {
    Path killed;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      for (int edit = 0; edit < 4; edit++) {
        tablet.space("aurora").document("hull").put("{\"n\": " + edit + "}");
      }
      killed = copy(home, "killed");
    }
    byte[] log = Files.readAllBytes(killed.resolve("store.db-wal"));
    log[8000] ^= 1;
    Files.write(killed.resolve("store.db-wal"), log);
    Unlock wrong = Unlock.key("w".repeat(32).getBytes(ISO_8859_1));
    assertThatThrownBy(() -> Device.salvage(killed, wrong, OPTIONS)).hasMessageContaining("Wrong");
    assertThat(killed.resolve("store.db-wal")).hasBinaryContent(log);
    DeviceOptions failing =
        OPTIONS.withPlatform(
            new Platform() {
              @Override
              public Engine openStore(Path file, boolean fsync) {
                throw new StoreException("a read failed");
              }

              @Override
              public long elapsedMillis() {
                return 0;
              }
            });
    assertThatThrownBy(() -> Device.salvage(killed, KEY, failing)).hasMessage("a read failed");

    assertThat(Device.salvage(killed, KEY, OPTIONS).notes())
        .anyMatch(note -> note.contains("back at an earlier moment"));
    assertThat(Device.salvage(killed, KEY, OPTIONS).notes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ve", "Vu"})
  void anUnsentRevocationOutlivesEitherOfItsRows(String row) {
    admin.organization().revoke("tablet", false);
    admin.close();
    Path office = dir.resolve("admin");
    rot(office, keys(office).stream().filter(key -> key.startsWith(row)).findFirst().orElseThrow());

    Device.salvage(office, KEY, OPTIONS);

    admin = Device.open(office, KEY, OPTIONS);
    assertThat(admin.core().revocations().unacked()).hasSize(1);
  }

  // android-salvage
  @Test
  void theApplicationsKeyOutlivesTheDevicesKeys() {
    byte[] key;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      key = tablet.applicationKey();
    }
    rot(home, keys(home).stream().filter(row -> row.endsWith("self")).findFirst().orElseThrow());
    Device.salvage(home, KEY, OPTIONS);

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      assertThat(tablet.applicationKey()).isEqualTo(key);
    }
  }

  // salvor-8, tally8-2
  @ParameterizedTest
  @ValueSource(strings = {"never", "before the salvage", "after the salvage"})
  void aShipmatesFileOutlivesItsRottenBundle(String hearsOfRemoval) {
    boolean isRemoved = !hearsOfRemoval.equals("never");
    hull(admin).put("{}");
    try (Device tablet = Device.open(home, KEY, OPTIONS);
        Device lost = Device.request(dir.resolve("lost"), KEY, "lost", OPTIONS)) {
      lost.join(admin.enroll(lost.enrolmentRequest()));
      admin.space("aurora").add("lost", Role.WRITER);
      carry(admin, lost);
      sealAFileAfterALargeEdit(lost);
      hull(lost).edit(edit -> edit.set("/deck", "sound"));
      lost.files().write(dir.resolve("stick"), List.of(lost.space("aurora")));
      tablet.files().read(dir.resolve("stick"));
      if (isRemoved) {
        admin.space("aurora").remove("lost");
      }
      if (hearsOfRemoval.startsWith("before")) {
        carry(admin, tablet);
      }
    }
    rotOneBody(row -> row.length > 30_000);

    assertThat(Device.salvage(home, KEY, OPTIONS).toEnterAgain())
        .anyMatch(line -> line.contains("edits by lost"));

    List<String> told;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      carry(admin, tablet);
      told = tablet.core().with(parts -> parts.attachWaitingFiles());
      tablet.files().write(dir.resolve("back"), List.of(tablet.space("aurora")));
    }
    admin.files().read(dir.resolve("back"));
    List<String> withFile = new ArrayList<>(admin.space("aurora").documents());
    withFile.removeIf(name -> admin.space("aurora").document(name).attachments().isEmpty());
    assertThat(withFile).singleElement().asString().startsWith(isRemoved ? "salvaged-" : "hull");
    assertThat(fileBytes(admin, withFile.get(0))).isEqualTo(3000);
    assertThat(told).singleElement().asString().contains(withFile.get(0), "from lost");
  }

  // salvor-6
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileOutlivesTheDevicesKeys(boolean syncs) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("hull").attach("crack", new byte[1000]);
    }
    rot(home, keys(home).stream().filter(key -> key.endsWith("self")).findFirst().orElseThrow());
    assertThat(Device.salvage(home, KEY, OPTIONS).notes()).anyMatch(n -> n.contains("is kept"));
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.space("aurora").add(tablet.name(), Role.WRITER);
      carry(admin, tablet);
      assertThat(tablet.status().unackedChanges()).isOne();
      if (syncs) {
        tablet.core().with(parts -> parts.attachWaitingFiles());
      }
    }

    if (!syncs) {
      Device.salvage(home, KEY, OPTIONS);
    }

    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(fileBytes(tablet, "hull")).isEqualTo(1000);
    }
  }

  @Test
  void aPageOrItsHeadThatHasVanishedIsNoticed() throws IOException {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      for (String name : List.of("first", "second")) {
        tablet.space("aurora").document(name).put("{\"a\": \"" + "x".repeat(2000) + "\"}");
      }
    }
    List<String> rows = keys(home).stream().filter(key -> key.matches("(?s)u[hp].*")).toList();
    assertThat(rows).hasSize(3);
    for (String key : rows) {
      Path copy = copy(home, "copy" + rows.indexOf(key));
      try (Engine file = SqliteEngine.open(copy.resolve("store.db"), false)) {
        file.write(new Batch().delete(PRIVATE, key.getBytes(ISO_8859_1)));
      }
      try (Device tablet = Device.open(copy, KEY, OPTIONS)) {
        assertThatThrownBy(() -> documents(tablet)).hasMessageContaining("device salvage");
      }
      assertThat(Device.salvage(copy, KEY, OPTIONS).damagedRows()).isOne();
      try (Device tablet = Device.open(copy, KEY, OPTIONS)) {
        assertThat(documents(tablet)).hasSize(key.startsWith("uh") ? 2 : 1);
      }
    }
  }

  @Test
  void noOtherRottenRowCostsADocumentOrAnUnackedEdit() throws IOException {
    Map<String, String> before;
    long unacked;
    try (Device tablet = Device.open(home, KEY, OPTIONS);
        Device leaver = Device.request(dir.resolve("leaver"), KEY, "leaver", OPTIONS)) {
      leaver.join(admin.enroll(leaver.enrolmentRequest()));
      admin.space("aurora").add("leaver", Role.WRITER);
      carry(admin, leaver);
      for (String name : List.of("kept", "kept too", "held")) {
        carry(leaver, admin);
        leaver.space("aurora").document(name).put("{}");
      }
      admin.space("aurora").remove("leaver");
      carry(admin, tablet);
      carry(leaver, tablet);
      Space aurora = tablet.space("aurora");
      aurora.declare(Index.text("words"));
      aurora.document("sealed").put("{\"a\": 1}");
      aurora.held();
      aurora.document("unsealed").put("{\"b\": 2}");
      aurora.document("unsealed").put("{\"b\": 3}");
      aurora.document("unsealed").undo();
      before = documents(tablet);
      unacked = tablet.status().unackedChanges();
    }
    assertThat(before).containsOnlyKeys("kept", "kept too", "sealed", "unsealed");
    List<String> keys = keys(home);
    keys.removeIf(key -> key.startsWith("up") || key.endsWith("self"));
    for (String key : keys) {
      Path copy = copy(home, "copy" + keys.indexOf(key));
      rot(copy, key);
      SalvageReport report = Device.salvage(copy, KEY, OPTIONS);
      assertThat(report.damagedRows()).isEqualTo(1);
      if (report.notes().stream().anyMatch(note -> note.contains("join again"))) {
        try (Device tablet = Device.request(copy, KEY, "tablet", OPTIONS)) {
          tablet.join(admin.enroll(tablet.enrolmentRequest()));
        }
      }
      try (Device tablet = Device.open(copy, KEY, OPTIONS)) {
        assertThat(documents(tablet)).as(key).isEqualTo(before);
        assertThat(tablet.status().unackedChanges()).as(key).isEqualTo(unacked);
        tablet.space("aurora").document("next").put("{}");
        assertThat(tablet.space("aurora").held()).hasSize(1);
      }
      assertThat(Device.salvage(copy, KEY, OPTIONS).damagedRows()).isZero();
    }
  }

  @Test
  void anAdministratorsDirectoryIsMadeAgainFromItsNotes() throws IOException {
    admin.core().seal();
    List<EnrolledDevice> before = admin.organization().devices();
    admin.close();
    Path original = dir.resolve("admin");
    List<String> keys = keys(original);
    keys.removeIf(key -> "iea".indexOf(key.charAt(0)) < 0 && !key.endsWith("directory"));
    assertThat(keys).hasSizeGreaterThan(4);
    for (String key : keys) {
      Path copy = copy(original, "copy" + keys.indexOf(key));
      rot(copy, key);
      Device.salvage(copy, KEY, OPTIONS);
      try (Device again = Device.open(copy, KEY, OPTIONS)) {
        assertThat(again.organization().devices()).as(key).isEqualTo(before);
        again.createSpace("borealis").add("tablet", Role.READER);
      }
    }
  }

  @Test
  void aDeviceThatLostItsOwnKeysKeepsItsDocumentsUnderNewOnes() {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").document("sealed").put("{\"a\": 1}");
      tablet.core().seal();
      tablet.space("aurora").document("unsealed").put("{\"b\": [2]}");
    }
    rot(home, keys(home).stream().filter(key -> key.endsWith("self")).findFirst().orElseThrow());

    SalvageReport report = Device.salvage(home, KEY, OPTIONS);

    assertThat(report.toEnterAgain())
        .containsExactly("unsealed: set \"/b\" []", "unsealed: insert into \"/b\" 2");
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      assertThat(report.notes()).last().asString().contains("device request " + tablet.name());
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      assertThat(documents(tablet)).isEqualTo(Map.of("sealed", "{\"a\":1}"));
      assertThat(tablet.status().unackedChanges()).isEqualTo(1);
      admin.space("aurora").add(tablet.name(), Role.WRITER);
      carry(admin, tablet);
      tablet.space("aurora").document("new").put("{}");
      carry(tablet, admin);
      assertThat(documents(admin)).containsOnlyKeys("sealed", "new");
    }
  }
}
