package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.edit.Rollback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** People read, edit, choose and delete while others undo or go back. */
class WorkBesideUndoTest {
  private static final String START =
      "{'l':[{'id':1,'t':'is  mm'},{'id':2,'t':'crack'}],'n':'Hull is not sound.'}";

  private final List<Device> devices = Device.sharing(3, START);
  private final Device ada = devices.get(0);
  private final Device bo = devices.get(1);
  private final Device cy = devices.get(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void typingInARowThatAnUndoReturnedIsKeptAsItWasTyped(boolean isSynced) {
    ada.undo(ada.edit(edit -> edit.remove("/l/0")));
    if (isSynced) {
      Device.syncAll(devices);
    }
    for (int i = 0; i < 4; i++) {
      int at = i;
      ada.edit(edit -> edit.splice("/l/0/t", 3 + at, 0, "12.5".substring(at, at + 1)));
    }
    bo.edit(edit -> edit.remove("/l/0"));
    Device.syncAll(devices);
    ada.undo(ada.edit(edit -> edit.set("/title", "x")));
    // A row that came back overrules a removal that had not seen it.
    assertThat(ada.view())
        .endsWith(
            isSynced
                ? "[/l/- removed, /l/- {'id':1,'t':'is 12.5 mm'}]"
                : START.replace("is  mm", "is 12.5 mm") + " []");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aChoiceTouchesOnlyTheSentenceInDispute(int choice) {
    Change first = null;
    for (Device device : List.of(bo, ada)) {
      first =
          device.edit(
              edit -> {
                edit.remove("/l/0");
                edit.splice("/n", 8, 4, "");
              });
    }
    ada.undo(first);
    cy.edit(
        edit -> {
          edit.set("/l/1/t", "40 cm");
          edit.splice("/n", 18, 0, " Bent.");
        });
    bo.pull(ada);
    assertThat(bo.conflicts()).extracting(Conflict::pointer).containsExactly("/n");
    bo.choose(choice == 0 ? "is not sound" : "is sound");
    assertThat(bo.conflicts()).isEmpty();
    Device.syncAll(devices);

    String kept = START.replace("crack", "40 cm").replace("sound.", "sound. Bent.");
    assertThat(cy.json()).isEqualTo(choice == 0 ? kept : kept.replace("not ", ""));
    assertThat(cy.conflicts()).isEmpty();
  }

  @Test
  void choicesEndEveryConflictThatUndosLeave() {
    Seeds.forEach(400, WorkBesideUndoTest::chooseAfterUndos);
  }

  private static void chooseAfterUndos(Random random) {
    List<Device> crew = Device.sharing(3, "{'a':[{'a':'one'},'two',[3]],'b':'some text'}");
    Device reader = new Device("reader");
    for (Device device : crew) {
      for (int left = 3; left > 0; left--) {
        var next = new RandomEdits(random).next(device.document.value());
        Hash edit = device.commit(null, made -> RandomEdits.perform(next, made));
        if (random.nextBoolean()) {
          crew.get(random.nextInt(3)).pull(device);
          device.undo(edit);
        }
      }
    }
    crew.forEach(reader::pull);
    for (int left = 50; left > 0 && !reader.conflicts().isEmpty(); left--) {
      Conflict conflict = reader.conflicts().get(0);
      int choice = random.nextInt(conflict.values().size());
      reader.commit(null, new Resolution(conflict.id(), choice, reader.log.values()::forEach));
    }
    assertThat(reader.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deep", "null"})
  void choosingAnEditOfARowThatAnUndoReturnedLeavesOneRow(String chosen) {
    ada.undo(ada.edit(edit -> edit.remove("/l/0")));
    bo.edit(edit -> edit.set("/l/0/t", "deep"));
    bo.pull(ada);
    bo.choose(chosen);
    Device.syncAll(devices);
    assertThat(cy.json())
        .isEqualTo(chosen.equals("deep") ? START.replace("is  mm", "deep") : START);
    assertThat(cy.conflicts()).isEmpty();
  }

  @Test
  void butBothRowsInConflictIfTheReturnedOneWasEditedToo() {
    ada.undo(ada.edit(edit -> edit.remove("/l/0")));
    ada.edit(edit -> edit.set("/l/0/t", "mine"));
    bo.edit(edit -> edit.set("/l/0/t", "deep"));
    bo.pull(ada);
    bo.choose("deep");
    assertThat(bo.json()).contains("mine", "deep");
    assertThat(bo.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
  }

  @Test
  void aConflictThatItsAuthorHadSeenDoesNotContestADeletion() {
    ada.undo(ada.edit(edit -> edit.remove("/l/0")));
    bo.edit(edit -> edit.set("/l/0/t", "deep"));
    Device.syncAll(devices);
    cy.edit(Transaction::delete);
    Device.syncAll(devices);
    assertThat(cy.document.isDeleted()).isTrue();
    assertThat(cy.conflicts()).isEmpty();
  }

  @Test
  void aDeletionsConflictOffersAnEditInsideWhatTheDeleterHadRemoved() {
    cy.edit(edit -> edit.set("/l/1/t", "unsafe"));
    bo.edit(edit -> edit.remove("/l/1"));
    bo.edit(Transaction::delete);
    Device.syncAll(devices);
    assertThat(ada.conflicts()).hasSize(1);
    ada.resolveForGood(2);
    assertThat(ada.document.isDeleted()).isFalse();
    assertThat(ada.json()).isEqualTo(START.replace("crack", "unsafe"));
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void aDeletionsConflictOffersWhatAnUndoMadeARival() {
    cy.edit(Transaction::delete);
    bo.edit(edit -> edit.splice("/n", 0, 0, "Unsafe. "));
    ada.edit(edit -> edit.set("/n", "Sound."));
    ada.undo(ada.edit(edit -> edit.splice("/n", 0, 0, "Very ")));
    Device.syncAll(devices);

    assertThat(ada.conflicts()).hasSize(1);
    ada.choose("Unsafe. Hull");
    assertThat(ada.document.isDeleted()).isFalse();
    assertThat(ada.string("/n")).isEqualTo("Unsafe. Hull is not sound.");
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void typingAtTheStartOfAReturnedRowsTextStaysThere() {
    ada.edit(edit -> edit.splice("/l/1/t", 0, 0, "deep "));
    ada.undo(ada.edit(edit -> edit.remove("/l/1")));
    ada.edit(edit -> edit.splice("/l/1/t", 0, 0, "not a "));
    ada.undo(ada.edit(edit -> edit.set("/title", "x")));

    assertThat(ada.string("/l/1/t")).isEqualTo("not a deep crack");
  }

  @Test
  void typingKeepsAWordThatTwoUndosBroughtBack() {
    Change erasure = bo.edit(edit -> edit.splice("/n", 0, 5, ""));
    ada.edit(edit -> edit.splice("/n", 8, 4, ""));
    ada.undo(ada.undo(ada.undo(ada.commit(null, edit -> edit.set("/n", "Bent.")))));
    bo.undo(erasure);
    bo.pull(ada);
    bo.edit(edit -> edit.splice("/n", 0, 0, "Yes. "));
    bo.undo(bo.edit(edit -> edit.set("/title", "x")));

    assertThat(bo.string("/n")).isEqualTo("Yes. Hull is sound.");
  }

  /** Hashes decide the order, so it is tried with several. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void typingInATextThatHasARivalIsNotUndoneAndStaysOffered(int n) {
    ada.edit(edit -> edit.set("/count", n));
    Device.syncAll(devices);
    bo.edit(edit -> edit.splice("/n", 0, 5, ""));
    bo.edit(edit -> edit.set("/n", "Badly dented. "));
    bo.undo(bo.edit(edit -> edit.splice("/n", 0, 6, "")));
    ada.undo(ada.edit(edit -> edit.set("/n", "Bent. ")));
    ada.edit(edit -> edit.set("/n", "Unsafe. "));
    Change typing = ada.edit(edit -> edit.splice("/n", 8, 0, "Very. "));
    ada.pull(bo);
    bo.edit(edit -> edit.set("/n", "Sound."));
    ada.undo(typing);
    assertThat(ada.refusal).isEqualTo(Reason.IN_CONFLICT);
    Device.syncAll(devices);

    assertThat(Device.offers(ada.conflicts()))
        .containsOnly("/n \"Sound.\"", "/n \"Unsafe. Very. \"");
  }

  @Test
  void anErasureInARowThatWasReturnedAndIsRemovedMeanwhileErasesTheWholeWord() {
    ada.undo(ada.edit(edit -> edit.remove("/l/1")));
    Device.syncAll(devices);
    Change removal = bo.edit(edit -> edit.remove("/l/1"));
    ada.undo(ada.edit(edit -> edit.splice("/l/1/t", 0, 5, "")));
    ada.edit(edit -> edit.splice("/l/1/t", 0, 5, "dent"));
    bo.undo(removal);
    Device.syncAll(devices);

    assertThat(cy.view()).isEqualTo(START + " [/l/- removed, /l/- {'id':2,'t':'dent'}]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSpliceErasesNoRivalThatAShipmateIsTypingIn(int lead) {
    ada.edit(edit -> edit.set("/n", "Unsafe."));
    ada.undo(ada.edit(edit -> edit.splice("/n", 3, 0, "x")));
    IntStream.rangeClosed(0, lead).forEach(n -> bo.edit(edit -> edit.set("/count", n)));
    bo.edit(edit -> edit.set("/n", "Sound."));
    bo.pull(ada);
    ada.edit(edit -> edit.splice("/n", 0, 0, "Very "));
    bo.edit(edit -> edit.splice("/n", 0, 1, "s"));
    Device.syncAll(devices);

    assertThat(ada.json() + ada.conflicts()).contains("Unsafe", "Very", "sound");
  }

  @Test
  void norOneWhoseTypingAShipmateIsRedoing() {
    ada.edit(edit -> edit.set("/n", "Unsafe."));
    Hash undo = ada.undo(ada.commit(null, edit -> edit.splice("/n", 0, 0, "Very ")));
    bo.edit(edit -> edit.set("/port", "Oslo"));
    bo.edit(edit -> edit.set("/n", "Sound."));
    bo.pull(ada);
    ada.undo(undo);
    bo.edit(edit -> edit.splice("/n", 0, 1, "s"));
    Device.syncAll(devices);

    assertThat(ada.json() + ada.conflicts()).contains("Unsafe", "Very", "sound");
  }

  @Test
  void anOverwriteThatIsRedoneHidesNoEarlierTyping() {
    Hash undo = ada.undo(ada.commit(null, edit -> edit.set("/n", "Sound.")));
    bo.edit(edit -> edit.splice("/n", 18, 0, " Unsafe."));
    bo.pull(ada);
    bo.edit(edit -> edit.splice("/n", 5, 0, "plate "));
    ada.undo(undo);
    ada.undo(ada.edit(edit -> edit.splice("/n", 6, 0, " Very.")));
    Device.syncAll(devices);

    assertThat(ada.json() + ada.conflicts()).contains("Unsafe", "plate", "Sound");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aMemberThatIsRemovedFromARowThatTwoRestoredStaysRemoved(int lead) {
    Rollback back = ada.wayBack();
    ada.edit(edit -> edit.remove("/l/1"));
    Device.syncAll(devices);
    ada.edit(edit -> edit.set("/count", 0));
    ada.edit(ada.confirm(back));
    Change removal = ada.edit(edit -> edit.remove("/l/1/t"));
    IntStream.range(0, lead).forEach(n -> bo.edit(edit -> edit.set("/count", n)));
    bo.edit(bo.confirm(back));
    Device.syncAll(devices);

    assertThatBothCopiesAreInConflict("{'id':2}", "{'id':2,'t':'crack'}");
    ada.undo(removal);
    assertThat(ada.refusal).isEqualTo(Reason.IN_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aRemovalInARowThatTwoRestoredGarblesNoTyping(int lead) {
    Rollback back = ada.wayBack();
    ada.edit(edit -> edit.remove("/l/1"));
    Device.syncAll(devices);
    ada.edit(edit -> edit.set("/count", 0));
    ada.edit(ada.confirm(back));
    ada.edit(edit -> edit.remove("/l/1/t"));
    IntStream.range(0, lead).forEach(n -> bo.edit(edit -> edit.set("/count", n)));
    bo.edit(bo.confirm(back));
    bo.edit(edit -> edit.splice("/l/1/t", 5, 0, " is long"));
    Device.syncAll(devices);

    assertThatBothCopiesAreInConflict("{'id':2}", "{'id':2,'t':'crack is long'}");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true", "2,true"})
  void aChoiceBetweenValuesOrFilesIsNotUndone(int choice, boolean isOfFiles) {
    if (isOfFiles) {
      ada.edit(edit -> Attachments.attach(edit, "bow.jpg", new byte[] {1}));
      bo.edit(edit -> Attachments.attach(edit, "bow.jpg", new byte[] {2}));
    } else {
      ada.edit(edit -> edit.set("/vessel", "Australis"));
      bo.edit(edit -> edit.set("/vessel", "Borealis"));
    }
    Device.syncAll(devices);
    cy.resolveForGood(choice);
    assertThat(cy.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void aSentenceThatCameBackTwiceAndWasEditedIsAConflict(boolean byUndo, boolean erasesOne) {
    Device.upgradeOnly(0, devices); // Only their going back doubles a text.
    ada.edit(edit -> edit.splice("/n", 0, 0, "Plate is 12 mm. "));
    Rollback back = ada.wayBack();
    Change erasure = ada.edit(edit -> edit.splice("/n", 0, 16, ""));
    Device.syncAll(devices);
    bo.edit(bo.confirm(back));
    ada.edit(edit -> edit.set("/count", 0));
    if (byUndo) {
      ada.undo(erasure);
    } else {
      ada.edit(ada.confirm(back));
    }
    ada.edit(edit -> edit.splice("/n", 9, 2, "9"));
    Device.syncAll(devices);
    String wanted = "Plate is 9 mm. Hull is not sound.";

    assertThat(Device.offers(cy.conflicts()))
        .map(offer -> offer.replace("\\n", "")) // One has both, on separate lines.
        .containsOnly(
            "/n \"" + cy.string("/n") + "\"",
            "/n \"" + wanted + "\"",
            "/n \"" + wanted.replace("9", "12") + "\"");
    if (erasesOne) {
      cy.edit(edit -> edit.splice("/n", cy.string("/n").indexOf("Plate is 12"), 16, ""));
    } else {
      cy.choose("'" + wanted + "'");
    }
    Device.syncAll(devices);
    bo.undo(bo.edit(edit -> edit.set("/port", "Oslo")));
    assertThat(bo.string("/n")).isEqualTo(wanted);
    assertThat(bo.conflicts()).isEmpty();
  }

  @Test
  void aRowWithoutAnIdThatCameBackTwiceIsAConflictToo() {
    ada.put("{'l':[{'part':'bow','text':'dent'}]}");
    Rollback back = ada.wayBack();
    Change removal = ada.edit(edit -> edit.remove("/l/0"));
    Device.syncAll(devices);
    bo.edit(bo.confirm(back));
    ada.undo(removal);
    ada.edit(edit -> edit.splice("/l/0/text", 0, 0, "deep "));
    Device.syncAll(devices);

    assertThat(cy.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void typingErasesNoWordOfWhichARivalIsACopy(int lead) {
    IntStream.range(0, lead).forEach(n -> bo.edit(edit -> edit.set("/count", n)));
    bo.edit(edit -> edit.set("/n", "sound"));
    bo.edit(edit -> edit.splice("/n", 0, 0, "not "));
    Change first = ada.edit(edit -> edit.splice("/n", 0, 0, "So "));
    ada.pull(bo);
    ada.choose("'not sound'");
    bo.undo(bo.edit(edit -> edit.splice("/n", 4, 5, "")));
    ada.undo(ada.edit(edit -> edit.set("/n", "Bent.")));
    bo.pull(ada);
    ada.undo(first);
    bo.edit(edit -> edit.splice("/n", 0, 0, "Very "));
    Device.syncAll(devices);

    assertThat(ada.view()).endsWith("'n':'Very not sound'} []");
  }

  @Test
  void aRemovedRowOffersAWriteThatLostToAnUndoneOne() {
    ada.edit(edit -> edit.set("/l/1/t", "rust"));
    Change winner = ada.edit(edit -> edit.set("/l/1/t", "dent"));
    bo.edit(edit -> edit.set("/l/1/t", "hole"));
    bo.pull(ada);
    bo.edit(edit -> edit.splice("/l/1/t", 0, 0, "deep "));
    ada.undo(winner);
    cy.edit(edit -> edit.remove("/l/1"));
    Device.syncAll(devices);

    assertThat(cy.conflicts().toString()).contains("rust", "hole", "deep");
  }

  @Test
  void aRowThatCameBackTwiceAndWasTypedInIsAConflict() {
    Rollback back = ada.wayBack();
    Change removal = ada.edit(edit -> edit.remove("/l/1"));
    Device.syncAll(devices);
    bo.edit(bo.confirm(back));
    ada.undo(removal);
    ada.edit(edit -> edit.splice("/l/1/t", 0, 0, "deep "));
    Device.syncAll(devices);

    assertThat(cy.conflicts()).extracting(Conflict::pointer).containsExactly("/l/1", "/l/2");
    cy.resolve(cy.conflicts().get(cy.string("/l/1/t").equals("crack") ? 0 : 1), 1);
    Device.syncAll(devices);
    assertThat(ada.json()).isEqualTo(START.replace("crack", "deep crack"));
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void typingBesideAnUndoErasesNothingThatShowed() {
    bo.edit(edit -> edit.splice("/n", 0, 0, "Unsafe. "));
    cy.edit(edit -> edit.set("/n", "Sound."));
    Change typing = cy.edit(edit -> edit.splice("/n", 0, 0, "Very "));
    Device.syncAll(devices);
    bo.edit(edit -> edit.splice("/n", 0, 0, "Bent. "));
    cy.undo(typing);
    Device.syncAll(devices);

    assertThat(ada.json() + ada.conflicts()).contains("Unsafe", "Bent", "Sound");
  }

  @Test
  void typingEndsNoConflictWithAStringWhoseSpliceWasUndone() {
    cy.edit(edit -> edit.set("/n", "Unsafe."));
    cy.undo(cy.edit(edit -> edit.splice("/n", 0, 0, "Very ")));
    bo.edit(edit -> edit.set("/port", "Oslo"));
    bo.edit(edit -> edit.set("/n", "Sound."));
    Device.syncAll(devices);
    cy.edit(edit -> edit.splice("/n", 0, 0, "Quite "));
    ada.undo(ada.edit(edit -> edit.set("/port", "Bergen")));
    Device.syncAll(devices);

    assertThat(Device.offers(ada.conflicts()))
        .containsOnly("/n \"Quite Sound.\"", "/n \"Unsafe.\"");
  }

  @Test
  void anErasureSettlesNoClashThatItsAuthorHadNotSeen() {
    ada.put("{'n':'is 25 mm'}");
    Device.syncAll(devices);
    ada.edit(edit -> edit.splice("/n", 3, 2, "9"));
    bo.edit(edit -> edit.splice("/n", 3, 2, "1"));
    bo.pull(ada);
    int after = bo.string("/n").indexOf('1') + 1;
    bo.edit(edit -> edit.splice("/n", after, 0, "4"));
    cy.edit(edit -> edit.splice("/n", 3, 2, ""));
    Device.syncAll(devices);
    assertThat(Device.offers(cy.conflicts())).contains("/n \"is 9 mm\"", "/n \"is 14 mm\"");
  }

  private void assertThatBothCopiesAreInConflict(String one, String other) {
    assertThat(cy.json()).contains(one, other);
    assertThat(cy.conflicts()).extracting(Conflict::pointer).containsExactly("/l/1", "/l/2");
  }
}
