package org.blindrelay.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.simulation.model.RestartModel.Flaw;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class RestartModelTest {
  @Test
  void noOrderOfEventsGivesAWrongAnswer() {
    assertThat(new RestartModel(Flaw.NONE, 1, 3).search().wrongAnswer()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING_MARK_BELIEVED, 1",
    "COUNT_IGNORED, 1",
    "MARK_AFTER_RECEIPT, 1",
    "LEASES_FORGOTTEN, 1",
    "RUN_IGNORED, 2",
    "LINEAGE_IGNORED, 2"
  })
  void eachPartOfTheRuleIsNeeded(Flaw flaw, int restarts) {
    assertThat(new RestartModel(flaw, restarts, 1).search().wrongAnswer()).isTrue();
  }
}
