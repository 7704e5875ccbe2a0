package org.blindrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Stored;
import org.junit.jupiter.api.Test;

/** Two ends of a link with no socket between them, and a clock that the test turns. */
class FramedLinkTest {
  private final Ear dialled = new Ear();
  private final Ear accepted = new Ear();
  private final End dialler = new End(dialled);
  private final End listener = new End(new Acceptor(() -> 4, () -> accepted));
  private final Random random = new Random(1);

  private static final class Ear implements Link.Listener {
    final List<Frame> frames = new ArrayList<>();
    final List<String> reasons = new ArrayList<>();

    @Override
    public void opened(Link link, Hash tlsPin) {}

    @Override
    public void received(Link link, Frame frame) {
      frames.add(frame);
    }

    @Override
    public void closed(Link link, String reason) {
      reasons.add(reason);
    }
  }

  private static final class End extends FramedLink {
    boolean socketClosed;

    End(Listener listener) {
      super(listener);
      open(Hash.ZERO);
    }

    End(Acceptor acceptor) {
      super(acceptor);
      open(Hash.ZERO);
    }

    byte[] written() throws IOException {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      for (Records records; (records = next()) != null; ) {
        byte[] bytes = new byte[records.size()];
        records.writeTo(bytes);
        out.write(bytes);
      }
      countSent(out.size());
      return out.toByteArray();
    }

    void read(byte[] bytes, int from, int count) {
      countReceived(count);
      take(ByteBuffer.wrap(bytes, from, count));
    }

    void readFrom(End other) throws IOException {
      byte[] bytes = other.written();
      read(bytes, 0, bytes.length);
    }

    void pass(int seconds) {
      IntStream.range(0, seconds).forEach(unused -> deadlines.tick());
    }

    @Override
    protected void startWriting() {}

    @Override
    protected void later(Runnable task) {
      task.run();
    }

    @Override
    protected void closeSocket() {
      socketClosed = true;
    }
  }

  private List<Frame> sendSome() {
    List<Frame> frames = new ArrayList<>(List.of(Frame.getDefaultInstance()));
    for (int i = 0; i < 20; i++) {
      byte[] body = new byte[random.nextInt(400)];
      random.nextBytes(body);
      frames.add(Frame.newBuilder().setRequest(i).setDevice(ByteString.copyFrom(body)).build());
    }
    frames.forEach(dialler::send);
    return frames;
  }

  @Test
  void framesArriveWholeHoweverTheStreamIsCut() throws IOException {
    List<Frame> sent = new ArrayList<>();
    for (int step : new int[] {1, 2, 3, 5, 7, 300}) {
      sent.addAll(sendSome());
      byte[] bytes = dialler.written();
      for (int at = 0; at < bytes.length; at += step) {
        listener.read(bytes, at, Math.min(step, bytes.length - at));
      }
    }
    assertThat(accepted.frames).isEqualTo(sent);
  }

  @Test
  void repliesSentAheadLeaveFirstAndInTheirOwnOrder() throws IOException {
    List<Frame> expected = sendSome();
    for (int i = 0; i < 3; i++) {
      Frame.Builder stored = Frame.newBuilder().setStored(Stored.getDefaultInstance());
      Reply reply = Reply.of(stored.setRequest(i).setSession(1).build());
      dialler.sendAhead(reply);
      expected.add(i, reply.toFrame());
    }
    dialler.finish();

    listener.readFrom(dialler);

    assertThat(accepted.frames).isEqualTo(expected);
    assertThat(dialler.queuedBytes()).isZero();
  }

  @Test
  void aGarbledStreamEndsItsLinkAtMostOnceAndThrowsNothing() throws IOException {
    sendSome();
    dialler.finish();
    byte[] sound = dialler.written();
    int refused = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] garbled = sound.clone();
      garbled[random.nextInt(garbled.length)] = (byte) random.nextInt();
      Ear ear = new Ear();
      new End(new Acceptor(() -> 4, () -> ear)).read(garbled, 0, garbled.length);
      assertThat(ear.reasons).hasSizeLessThan(2);
      refused += ear.reasons.size();
    }
    assertThat(refused).isPositive();
  }

  @Test
  void signsOfLifeDoNotStandInForAFirstFrame() throws IOException {
    dialler.pass(30);
    listener.readFrom(dialler);
    listener.pass(19);
    assertThat(listener.bytesReceived()).isPositive();
    assertThat(listener.socketClosed).isFalse();
    listener.pass(1);
    assertThat(listener.socketClosed).isTrue();
  }

  @Test
  void anIdleDiallerIsKeptAndADeadOneIsDropped() throws IOException {
    sendSome();
    for (int second = 0; second < 600; second++) {
      listener.readFrom(dialler);
      dialler.pass(1);
      listener.pass(1);
    }
    assertThat(accepted.reasons).isEmpty();
    listener.pass(80);
    assertThat(accepted.reasons).containsExactly("the other side has gone silent");
    assertThat(listener.socketClosed).isTrue();
  }

  @Test
  void aLinkThatCannotFinishGivesUp() {
    sendSome();
    dialler.finish();
    dialler.pass(29);
    assertThat(dialled.reasons).isEmpty();
    dialler.pass(1);
    assertThat(dialled.reasons).containsExactly("the other side stopped reading");
  }

  @Test
  void aRefusedDiallerHearsWhyBeforeItsSocketIsClosed() throws IOException {
    listener.read(new byte[] {-1, -1, -1, 1}, 0, 4);
    dialler.readFrom(listener);
    assertThat(dialled.reasons).singleElement().asString().contains("64 KiB");
    assertThat(listener.socketClosed).isFalse();
    listener.pass(3);
    assertThat(listener.socketClosed).isTrue();
    assertThat(accepted.reasons).isEqualTo(dialled.reasons);
  }
}
