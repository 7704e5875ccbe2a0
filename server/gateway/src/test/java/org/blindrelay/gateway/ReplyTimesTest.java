package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Test;

class ReplyTimesTest {
  private static final int DISK_MILLIS = 100;

  private long distance;
  private final ReplyTimes times =
      new ReplyTimes(() -> DISK_MILLIS, node -> node == 0 ? distance : 0);
  private long now;
  private long requests;

  private static Reply reply(Frame request, boolean behind) {
    return Reply.of(
        request.toBuilder().setBehind(behind).setAnswer(Answer.getDefaultInstance()).build());
  }

  private Frame request() {
    return Frame.newBuilder().setSession(1).setRequest(++requests).build();
  }

  /** Node 0 takes its own time, which must be the longer. */
  private void replies(int ownMillis, int othersMillis) {
    for (int i = 0; i < 30; i++) {
      oneReply(request(), ownMillis, othersMillis);
    }
  }

  private void oneReply(Frame own, int ownMillis, int othersMillis) {
    Frame request = request();
    IntStream.range(0, 3).forEach(node -> times.sent(node, node == 0 ? own : request, now));
    times.replied(1, reply(request, false), now + othersMillis);
    times.replied(2, reply(request, false), now + othersMillis);
    now += ownMillis;
    times.replied(0, reply(own, false), now);
  }

  private List<Integer> slow() {
    return IntStream.range(0, 3).filter(node -> times.isSlow(node, now)).boxed().toList();
  }

  @Test
  void aFarNodeIsSlowOnlyBeyondItsDistance() {
    distance = 200;
    replies(205, 5);
    assertThat(slow()).isEmpty();
    assertThat(times.hedgeMillis(Set.of(0, 1), now)).isEqualTo(250);
    replies(450, 5);
    assertThat(slow()).containsExactly(0);
  }

  @Test
  void aNodeIsSlowOnlyWhileItIsBothLateAndLaterThanTheOthers() {
    replies(10, 1);
    assertThat(slow()).isEmpty();
    replies(300, 300);
    assertThat(slow()).isEmpty();
    replies(300, 50);
    assertThat(slow()).containsExactly(0);
    now += 1000;
    assertThat(slow()).isEmpty();
  }

  @Test
  void aReceiptThatWaitsForALeaseMakesNoNodeSlow() {
    replies(2, 2);
    times.sent(0, request().toBuilder().setPut(Put.getDefaultInstance()).build(), now);
    now += 400;
    assertThat(slow()).isEmpty();
  }

  @Test
  void aNodeThatStallsIsSlowBeforeItHasRepliedHoweverOftenItIsAsked() {
    replies(2, 2);
    for (int i = 0; i < 200; i++) {
      times.sent(0, request(), now++);
    }
    assertThat(slow()).containsExactly(0);

    times.lost(0);
    assertThat(slow()).isEmpty();
  }

  @Test
  void whenAllStallNoneIsSpared() {
    replies(2, 2);
    IntStream.range(0, 3).forEach(node -> times.sent(node, request(), now));
    now += 300;
    assertThat(slow()).isEmpty();
  }

  @Test
  void aNodeLagsAfterTwoLateRepliesInARowButNotAfterOnePause() {
    replies(2, 2);
    oneReply(request(), 400, 2);
    oneReply(request(), 2, 2);
    oneReply(request(), 80, 2);
    assertThat(times.lags(0, now)).isFalse();
    oneReply(request(), 80, 2);
    assertThat(times.lags(0, now)).isTrue();
    assertThat(times.lags(1, now)).isFalse();
    assertThat(times.lags(0, now + 1000)).isFalse();
  }

  @Test
  void noNodeLagsForItsDistanceOrWhileAllAreBusy() {
    replies(120, 2);
    assertThat(times.lags(0, now)).isFalse();
    replies(400, 200);
    assertThat(times.lags(0, now)).isFalse();
  }

  @Test
  void aNodeThatGetsOnlyUploadsLagsUntilThoseTakeNoLongerThanTheDiskDoes() {
    replies(2, 2);
    replies(80, 2);
    uploads(DISK_MILLIS + 80);
    assertThat(times.lags(0, now)).isTrue();
    uploads(DISK_MILLIS);
    assertThat(times.lags(0, now)).isFalse();
  }

  private void uploads(int millis) {
    for (int i = 0; i < 30; i++) {
      oneReply(request().toBuilder().setPut(Put.getDefaultInstance()).build(), millis, 2);
    }
  }

  @Test
  void aNodeThatSaysItIsBehindIsSparedForAWhile() {
    times.replied(1, reply(request(), true), now);
    assertThat(slow()).containsExactly(1);
    now += 1000;
    assertThat(slow()).isEmpty();
  }
}
