package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.sync.Relaying;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tablet with a real store writes a memo, which the admin erases. */
class ErasedRemainsTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final List<String> MEMO = List.of("memo");

  private Path home;
  private Device admin;
  private Device tablet;
  private Hash space;

  @BeforeEach
  void enrol(@TempDir Path dir) {
    home = dir.resolve("tablet");
    admin = Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
    space = admin.createSpace("aurora").id();
    tablet = Device.request(home, KEY, "tablet", OPTIONS);
    tablet.join(admin.enroll(tablet.enrolmentRequest()));
    admin.space("aurora").add("tablet", Role.ADMIN);
    carry(admin, tablet);
    memo().put("{\"notes\": \"\"}");
    type("Seen.");
    carry(tablet, admin);
  }

  @AfterEach
  void close() {
    admin.close();
    tablet.close();
  }

  private Document memo() {
    return tablet.space("aurora").document("memo");
  }

  private void type(String text) {
    memo().edit(edit -> edit.splice("/notes", edit.length("/notes"), 0, text));
  }

  /** Without the parts of attachments. */
  private void carry(Device from, Device to) {
    Core core = to.core();
    for (Item item : Office.items(from.core(), space)) {
      if (item instanceof AttachmentHeader) {
        Relaying.withoutParts(item, core);
      } else {
        Office.deliver(from.core(), List.of(item), core);
      }
    }
  }

  private void erase() {
    Erasures erasures = admin.space("aurora").erasures();
    erasures.confirm(
        MEMO, erasures.plan(MEMO).code(), admin.organization().exportRecoveryKey(), null);
    carry(admin, tablet);
  }

  private void fillAPage() {
    memo().edit(edit -> edit.set("/filler", "x".repeat(4000)));
  }

  private SalvageReport salvage(boolean losesFirstPage) {
    tablet.close();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      List<byte[]> pages = new ArrayList<>();
      file.scan(PRIVATE, PrivateRow.OPEN_PAGE.key(), (key, row) -> pages.add(key));
      if (losesFirstPage) {
        file.write(new Batch().put(PRIVATE, pages.get(0), new byte[100]));
      }
    }
    SalvageReport report = Device.salvage(home, KEY, OPTIONS);
    tablet = Device.open(home, KEY, OPTIONS);
    return report;
  }

  @Test
  void aSalvageHoldsLateWorkAndShowsNoneOfIt() {
    fillAPage();
    type(" Epilepsy.");
    memo().attach("scan", new byte[1000]);
    erase();
    assertThat(salvage(true).toEnterAgain()).isEmpty();
    carry(tablet, admin);
    assertThat(admin.space("aurora").documents()).isEmpty();
    assertThat(admin.space("aurora").erasures().planPending().documents())
        .singleElement()
        .returns(1L, ErasurePlan.Entry::attachments);
  }

  @Test
  void whatASalvageSpelledOutGoes() {
    fillAPage();
    type(" Epilepsy.");
    assertThat(salvage(true).toEnterAgain()).singleElement().asString().contains("Epilepsy");
    tablet.space("aurora").document("memo: two").put("{}");
    byte[] oldRow = new Encoder().string("memo: set a").string("memo: two: set b").toBytes();
    Batch old = new Batch().put(PRIVATE, PrivateRow.LEFTOVERS.key(space), oldRow);
    tablet.core().run(() -> tablet.core().verifiedStore().store().engine().write(old));
    erase();
    assertThat(salvage(false).toEnterAgain()).containsExactly("memo: two: set b");
  }

  @Test
  void aStandInGoesWithItsOriginal() {
    Core core = admin.core();
    String standIn = "salvaged-" + core.documents().topicOf(core, space, "memo").brief();
    tablet.space("aurora").document(standIn).put("{}");
    assertThatThrownBy(() -> tablet.space("aurora").erasures().plan(MEMO))
        .hasMessageContaining(standIn);
    erase();
    carry(tablet, admin);
    assertThat(admin.space("aurora").erasures().planPending().documents())
        .extracting(ErasurePlan.Entry::name)
        .containsExactly(standIn);
  }

  @Test
  void theSectionsOfALocalSnapshotGo() {
    for (int i = 0; i < 1500; i++) {
      type("x");
    }
    carry(tablet, admin);
    tablet.close();
    tablet = Device.open(home, KEY, OPTIONS);
    assertThat(sections()).isNotEmpty();
    erase();
    assertThat(sections()).isEmpty();
  }

  private List<byte[]> sections() {
    return tablet.core().with(parts -> PrivateRow.SECTION.values(parts.engine));
  }

  @Test
  void anErasureIsStoredThoughNoCatalogCanBeDeleted() {
    boolean[] fails = {false};
    tablet.close();
    tablet = Device.open(home, KEY, OPTIONS.withPlatform(failing(fails)));
    assertThat(tablet.space("aurora").documents()).isEqualTo(MEMO);
    tablet.space("aurora").query(Query.all());
    fails[0] = true;
    erase();
    assertThat(memo().isErased()).isTrue();
    assertThat(tablet.status().notices()).anyMatch(notice -> notice.contains("Erased bytes"));
    fails[0] = false;
    assertThat(tablet.core().<List<String>>with(parts -> parts.carryOutErasures())).isEmpty();
    assertThat(tablet.core().<List<byte[]>>with(parts -> PrivateRow.CATALOG.values(parts.engine)))
        .isEmpty();
  }

  /** A disk that for a while has no room to shrink the store, or to delete a catalog. */
  private static Platform failing(boolean[] fails) {
    return new Platform() {
      @Override
      public Engine openStore(Path file, boolean fsync) {
        return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
          @Override
          public void shrink() {
            if (fails[0]) {
              throw new StoreException("the disk is full");
            }
            super.shrink();
          }

          @Override
          public void write(Batch batch) {
            if (fails[0]
                && batch.writes().stream()
                    .anyMatch(
                        row ->
                            row.table() == PRIVATE
                                && row.value() == null
                                && PrivateRow.CATALOG.isKindOf(row.key()))) {
              throw new StoreException("the disk is full");
            }
            super.write(batch);
          }
        };
      }

      @Override
      public long elapsedMillis() {
        return 0;
      }
    };
  }

  @Test
  void aPurgeThatFailsIsToldOfAndShutsNothing() {
    boolean[] fails = {false};
    Platform failing = failing(fails);
    tablet.close();
    tablet = Device.open(home, KEY, OPTIONS.withPlatform(failing));
    fails[0] = true;
    erase();
    tablet.close();
    tablet = Device.open(home, KEY, OPTIONS.withPlatform(failing));
    tablet.space("aurora").document("log").put("{}");
    assertThat(memo().isErased()).isTrue();
    assertThat(tablet.status().notices()).anyMatch(notice -> notice.contains("Erased bytes"));
    fails[0] = false;
    assertThat(tablet.core().<List<String>>with(parts -> parts.carryOutErasures())).isEmpty();
    assertThat(tablet.space("aurora").documents()).containsExactly("log");
  }

  @Test
  void aRemovedAdminWithdrawsNothing() {
    admin.space("aurora").erasures().request(MEMO);
    carry(admin, tablet);
    admin.space("aurora").remove("tablet");
    tablet.space("aurora").erasures().withdrawAll();
    carry(tablet, admin);
    assertThat(admin.space("aurora").erasures().planPending().documents()).hasSize(1);
  }

  @Test
  void aHeaderThatCanNeverGoUpIsNoHeldWork(@TempDir Path dir) {
    try (Device mate = Device.request(dir, KEY, "mate", OPTIONS)) {
      mate.join(admin.enroll(mate.enrolmentRequest()));
      admin.space("aurora").add("mate", Role.WRITER);
      carry(admin, mate);
      carry(admin, tablet);
      mate.space("aurora").document("memo").attach("scan", new byte[100_000]);
      carry(mate, tablet);
      List<Item> text = new ArrayList<>(Office.items(mate.core(), space));
      text.removeIf(AttachmentHeader.class::isInstance);
      Office.deliver(mate.core(), text, admin.core());
      erase();
      carry(admin, mate);
      assertThat(mate.status().notices()).anyMatch(notice -> notice.contains("erased documents"));
      assertThat(tablet.status().notices())
          .noneMatch(notice -> notice.contains("erased documents"));
    }
  }

  @Test
  void aLateSnapshotOfAnotherVersionAwaitsAFollowUp() {
    eraseAndDeliverALateSnapshot();
    assertAwaitsAFollowUp();
  }

  @Test
  void soDoesOneThatAnEarlierReleaseStoredWithoutANote() {
    eraseAndDeliverALateSnapshot();
    Engine engine = admin.core().verifiedStore().store().engine();
    Topic memo = tablet.core().documents().topicOf(tablet.core(), space, "memo");
    byte[] note = new Address(space, memo).key(PrivateRow.AFTER_ERASURE);
    admin.core().run(() -> engine.write(new Batch().delete(PRIVATE, note)));

    assertThat(admin.status().notices()).anyMatch(notice -> notice.contains("erased documents"));
    assertAwaitsAFollowUp();
  }

  private void eraseAndDeliverALateSnapshot() {
    erase();
    Core core = tablet.core();
    Topic topic = SnapshotIndex.topicOf(core.documents().topicOf(core, space, "memo"));
    Hash grant = core.transact(() -> core.keyring().writeContext(space)).grant();
    Item snapshot =
        Statement.snapshot(space, core.signer(), topic, List.of(grant), List.of(), new byte[] {1});
    Office.deliver(core, List.of(snapshot), admin.core());
  }

  private void assertAwaitsAFollowUp() {
    assertThat(admin.space("aurora").erasures().planPending().documents())
        .singleElement()
        .returns(1L, ErasurePlan.Entry::snapshots);
  }
}
