package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.transport.FramedLink;
import org.blindrelay.transport.Records;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaintextBufferTest {
  private static final class Queue extends FramedLink {
    Queue() {
      super(new Heard());
    }

    Records ofFrames(int count, int bytes) {
      Random random = new Random(bytes);
      for (int i = 0; i < count; i++) {
        byte[] body = new byte[bytes];
        random.nextBytes(body);
        send(Frame.newBuilder().setDevice(Wire.bytes(body)).build());
      }
      return next();
    }

    @Override
    protected void startWriting() {}

    @Override
    protected void later(Runnable task) {}

    @Override
    protected void closeSocket() {}
  }

  private static void assertPassesWhole(Records records) throws IOException {
    byte[] expected = new byte[records.size()];
    records.writeTo(expected);
    ByteBuffer passed = ByteBuffer.allocate(expected.length);
    PlaintextBuffer.pass(records, plain -> passed.put(plain.get()));
    assertThat(passed.array()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000, 16_376, 16_377, 16_378, 1_000_000})
  void framesPassWholeHoweverLittleTlsTakesAtOnce(int bytes) throws IOException {
    assertPassesWhole(new Queue().ofFrames(3, bytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 100_000})
  void theBytesOfALinkThatFailedReachNoOther(int bytes) throws IOException {
    Records lost = new Queue().ofFrames(200, bytes);
    PlaintextBuffer.Encryptor closed =
        plain -> {
          throw new IOException("closed");
        };
    assertThatThrownBy(() -> PlaintextBuffer.pass(lost, closed)).hasMessage("closed");
    assertPassesWhole(new Queue().ofFrames(1, 7));
  }
}
