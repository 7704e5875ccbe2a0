package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.SnapshotWorker;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos beside held work, across snapshots, and beside each other. */
class UndoBesideOtherWorkTest {
  private Office office = new Office(1);
  private Tablet ada = Tablet.join(office, "ada");
  private Tablet bo = Tablet.join(office, "bo");
  private Tablet cy = Tablet.join(office, "cy");

  private void start(String json) {
    ada.report().put(json.replace('\'', '"'));
    bo.pullFrom(ada);
    cy.pullFrom(ada);
  }

  private void meet() {
    for (int round = 0; round < 2; round++) {
      ada.pullFrom(bo);
      bo.pullFrom(ada);
    }
  }

  private void assertBothShow(String json) {
    meet();
    for (Document report : List.of(ada.report(), bo.report())) {
      assertThat(Json.print(report.read()).replace('"', '\'')).isEqualTo(json);
      assertThat(report.conflicts()).isEmpty();
    }
  }

  private void removeOneOfTwoCopies() {
    meet();
    Conflict twice = ada.report().conflicts().get(0);
    int removal = twice.values().stream().map(Conflict.Value::removed).toList().indexOf(true);
    ada.report().resolve(twice.id(), removal);
  }

  private static List<String> offered(Tablet tablet) {
    return tablet.report().conflicts().stream()
        .flatMap(conflict -> conflict.values().stream())
        .map(outcome -> Json.print(outcome.value()).replace('"', '\''))
        .toList();
  }

  private void hold(Consumer<Transaction> work) {
    cy.report().edit(work);
    office.admin.remove(office.space, "cy");
    ada.pullFrom(cy);
    meet();
    assertThat(ada.report().held()).isNotEmpty();
  }

  @Test
  void anErasedWordReturnsBesideAHeldOne() {
    start("{'notes':'Bow plate sound'}");
    hold(edit -> edit.splice("/notes", 10, 0, "mostly "));
    ada.report().edit(edit -> edit.splice("/notes", 10, 5, ""));
    ada.report().undo();
    assertBothShow("{'notes':'Bow plate sound'}");
  }

  @Test
  void anItemThatBothRemovedReturnsBesideAHeldOne() {
    start("{'l':['dent','rust','crack']}");
    hold(edit -> edit.insert("/l", 2, new JsonPrimitive("leak")));
    List.of(ada, bo).forEach(each -> each.report().edit(edit -> edit.remove("/l/2")));
    meet();
    List.of(ada, bo).forEach(each -> each.report().undo());
    removeOneOfTwoCopies();
    assertBothShow("{'l':['dent','rust','crack']}");
  }

  @Test
  void typingInAConflictOutlivesTheUndoOfAnotherField() {
    showMergedSentences();
    start("{'notes':'Depth 8 aft','port':'Oslo'}");
    ada.report().edit(edit -> edit.splice("/notes", 7, 0, "0"));
    meet();
    ada.report().undo();
    bo.report().edit(edit -> edit.splice("/notes", 6, 0, "1"));
    meet();
    bo.report().edit(edit -> edit.splice("/notes", 7, 0, ".5 at frame 1"));
    meet();
    List<String> offered = offered(bo);
    ada.report().edit(edit -> edit.set("/port", "Bergen"));
    ada.report().undo();
    meet();
    assertThat(bo.report().json())
        .isEqualTo("{\"notes\":\"Depth 1.5 at frame 18 aft\",\"port\":\"Oslo\"}");
    assertThat(offered(bo)).isNotEmpty().isEqualTo(offered);
  }

  @Test
  void undosThatLieInSnapshotsMergeLikeAnyEdits() {
    start("{'l':['dent','crack'],'mm':12,'n':0}");
    ada.report().edit(edit -> edit.patch(Json.parse(removeAndSet(11))));
    bo.report().edit(edit -> edit.patch(Json.parse(removeAndSet(10))));
    for (Tablet each : List.of(ada, bo)) {
      each.report().undo();
      each.count(1100);
    }
    removeOneOfTwoCopies();
    assertBothShow("{'l':['dent','crack'],'mm':12,'n':2200}");
  }

  // davit-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCreationThatWasSignedOrCommentedOnIsNotUndone(boolean isSigned) {
    office.admin.with(parts -> parts.administration().promote("bo"));
    office.carry(office.admin, bo.core);
    office.carry(office.admin, ada.core);
    start("{'hull':'sound'}");
    Document report = bo.report();
    if (isSigned) {
      report.signOffs().sign(report.heads(), "");
    } else {
      report.review().comment(report.heads(), "/hull", "Where?");
    }
    meet();

    assertThatThrownBy(ada.report()::undo).isInstanceOf(UndoRefusedException.class);
    assertBothShow("{'hull':'sound'}");

