package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import org.blindrelay.access.Role;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Query;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.salvage.Salvage;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the files that a salvage could not attach at once. */
class KeptFilesTest {
  private static final int FILE_BYTES = 20_000;
  private static final int PREVIEW_BYTES = 10_000;
  private static final int LOG_BYTES = 40_000;

  private final Office office = new Office(1);
  private final Hash space = office.space;
  private Core tablet = office.member("tablet", Role.WRITER);
  private final Engine engine = tablet.verifiedStore().store().engine();

  // capstan-1
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allOfAnEditThatAnEarlierReleaseKeptIsAttachedOrSpelledOutOnce(boolean mayWrite) {
    Document draft = document("draft");
    draft.put("{\"verdict\":\"unsafe\"}");
    draft.attach("bow", new byte[100]);
    draft.attach("crack", new byte[200]);
    List<Hash> before = draft.heads();
    draft.edit(edit -> edit.set("/verdict", "sound"));
    draft.edit(edit -> List.of("bow", "crack").forEach(edit::detach));
    draft.attach("stern", new byte[300]);
    draft.edit(draft.backToDespiteConflicts(before));
    List<Change> edits = fileEditsOfDraft();
    keepAsBefore(edits.subList(edits.size() - 1, edits.size()));
    List<String> expected =
        List.of("report: set \"/verdict\" \"unsafe\"", "report: detach \"stern\"");

    if (!mayWrite) {
      giveRole(Role.READER);
      assertThat(salvage().toEnterAgain()).isEqualTo(expected);
      giveRole(Role.WRITER);
    }

    assertThat(salvage().toEnterAgain()).isEqualTo(expected);
    assertThat(report().attachments()).containsExactly("bow", "crack");
    assertThat(report().attachment("bow", new ByteArrayOutputStream())).isEqualTo(100);
    assertThat(report().attachment("crack", new ByteArrayOutputStream())).isEqualTo(200);
    assertThat(salvage()).isEqualTo(new SalvageReport(0, List.of(), expected));
  }

  // capstan-4
  @Test
  void noneOfTheTakesThatAnEarlierReleaseKeptPassesForTheLast() {
    for (int take = 1; take <= 3; take++) {
      document("draft").attach("bow", new byte[100 * take]);
    }
    keepAsBefore(fileEditsOfDraft());

    String spelledOut = String.join("\n", salvage().toEnterAgain());

    assertThat(report().attachmentInfo().stream().map(AttachmentInfo::bytes))
        .containsExactlyInAnyOrder(100L, 200L, 300L);
    assertThat(report().attachments())
        .doesNotContain("bow")
        .allMatch(name -> spelledOut.contains("kept as \"" + name + "\""));
    assertThat(spelledOut).contains("check the order").doesNotContain("detach");
  }

