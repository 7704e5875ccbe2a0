package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.wire.Hello;
import org.junit.jupiter.api.Test;

class ReceptionTest {
  private static final Hello NODE = Hello.newBuilder().setNode(1).build();
  private static final Hello DEVICE =
      Hello.newBuilder().setDeviceCredential(ByteString.copyFromUtf8("credential")).build();
  private static final Hello INSISTING = DEVICE.toBuilder().setInsist(true).build();

  private final ManualLoop loop = new ManualLoop();
  private boolean voting;
  private final ReplyTimes times = new ReplyTimes(0);
  private final Reception reception =
      new Reception(loop, () -> voting, () -> times.isSelfSlow(loop.nowMillis()));

  private List<Hello> sentOn() {
    return Stream.of(NODE, DEVICE, INSISTING).filter(reception::sendsOn).toList();
  }

  @Test
  void aStartingNodeSendsOnDevicesThatDoNotInsistUntilItFirstVotes() {
    assertThat(sentOn()).containsExactly(DEVICE);
    voting = true;
    assertThat(sentOn()).isEmpty();
    voting = false;
    assertThat(sentOn()).isEmpty();
  }

  @Test
  void aNodeThatWaitsLongForAPeerBecomesAGatewayAllTheSame() {
    loop.advance(60_000);
    assertThat(sentOn()).isEmpty();
  }

  @Test
  void aNodeSendsDevicesOnOnlyWhileItIsBothSlowAndSlowerThanTheOthers() {
    voting = true;
    replies(10, 1);
    assertThat(sentOn()).isEmpty();
    replies(300, 300);
    assertThat(sentOn()).isEmpty();
    replies(300, 50);
    assertThat(sentOn()).containsExactly(DEVICE);
    loop.advance(1000);
    assertThat(sentOn()).isEmpty();
  }

  private void replies(int ownMillis, int othersMillis) {
    for (int i = 0; i < 200; i++) {
      loop.advance(2);
      times.replied(1, othersMillis, loop.nowMillis());
      times.replied(2, othersMillis, loop.nowMillis());
      times.replied(0, ownMillis, loop.nowMillis());
    }
  }

  @Test
  void aStoppingNodeSendsOnEveryDeviceAndStillTakesItsPeers() {
    voting = true;
    reception.leave();
    assertThat(sentOn()).containsExactly(DEVICE, INSISTING);
  }
}
