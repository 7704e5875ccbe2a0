package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.lines.Importer;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports that take several changes, beside other devices. Each change gets its own bundle. */
class LargeImportTest {
  private static final ImportOptions REPLACE = ImportOptions.defaults().withReplace(true);

  private final Office office = new Office(1);
  private final Tablet laptop = Tablet.join(office, "laptop", 1);
  private final Tablet tablet = Tablet.join(office, "tablet");

  private static JsonObject report(int rows, String filler) {
    JsonArray list = new JsonArray();
    for (int i = 0; i < rows; i++) {
      list.add(Json.parse("{\"id\": %d, \"mm\": 12.5, \"note\": \"%s\"}".formatted(i, filler)));
    }
    JsonObject report = new JsonObject();
    report.add("rows", list);
    return report;
  }

  private void load(Tablet device, JsonObject value) {
    assertThat(load(device, value, "", REPLACE).problems()).isEmpty();
    assertThat(device.report().json()).isEqualTo(Json.print(value));
  }

  private ImportResult load(Tablet device, JsonObject value, String rest, ImportOptions options) {
    String line = "{\"name\":\"report\",\"value\":" + value + (rest.isEmpty() ? "}" : rest);
    var in = new ByteArrayInputStream(line.getBytes(UTF_8));
    return new Importer(device.core, office.space, in, options).run();
  }

  @Test
  void aCorrectedFileWritesOnlyWhatDiffersAndSoMergesWithOtherWork() {
    JsonObject value = report(300, "x".repeat(1000));
    value.addProperty("log", "A long day. ".repeat(20_000));
    load(laptop, value);
    tablet.pullFrom(laptop);
    int changes = laptop.report().history().size();

    value.getAsJsonArray("rows").get(7).getAsJsonObject().addProperty("mm", 11);
    load(laptop, value);
    assertThat(laptop.report().history()).hasSize(changes + 1);
    load(tablet, value);
    tablet.report().edit(edit -> edit.remove("/rows/9"));
    laptop.pullFrom(tablet);

    value.getAsJsonArray("rows").remove(9);
    assertThat(laptop.report().json()).isEqualTo(Json.print(value));
    assertThat(laptop.report().conflicts()).isEmpty();
  }

  @Test
  void randomCorrectionsComeOutAsTheyWereGiven() {
    Random random = new Random(1);
    for (int round = 0; round < 6; round++) {
      JsonObject value = report(400, ("a/~" + round % 3).repeat(150));
      Collections.shuffle(value.getAsJsonArray("rows").asList().subList(100, 300), random);
      value.getAsJsonArray("rows").asList().removeIf(row -> random.nextInt(5) == 0);
      value.addProperty("k/" + round % 2, round);
      String middle = ("é🚢" + round).repeat(random.nextInt(40_000));
      value.addProperty("log", "Fore. ".repeat(20_000) + middle + " Aft.");
      load(laptop, value);
    }
  }

  @Test
  void aSmallValueReplacesOneWhoseRemovalTakesSeveralChanges() {
    JsonObject value = new JsonObject();
    IntStream.range(0, 3000).forEach(i -> value.addProperty("k".repeat(100) + i, i));
    load(laptop, value);
    assertThat(load(laptop, report(1, ""), "", REPLACE.withCheckOnly(true)).problems()).isEmpty();
    assertThat(laptop.report().read()).isEqualTo(value);
    load(laptop, report(1, ""));
  }

