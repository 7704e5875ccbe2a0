package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write with an id is sent again after a restore, a freeing or a removal. */
class LateRetryTest {
  private final Office office = new Office(1);
  private final Tablet ada = Tablet.join(office, "ada");
  private final Tablet bo = Tablet.join(office, "bo");

  @BeforeEach
  void start() {
    ada.core.setFolder(folder("first"), true);
    ada.count(0);
    bo.pullFrom(ada);
  }

  /** As they do under another key or grant. Only this one gives its changes a time. */
  private Tablet backupWhoseTriesDiffer() {
    Tablet restored = ada.backup();
    restored.core.setClock(() -> Instant.EPOCH);
    return restored;
  }

  private int sentAgainBeforeASync(Function<Document, Hash> request) {
    Tablet restored = backupWhoseTriesDiffer();
    assertThat(request.apply(ada.report())).isNotEqualTo(request.apply(restored.report()));
    restored.pullFrom(ada);
    assertThat(restored.report().conflicts()).isEmpty();
    return restored.report().read().get("n").getAsInt();
  }

  // signal-10
  @Test
  void anIncrementCountsOnceAcrossARestore() {
    List<Hash> seen = ada.report().heads();
    assertThat(sentAgainBeforeASync(doc -> doc.editAt(seen, "id", e -> e.increment("/n", 1))))
        .isEqualTo(1);
  }

  @Test
  void soDoesItsUndo() {
    ada.count(2);
    List<Hash> last = ada.report().heads();
    assertThat(sentAgainBeforeASync(doc -> doc.undo(last, "id"))).isEqualTo(1);
  }

  private static Hash countAfter(Document report, List<Hash> seen, String part) {
    Hash first = report.editAt(seen, part, edit -> edit.set("/" + part, 7));
    return report.editAt(List.of(first), "count", edit -> edit.increment("/n", 1));
  }

  // marlin-1
  @Test
  void incrementsOfOtherVersionsAllCountThoughTheyHaveOneId() {
    List<Hash> seen = ada.report().heads();
    Tablet restored = ada.backup();
    List<String> parts = List.of("bow", "stern", "keel");
    List<Hash> made = parts.stream().map(part -> countAfter(ada.report(), seen, part)).toList();
    ada.restart();
    assertThat(parts.stream().map(part -> countAfter(ada.report(), seen, part))).isEqualTo(made);
    bo.pullFrom(ada);
    assertThat(bo.report().read().get("n").getAsInt()).isEqualTo(3);
    assertThat(bo.report().conflicts()).isEmpty();
    restored.pullFrom(ada);
    restored.report().undo(made.subList(1, 2));
    assertThat(restored.report().read().get("n").getAsInt()).isEqualTo(2);
  }

  @Test
  void eachIdCountsOnceForEachVersionOfARandomTree() {
    Random random = new Random(1);
    Document report = ada.report();
    List<Hash> versions = new ArrayList<>(report.heads());
    Map<List<Object>, Hash> made = new HashMap<>();
    int count = 0;
    for (int step = 0; step < 80; step++) {
      List<Hash> seen = List.of(versions.get(random.nextInt(versions.size())));
      int id = random.nextInt(3);
      Hash change =
          report.editAt(seen, "id" + id, id == 0 ? e -> e.set("/x", 1) : e -> e.increment("/n", 1));
      if (made.putIfAbsent(List.of(seen, id), change) == null) {
        versions.add(change);
        count += Integer.signum(id);
      }
      assertThat(made).containsEntry(List.of(seen, id), change);
      assertThat(report.read().get("n").getAsInt()).as("step " + step).isEqualTo(count);
      ada.keepUp();
    }
  }

  // fairlead-1
  @Test
  void equalEditsWithNeitherAnIdNorARepeatAreTwoVersionsAndEachCounts() {
    Document report = ada.report();
    List<Hash> seen = report.heads();
    for (int window = 0; window < 2; window++) {
      Hash opened = report.editAt(seen, edit -> edit.set("/bow", 7));
      report.editAt(List.of(opened), "count", edit -> edit.increment("/n", 1));
    }
    assertThat(report.read().get("n").getAsInt()).isEqualTo(2);
  }

