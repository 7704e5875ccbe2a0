package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.edit.EarlierRollback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undo and going back beside a shipmate's work, as in the bugs that the comments name. */
class UndoCasesTest extends TwoDevices {
  private static final String PLATE = "{'t':'Plate 12 mm.'}";
  private static final String TANK = "{'l':[{'id':1,'note':'Plate 125 mm'}]}";

  private Hash first;

  /** Runs a story several times, with other hashes each time, since those order the changes. */
  private void inEachOrder(String json, Runnable story) {
    for (int salt = 0; salt < 8; salt++) {
      start(json);
      for (int i = 0; i <= salt; i++) {
        first = a.commit(null, nothing -> {});
      }
      merged();
      story.run();
    }
  }

  // note-1
  @ParameterizedTest
  @CsvSource({
    "Plate 12 mm., Plate 10 mm., Plate 9 mm.",
    "Plate 12 mm., Plate 11 mm., Plate 10 mm.",
    "Hull sound., Hull pitted., Hull cracked.",
    "Plate 12 mm., Plate  mm., Plate 12 mm.",
    "Frame 4, Frame 4 is 12 mm, Frame 4 is 11 mm",
    "Rudder bent., Keel bent., Keel plate bent.",
    "Bow ok. Keel bent., Bow ok., Bow ok. Keel bent."
  })
  void undoingWhatAShipmateCorrectedIsRefusedOrAConflict(String old, String mine, String theirs) {
    for (boolean hasTheirs : List.of(true, false)) {
      inEachOrder(
          "{'t':'" + old + "'}",
          () -> {
            Hash edit = retype(a, mine);
            merged();
            retype(b, theirs);
            if (hasTheirs) {
              merged();
            }
            a.undo(edit);
            merged();
            if (hasTheirs) {
              assertThat(a.refusal).isEqualTo(Reason.CHANGED);
              assertThat(a.view()).isEqualTo("{'t':'" + theirs + "'} []");
            } else {
              assertOffers(old, theirs);
            }
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Plate 12. Bow ok., Plate 10. Bow ok., Plate 10. Bow bent., Plate 12. Bow bent.",
    "Bow ok., Bow ok. Keel ok., Bow ok. Keel ok. Chain fine., Bow ok. Chain fine.",
    "Plate 12, Plate 12., Plate 12. Keel ok.,",
    "Bow ok., Bow ok.|Keel|, Bow ok.|Keel|12 mm,",
    "Bow ok|Keel ok, Keel ok, Bow ok|Keel ok,"
  })
  void otherSentencesStayUnlessTheUndoWouldRunIntoThem(
      String old, String mine, String theirs, String result) {
    start("{'t':''}");
    retype(a, old.replace('|', '\n'));
    Hash edit = retype(a, mine.replace('|', '\n'));
    merged();
    retype(b, theirs.replace('|', '\n'));
    merged();
    a.undo(edit);
    assertThat(a.refusal).isEqualTo(result == null ? Reason.CHANGED : null);
    assertThat(a.string("/t").replace('\n', '|')).isEqualTo(result == null ? theirs : result);
  }

  @Test
  void aConflictStopsTheUndoOfItsOwnSentenceOnly() {
    start("{'t':'Plate 12 mm. Bow ok.'}");
    Hash bow = retype(a, "Plate 12 mm. Bow bent.");
    Hash plate = retype(a, "Plate 8 mm. Bow bent.");
    retype(b, "Plate 9 mm. Bow ok.");
    merged();
    a.undo(plate);
    assertThat(a.refusal).isEqualTo(Reason.IN_CONFLICT);
    a.undo(bow);
    assertOffers("Plate 8 mm. Bow ok.", "Plate 9 mm. Bow ok.");
    a.undo(a.edit(edit -> edit.splice("/t", 5, 0, "s")));
    assertThat(a.refusal).isEqualTo(Reason.MADE_IN_CONFLICT);
  }

  // note-3
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSentenceThatTwoBringBackIsOfferedOnce(boolean isRetyped) {
    String whole = "Bow ok. Rudder sound. Anchor worn.";
    inEachOrder(
        "{'t':'" + whole + "'}",
        () -> {
          Device.upgradeOnly(0, List.of(a, b));
          retype(a, "Bow ok. Anchor worn.");
          merged();
          a.goBackTo(first);
          if (isRetyped) {
            retype(b, whole);
          } else {
            retype(b, "Bow ok. Anchor worn. Chain fine.");
            b.goBackTo(first);
          }
          assertOffers(whole);
        });
  }

  // note-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoingAFigureThatAShipmateChoseGivesTheOldFigure(boolean hasTheChoice) {
    inEachOrder(
        PLATE,
        () -> {
          Hash eight = retype(a, "Plate 8 mm.");
          retype(b, "Plate 9 mm.");
          b.pull(a);
          b.choose(" 8 ");
          if (hasTheChoice) {
            merged();
          }
          a.undo(eight);
          assertThat(merged()).isEqualTo(PLATE);
        });
  }

  // note-5
  @Test
  void typingInNotesThatWereClearedAndRestoredIsOfferedWhole() {
    inEachOrder(
        "{'t':'Bow ok.'}",
        () -> {
          retype(b, "Bow ok. Chain fine.");
          retype(a, "");
          a.goBackTo(first);
          merged();
          assertThat(a.view()).contains("'Bow ok. Chain fine.'");
        });
  }

  // hull-1
  @Test
  void aChosenRowOutlivesTheRemovalOfAnotherCopy() {
    inEachOrder(
        TANK,
        () -> {
          a.edit(edit -> edit.remove("/l/0"));
          b.edit(edit -> edit.set("/l/0/note", "LEAKING"));
          b.pull(a);
          b.choose("LEAKING");
          a.goBackTo(first);
          a.edit(edit -> edit.remove("/l/0"));
          assertThat(merged()).isEqualTo("{'l':[{'id':1,'note':'LEAKING'}]}");
        });
  }

  // K27
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aRowThatBothBroughtBackSurvivesWhenEachRemovesOneCopy(int copy, boolean byChoice) {
    inEachOrder(
        TANK,
        () -> {
          List.of(a, b).forEach(each -> each.undo(each.edit(edit -> edit.remove("/l/0"))));
          merged();
          assertThat(a.conflicts()).hasSize(2);
          if (byChoice) {
            a.resolve(a.conflicts().get(0), 1);
            b.resolve(b.conflicts().get(copy), 1);
          } else {
            a.edit(edit -> edit.remove("/l/0"));
            b.edit(edit -> edit.remove("/l/" + copy));
          }
          assertThat(List.of(a.view(), b.view())).containsOnly(TANK + " []");
          merged();
          if (copy != 0) {
            a.choose("Plate 125 mm");
          }
          assertThat(merged()).isEqualTo(TANK);
        });
  }

  // K28
  @Test
  void aShipmatesWorkInADocumentWhoseCreationIsUndoneIsOffered() {
    start("{'vessel':'WRONG SHIP'}");
    b.edit(edit -> edit.set("/hull", "CRACKED"));
    a.undo(a.document.heads());
    merged();
    assertThat(b.document.isDeleted()).isTrue();
    b.choose("CRACKED");
    merged();
    assertThat(a.document.isDeleted()).isFalse();
    assertThat(a.view()).isEqualTo("{'hull':'CRACKED'} []");
  }

  @Test
  void aChoiceOfARowWhoseInsertionWasUndoneBringsItWholeAndIsNotUndone() {
    inEachOrder(
        "{'l':[]}",
        () -> {
          Change insertion = a.put("{'l':[{'count':9,'id':'F1','text':'crack'}]}");
          merged();
          a.undo(insertion);
          b.edit(edit -> edit.increment("/l/0/count", 1));
          merged();
          assertThat(b.undo(b.choose("crack"))).isNull();
          assertThat(b.refusal).isEqualTo(Reason.MADE_IN_CONFLICT);
          merged();
          assertThat(a.view()).isEqualTo("{'l':[{'count':10,'id':'F1','text':'crack'}]} []");
        });
  }

  // hull-2
  @Test
  void aFigureThatWasTypedInARowThatAnUndoRestoredIsOfferedAsTyped() {
    inEachOrder(
        TANK,
        () -> {
          a.undo(a.edit(edit -> edit.remove("/l/0")));
          b.undo(b.edit(edit -> edit.splice("/l/0/note", 6, 3, "")));
          b.edit(edit -> edit.splice("/l/0/note", 6, 3, "9"));
          merged();
          assertThat(a.view())
              .isEqualTo(TANK + " [/l/- removed, /l/- {'id':1,'note':'Plate 9 mm'}]");
          a.choose(" 9 ");
          assertThat(a.view()).isEqualTo(TANK.replace("125", "9") + " []");
        });
  }

  // hull-3
  @Test
  void aDigitThatARedoAndGoingBackBothRestoreIsAConflict() {
    inEachOrder(
        PLATE,
        () -> {
          Hash edit = retype(a, "Plate 120 mm.");
          Hash undo = a.undo(edit);
          merged();
          a.undo(undo);
          b.isOfEarlierRelease = true;
          b.goBackTo(edit);
          assertOffers("Plate 120 mm.");
        });
  }

  // hull-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrelatedUndoLeavesATextThatWasUndoneBesideTyping(boolean isTypingErased) {
    inEachOrder(
        "{'t':'Fit to sail'}",
        () -> {
          Change unsafe = a.edit(edit -> edit.set("/t", "Unsafe"));
          merged();
          a.undo(unsafe);
          a.undo(retype(a, "Fit to sail now"));
          retype(b, "Very Unsafe");
          merged();
          assertThat(a.conflicts())
              .flatExtracting(TwoTypists::texts)
              .containsOnly(a.string("/t"), "Fit to sail", "Very Unsafe");
          if (isTypingErased) {
            retype(b, b.string("/t").replace("Very ", ""));
            assertThat(b.view()).isEqualTo("{'t':'Fit to sail'} []");
          }
          assertThatAnUnrelatedUndoChangesNothing();
        });
  }

