package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which replies leave a gateway together. Times are simulated. */
class GatheredReplyStoriesTest {
  private record Sent(long at, Frame frame) {}

  private final Quay quay = new Quay(HONEST, 3, 20 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Sent> toAnna = new ArrayList<>();
  private Predicate<Frame> lostBetweenNodes = frame -> false;

  @BeforeEach
  void listen() {
    for (int i = 0; i < 3; i++) {
      quay.world.tablets.forEach(quay::upToDate); // Until each has a cursor at every replica.
    }
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.anna, from.other())) {
            toAnna.add(new Sent(quay.scheduler.now(), frame));
          }
          return frame.getSession() > 0 && lostBetweenNodes.test(frame);
        };
  }

  private List<Long> times(Predicate<Frame> which) {
    return toAnna.stream().filter(one -> which.test(one.frame)).map(Sent::at).toList();
  }

  @Test
  void aQuorumsAnswersLeaveTogetherAsSoonAsTheLastIsThere() {
    long start = quay.scheduler.now();
    quay.upToDate(quay.anna);

    List<Long> answers = times(Frame::hasAnswer);
    assertThat(answers).hasSize(2).containsOnly(answers.get(0));
    assertThat(quay.scheduler.now() - answers.get(0)).isLessThan(20 * MILLI);
    assertThat(answers.get(0) - start).isLessThan(110 * MILLI);
  }

  @Test
  void twoReceiptsLeaveTogetherAndTheThirdWithTheAnswers() {
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);

    List<Long> receipts = times(Frame::hasReceipt);
    assertThat(receipts).hasSize(3);
    assertThat(receipts.get(1)).isEqualTo(receipts.get(0));
    assertThat(times(Frame::hasAnswer)).containsOnly(receipts.get(2));
  }

  @Test
  void aReplyIsNotKeptForOneThatNeverComes() {
    lostBetweenNodes = Frame::hasReceipt;
    quay.edit(quay.anna, space, 1);
    long start = quay.scheduler.now();
    Uplink.subscribe(quay.anna.run());
    quay.scheduler.sleep(SECOND / 2);

    assertThat(times(Frame::hasReceipt)).singleElement().matches(at -> at - start < 170 * MILLI);
  }

  @Test
  void pushesOfBacklogsLeaveTogetherAndAnEditTakesThemAlong() {
    Uplink.subscribe(quay.anna.run());
    quay.scheduler.sleep(2 * SECOND);
    for (int changes : List.of(2, 1)) {
      assertThat(times(Frame::hasPush)).isEmpty();
      for (int i = 0; i < changes; i++) {
        Writer.editOnce(quay.ben.run(), new Edits.Place(space, "report"));
      }
      quay.upToDate(quay.ben);
    }

    List<Long> pushes = times(frame -> !frame.getPush().getItem().isEmpty());
    assertThat(pushes).hasSize(2).containsOnly(pushes.get(0));
  }
}
