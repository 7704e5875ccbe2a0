package org.blindrelay.membership.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Maps;
import org.blindrelay.membership.TestLoop;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Control;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Order;
import org.blindrelay.wire.control.Raft;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls to node 0, over links in memory. */
class CallsTest implements Callee.Service {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  private final TestLoop loop = new TestLoop();
  private final Random random = new Random(1);
  private final ClusterConfig founding = Maps.ring(4, 8);
  private final ConfigStore callee = new ConfigStore(founding, clusterConfig -> {});
  private final ConfigStore caller = new ConfigStore(founding, clusterConfig -> {});
  private final List<Integer> served = new ArrayList<>();
  private final List<Frame> overheard = new ArrayList<>();

  @Test
  void onlyTheOperatorsKeyPassesForTheOperator() {
    assertThat(call(Caller.OPERATOR, Maps.signer(1), Calls.done()).getRefusal())
        .contains("not this cluster's operator key");
    assertThat(call(2, Maps.signer(1), Calls.done()).hasRefusal()).isTrue();
    assertThat(served).isEmpty();

    assertThat(call(Caller.OPERATOR, Maps.OPERATOR, Calls.done()).getDone()).isTrue();
    assertThat(served).containsExactly(Caller.OPERATOR);
  }

  @Test
  void aRecordedConversationIsOfNoUseAgain() {
    call(Caller.OPERATOR, Maps.OPERATOR, Calls.done());
    List<Frame> recording = List.copyOf(overheard);
    Link again = dial("", null, new End());
    recording.forEach(again::send);
    loop.run(100);
    assertThat(served).hasSize(1);
  }

  @Test
  void aCallLeavesBothSidesWithTheNewerCharter() {
    caller.learn(after(founding, Order.newBuilder().addDrain(3)));
    call(1, Maps.signer(1), Calls.done());
    assertThat(callee.clusterConfig()).isEqualTo(caller.clusterConfig());

    callee.learn(after(callee.clusterConfig(), Order.newBuilder().addResume(3)));
    call(1, Maps.signer(1), Calls.done());
    assertThat(caller.clusterConfig().version()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "5, true", "5, false"})
  void ofTwoGenerationsThatBeganTogetherTheLaterWinsWhateverTheOtherHasDecided(
      int decisions, boolean calling) {
    ClusterConfig busy = new Generation(founding, 0, NOW).build();
    for (int seconds = 1; seconds <= decisions; seconds++) {
      busy = after(busy, Order.newBuilder().setReplaceAfterSeconds(seconds));
    }
    (calling ? caller : callee).learn(busy);
    ClusterConfig later = new Generation(founding, 1, NOW).build();
    (calling ? callee : caller).learn(later);

    call(1, Maps.signer(1), Calls.done());
    call(1, Maps.signer(1), Calls.done());

    assertThat(callee.clusterConfig()).isEqualTo(caller.clusterConfig()).isEqualTo(later);
  }

  @Test
  void aLostNodeIsTurnedAwayAndLearnsWhy() {
    callee.learn(after(founding, Order.newBuilder().addLose(3)));
    assertThat(call(3, Maps.signer(3), Calls.done()).hasRefusal()).isTrue();
    assertThat(caller.map().isGone(3)).isTrue();
    assertThat(served).isEmpty();
  }

  @Test
  void aNoteMayBeLargerThanAFrame() {
    byte[] bytes = new byte[3 * Link.MAX_FRAME_BYTES];
    random.nextBytes(bytes);
    Raft large = Raft.newBuilder().setAppend(Wire.bytes(bytes)).build();
    assertThat(call(1, Maps.signer(1), Note.newBuilder().setRaft(large)).getRaft())
        .isEqualTo(large);
    assertThat(overheard).allMatch(frame -> frame.getSerializedSize() <= Link.MAX_FRAME_BYTES);
  }

  @Test
  void nonsenseFromAStrangerIsServedNothing() {
    for (int i = 0; i < 500; i++) {
      byte[] bytes = new byte[random.nextInt(i + 1)];
      random.nextBytes(bytes);
      Control.Builder piece = Control.newBuilder().setPiece(Wire.bytes(bytes));
      dial("", null, new End()).send(Frame.newBuilder().setControl(piece).build());
    }
    loop.run(100);
    assertThat(served).isEmpty();
  }

  private static ClusterConfig after(ClusterConfig clusterConfig, Order.Builder order) {
    return AdminCommands.apply(clusterConfig, order.build(), new FailureDetector());
  }

  private Note call(int who, Signer key, Note.Builder request) {
    List<Note> replies = new ArrayList<>();
    new Caller(loop, this::dial, who, key, caller).call(0, request, 1000, replies::add);
    loop.run(2000);
    assertThat(replies).hasSize(1);
    return replies.get(0);
  }

  private Link dial(String address, Hash pin, Link.Listener listener) {
    End near = new End();
    End far = new End();
    near.listener = listener;
    near.other = far;
    near.tap = overheard::add;
    far.listener = new Callee(loop, callee, founding.map().nodes().get(0).tlsPin(), random, this);
    far.other = near;
    return near;
  }

  @Override
  public void serve(int who, Note request, Consumer<Note.Builder> reply) {
    served.add(who);
    reply.accept(request.toBuilder().clearNews());
  }

  @Override
  public void mayBeBehind() {}

  /** One end of a link that never closes, and a listener that ignores all. */
  private final class End implements Link, Link.Listener {
    Link.Listener listener;
    End other;
    Consumer<Frame> tap = frame -> {};

    @Override
    public void send(Frame frame) {
      tap.accept(frame);
      loop.execute(() -> other.listener.received(other, frame));
    }

    @Override
    public void finish() {}

    @Override
    public void abort() {}

    @Override
    public long bytesSent() {
      return 0;
    }

    @Override
    public long bytesReceived() {
      return 0;
    }

    @Override
    public void opened(Link link, Hash tlsPin) {}

    @Override
    public void received(Link link, Frame frame) {}

    @Override
    public void closed(Link link, String reason) {}
  }
}