  // rows-7
  @Test
  void anUnrelatedUndoLeavesATextThatHasARival() {
    inEachOrder(
        "{'t':'None.'}",
        () -> {
          for (int lead = 0; lead < 6; lead++) {
            a.commit(null, nothing -> {});
          }
          a.edit(edit -> edit.set("/t", "sound "));
          b.edit(edit -> edit.set("/t", "bent "));
          Hash typing = retype(b, "bent aft ");
          b.undo(b.edit(edit -> edit.splice("/t", 0, 5, "")));
          b.undo(typing);
          assertOffers("sound ", "bent ");
          retype(b, "Keel sound ");
          assertThatAnUnrelatedUndoChangesNothing();
          assertThat(a.string("/t")).isEqualTo("Keel sound ");
        });
  }

  // seam-1
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void removingAMemberFromOneCopyOfARowLeavesItInTheOther(int copy) {
    inEachOrder(
        TANK,
        () -> {
          a.edit(edit -> edit.remove("/l/0"));
          merged();
          a.goBackTo(first);
          b.goBackTo(first);
          a.pull(b);
          a.edit(edit -> edit.set("/l/" + copy + "/note", "LEAKING"));
          a.edit(edit -> edit.remove("/l/" + (1 - copy) + "/note"));
          assertThatAnUnrelatedUndoChangesNothing();
          assertThat(b.string("/l/" + copy + "/note")).isEqualTo("LEAKING");
        });
  }