  // fairlead-1
  @Test
  void twoTriesBeforeBothVersionsMakeNoTwins() {
    List<Hash> seen = ada.report().heads();
    Tablet restored = ada.backup();
    ada.report().editAt(seen, edit -> edit.set("/keel", 7));
    List<Hash> again = List.of(restored.report().repeatEditAt(seen, edit -> edit.set("/keel", 7)));
    restored.pullFrom(ada);
    countAfter(restored.report(), again, "bow");
    countAfter(restored.report(), again, "stern");
    assertThat(restored.report().read().get("n").getAsInt()).isEqualTo(2);
  }

  // gimbal-3
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void anIncrementAfterARepeatCountsOnceButNotOneAfterAnotherEdit(int bow) {
    List<Hash> seen = ada.report().heads();
    Tablet restored = ada.backup();
    Hash first = ada.report().editAt(seen, edit -> edit.set("/bow", 7));
    ada.report().editAt(List.of(first), "count", edit -> edit.increment("/n", 1));
    Hash again = restored.report().repeatEditAt(seen, edit -> edit.set("/bow", bow));
    restored.pullFrom(ada);
    restored.report().editAt(List.of(again), "count", edit -> edit.increment("/n", 1));
    assertThat(restored.report().read().get("n").getAsInt()).isEqualTo(bow == 7 ? 1 : 2);
  }

  @Test
  void anIncrementAfterAWriteThatWasMadeTwiceCountsOnceAcrossASync() {
    List<Hash> seen = ada.report().heads();
    Tablet restored = backupWhoseTriesDiffer();
    countAfter(ada.report(), seen, "bow");
    List<Hash> again = List.of(restored.report().editAt(seen, "bow", edit -> edit.set("/bow", 7)));
    restored.pullFrom(ada);
    restored.report().editAt(again, "count", edit -> edit.increment("/n", 1));
    assertThat(restored.report().read().get("n").getAsInt()).isEqualTo(1);
  }

  private static Hash folder(String name) {
    return new Encoder().string(name).hash();
  }

  private Tablet restoredTo(Tablet tablet, String folder) {
    Tablet restored = tablet.backup();
    restored.core.setFolder(folder(folder), false);
    return restored;
  }

  private void assertWaitsForASync(Function<Document, Hash> request) {
    Tablet restored = restoredTo(ada, "second");
    Hash made = request.apply(ada.report());
    restored.report().heads();
    assertThatThrownBy(() -> request.apply(restored.report())).hasMessageContaining("restored");
    restored.pullFrom(ada);
    assertThat(request.apply(restored.report())).isEqualTo(made);
    assertThat(restored.report().read()).isEqualTo(ada.report().read());
  }

  // signal-10
  @Test
  void aRestoredFolderMakesNoOtherWriteAgain() {
    List<Hash> seen = List.of(ada.report().put("{\"n\":0,\"t\":\"crack\"}"));
    assertWaitsForASync(doc -> doc.editAt(seen, "a", edit -> edit.splice("/t", 0, 0, "long ")));
    List<Hash> removal = List.of(ada.report().edit(edit -> edit.splice("/t", 0, 5, "")));
    assertWaitsForASync(doc -> doc.undo(removal, "b"));
    ada.report().edit(edit -> edit.set("/n", 4));
    bo.report().edit(edit -> edit.set("/n", 5));
    ada.pullFrom(bo);
    String conflict = ada.report().conflicts().get(0).id();
    assertWaitsForASync(doc -> doc.resolve(conflict, 1, "c"));
  }

