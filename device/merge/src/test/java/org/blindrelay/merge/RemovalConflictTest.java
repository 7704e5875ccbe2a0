package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One device removes or overwrites something while another edits inside it. */
class RemovalConflictTest extends TwoDevices {
  private static final String FINDINGS = "{'l':[1,{'rank':1,'text':'dent'},3]}";
  private static final String RAISED = "{'l':[1,{'rank':5,'text':'dent'},3]}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'op':'remove','path':'/l/1'}            | /l/- | {'l':[1,3]} | {'l':[1,{'rank':5,'text':'dent'},3]}
          {'op':'remove','path':'/l'}              | /l   | {}          | {'l':[1,{'rank':5,'text':'dent'},3]}
          {'op':'add','path':'/l','value':'none'}  | /l   | {'l':'none'}| {'l':[1,{'rank':5,'text':'dent'},3]}
          {'op':'add','path':'/l','value':[]}      | /l/- | {'l':[]}    | {'l':[{'rank':5,'text':'dent'}]}
          {'op':'replace','path':'/l/1','value':2} | /l/1 | {'l':[1,2,3]} | {'l':[1,{'rank':5,'text':'dent'},3]}
          """)
  void anEditToARemovedItemCanBeDismissedOrBringItBack(
      String removal, String pointer, String shown, String restored) {
    for (int choice = 0; choice < 2; choice++) {
      start(FINDINGS);
      a.patch(removal);
      b.put(RAISED);
      assertThat(merged()).isEqualTo(shown);
      Conflict conflict = only();
      assertThat(conflict.pointer()).isEqualTo(pointer);
      assertThat(conflict.values())
          .extracting(Conflict.Value::author)
          .containsExactly(a.key, b.key);
      a.resolve(conflict, choice);
      assertThat(merged()).isEqualTo(choice == 0 ? shown : restored);
      assertThat(b.conflicts()).isEmpty();
      assertThatThrownBy(() -> b.resolve(conflict, 1)).hasMessageContaining("may be settled");
    }
  }

  @Test
  void anItemComesBackWhereItLastStoodWithEveryonesEdits() {
    start(FINDINGS);
    a.put("{'l':[1,3,{'rank':1,'text':'deep dent'}]}");
    a.put("{'l':[0,1,3]}");
    a.document = Device.reload(a.document);
    b.put(RAISED);
    merged();
    a.resolve(only(), 1);
    assertThat(a.json()).isEqualTo("{'l':[0,1,3,{'rank':5,'text':'deep dent'}]}");
  }

  @Test
  void whatIsLeftOfARemovedKeyCanBeKeptMadeWholeOrRemoved() {
    List<String> outcomes = List.of("{'m':{'x':5}}", "{'m':{'x':5,'y':2}}", "{}");
    for (int choice = 0; choice < outcomes.size(); choice++) {
      start("{'m':{'x':1,'y':2}}");
      a.put("{}");
      b.put("{'m':{'x':5,'y':2}}");
      assertThat(merged()).isEqualTo(outcomes.get(0));
      b.resolve(only(), choice);
      assertThat(merged()).isEqualTo(outcomes.get(choice));
      assertThat(a.conflicts()).isEmpty();
    }
  }

  @Test
  void anEditOfADeletedDocumentCanBeDismissedOrBringItBack() {
    for (int choice = 0; choice < 2; choice++) {
      start(FINDINGS);
      a.edit(Transaction::delete);
      b.put(RAISED);
      merged();
      assertThat(only().pointer()).isEmpty();
      assertThat(only().values()).extracting(Conflict.Value::author).containsExactly(a.key, b.key);
      b.resolve(only(), choice);
      assertThat(merged()).isEqualTo(RAISED);
      assertThat(a.document.isDeleted()).isEqualTo(choice == 0);
      assertThat(a.conflicts()).isEmpty();
    }
  }

  @Test
  void aDeletionThatHidesNoUnseenEditIsNoConflict() {
    start(FINDINGS);
    a.edit(Transaction::delete);
    b.put(RAISED);
    b.edit(Transaction::delete);
    b.edit(nothing -> {});
    merged();
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void anEqualItemThatAShipmateAddedIsNoCopyOfTheOneBroughtBack() {
    start(FINDINGS);
    a.edit(edit -> edit.remove("/l/1"));
    b.put(RAISED);
    merged();
    b.patch("{'op':'add','path':'/l/1','value':{'rank':5,'text':'dent'}}");
    a.edit(later -> {});
    a.resolve(only(), 1);
    merged();

    assertThat(a.document.length("/l")).isEqualTo(4);
  }

  @Test
  void anIncrementOfAnOverwrittenNumberOffersTheSum() {
    start("{'hours':5}");
    a.put("{'hours':'see log'}");
    b.edit(edit -> edit.increment("/hours", 1));
    merged();
    assertThat(only().values())
        .extracting(value -> value.value().getAsString())
        .containsExactly("see log", "6");
  }

  @Test
  void aRemovalThatLosesNoEditIsNoConflict() {
    List<Runnable> harmless =
        List.of(
            () -> b.edit(edit -> edit.move("/l", 1, 0)),
            () -> b.edit(edit -> edit.set("/l/0", 7)),
            () -> List.of(RAISED, "{'l':[1,3]}").forEach(b::put),
            () -> a.receive(b.put(RAISED)));
    for (Runnable edit : harmless) {
      start(FINDINGS);
      edit.run();
      a.edit(removal -> removal.remove("/l/1"));
      merged();
      assertThat(a.conflicts()).isEmpty();
    }
  }

  /** The remover may have restored a copy of the row with the edit in it. */
  @Test
  void anEditOfARemovedRowThatWasTakenBackOffersTheRow() {
    start(FINDINGS);
    List.of(RAISED, FINDINGS).forEach(b::put);
    a.edit(edit -> edit.remove("/l/1"));
    merged();
    a.resolve(only(), 1);
    assertThat(merged()).isEqualTo(FINDINGS);
  }

  @Test
  void soItDoesWhenAnotherEditorChangedNothingLater() {
    start("{'l':[{'mm':7}]}");
    Device confirmer = new Device("confirmer");
    confirmer.pull(a);
    List.of(1, 2).forEach(depth -> confirmer.edit(deeper -> {}));
    confirmer.edit(edit -> edit.set("/l/0/mm", 7));
    b.undo(b.edit(edit -> edit.set("/l/0/mm", 8)));
    a.edit(edit -> edit.remove("/l/0"));
    a.pull(confirmer);
    merged();
    assertThat(a.view()).contains("/l/- {'mm':7}");
  }

  @Test
  void aMemberThatWasPutBackInARemovedRowIsOfferedBesideItsRival() {
    start("{'l':[{'id':1,'mm':7}]}");
    Device rival = new Device("rival");
    a.edit(edit -> edit.remove("/l/0"));
    Change removal = b.edit(edit -> edit.remove("/l/0/mm"));
    rival.pull(b);
    b.undo(removal);
    rival.edit(deeper -> {});
    rival.edit(edit -> edit.set("/l/0/mm", 9));
    a.pull(rival);
    merged();
    assertThat(a.view()).contains("/l/- {'id':1,'mm':7}", "/l/- {'id':1,'mm':9}");
  }

  @Test
  void theHistoryIsReadOnlyForSuchAConflictAndOnlyOnce() {
    int[] reads = {0};
    Past counted =
        action -> {
          reads[0]++;
          a.log.values().forEach(action);
        };
    start(FINDINGS);
    a.edit(edit -> edit.remove("/l/1"));
    assertThat(a.document.conflicts(counted)).isEmpty();
    assertThat(reads[0]).isZero();
    a.receive(b.put(RAISED));
    a.document.conflicts(counted);
    a.receive(b.put(RAISED.replace("dent", "hole")));
    assertThat(Json.print(a.document.conflicts(counted).get(0).values().get(1).value()))
        .contains("hole");
    assertThat(reads[0]).isOne();
  }

  @Test
  void aRowWhoseEditWasTakenBackStaysOfferedAfterAWriteThatChangesNothing() {
    start("{'l':[{'mm':7,'note':'sound'}]}");
    a.edit(edit -> edit.remove("/l/0"));
    b.undo(b.edit(edit -> edit.set("/l/0/note", "pitted")));
    b.edit(edit -> edit.set("/l/0/mm", 7));
    merged();
    assertThat(a.view()).isEqualTo("{'l':[]} [/l/- removed, /l/- {'mm':7,'note':'sound'}]");
  }

  private Conflict only() {
    assertThat(a.conflicts()).hasSize(1);
    return a.conflicts().get(0);
  }
}