  @Test
  void anUndoInsideARowThatAShipmateRemovedAndRestoredIsOffered() {
    inEachOrder(
        "{'l':[{'id':1,'mm':13}]}",
        () -> {
          Change seven = b.edit(edit -> edit.set("/l/0/mm", 7));
          a.edit(edit -> edit.remove("/l/0"));
          a.pull(b);
          a.goBackTo(seven.id());
          b.undo(seven);
          merged();
          assertThat(a.view())
              .isEqualTo("{'l':[{'id':1,'mm':7}]} [/l/- removed, /l/- {'id':1,'mm':13}]");
        });
  }

  @ParameterizedTest
  @CsvSource({
    "12,false,false",
    "12,true,false",
    "12,true,true",
    "12,false,true",
    "\"12\",true,true"
  })
  void whenBothUndoTheirRivalValuesTheOldOneIsBack(String old, boolean meetFirst, boolean inTurn) {
    String json = "{'mm':" + old.replace('"', '\'') + "}";
    inEachOrder(
        json,
        () -> {
          Change eleven = a.put(json.replace("12", "11"));
          Change ten = b.put(json.replace("12", "10"));
          if (meetFirst) {
            merged();
          }
          a.undo(a.edit(edit -> edit.set("/hours", 1)));
          a.undo(eleven);
          if (inTurn) {
            merged();
            assertThat(Device.offers(a.conflicts()))
                .containsOnly("/mm " + old, "/mm " + old.replace("12", "10"));
          }
          b.undo(ten);
          merged();
          assertThat(a.view()).isEqualTo(json + " []");
        });
  }

