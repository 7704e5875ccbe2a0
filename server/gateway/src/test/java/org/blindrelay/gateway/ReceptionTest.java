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
  private final Reception reception = new Reception(loop, () -> voting);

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
  void aStoppingNodeSendsOnEveryDeviceAndStillTakesItsPeers() {
    voting = true;
    reception.leave();
    assertThat(sentOn()).containsExactly(DEVICE, INSISTING);
  }
}