  // capstan-5
  @ParameterizedTest
  @CsvSource({
    "true,true,true",
    "true,true,false",
    "true,false,true",
    "true,false,false",
    "false,false,true",
    "false,false,false"
  })
  void aKeptFileThatLacksAChunkIsNamedAndOnlyWhatIsWholeIsSent(
      boolean isSealed, boolean isLostWhileItWaits, boolean losesThePreview) {
    report().put("{}");
    tablet.seal();
    sealALog(report());
    report().attach("bow", new ByteArrayInputStream(new byte[FILE_BYTES]), new byte[PREVIEW_BYTES]);
    if (isSealed) {
      tablet.seal();
    }
    lose(bytes -> bytes > LOG_BYTES);
    if (isLostWhileItWaits) {
      salvage();
    }
    lose(bytes -> bytes / 1000 == (losesThePreview ? PREVIEW_BYTES : FILE_BYTES) / 1000);

    List<String> told = new ArrayList<>(salvage().notes());
    if (isLostWhileItWaits) {
      told.addAll(tablet.with(parts -> parts.attachWaitingFiles()));
    }
    tablet.with(parts -> parts.attachWaitingFiles());

    assertThat(told).anyMatch(note -> note.contains("'bow'") && note.contains("attach it again"));
    assertThat(report().attachments()).containsExactly("bow");
    List<Item> items = Office.items(tablet, space);
    assertThat(items)
        .filteredOn(
            item -> item instanceof AttachmentHeader && tablet.outbox().contains(space, item.id()))
        .singleElement()
        .matches(this::isWhole);
    saveWhatIsWhole();
    assertThat(report().status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(tablet.status().hasLostAttachments()).isTrue();
  }

  // gimbal-4
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aFileThatIsNotHereIsCalledLostUnlessItIsSaved(boolean isSaved, boolean followsTheLostEdit) {
    report().put("{}");
    report().attach("bow", new ByteArrayInputStream(new byte[FILE_BYTES]), new byte[PREVIEW_BYTES]);
    List<Hash> before = report().heads();
    report().edit(edit -> edit.detach("bow"));
    keepNoFiles(isSaved);
    sealALog(followsTheLostEdit ? report() : document("draft"));
    report().edit(report().backToDespiteConflicts(before));
    tablet.seal();
    lose(bytes -> bytes > LOG_BYTES);

    List<String> told = new ArrayList<>(salvage().notes());
    told.addAll(tablet.with(parts -> parts.attachWaitingFiles()));
    tablet.seal();
    told.addAll(salvage().toEnterAgain());

    assertThat(report().attachments()).containsExactly("bow");
    assertThat(told.toString().contains("attach it again")).isEqualTo(!isSaved);
    assertThat(tablet.status().hasLostAttachments()).isEqualTo(!isSaved);
    assertThat(salvage().damagedRows()).isZero();
    assertThat(tablet.verifiedStore().store().damage(1)).isEmpty();
  }

  @Test
  void aSavedFileIsNotNamedBesideOneThatRotted() {
    report().attach("bow", new byte[FILE_BYTES]);
    keepNoFiles(true);
    report().attach("stern", new byte[PREVIEW_BYTES]);
    tablet.seal();
    lose(bytes -> bytes > PREVIEW_BYTES);

    assertThat(salvage().notes().toString()).contains("'stern'").doesNotContain("'bow'");
    assertThat(tablet.status().notices()).singleElement().asString().contains("'stern' of report");

    report().attach("stern", new byte[100]);
    assertThat(tablet.status().hasLostAttachments()).isFalse();
  }

  // fairlead-4
  @Test
  void aShipmatesUnsentFileIsNotCalledLostBesideOneThatRotted() {
    report().attach("bow", new byte[FILE_BYTES]);
    keepNoFiles(false); // As when only the text has come.
    report().attach("stern", new byte[PREVIEW_BYTES]);
    tablet.seal();
    lose(bytes -> bytes > PREVIEW_BYTES);

    assertThat(salvage().notes().toString()).contains("'stern'").doesNotContain("'bow'");

    report().attach("stern", new byte[100]);
    assertThat(tablet.status().hasLostAttachments()).isFalse();
  }

  // fairlead-2
  @Test
  void aLostFileFromBeforeHeadersIsNotSavedWithItsEditsNewBundle() {
    document("draft").attach("bow", new byte[FILE_BYTES]);
    byte[] reference = ChangeSummary.attached(fileEditsOfDraft().get(0).plaintext()).orElseThrow();
    report().put("{}");
    tablet.seal();
    tablet.run(() -> tablet.outbox().erase(space));
    sealALog(document("draft"));
    sealWithoutAHeader(reference);
    lose(bytes -> bytes > LOG_BYTES);
    lose(bytes -> bytes > FILE_BYTES);

    assertThat(salvage().notes()).anyMatch(note -> note.contains("'bow' of report"));

    assertThat(tablet.verifiedStore().store().damage(1)).isEmpty();
    saveWhatIsWhole();
    assertThat(report().status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(tablet.status().notices()).anyMatch(note -> note.contains("'bow' of report"));
    assertThat(statusesAtTheOffice()).containsOnly(DocumentStatus.TEXT_SAVED);
    report().edit(edit -> edit.detach("bow"));
    saveWhatIsWhole();
    assertThat(report().status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void aFileFromBeforeHeadersIsSavedWithTheBundleThatNamesIt() {
    document("draft").attach("bow", new byte[FILE_BYTES]);
    byte[] reference = ChangeSummary.attached(fileEditsOfDraft().get(0).plaintext()).orElseThrow();
    report().put("{}");
    tablet.seal();
    sealWithoutAHeader(reference);

    assertThat(statusesAtTheOffice()).containsOnly(DocumentStatus.SAVED);
  }

  // gimbal-1
  @Test
  void noSyncWaitsForAChunkThatAnEarlierReleaseGaveUpAndAskedForAgain() {
    report().attach("bow", new byte[FILE_BYTES]);
    Item header =
        Office.items(tablet, space).stream()
            .filter(AttachmentHeader.class::isInstance)
            .findFirst()
            .orElseThrow();
    lose(bytes -> bytes > FILE_BYTES);
    salvage();
    tablet.run(() -> tablet.outbox().publish(header, new Batch()));
    assertThat(tablet.verifiedStore().store().damage(1)).hasSize(1);

    assertThat(salvage().notes()).anyMatch(note -> note.contains("'bow' of report"));

    assertThat(tablet.verifiedStore().store().damage(1)).isEmpty();
    assertThat(salvage().damagedRows()).isZero();
  }

  /** Leaves the tablet with all headers and previews, no file, and nothing to send. */
  private void keepNoFiles(boolean isSaved) {
    List<Item> items = Office.items(tablet, space);
    tablet.run(
        () -> {
          tablet.outbox().erase(space);
          if (isSaved) {
            tablet.outbox().saved().vouchForAll(space);
          }
          for (Item item : items) {
            if (item instanceof AttachmentHeader header && !header.isPreview()) {
              new PartUses(tablet.verifiedStore().store(), space)
                  .destroy(tablet.verifiedStore().reachableParts(header));
            }
          }
          tablet.outbox().attachments().rebuild(space);
        });
  }

  private void saveWhatIsWhole() {
    PositionSet sent = new PositionSet();
    Office.items(tablet, space).stream()
        .filter(this::isWhole)
        .forEach(item -> sent.add(tablet.verifiedStore().store().space(space).position(item.id())));
    tablet.run(() -> tablet.outbox().erase(space));
    tablet.run(() -> tablet.outbox().saved().vouch(space, sent));
  }

  /** Of the report, by a query and by itself, once the office has all that could be saved. */
  private List<DocumentStatus> statusesAtTheOffice() {
    Core admin = office.admin;
    List<Item> whole = Office.items(tablet, space).stream().filter(this::isWhole).toList();
    for (Item item : whole) {
      for (Hash id : tablet.verifiedStore().reachableParts(item)) {
        byte[] part = requireNonNull(tablet.verifiedStore().store().space(space).part(id));
        admin.verifiedStore().store().space(space).addPart(Part.decode(part));
      }
    }
    Office.deliver(tablet, whole, admin);
    admin.run(() -> admin.outbox().erase(space));
    admin.run(() -> admin.outbox().saved().vouchForAll(space));
    try (Queries queries = new Queries(admin)) {
      return List.of(
          queries.query(space, Query.all()).rows().stream()
              .filter(row -> row.name().equals("report"))
              .findAny()
              .orElseThrow()
              .status(),
          office.report(admin).status());
    }
  }

  private void sealWithoutAHeader(byte[] reference) {
    OldAttachmentTest.sealWithoutAHeader(tablet, space, "report", reference);
  }

  private void sealALog(Document document) {
    byte[] noise = new byte[LOG_BYTES];
    new Random(1).nextBytes(noise);
    document.edit(edit -> edit.set("/log", Base64.getEncoder().encodeToString(noise)));
    tablet.seal();
  }

  private boolean isWhole(Item item) {
    return tablet.verifiedStore().missingParts(item).isEmpty();
  }

  private void lose(IntPredicate bytes) {
    Batch batch = new Batch();
    engine.scan(
        BODIES,
        new byte[1],
        new byte[] {-1},
        (key, row) -> {
          if (bytes.test(row.length)) {
            batch.delete(BODIES, key);
          }
          return true;
        });
    assertThat(batch.writes()).hasSize(1);
    engine.write(batch);
  }

  private List<Change> fileEditsOfDraft() {
    Address draft = new Address(space, tablet.keyring().topic(space, "draft"));
    DocumentSource source = new DocumentSource(tablet.workspace().documents.shared, draft);
    List<Change> edits = new ArrayList<>();
    for (Item item : Office.items(tablet, space)) {
      if (item instanceof Bundle bundle) {
        edits.addAll(source.keys.decryptKnown(bundle.changes(), false));
      }
    }
    edits.removeIf(edit -> ChangeSummary.attached(edit.plaintext()).isEmpty());
    return edits;
  }

  /** Writes the rows that 0.4.0 would have, had these been orphaned edits of the report. */
  private void keepAsBefore(List<Change> edits) {
    for (Change edit : edits) {
      Attachment file = Attachment.decode(ChangeSummary.attached(edit.plaintext()).orElseThrow());
      byte[] key = PrivateRow.RESCUED.begin(space).id(edit.id()).toBytes();
      Encoder row = new Encoder().string("report").bytes(edit.plaintext()).ids(file.parts());
      engine.write(new Batch().put(PRIVATE, key, row.toBytes()));
    }
  }

  private void giveRole(Role role) {
    office.carry(tablet, office.admin);
    office.admin.grant(space, Map.of("tablet", role));
    office.carry(office.admin, tablet);
  }

  private SalvageReport salvage() {
    engine.sync();
    SalvageReport report = Salvage.run(engine, office.fork(), false);
    tablet = Core.open(engine, office.fork(), 1000);
    return report;
  }

  private Document report() {
    return office.report(tablet);
  }

  private Document document(String name) {
    return tablet.documents().document(tablet, space, name);
  }
}
