package org.blindrelay.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.simulation.model.FenceModel.Flaw;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One fence and one restart. journal/fencing.md has the longer searches. */
class FenceModelTest {
  @Test
  void noOrderOfEventsGivesAWrongAnswer() {
    FenceModel.Result result = new FenceModel(Flaw.NONE, 1, 1, true).search();

    assertThat(result.wrongAnswer()).isFalse();
    assertThat(result.soloStarts()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "FENCED_VOTES_COUNT",
        "IN_SYNC_WITHOUT_COPYING",
        "IN_SYNC_WITH_AN_UNFENCED_PEER",
        "NO_REGISTRATION",
        "REGISTERED_AFTER_THE_LIFT",
        "REGISTRATIONS_NOT_MERGED"
      })
  void eachPartOfTheRuleIsNeeded(Flaw flaw) {
    assertThat(new FenceModel(flaw, 1, 1, true).search().wrongAnswer()).isTrue();
  }
}