  // signal-10
  @Test
  void norDoesTheFirstFolderIfACopyNamedTheVersion() {
    ada.report().edit(edit -> edit.set("/n", 4));
    bo.report().edit(edit -> edit.set("/n", 5));
    ada.pullFrom(bo);
    Document copy = restoredTo(ada, "second").report();
    List<Hash> seen = copy.heads();
    String conflict = copy.conflicts().get(0).id();
    List<Runnable> writes =
        List.of(
            () -> ada.report().editAt(seen, "a", edit -> edit.set("/a", 1)),
            () -> ada.report().resolve(conflict, 1, "b"));
    writes.forEach(write -> assertThatThrownBy(write::run).hasMessageContaining("restored"));
    ada.core.caughtUp(office.space);
    writes.forEach(Runnable::run);
  }

  // pennant-2, leadline-2
  @Test
  void norAnIncrementOrItsUndo() {
    List<Hash> seen = ada.report().heads();
    assertWaitsForASync(doc -> doc.editAt(seen, "a", edit -> edit.increment("/n", 1)));
    List<Hash> last = ada.report().heads();
    assertWaitsForASync(doc -> doc.undo(last, "b"));
  }

  // keelson-2
  @Test
  void norDoesADeviceThatErasedTheSpaceAndWasAddedAgain() {
    office.carry(ada.core, office.admin);
    for (int time = 1; time <= 2; time++) {
      List<Hash> seen = ada.report().heads();
      Function<Document, Hash> request = doc -> doc.editAt(seen, "a", e -> e.increment("/n", 1));
      Hash made = request.apply(ada.report());
      bo.pullFrom(ada);
      office.admin.remove(office.space, "ada");
      office.carry(office.admin, ada.core);
      ada.core.with(
          parts -> {
            parts.erasure().erase(office.space, true);
            return true;
          });
      office.admin.grant(office.space, Map.of("ada", Role.WRITER));
      office.carry(office.admin, ada.core);

      assertThatThrownBy(() -> request.apply(ada.report())).hasMessageContaining("sync, and send");
      office.carry(bo.core, office.admin);
      office.admitAll(office.admin);
      office.carry(office.admin, ada.core);
      assertThat(request.apply(ada.report())).isEqualTo(made);
      assertThat(ada.report().read().get("n").getAsInt()).isEqualTo(time);
      if (time == 2) {
        ada.core.caughtUp(office.space);
        ada.core.readEveryReplica(office.space);
        ada.report().editAt(seen, "b", edit -> edit.set("/b", 1));
      }
    }
  }

  // marlin-1
  @Test
  void norARepeat() {
    List<Hash> seen = ada.report().heads();
    assertWaitsForASync(doc -> doc.repeatEditAt(seen, edit -> edit.increment("/n", 1)));
  }

  @Test
  void anUndoOfAnEditThatTheRestoreLostWaitsToo() {
    Document restored = restoredTo(ada, "second").report();
    List<Hash> lost = List.of(ada.report().edit(edit -> edit.set("/n", 4)));
    assertThatThrownBy(() -> restored.undo(lost, "a")).hasMessageContaining("restored");
  }

  @Test
  void itTakesNewWorkAtOnceAndOldWorkOnceItHasCaughtUp() {
    List<Hash> old = List.of(ada.report().edit(edit -> edit.set("/n", 4)));
    bo.report().edit(edit -> edit.set("/n", 5));
    ada.pullFrom(bo);
    Tablet restored = restoredTo(ada, "second");
    Document report = restored.report();
    List<Hash> seen = report.heads();
    assertThat(report.readAt(seen)).isEqualTo(ada.report().readAt(seen));
    Hash first = report.editAt(seen, "a", edit -> edit.set("/a", 1));
    report.undo(List.of(report.editAt(List.of(first), "b", edit -> edit.set("/b", 1))), "c");
    report.resolve(report.conflicts().get(0).id(), 0, "d");
    assertThat(report.conflicts()).isEmpty();

    Document again = restoredTo(restored, "third").report();
    assertThatThrownBy(() -> again.editAt(seen, "e", edit -> edit.set("/e", 1)))
        .hasMessageContaining("restored");
    restored.core.readEveryReplica(office.space);
    report.editAt(old, "f", edit -> edit.set("/f", 1));
    assertThat(report.read().keySet()).containsExactlyInAnyOrder("n", "a", "f");
  }

