package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.HeldRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that lose in a rebuilt value, and choices that were made before more arrived. */
class UnseenEditsTest {
  private static final String HULL = "{'hull':{'l':[{'mm':8,'text':'dent'}]},'notes':'Bow sound.'}";

  private final List<Device> devices = Device.sharing(3, HULL);
  private final Device ada = devices.get(0);
  private final Device bo = devices.get(1);
  private final Device cy = devices.get(2);

  private String offers() {
    Device.syncAll(devices);
    assertThat(bo.conflicts()).isEqualTo(ada.conflicts());
    return String.join("\n", Device.offers(ada.conflicts())).replace('"', '\'');
  }

  private static void set(Device device, String pointer, String value) {
    device.commit(null, edit -> edit.set(pointer, value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/hull/l/0", "/hull/l", "/hull"})
  void anEditIsOfferedThoughTheRemoverHadChangedThatField(String removed) {
    ada.edit(edit -> edit.set("/hull/l/0/mm", 7));
    set(ada, "/hull/l/0/text", "small dent");
    ada.edit(edit -> edit.remove("/hull/l/0"));
    ada.edit(edit -> edit.get(removed).ifPresent(present -> edit.remove(removed)));
    set(bo, "/hull/l/0/text", "crack");
    assertThat(offers()).contains("{'mm':7,'text':'crack'}");
    ada.resolveForGood(ada.conflicts().get(0).values().size() - 1);
    assertThat(ada.string("/hull/l/0/text")).isEqualTo("crack");
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void rivalEditsOfARemovedItemAreAllOffered() {
    ada.edit(edit -> edit.remove("/hull/l/0"));
    set(bo, "/hull/l/0/text", "crack");
    set(cy, "/hull/l/0/text", "hole");
    assertThat(offers()).contains("crack", "hole");
  }

  @Test
  void rivalsInsideAnObjectThatLostAreAllOffered() {
    set(bo, "/keel/state", "bent");
    set(cy, "/keel/state", "rusty");
    set(ada, "/port", "Oslo");
    set(ada, "/keel", "sound");
    assertThat(offers()).contains("bent", "rusty", "sound");
  }

  @Test
  void typingIsOfferedInEachGenerationOfAText() {
    cy.edit(edit -> edit.splice("/notes", 10, 0, " Stern pitted."));
    set(ada, "/notes", "Bow checked.");
    bo.pull(ada);
    ada.edit(edit -> edit.splice("/notes", 12, 0, " Crack."));
    set(bo, "/notes", "All in order.");
    assertThat(offers()).contains("'Bow sound. Stern pitted.'", "'Bow checked. Crack.'");
  }

  @Test
  void admittedTypingIsOfferedBehindTwoOverwrites() {
    bo.receive(Device.held(cy.edit(edit -> edit.splice("/notes", 10, 0, " Crack."))));
    set(bo, "/port", "Bergen");
    set(ada, "/notes", "Bow checked.");
    bo.pull(ada);
    set(bo, "/notes", "All in order.");
    cy.pull(bo);
    assertThat(cy.conflicts()).singleElement().asString().contains("Bow sound. Crack.");
  }

  @Test
  void anItemWhoseInsertionWasUndoneIsOfferedWhole() {
    Change added = ada.patch("{'op':'add','path':'/hull/l/0','value':{'mm':9,'text':'crack'}}");
    bo.pull(ada);
    ada.undo(added);
    bo.edit(edit -> edit.increment("/hull/l/0/mm", 1));
    bo.pull(ada);
    assertThat(bo.json()).isEqualTo(HULL);
    assertThat(offers()).contains("{'mm':10,'text':'crack'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"item", "document", "object"})
  void aChoiceIsRefusedOnceAnotherEditHasArrivedInside(String removed) {
    switch (removed) {
      case "item" -> ada.edit(edit -> edit.remove("/hull/l/0"));
      case "document" -> ada.edit(Transaction::delete);
      default -> ada.edit(edit -> edit.remove("/hull"));
    }
    set(bo, "/port", "Oslo");
    set(bo, "/hull/l/0/text", "crack");
    set(cy, "/hull/l/0/text", "hole");
    ada.pull(bo);
    Conflict listed = ada.conflicts().get(0);
    ada.pull(cy);
    assertThatThrownBy(() -> ada.resolve(listed, 0)).hasMessageContaining("have changed");
  }

  @Test
  void aChoiceOutlivesTypingInAnotherSentenceButNotInItsOwn() {
    ada.edit(edit -> edit.splice("/notes", 0, 0, "Bow ok.\n"));
    bo.pull(ada);
    cy.pull(ada);
    ada.edit(edit -> edit.splice("/notes", 12, 5, "dry"));
    bo.edit(edit -> edit.splice("/notes", 12, 5, "wet"));
    ada.pull(bo);
    String listed = ada.conflicts().get(0).id();
    ada.edit(edit -> edit.splice("/notes", 0, 3, "Keel"));
    assertThat(ada.conflicts()).extracting(Conflict::id).containsExactly(listed);
    cy.edit(edit -> edit.splice("/notes", 8, 3, "Stern"));
    ada.pull(cy);
    assertThat(ada.conflicts()).extracting(Conflict::id).isNotEmpty().doesNotContain(listed);
  }

  @Test
  void anEditAtTheDepthOfItsAuthorsHeldOneIsNotTakenForThat() {
    Change held = Device.held(cy.forge(cy.document.heads(), new byte[0]));
    ada.receive(held);
    set(ada, "/port", "Oslo");
    ada.receive(cy.edit(edit -> edit.set("/mm", 11)));
    ada.commit(null, edit -> edit.set("/mm", 10));
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void oneWordNamesAllHeldChangesOfAnAuthorWhoTookTurns() {
    List<Hash> held = new ArrayList<>();
    for (int turn = 0; turn < 50; turn++) {
      Change own = cy.edit(edit -> edit.increment("/hull/l/0/mm", 1));
      held.add(own.id());
      ada.receive(Device.held(own));
      cy.receive(ada.edit(edit -> edit.set("/port", held.size())));
    }
    assertThat(HeldRun.of(held, ada.document.history)).hasSize(1);
  }
}
