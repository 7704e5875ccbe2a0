package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Test;

class RepliesTest {
  private static final Frame ANSWER =
      Frame.newBuilder().setAnswer(Answer.getDefaultInstance()).build();
  private static final Frame BODIES =
      Frame.newBuilder().setObjects(Objects.getDefaultInstance()).build();

  private final List<Frame> sent = new ArrayList<>();
  private final Replies replies = new Replies(this::transmit);
  private Runnable onFirstFrame = () -> {};

  private void transmit(Frame frame) {
    sent.add(frame);
    if (sent.size() == 1) {
      onFirstFrame.run();
    }
  }

  private void reply(Frame frame, boolean othersFollow) {
    replies.add(frame);
    replies.flushUnless(othersFollow);
  }

  @Test
  void votesLeaveTogetherWithTheLast() {
    reply(ANSWER, true);
    assertThat(sent).isEmpty();
    reply(ANSWER, false);
    assertThat(sent).containsExactly(ANSWER, ANSWER);
  }

  @Test
  void bodiesWaitForNothingAndOvertakeNothing() {
    reply(ANSWER, true);
    reply(BODIES, true);
    assertThat(sent).containsExactly(ANSWER, BODIES);
  }

  /** A courier's gate takes a notice's receipt, and makes the next request within that call. */
  @Test
  void aReplyThatIsMadeWhileOthersLeaveFollowsThemAndRepeatsNone() {
    onFirstFrame = () -> reply(BODIES, false);
    reply(ANSWER, true);
    reply(ANSWER, false);
    assertThat(sent).containsExactly(ANSWER, ANSWER, BODIES);
  }
}
