package org.blindrelay.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import java.util.List;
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
  private final Edits.Edit second =
      edits.begin(hull, ben, json("{marks: {g: {e0: true}}, trail: [e0]}"));

  @Test
  void anEditShownWithoutOneThatItFollowsBreaksP2() {
    assertThatThrownBy(() -> show("{marks: {g: {e1: true}}, trail: [e1]}"))
        .hasMessageContaining("P2");
  }

  @Test
  void aRemovedAuthorsEditMayBeHeld() {
    edits.removed(Hash.ZERO, ana, Set.of());

    assertThatCode(() -> show("{marks: {g: {e1: true}}, trail: [e1]}")).doesNotThrowAnyException();
  }

  @Test
  void anEditThatNobodyMadeBreaksP2() {
    assertThatThrownBy(() -> show("{marks: {g: {e7: true}}, trail: [e7]}"))
        .hasMessageContaining("P2");
  }

  @Test
  void theSameEditsWithDifferentValuesBreakP3() {
    show("{marks: {g: {e0: true, e1: true}}, trail: [e0, e1], field0: e1}");

    assertThatThrownBy(
            () -> show("{marks: {g: {e0: true, e1: true}}, trail: [e0, e1], field0: e0}"))
        .hasMessageContaining("P3");
  }

  @Test
  void anEditAppliedTwiceBreaksP3() {
    assertThatThrownBy(() -> show("{marks: {g: {e0: true}}, trail: [e0, e0]}"))
        .hasMessageContaining("twice");
  }

  @Test
  void editsThatAreDueAndNotShownAreNamed() {
    assertThat(
            edits.unshown(
                Set.of(first, second),
                hull,
                json("{marks: {g: {e0: true}}, trail: [e0]}"),
                Set.of()))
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

  @Test
  void coveredWorkIsVisibleOnlyIfAConflictOffersAllOfItInItsPlace() {
    String covering = "{marks: {g: {e1: true}}, trail: [e1]}";
    Shown.Offer mark = new Shown.Offer("/marks/g", JsonParser.parseString("{e0: true}"));
    Shown.Offer elsewhere = new Shown.Offer("/field0", mark.value());
    Shown.Offer trail = new Shown.Offer("/trail", JsonParser.parseString("[e0]"));

    assertThatThrownBy(() -> show(covering, elsewhere, trail)).hasMessageContaining("without e0");
    assertThatThrownBy(() -> show(covering, mark, trail))
        .hasMessageContaining("only in a conflict");

    edits.removed(Hash.ZERO, ana, Set.of());
    assertThat(edits.unshown(Set.of(first), hull, json(covering, mark), Set.of())).isEmpty();
    assertThatThrownBy(() -> show(covering, mark, trail))
        .as("e1 saw e0, so it cannot have covered it")
        .hasMessageContaining("only in a conflict");

    edits.begin(hull, ben, json("{}"));
    String blind = "{marks: {g: {e2: true}}, trail: [e2]}";
    assertThatCode(() -> show(blind, mark, trail)).doesNotThrowAnyException();
    assertThatThrownBy(() -> show(blind, mark)).hasMessageContaining("hides part of [e0]");
  }

  @Test
  void havingSeenHeldWorkExcusesNothingThatWasWrittenElsewhere() {
    edits.removed(Hash.ZERO, ana, Set.of());
    edits.begin(hull, ben, json("{marks: {g: {e0: true}}, trail: [e0]}"));
    Shown.Offer aside = new Shown.Offer("/marks/h", JsonParser.parseString("{e1: true}"));

    assertThatThrownBy(
            () -> show("{marks: {g: {e0: true}, h: {e2: true}}, trail: [e0, e1, e2]}", aside))
        .hasMessageContaining("e1 only in a conflict");
  }

  private void show(String value, Shown.Offer... offers) {
    edits.shown("tablet", hull, json(value, offers));
  }

  private static Shown json(String text, Shown.Offer... offers) {
    return new Shown(JsonParser.parseString(text).getAsJsonObject(), List.of(offers));
  }
}
