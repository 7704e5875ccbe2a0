package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sync asks no more replicas than it needs, and is not held up when those will not do. */
class QuorumReadStoriesTest {
  private final Quay quay = new Quay(HONEST, 3, 10 * MILLI);
  private final List<Frame> sent = new ArrayList<>();
  private final List<Frame> received = new ArrayList<>();
  private Hash space = Hash.ZERO;

  @BeforeEach
  void voyage() {
    space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(quay.admin, space, 40);
    quay.upToDate(quay.admin);
    quay.world.network.tap(
        (from, frame) -> {
          if (sends(quay.anna, from)) {
            sent.add(frame);
          } else if (sends(quay.anna, from.other())) {
            received.add(frame);
          }
          return List.of(frame);
        });
  }

  @Test
  void aReturningTabletAsksForNoItemAndGetsTwoAnswers() {
    quay.edit(quay.ben, space, 3);
    quay.edit(quay.anna, space, 3);
    quay.meet(quay.anna, quay.ben);
    quay.upToDate(quay.ben);
    quay.edit(quay.anna, space, 1);
    sent.clear();
    received.clear();

    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(40);

    assertThat(sent).noneMatch(Frame::hasGet);
    assertThat(sent).filteredOn(frame -> frame.hasPut() && !frame.getPut().getQuery()).hasSize(1);
    assertThat(received).filteredOn(Frame::hasAnswer).hasSize(2);
    assertThat(received.stream().mapToInt(frame -> frame.getObjects().getBodiesCount()).sum())
        .as("nothing that she had is streamed")
        .isEqualTo(40);
  }

  @Test
  void aReplicaThatSaysNothingCostsOneShortWait() {
    long usual = timeOfASync();
    List<Frame> swallowed = new ArrayList<>();
    Predicate<Frame> forwarded = frame -> frame.hasRead() && frame.getSession() != 0;
    quay.loses =
        (from, frame) -> forwarded.test(frame) && swallowed.isEmpty() && swallowed.add(frame);

    assertThat(timeOfASync()).isLessThan(usual + 70 * MILLI);
    assertThat(swallowed).hasSize(1);
  }

  @Test
  void theThirdIsStillAskedAfterABulkyStreamHasEndedTheLease() {
    Reader.open(quay.admin.run(), new Edits.Place(space, "report"))
        .attach(Writer.ATTACHMENT, quay.scheduler.bytes(900_000));
    quay.upToDate(quay.admin);
    List<Frame> swallowed = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            frame.hasRead()
                && frame.getSession() != 0
                && swallowed.isEmpty()
                && swallowed.add(frame);

    assertThat(timeOfASync()).isLessThan(2 * SECOND);
    assertThat(swallowed).hasSize(1);
  }

  @Test
  void aReplicaWhoseAnswersAreAlwaysWronglySignedIsPassedOver() {
    for (int node = 0; node < 3; node++) {
      int forger = node;
      boolean[] forging = {true};
      quay.world.network.tap(
          (from, frame) ->
              forging[0]
                      && frame.hasAnswer()
                      && frame.getNode() == forger
                      && sends(quay.anna, from.other())
                  ? List.of(unsigned(frame))
                  : List.of(frame));
      assertThat(timeOfASync()).isLessThan(SECOND / 2);
      forging[0] = false;
    }
  }

  private static Frame unsigned(Frame frame) {
    return frame.toBuilder()
        .setAnswer(frame.getAnswer().toBuilder().setSignature(ByteString.EMPTY))
        .build();
  }

  private long timeOfASync() {
    long start = quay.scheduler.now();
    quay.upToDate(quay.anna);
    return quay.scheduler.now() - start;
  }
}
