package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outcome is its author's own only by what was held when they wrote. */
class HeldAuthorshipTest {
  private final List<Device> crew = Device.sharing(3, "{'t':'Plate 12 mm.'}");
  private final Device ada = crew.get(0);
  private final Device bo = crew.get(1);
  private final Device cy = crew.get(2);

  // strake-4
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void aMixThatAHoldOrAnAdmissionMadeIsCalledMerged(boolean wasHeld, boolean overwrites) {
    correctTwice(wasHeld, !wasHeld, overwrites);

    assertThat(outcomes())
        .filteredOn(each -> each.value().getAsString().matches("Plate [0-9]{3,} mm."))
        .isNotEmpty()
        .allMatch(Conflict.Value::merged);
    assertThat(bosOwn()).isSubsetOf("Plate 15 mm.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasWrittenDuringAHoldThatLastsIsItsAuthors(boolean overwrites) {
    correctTwice(true, true, overwrites);

    assertThat(bosOwn()).containsExactly("Plate 15 mm.");
  }

  @Test
  void aHoldInAnotherFieldLeavesNoDoubt() {
    Hash elsewhere = cy.commit(null, edit -> edit.set("/u", "Keel dry."));
    Device.syncAll(crew);
    editApart(false);
    setHeld(elsewhere, true);

    assertThat(bosOwn()).containsExactly("Plate 15 mm.");
  }

  /** {@code -Dheldwords.stories=N} and {@code -Dheldwords.first=SEED} choose the stories. */
  @Test
  void inRandomStoriesEachOutcomeIsItsAuthorsOrCalledMerged() {
    Stories stories = new Stories(OwnWordsStory::withHolds);
    assertThat(stories.failures("heldwords", 3000)).isEmpty();
    assertThat(stories.failures(IntStream.of(30138))).isEmpty();
  }

  private void correctTwice(boolean wasHeld, boolean isHeld, boolean overwrites) {
    Hash first = cy.commit(null, edit -> edit.splice("/t", 6, 2, "92"));
    Device.syncAll(crew);
    setHeld(first, wasHeld);
    editApart(overwrites);
    setHeld(first, isHeld);
  }

  private void editApart(boolean overwrites) {
    bo.commit(null, edit -> edit.splice("/t", 6, 2, "15"));
    ada.commit(
        null,
        overwrites ? edit -> edit.set("/t", "Renewed.") : edit -> edit.splice("/t", 9, 2, "cm"));
    Device.syncAll(crew);
  }

  private void setHeld(Hash change, boolean isHeld) {
    crew.forEach(device -> device.setHeld(change, isHeld));
  }

  private List<Conflict.Value> outcomes() {
    assertThat(Device.reload(bo.document).conflicts(bo.log.values()::forEach))
        .isEqualTo(ada.conflicts());
    return ada.conflicts().stream().flatMap(each -> each.values().stream()).toList();
  }

  private List<String> bosOwn() {
    return outcomes().stream()
        .filter(each -> each.author().equals(bo.key) && !each.merged())
        .map(each -> each.value().getAsString())
        .toList();
  }
}
