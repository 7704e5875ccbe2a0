package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bo edits what Cy has written, and Cy's edit is then held (strake-5). */
class HeldMixesTest {
  private final List<Device> crew = Device.sharing(3, "{'t':'Plate 12 mm.'}");
  private final Device ada = crew.get(0);
  private final Device bo = crew.get(1);
  private final Device cy = crew.get(2);

  @BeforeEach
  void raiseTheLevel() {
    crew.forEach(device -> device.disputesMixes = true);
  }

  @Test
  void theMixIsInDisputeUntilTheWorkIsAdmitted() {
    Hash cys = mix();
    List<Conflict.Value> values = ada.conflicts().get(0).values();
    assertThat(offered()).containsExactly("Plate 1152 mm.", "Plate 15 mm.", "Plate 12 mm.");
    assertThat(values).map(Conflict.Value::merged).containsExactly(true, false, false);
    assertThat(values.subList(1, 3)).map(Conflict.Value::author).containsExactly(bo.key, ada.key);

    setHeld(cys, false);
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void belowTheLevelItIsListedAsTheEarlierReleaseDoes() {
    crew.forEach(device -> device.disputesMixes = false);
    mix();
    assertThat(ada.conflicts()).isEmpty();
    assertThat(ada.mixes()).containsExactly("/t");

    ada.commit(null, edit -> edit.set("/t", "Plate 15 mm."));
    assertThat(ada.mixes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyChoiceSettlesItAndKeepsLaterSentences(int choice) {
    mix();
    ada.commit(null, edit -> edit.splice("/t", edit.length("/t"), 0, " Keel dry."));
    String chosen = offered().get(choice);
    ada.commit(
        null, new Resolution(ada.conflicts().get(0).id(), choice, ada.log.values()::forEach));
    Device.syncAll(crew);

    assertThat(bo.document.get("/t").orElseThrow().getAsString())
        .isEqualTo(chosen)
        .endsWith("dry.");
    assertThat(crew).allMatch(device -> device.conflicts().isEmpty());
  }

  @Test
  void typingTheSentenceRightSettlesIt() {
    mix();
    assertThat(ada.conflicts()).hasSize(1);
    ada.commit(null, edit -> edit.splice("/t", 6, 4, "15"));
    assertThat(ada.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSignOffSettlesItOnlyIfItsSignerSawTheMix(boolean sawTheMix) {
    Hash cys = mix();
    setHeld(cys, sawTheMix);
    ada.commit(null, edit -> TextMark.SIGN_OFF.add(edit, "seal"));
    setHeld(cys, true);
    assertThat(ada.conflicts()).hasSize(sawTheMix ? 0 : 1);
    assertThat(ada.mixes()).containsExactly("/t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsWhatAnAdmittedRemovalLeavesOfACorrection(boolean isAtTheLevel) {
    crew.forEach(device -> device.disputesMixes = isAtTheLevel);
    Hash removal = cy.commit(null, edit -> edit.remove("/t"));
    Device.syncAll(crew);
    setHeld(removal, true);
    bo.commit(null, edit -> edit.splice("/t", 6, 2, "15"));
    Device.syncAll(crew);
    setHeld(removal, false);

    assertThat(ada.conflicts().stream().flatMap(each -> each.values().stream()))
        .map(each -> each.removed() ? "" : each.value().getAsString())
        .isEqualTo(isAtTheLevel ? List.of("15", "Plate 15 mm.", "") : List.of());
    assertThat(ada.mixes()).containsExactly("/t");
  }

  @Test
  void wholeSentencesComeApartQuietly() {
    Hash cys = cy.commit(null, edit -> edit.splice("/t", 12, 0, " Bow bent."));
    Device.syncAll(crew);
    bo.commit(null, edit -> edit.splice("/t", 22, 0, " Keel dry."));
    bo.commit(null, edit -> edit.splice("/t", 6, 2, "15"));
    Device.syncAll(crew);
    setHeld(cys, true);

    assertThat(ada.document.get("/t").orElseThrow().getAsString())
        .isEqualTo("Plate 15 mm. Keel dry.");
    assertThat(ada.conflicts()).isEmpty();
  }

  /** {@code -Dheldmixes.stories=N} and {@code -Dheldmixes.first=SEED} choose the stories. */
  @Test
  void inRandomStoriesEachUndisputedSentenceIsSomebodys() {
    assertThat(new Stories(OwnWordsStory::withMixesDisputed).failures("heldmixes", 3000)).isEmpty();
  }

  @Test
  void belowTheLevelEachOtherSentenceIsInANamedMix() {
    assertThat(new Stories(OwnWordsStory::withMixesNamed).failures("heldmixes", 1000)).isEmpty();
  }

  /** In these a hold or an admission crosses edits that were made apart. */
  @Test
  void soItIsWhereNoAuthorsOwnVersionShowsTheMix() {
    IntStream seeds = IntStream.of(3422, 4448, 8538, 11109, 14138, 20024, 25588, 27963, 28961);
    assertThat(new Stories(OwnWordsStory::withMixesDisputed).failures(seeds)).isEmpty();
  }

  // strake-4
  @Test
  void aStringThatAHoldMadeARivalIsNotReadIntoAnAuthorsWording() {
    assertThat(new Stories(OwnWordsStory::withHolds).failures(IntStream.of(5644))).isEmpty();
  }

  private Hash mix() {
    Hash cys = cy.commit(null, edit -> edit.splice("/t", 6, 2, "92"));
    Device.syncAll(crew);
    bo.commit(null, edit -> edit.splice("/t", 6, 2, "15"));
    Device.syncAll(crew);
    setHeld(cys, true);
    return cys;
  }

  private void setHeld(Hash change, boolean isHeld) {
    crew.forEach(device -> device.setHeld(change, isHeld));
  }

  private List<String> offered() {
    return ada.conflicts().get(0).values().stream()
        .map(each -> each.value().getAsString())
        .toList();
  }
}