  @Test
  void aListDoesNotReturnBesideARivalWithWhichItWouldMerge() {
    start("{'l':[1]}");
    Change edit = a.put("{'l':'none'}");
    b.edit(made -> made.set("/l", Json.parse("[2]")));
    merged();
    a.undo(edit);
    assertThat(a.refusal).isEqualTo(Reason.IN_CONFLICT);
  }

  @Test
  void goingBackToAMergedTextThatWasInConflictNeedsConfirming() {
    start(PLATE);
    retype(a, "Plate 8 mm.");
    retype(b, "Plate 9 mm.");
    String mixed = merged();
    Hash version = a.commit(null, nothing -> {});
    a.edit(edit -> edit.set("/hours", 1));
    a.goBackTo(version); // It leaves the text, and so the conflict, as they are.
    a.choose(" 8 ");
    assertThatThrownBy(() -> a.goBackTo(version))
        .isInstanceOfSatisfying(
            ConflictedVersionException.class, e -> assertThat(e.pointer()).isEqualTo("/t"));
    assertThat(a.string("/t")).isEqualTo("Plate 8 mm.");
    a.edit(EarlierRollback.to(Device.replay(a.upTo(List.of(version)))));
    assertThat(a.json()).isEqualTo(mixed);
  }

  @Test
  void soDoesGoingBackToADoubledRowButNotToOneOfTwoPlainValues() {
    start("{'l':[{'id':1}],'mm':12}");
    a.put("{'l':[{'id':1}],'mm':11}");
    b.put("{'l':[{'id':1}],'mm':10}");
    String shown = merged();
    Hash rivals = a.commit(null, nothing -> {});
    List.of(a, b).forEach(device -> device.undo(device.edit(edit -> edit.remove("/l/0"))));
    merged();
    Hash doubled = a.commit(null, nothing -> {});
    a.put("{'l':[],'mm':9}");
    assertThatThrownBy(() -> a.goBackTo(doubled)).isInstanceOf(ConflictedVersionException.class);
    a.goBackTo(rivals);
    assertThat(a.json()).isEqualTo(shown);
  }

  @Test
  void goingBackOverAMixOfRivalTextsSettlesTheirConflict() {
    inEachOrder(
        "{'t':'Plate 12 mm. Bow ok.'}",
        () -> {
          retype(b, "Plate 18 mm. Bow ok.");
          a.edit(edit -> edit.set("/t", "Keel 30 mm."));
          retype(a, "Keel 304 mm.");
          assertOffers("Plate 18 mm. Bow ok.", "Keel 304 mm.");
          a.goBackTo(first);
          assertThat(a.view()).isEqualTo("{'t':'Plate 12 mm. Bow ok.'} []");
        });
  }

  @Test
  void goingBackTakesNoRowWithoutAnIdForAnother() {
    inEachOrder(
        "{'l':[{'tank':1,'mm':7,'note':'dry'}]}",
        () -> {
          a.edit(edit -> edit.remove("/l/0"));
          a.patch("{'op':'add','path':'/l/0','value':{'tank':2,'mm':7,'note':'dry'}}");
          merged();
          a.goBackTo(first);
          b.edit(edit -> edit.set("/l/0/mm", 15));
          assertThat(merged()).isEqualTo("{'l':[{'mm':7,'note':'dry','tank':1}]}");
          assertThat(a.view()).contains("{'mm':15,'note':'dry','tank':2}");
        });
  }

  // note-15
  @Test
  void aCorrectionOfARivalThatWasDecidedAgainstIsOfferedWhole() {
    inEachOrder(
        "{'t':'None.'}",
        () -> {
          a.edit(edit -> edit.set("/t", "So that the next overwrite is the later."));
          a.edit(edit -> edit.set("/t", "Dent of 3 m."));
          b.edit(edit -> edit.set("/t", "Keel"));
          retype(b, "Keel bent.");
          b.pull(a);
          b.edit(edit -> edit.set("/t", "Keel bent."));
          retype(b, "Keel bent. Rudder ok.");
          a.edit(edit -> edit.splice("/t", 10, 0, "c"));
          assertOffers("Keel bent. Rudder ok.", "Dent of 3 cm.");
        });
  }

