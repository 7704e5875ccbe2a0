package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway meets Anna's read with the answers to her last one, though Ben has written since. */
class StaleAnswerStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.LYING_GATEWAY, 3, 20 * MILLI);
  private final List<Frame> answers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuorumOfOldAnswersCompletesNoSync(boolean asksBriefly) {
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    if (asksBriefly) {
      Quay.core(quay.anna).run(() -> Quay.core(quay.anna).following().setManySpaces(2));
    }
    quay.upToDate(quay.anna);
    quay.upToDate(quay.anna);
    quay.loses =
        (from, frame) -> sends(quay.anna, from.other()) && frame.hasAnswer() && !answers.add(frame);
    quay.upToDate(quay.anna);
    assertThat(answers).hasSizeGreaterThan(1);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);

    quay.loses =
        (from, frame) -> {
          if (!sends(quay.anna, from) || !frame.hasRead() || answers.isEmpty()) {
            return false;
          }
          for (Frame old : answers) {
            from.other().transmit(old.toBuilder().setRequest(frame.getRequest()).build());
          }
          answers.clear();
          return true;
        };
    SyncResult result = quay.upToDate(quay.anna);

    assertThat(answers).isEmpty();
    assertThat(result.changesReceived()).isEqualTo(1);
  }
}