    ada.report().delete();
    ada.report().undo();
    ada.report().redo();
    assertThat(ada.report().isDeleted()).isTrue();
  }

  private static String removeAndSet(int mm) {
    return ("[{'op':'remove','path':'/l/1'},{'op':'add','path':'/mm','value':" + mm + "}]")
        .replace('\'', '"');
  }

  @Test
  void undosThatCrossGiveTheFirstValueAndNoSyncWritesAnything() {
    start("{'mm':12}");
    ada.report().edit(edit -> edit.set("/mm", 11));
    bo.report().edit(edit -> edit.set("/mm", 10));
    meet();
    List.of(ada, bo).forEach(each -> each.report().undo());
    try (SnapshotWorker snapshotWorker =
        new SnapshotWorker(ada.core, () -> fail("it needs no link"))) {
      SyncResult result =
          snapshotWorker.sync(
              SyncOptions.defaults(),
              options -> {
                office.carry(bo.core, ada.core);
                office.carry(ada.core, cy.core);
                Instant now = Instant.now();
                return new SyncResult(
                    now, 0, now, null, 1, 0, 0, 0, List.of(), List.of(), List.of(), List.of());
              });
      assertThat(result.changesSent()).isOne();
    }
    assertThat(ada.report().history()).hasSize(5);
    assertThat(cy.report().get("/mm").orElseThrow().getAsInt()).isEqualTo(12);
    assertThat(cy.report().conflicts()).isEmpty();
  }

  @Test
  void anItemThatBothBroughtBackIsAConflictWithTheEditsOfBoth() {
    start("{'l':[{'mm':1}]}");
    ada.report().edit(edit -> edit.remove("/l/0"));
    bo.report().edit(edit -> edit.set("/l/0/mm", 5));
    meet();
    for (Tablet each : List.of(ada, bo)) {
      each.report().resolve(each.report().conflicts().get(0).id(), 1);
      each.report().edit(edit -> edit.set(each.equals(ada) ? "/l/0/a" : "/l/0/b", true));
      each.restart();
    }
    meet();
    assertThat(offered(ada)).contains("{'a':true,'mm':5}", "{'b':true,'mm':5}");
  }

  @Test
  void aWordThatAnAdmittedUndoAlsoBroughtBackIsOfferedOnce() {
    showMergedSentences();
    start("{'notes':'Bow sound'}");
    cy.report().edit(edit -> edit.splice("/notes", 4, 5, ""));
    cy.report().undo();
    ada.report().edit(edit -> edit.splice("/notes", 4, 5, ""));
    ada.report().undo();
    hold(edit -> edit.set("/mm", 9));
    office.carry(ada.core, office.admin);
    office.admitAll(office.admin);
    meet();
    bo.report().resolve(bo.report().conflicts().get(0).id(), offered(bo).indexOf("'Bow sound'"));
    assertBothShow("{'mm':9,'notes':'Bow sound'}");
  }

  @Test
  void anUndoBringsBackNoValueThatIsHeldByThen() {
    start("{'mm':12}");
    cy.report().edit(edit -> edit.set("/mm", 9));
    ada.pullFrom(cy);
    ada.report().edit(edit -> edit.set("/mm", 11));
    office.admin.remove(office.space, "cy");
    meet();
    assertRefusedAsHeld(ada.report()::undo);
    assertBothShow("{'mm':11}");
  }

  @Test
  void anUndoBringsBackNoPartOfASentenceWhoseRestIsHeldByThen() {
    start("{'notes':'Bow plate sound'}");
    cy.report().edit(edit -> edit.splice("/notes", 10, 0, "not "));
    ada.pullFrom(cy);
    ada.report().edit(edit -> edit.splice("/notes", 10, 9, "bent"));
    office.admin.remove(office.space, "cy");
    meet();
    assertRefusedAsHeld(ada.report()::undo);
    assertBothShow("{'notes':'Bow plate bent'}");
  }

  @Test
  void workThatIsHeldByThenStopsNoUndoElsewhere() {
    start("{'tank':{'mm':12,'pits':1}}");
    cy.report().edit(edit -> edit.set("/tank/mm", 9));
    ada.pullFrom(cy);
    ada.report().edit(edit -> edit.set("/tank/pits", 2));
    office.admin.remove(office.space, "cy");
    meet();
    ada.report().undo();
    assertBothShow("{'tank':{'mm':12,'pits':1}}");
  }

  private static void assertRefusedAsHeld(Runnable undo) {
    assertThatThrownBy(undo::run)
        .isInstanceOfSatisfying(
            UndoRefusedException.class,
            refusal -> assertThat(refusal.reason()).isEqualTo(UndoRefusedException.Reason.HELD));
  }

  // ledger-7
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "12 | 'op':'add','path':'/v','value':9 | 'op':'add','path':'/v','value':11",
        "12 | 'op':'add','path':'/v','value':9 | 'op':'remove','path':'/v'",
        "12 | 'op':'remove','path':'/v' | 'op':'add','path':'/v','value':11",
        "12 | 'op':'increment','path':'/v','by':1 | 'op':'add','path':'/v','value':11",
        "{'mm':1} | 'op':'add','path':'/v/mm','value':9 | 'op':'remove','path':'/v'",
        "[{'mm':1}] | 'op':'add','path':'/v/0/mm','value':9 | 'op':'remove','path':'/v/0'",
        "'Fit.' | 'op':'splice','path':'/v','at':0,'delete':0,'insert':'Not ' | 'op':'splice','path':'/v','at':0,'delete':4,'insert':''"
      })
  void whatAnUndoBroughtBackIsDisputedOnceItIsHeld(String saved, String held, String slip) {
    start("{'v':" + saved + "}");
    patch(cy, held);
    ada.pullFrom(cy);
    for (int slips = 0; slips < 2; slips++) {
      patch(ada, slip);
      ada.report().undo();
    }
    assertThat(offered(ada)).isEmpty();
    office.admin.remove(office.space, "cy");
    meet();
    assertThat(offered(bo)).hasSize(2).endsWith(saved).isEqualTo(offered(ada));
    bo.report().resolve(bo.report().conflicts().get(0).id(), 1);
    assertBothShow("{'v':" + saved + "}");
  }

  // ledger-7
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void aFileThatAnUndoBroughtBackIsDisputedOnceItIsHeld(boolean replaces, boolean slipDetaches) {
    start("{}");
    ada.report().attach("bow.jpg", new byte[] {1});
    meet();
    cy.pullFrom(ada);
    if (replaces) {
      cy.report().attach("bow.jpg", new byte[] {2});
    } else {
      cy.report().edit(edit -> edit.detach("bow.jpg"));
    }
    ada.pullFrom(cy);
    for (int slips = 0; slips < 2; slips++) {
      if (slipDetaches) {
        ada.report().edit(edit -> edit.detach("bow.jpg"));
      } else {
        ada.report().attach("bow.jpg", new byte[] {3});
      }
      ada.report().undo();
    }
    assertThat(offered(ada)).isEmpty();
    office.admin.remove(office.space, "cy");
    meet();

    for (int left = replaces ? 2 : 1; left > 0; left--) {
      assertThat(bo.report().conflicts()).hasSize(1);
      bo.report().resolve(bo.report().conflicts().get(0).id(), 1);
    }
    assertBothShow("{}");
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    ada.report().attachment("bow.jpg", photo);
    assertThat(photo.toByteArray()).containsExactly(1);
  }

  @Test
  void anUndoThatWasRedoneOrIsElsewhereDisputesNothing() {
    start("{'mm':12,'port':'Oslo'}");
    cy.report().edit(edit -> edit.set("/mm", 9));
    ada.pullFrom(cy);
    ada.report().edit(edit -> edit.set("/port", "Bergen"));
    ada.report().undo();
    ada.report().edit(edit -> edit.set("/mm", 11));
    ada.report().undo();
    ada.report().redo();
    office.admin.remove(office.space, "cy");
    assertBothShow("{'mm':11,'port':'Oslo'}");
  }

  // signal-3
  @Test
  void goingBackAfterAnAdmissionGivesWhatThatVersionShowed() {
    start("{'grade':'A','mm':10}");
    cy.report().edit(edit -> edit.set("/mm", 4));
    ada.pullFrom(cy);
    ada.report().edit(edit -> edit.set("/grade", "B"));
    office.admin.remove(office.space, "cy");
    meet();
    List<Hash> version = ada.report().heads();
    JsonObject shown = ada.report().read();
    office.carry(ada.core, office.admin);
    office.admitAll(office.admin);
    assertBothShow("{'grade':'B','mm':4}");

    assertThat(ada.report().readAt(version)).isEqualTo(shown);
    ada.report().readVersions(List.of(version), past -> assertThat(past.value()).isEqualTo(shown));
    ada.report().edit(ada.report().backTo(version));
    assertBothShow("{'grade':'B','mm':10}");
  }

  private static void patch(Tablet tablet, String step) {
    tablet.report().edit(edit -> edit.patch(Json.parse("[{" + step.replace('\'', '"') + "}]")));
  }

  /** Starts again at the last format level at which two edits of one sentence both show. */
  private void showMergedSentences() {
    office = new Office(1, FormatLevel.V0_6);
    ada = Tablet.join(office, "ada");
    bo = Tablet.join(office, "bo");
    cy = Tablet.join(office, "cy");
  }
}
