package org.blindrelay.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.Random;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.junit.jupiter.api.Test;

/** Feeds the checker bad histories. In all of them e1 was written by someone who saw e0. */
class EditsTest {
  private final PublicKey ana = Signer.generate(new Random(1)).publicKey();
  private final PublicKey ben = Signer.generate(new Random(2)).publicKey();
  private final Edits.Place hull = new Edits.Place(Hash.ZERO, "hull");
  private final Edits edits = new Edits();
  private final Edits.Edit first = edits.begin(hull, ana, json("{}"));
  private final Edits.Edit second = edits.begin(hull, ben, json("{marks: {e0: true}}"));

  @Test
  void anEditShownWithoutOneThatItFollowsBreaksP2() {
    assertThatThrownBy(() -> show("{marks: {e1: true}}")).hasMessageContaining("P2");
  }

  @Test
  void aRemovedAuthorsEditMayBeHeld() {
    edits.removed(Hash.ZERO, ana, Set.of());

    assertThatCode(() -> show("{marks: {e1: true}}")).doesNotThrowAnyException();
  }

  @Test
  void anEditThatNobodyMadeBreaksP2() {
    assertThatThrownBy(() -> show("{marks: {e7: true}}")).hasMessageContaining("P2");
  }

  @Test
  void theSameEditsWithDifferentValuesBreakP3() {
    show("{marks: {e0: true, e1: true}, field0: e1}");

    assertThatThrownBy(() -> show("{marks: {e0: true, e1: true}, field0: e0}"))
        .hasMessageContaining("P3");
  }

  @Test
  void anEditAppliedTwiceBreaksP3() {
    assertThatThrownBy(() -> show("{marks: {e0: true}, trail: [e0, e0]}"))
        .hasMessageContaining("twice");
  }

  @Test
  void editsThatAreDueAndNotShownAreNamed() {
    assertThat(edits.unshown(Set.of(first, second), hull, json("{marks: {e0: true}}"), Set.of()))
        .containsExactly("e1");
  }

  @Test
  void anEditMayBeMissingOnlyIfNoRemovalHadToKeepItAndItIsReportedAsHeld() {
    Set<Edits.Edit> both = Set.of(first, second);
    edits.removed(Hash.ZERO, ana, Set.of("e0"));
    edits.removed(Hash.ZERO, ben, Set.of());

    assertThat(edits.unshown(both, hull, json("{}"), both)).containsExactly("e0");
    assertThat(edits.unshown(both, hull, json("{}"), Set.of())).containsExactly("e0", "e1");
  }

  private void show(String value) {
    edits.shown("tablet", hull, json(value));
  }

  private static JsonObject json(String text) {
    return JsonParser.parseString(text).getAsJsonObject();
  }
}