  @Test
  void untilItsLastChangeArrivesTheOldValueShowsAndCanBeEdited() {
    laptop.report().put("{\"title\": \"old\"}");
    tablet.pullFrom(laptop);
    load(laptop, report(300, "x".repeat(1000)));
    deliverAllButTheLast();

    assertThat(listed()).isEqualTo("{\"title\":\"old\"}");
    assertThat(tablet.report().json()).isEqualTo("{\"title\":\"old\"}");
    assertThat(tablet.report().warnings()).singleElement().asString().contains("only in part");
    for (int i = 0; i < 1100; i++) {
      tablet.report().edit(edit -> edit.set("/by", "tablet"));
    }
    tablet.restart();
    assertThat(tablet.report().read().keySet()).containsExactly("by", "title");

    tablet.pullFrom(laptop);
    assertThat(tablet.report().read().keySet()).containsExactly("by", "rows");
    assertThat(tablet.report().read().getAsJsonArray("rows")).hasSize(300);
    assertThat(tablet.report().warnings()).isEmpty();
  }

  @Test
  void aNewDocumentDoesNotShowWithoutItsAttachments() {
    String file =
        ",\"attachments\":{\"a\":1}}\n"
            + "{\"name\":\"report\",\"attachment\":\"a\",\"offset\":0,\"data\":\"AA==\"}";
    assertThat(load(laptop, report(1, ""), file, REPLACE).problems()).isEmpty();
    assertThat(laptop.report().attachment("a", new ByteArrayOutputStream())).isOne();
    deliverAllButTheLast();
    assertThat(listed()).isEmpty();
    assertThat(tablet.report().exists()).isFalse();
    tablet.pullFrom(laptop);
    assertThat(tablet.report().attachments()).containsExactly("a");
  }

  @Test
  void oneUndoTakesAllOfItBack() {
    laptop.report().put("{\"title\": \"old\"}");
    load(laptop, report(300, "x".repeat(1000)));
    laptop.report().undo();
    assertThat(laptop.report().json()).isEqualTo("{\"title\":\"old\"}");
  }

  @Test
  void itsUndoCanBeRedoneAndUndoneAgain() {
    JsonObject value = report(300, "x".repeat(1000));
    value.addProperty("log", "A long day. ".repeat(20_000));
    load(laptop, value);
    laptop.report().undo();
    laptop.report().redo();
    tablet.pullFrom(laptop);
    assertThat(tablet.report().json()).isEqualTo(Json.print(value));
    assertThat(tablet.report().conflicts()).isEmpty();
    laptop.report().undo();
    assertThat(laptop.report().isDeleted()).isTrue();
  }