  // note-12
  @Test
  void anErasureInARemovedRivalIsOfferedThoughTheOtherRivalIsTypedIn() {
    inEachOrder(
        "{'t':'None.'}",
        () -> {
          a.edit(edit -> edit.set("/t", "So that the next overwrite is the later."));
          a.edit(edit -> edit.set("/t", "Bow ok. Keel bent. Chain ok."));
          b.edit(edit -> edit.set("/t", "Keel bent."));
          b.pull(a);
          a.edit(edit -> edit.remove("/t"));
          a.pull(b);
          retype(b, "Bow ok. Chain ok.");
          retype(a, "Keel bent. Rudder ok.");
          assertOffers("Keel bent. Rudder ok.", "Bow ok. Chain ok.");
          a.takeSnapshot();
          retype(a, "Keel bent. Rudder ok");
          assertOffers("Keel bent. Rudder ok", "Bow ok. Chain ok.");
        });
  }

  // note-11
  @Test
  void backspacesInAnOverwriteLeaveARivalErasureOnOffer() {
    inEachOrder(
        "{'t':'Crack 120 mm'}",
        () -> {
          a.edit(edit -> edit.set("/t", "Renewed."));
          retype(b, "Crack 12 mm");
          merged();
          for (String text : List.of("Renewed", "Renewed!", "Renewed", "Renew")) {
            retype(a, text);
            assertOffers(text, "Crack 12 mm");
            a.takeSnapshot();
          }
          a.resolve(a.conflicts().get(0), 0);
          assertThat(a.view()).isEqualTo("{'t':'Renew'} []");
        });
  }

  /** Changes only the characters that differ, as the app does. */
  private static Hash retype(Device device, String text) {
    String old = device.string("/t");
    int shortest = Math.min(old.length(), text.length());
    int start = 0;
    while (start < shortest && old.charAt(start) == text.charAt(start)) {
      start++;
    }
    int end = 0;
    while (end < shortest - start && old.endsWith(text.substring(text.length() - end - 1))) {
      end++;
    }
    RandomEdits.Edit splice =
        new RandomEdits.Splice(
            "/t", start, old.length() - start - end, text.substring(start, text.length() - end));
    return device.commit(null, edit -> RandomEdits.perform(splice, edit));
  }

  @Test
  void aValueBesideARivalIsNotUndoneWhileItsRowIsInConflict() {
    start("{'l':[{'mm':7,'pits':1}]}");
    Change slip = a.edit(edit -> edit.set("/l/0/mm", 1));
    a.edit(edit -> edit.set("/l/0/pits", 2));
    b.edit(
        edit -> {
          GuessMark.add(edit, "/l/0");
          edit.set("/l/0/mm", 7);
          edit.set("/l/0/deck", 3);
        });
    merged();
    String before = a.view();
    assertThat(a.undo(slip)).isNull();
    assertThat(a.refusal).isEqualTo(UndoRefusedException.Reason.IN_CONFLICT);
    assertThat(a.view()).isEqualTo(before).contains("/l/0 {'deck':3,'mm':7,'pits':1}");
  }

  @Test
  void aRowThatWasChosenOverItsOriginalIsNotTakenBack() {
    start("{'l':[{'mm':7}]}");
    Change reading = b.edit(edit -> edit.set("/l/0/mm", 5));
    a.edit(edit -> edit.remove("/l/0"));
    merged();
    Hash back = a.goBackTo(reading.id());
    a.resolve(a.conflicts().get(0), 0);
    assertThat(a.undo(back)).isNull();
    assertThat(a.refusal).isEqualTo(UndoRefusedException.Reason.CHANGED);
    assertThat(a.view()).isEqualTo("{'l':[{'mm':5}]} []");
  }

  @Test
  void aSentenceThatIsBackElsewhereIsNotRestoredAgain() {
    start("{'t':'Bow sound. Deck bent. Keel sound. End.'}");
    Change erasure = a.edit(edit -> edit.splice("/t", 0, 11, ""));
    merged();
    b.edit(edit -> edit.splice("/t", 27, 0, " Bow sound."));
    merged();
    assertThat(a.undo(erasure)).isNull();
    assertThat(a.refusal).isEqualTo(UndoRefusedException.Reason.CHANGED);
  }

  private void assertOffers(String... texts) {
    merged();
    for (String text : texts) {
      assertThat(Device.offers(a.conflicts())).contains("/t \"" + text + "\"");
    }
  }

  private void assertThatAnUnrelatedUndoChangesNothing() {
    merged();
    String before = a.view();
    a.undo(a.edit(edit -> edit.set("/hours", 1)));
    merged();
    assertThat(a.view()).isEqualTo(before);
  }
}