  // cleat-1
  @Test
  void itStartsADocumentAtOnceButNoneASecondTime() {
    Tablet cy = Tablet.join(office, "cy");
    cy.core.setFolder(folder("first"), true);
    List<Hash> before = cy.report().heads();
    Tablet restored = restoredTo(cy, "second");
    Document report = restored.report();
    List<Hash> seen = report.heads();
    Document again = restoredTo(restored, "third").report();
    try (WholeDocument absent = new WholeDocument(restored.core, office.space, "absent")) {
      assertThat(absent.isNew()).isTrue();
    }
    assertThatThrownBy(() -> report.editAt(before, "a", edit -> edit.set("/a", 1)))
        .hasMessageContaining("restored");

    Hash first = report.editAt(seen, "b", edit -> edit.set("/b", 1));
    report.editAt(List.of(first), "c", edit -> edit.set("/c", 1));
    assertThat(report.editAt(seen, "b", edit -> edit.set("/b", 1))).isEqualTo(first);
    assertThat(report.read().keySet()).containsExactlyInAnyOrder("b", "c");
    assertThatThrownBy(() -> again.editAt(seen, "b", edit -> edit.set("/b", 1)))
        .hasMessageContaining("restored");
  }

  private Hash buildOnBosEdit() {
    bo.report().edit(edit -> edit.set("/n", 4));
    ada.pullFrom(bo);
    return ada.report().edit(edit -> edit.set("/grade", "B"));
  }

  private void removeBo() {
    office.admin.remove(office.space, "bo");
    ada.pullFrom(bo);
    assertThat(ada.report().held()).isNotEmpty();
  }

  // signal-2
  @Test
  void goingBackIsKnownAfterItsTargetHasChanged() {
    Document report = ada.report();
    List<Hash> first = report.heads();
    List<Hash> target = List.of(buildOnBosEdit());
    List<Hash> seen = List.of(report.edit(edit -> edit.set("/grade", "C")));
    Hash made = report.editAt(seen, "id", report.backTo(target));
    removeBo();

    assertThat(report.editAt(seen, "id", report.backTo(target))).isEqualTo(made);
    assertThatThrownBy(() -> report.editAt(seen, "id", report.backTo(first)))
        .hasMessageContaining("another edit of this version had that id");
  }

  @Test
  void anEditIsKnownThoughItsVersionsNameIsForgotten() {
    buildOnBosEdit();
    removeBo();
    Tablet restored = ada.backup();
    List<Hash> seen = ada.report().heads();
    Hash made = ada.report().editAt(seen, "id", edit -> edit.increment("/n", 1));
    office.carry(ada.core, office.admin);
    office.admitAll(office.admin);
    restored.pullFrom(ada);

    assertThat(restored.report().editAt(seen, "id", edit -> edit.increment("/n", 1)))
        .isEqualTo(made);
    // pennant-4
    assertThatThrownBy(() -> restored.report().editAt(seen, "id", edit -> edit.set("/other", 1)))
        .hasMessageContaining("an edit with that id was made");
  }

  private void assertKnownWithoutItsRow(Function<Document, Hash> request) {
    Tablet restored = ada.backup();
    Hash made = request.apply(ada.report());
    restored.pullFrom(ada);
    ada.freeRows(office.space);
    assertThat(request.apply(ada.report())).isEqualTo(made);
    assertThat(request.apply(restored.report())).isEqualTo(made);
  }

  // signal-8
  @Test
  void anUndoIsKnownAfterAFreeingOrARestore() {
    List<Hash> edit = List.of(ada.report().edit(e -> e.set("/n", 4)));
    assertKnownWithoutItsRow(report -> report.undo(edit, "id"));
  }

  @Test
  void soIsAChoice() {
    ada.report().edit(edit -> edit.set("/n", 4));
    bo.report().edit(edit -> edit.set("/n", 5));
    ada.pullFrom(bo);
    String conflict = ada.report().conflicts().get(0).id();
    assertKnownWithoutItsRow(report -> report.resolve(conflict, 1, "id"));
  }
}