  @Test
  void namingItsLastChangeUndoesAllOfIt() {
    laptop.report().put("{\"title\": \"old\"}");
    load(laptop, report(300, "x".repeat(1000)));
    laptop.report().undo(laptop.report().heads());
    laptop.report().edit(edit -> edit.set("/title", "new"));
    laptop.report().undo();
    assertThat(laptop.report().json()).isEqualTo("{\"title\":\"old\"}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedSectionOfAnySizeIsBroughtBackOnce(boolean isChosenTwice) {
    JsonObject value = new JsonObject();
    value.add("hull", report(300, "x".repeat(1000)));
    load(laptop, value);
    tablet.pullFrom(laptop);
    laptop.report().edit(edit -> edit.remove("/hull"));
    tablet.report().edit(edit -> edit.set("/hull/rows/0/note", "through crack"));
    String edited = tablet.report().json();
    laptop.pullFrom(tablet);
    tablet.pullFrom(laptop);

    for (Tablet chooser : isChosenTwice ? List.of(tablet, laptop) : List.of(tablet)) {
      chooser.report().resolve(chooser.report().conflicts().get(0).id(), 1);
    }
    for (int round = 0; round < 3; round++) {
      laptop.pullFrom(tablet);
      laptop.keepUp();
      tablet.pullFrom(laptop);
      tablet.keepUp();
    }
    // Two choices bring back each row twice, as a conflict.
    assertThat(laptop.report().conflicts().isEmpty()).isEqualTo(!isChosenTwice);
    for (int row = 0; isChosenTwice && row < 300; row++) {
      laptop.report().resolve(laptop.report().conflicts().get(0).id(), 1);
    }
    assertThat(laptop.report().json()).isEqualTo(edited);
    assertThat(laptop.report().conflicts()).isEmpty();
    if (!isChosenTwice) {
      assertThatThrownBy(tablet.report()::undo).isInstanceOf(UndoRefusedException.class);
    }
  }

  private void deliverAllButTheLast() {
    List<Item> items = Office.items(laptop.core, office.space);
    List<Bundle> bundles = laptop.bundles();
    items.removeIf(item -> item.id().equals(bundles.get(bundles.size() - 1).id()));
    Office.deliver(laptop.core, items, tablet.core);
    tablet.restart();
  }

  /** The value as lists and queries read it. */
  private String listed() {
    return tablet.core.transact(
        () -> {
          SpaceReader reader = new SpaceReader(tablet.core.documents(), office.space);
          var topic = tablet.core.keyring().topic(office.space, "report");
          return reader.read(topic, reader.view()).shown().get().json();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withItsEndHeldNoneOfItShowsAnywhere(boolean isFollowed) {
    Core admin = office.admin;
    laptop.report().put("{\"title\": \"old\"}");
    load(laptop, report(300, "x".repeat(1000)));
    deliverAllButTheLast();
    office.carry(tablet.core, admin);
    admin.remove(office.space, "laptop");
    tablet.pullFrom(laptop);
    if (isFollowed) {
      tablet.report().edit(edit -> edit.set("/note", "seen"));
    }
    office.settle(admin, tablet.core);

    JsonObject shown = office.report(admin).read();
    assertThat(shown.keySet()).contains("title").doesNotContain("rows");
    assertThat(office.report(admin).conflicts()).isEmpty();
    assertThat(listed()).isEqualTo(Json.print(shown));
    ByteArrayOutputStream history = new ByteArrayOutputStream();
    tablet.report().exportHistory(history);
    assertThat(
            new ExportReader(new ByteArrayInputStream(history.toByteArray()), null).read().value())
        .isEqualTo(shown);
    var signOffs = office.report(admin).signOffs();
    assertThat(signOffs.read(signOffs.sign(office.report(admin).heads(), "").id()).value())
        .isEqualTo(shown);
    for (int i = 0; i < 1100; i++) {
      tablet.report().edit(edit -> edit.set("/by", "tablet"));
    }
    tablet.restart();
    assertThat(tablet.report().read().keySet()).contains("title").doesNotContain("rows");

    office.admitAll(admin);
    office.settle(admin, tablet.core);
    assertThat(tablet.report().read().getAsJsonArray("rows")).hasSize(300);
  }

  // chisel-15
  @Test
  void whatWasSentWithItsEndIsAdmittedWithAllOfIt() {
    Core admin = office.admin;
    admin.remove(office.space, "laptop");
    load(laptop, report(300, "x".repeat(1000)));
    office.carry(laptop.core, admin);
    List<Hash> all = laptop.bundles().stream().map(Bundle::id).toList();
    List<Hash> last = all.subList(all.size() - 1, all.size());

    var workspace = admin.workspace();
    admin.run(() -> workspace.admit(office.space, workspace.withEarlierPieces(office.space, last)));
    assertThat(office.report(admin).json()).isEqualTo(laptop.report().json());
  }

  @Test
  void itsEndIsNotAdmittedWithoutItsStart() {
    Core admin = office.admin;
    admin.remove(office.space, "laptop");
    load(laptop, report(300, "x".repeat(1000)));
    office.carry(laptop.core, admin);
    List<Hash> all = laptop.bundles().stream().map(Bundle::id).toList();

    assertThatThrownBy(
            () ->
                admin.run(
                    () ->
                        admin
                            .workspace()
                            .admit(office.space, all.subList(all.size() - 1, all.size()))))
        .hasMessageContaining("part of an import");
    assertThat(admin.transact(() -> admin.keyring().heldBundles(office.space))).isEqualTo(all);

    all.forEach(bundle -> admin.run(() -> admin.workspace().admit(office.space, List.of(bundle))));
    assertThat(office.report(admin).json()).isEqualTo(laptop.report().json());
  }
}
