package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadingTest {
  private final Office office = new Office(1);
  private final Tablet author = Tablet.join(office, "author");
  private final Tablet reader = Tablet.join(office, "reader");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void snapshotsCrashesAndRestoredBackupsNeverDifferFromAFullReplay(long seed) {
    Random random = new Random(seed);
    author.report().put("{\"n\": 0, \"text\": \"\", \"list\": []}");
    reader.pullFrom(author);
    List<Tablet> crew = new ArrayList<>(List.of(author, reader));
    for (int step = 0; step < 60; step++) {
      Tablet tablet = crew.get(random.nextInt(crew.size()));
      switch (random.nextInt(8)) {
        case 0 -> tablet.crash();
        case 1 -> tablet.restart();
        case 2 -> crew.add(tablet.backup());
        case 3, 4 -> tablet.pullFrom(crew.get(random.nextInt(crew.size())));
        default -> {
          for (int left = random.nextInt(400); left > 0; left--) {
            tablet.report().edit(edit -> editAtRandom(edit, random));
          }
        }
      }
      Document report = tablet.report();
      assertThat(report.json()).isEqualTo(Json.print(Jury.replayed(report)));
    }
    crew.forEach(author::pullFrom);
    for (Tablet tablet : crew) {
      tablet.pullFrom(author);
      assertThat(tablet.report().json()).isEqualTo(author.report().json());
    }
  }

  private static void editAtRandom(Transaction edit, Random random) {
    int text = edit.length("/text");
    switch (random.nextInt(4)) {
      case 0 -> edit.increment("/n", 1);
      case 1 -> edit.set("/field" + random.nextInt(9), "v" + random.nextInt());
      case 2 -> edit.insert("/list", random.nextInt(edit.length("/list") + 1), Json.parse("7"));
      default -> edit.splice("/text", random.nextInt(text / 2 + 1), Math.min(1, text / 2), "ab");
    }
  }

  @Test
  void aDocumentThatGrowsALittleInEachSyncLoadsWithoutItsHistory() {
    for (int sync = 0; sync < 50; sync++) {
      author.count(200);
      reader.pullFrom(author);
      reader.restart();
    }
    assertThat(reader.report().json()).isEqualTo("{\"n\":10000}");
    assertThat(reader.decrypted()).isLessThan(3000);
  }

  @Test
  void aRemovalRenewsLocalSnapshotsBeforeTheyAreRead() {
    author.count(25_000);
    reader.pullFrom(author);
    office.carry(author.core, office.admin);
    author.count(5);
    office.admin.remove(office.space, "author");
    reader.pullFrom(author);
    reader.restart();

    assertThat(reader.report().json()).isEqualTo("{\"n\":25000}");
    assertThat(reader.decrypted()).isLessThan(1000);
  }

  @Test
  void aRemovalReplaysOnlyTheDocumentsInWhichItHoldsEdits() {
    Tablet.join(office, "leaver");
    author.count(1500);
    reader.pullFrom(author);
    reader.report().read();
    Tablet closed = Tablet.join(office, "closed");
    closed.pullFrom(author);
    closed.report().read();
    closed.restart();
    office.admin.remove(office.space, "leaver");

    for (Tablet tablet : List.of(reader, closed)) {
      long before = tablet.core.documents().changesDecrypted();
      office.carry(office.admin, tablet.core);
      assertThat(tablet.report().json()).isEqualTo("{\"n\":1500}");
      assertThat(tablet.core.documents().changesDecrypted()).isEqualTo(before);
    }
    office.admin.remove(office.space, "author");
    closed.restart();
    for (Tablet tablet : List.of(reader, closed)) {
      office.carry(office.admin, tablet.core);
      assertThat(tablet.report().exists()).isFalse();
    }
  }

  @Test
  void aDamagedLocalSnapshotGivesWayToTheHistory() {
    author.count(1500);
    reader.pullFrom(author);
    reader.report().read();
    Batch damage = new Batch();
    reader.disk.scan(
        PRIVATE,
        PrivateRow.SECTION.key(),
        (key, value) -> damage.put(PRIVATE, key, new byte[] {1, 2, 3}) != null);
    assertThat(damage.writes()).isNotEmpty();
    reader.disk.write(damage);
    reader.restart();

    reader.count(1);
    assertThat(reader.report().json()).isEqualTo("{\"n\":1501}");
    assertThat(reader.core.documents().unsealedChanges()).isEqualTo(1);
  }

  @Test
  void aLocalSnapshotOfAnEarlierVersionIsMadeAgainFromTheHistory() {
    author.count(1500);
    reader.pullFrom(author);
    reader.report().read();
    Batch aged = new Batch();
    reader.disk.scan(
        PRIVATE,
        PrivateRow.SNAPSHOT.key(),
        (key, value) -> {
          Decoder in = new Decoder(value);
          in.hashes();
          in.bytes();
          int rootLength = in.bytes().length;
          byte[] row = value.clone();
          row[row.length - in.remaining() - rootLength] = 1;
          return aged.put(PRIVATE, key, row) != null;
        });
    assertThat(aged.writes()).isNotEmpty();
    reader.disk.write(aged);

    for (int decrypted : new int[] {1500, 0}) {
      reader.restart();
      assertThat(reader.report().json()).isEqualTo("{\"n\":1500}");
      assertThat(reader.core.documents().changesDecrypted())
          .isBetween((long) decrypted, decrypted * 2L);
    }
  }

  @Test
  void aDamagedBundleFailsTheReadUntilItIsRepaired() {
    author.count(1);
    author.core.seal();
    author.count(1);
    reader.pullFrom(author);
    Hash second = reader.bundles().get(1).id();
    Office.lose(reader.core, office.space, second);
    reader.restart();

    Document report = reader.report();
    assertThatThrownBy(report::read).hasMessageContaining(second.brief(), "sync to repair");
    assertThat(Json.print(report.readAt(report.heads()))).isEqualTo("{\"n\":1}");
    reader.pullFrom(author);
    assertThat(report.json()).isEqualTo("{\"n\":2}");
  }

  @Test
  void aDamagedGrantFailsTheReadAndLeavesNoWrongSnapshotBehind() {
    Tablet late = Tablet.join(office, "late");
    late.count(1500);
    Hash grant = office.context(late.core).grant();
    office.carry(late.core, reader.core);
    Office.lose(reader.core, office.space, grant);
    reader.restart();

    assertThatThrownBy(reader.report()::read).hasMessageContaining("access record", "damaged");
    reader.pullFrom(late);
    reader.restart();
    assertThat(reader.report().json()).isEqualTo("{\"n\":1500}");
  }

  @Test
  void aChangeSealedTwiceCountsOnceIfEitherBundleIsKeptInWhateverOrderTheyCome() {
    author.count(0);
    author.core.seal();
    author.count(1);
    Tablet restored = author.backup();
    restored.count(10);
    Bundle kept = author.bundles().get(1);
    Bundle held = restored.bundles().get(1);
    office.carry(author.core, office.admin);
    Tablet other = Tablet.join(office, "other");
    Tablet heldFirst = reader.backup();
    office.admin.remove(office.space, "author");

    other.pullFrom(restored);
    Office.deliver(restored.core, List.of(author.bundles().get(0), held), heldFirst.core);
    assertThat(heldFirst.report().json()).isEqualTo("{\"n\":11}");
    office.carry(office.admin, heldFirst.core);
    restored.pullFrom(author);

    assertThat(kept.changes().get(0).id()).isEqualTo(held.changes().get(0).id());
    for (Tablet tablet : List.of(other, heldFirst, restored)) {
      assertThat(tablet.report().json()).isEqualTo("{\"n\":1}");
      assertThat(tablet.report().history()).filteredOn(revision -> revision.held()).hasSize(10);
    }
  }

  @Test
  void unsealedWorkOfARemovedDeviceIsHeldThereTooOnceItIsSealed() {
    author.count(0);
    office.carry(author.core, office.admin);
    office.admin.remove(office.space, "author");
    author.count(1500);
    office.carry(office.admin, author.core);
    assertThat(author.report().json()).isEqualTo("{\"n\":1500}");

    author.core.seal();
    assertThat(author.report().json()).isEqualTo("{\"n\":0}");
  }

  @Test
  void garbageAndDanglingChangesBlockNeitherWorkNorSnapshots() {
    author.count(0);
    List<Hash> heads = author.report().heads();
    Bundle first = author.bundles().get(0);
    Topic topic = first.topics().get(0);
    ChangeContext context = office.context(author.core);
    BundleBuilder hostile = new BundleBuilder(context, first.id());
    for (List<Hash> dependencies : List.of(heads, List.of(office.space))) {
      Change change = new Change(context, topic, dependencies, new byte[12], new byte[40]);
      hostile.add(change, List.of(), List.of());
    }
    Office.deliver(author.core, List.of(hostile.seal(author.core.signer())), author.core);

    reader.pullFrom(author);
    reader.count(2500);
    reader.restart();
    assertThat(reader.report().json()).isEqualTo("{\"n\":2500}");
    assertThat(reader.decrypted()).isLessThan(1000);
    author.pullFrom(reader);
    assertThat(author.report().json()).isEqualTo("{\"n\":2500}");
  }
}
