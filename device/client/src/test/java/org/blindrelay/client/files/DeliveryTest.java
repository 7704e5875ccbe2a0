package org.blindrelay.client.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.net.SocketFactory;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveryTest {
  private static final int FIRST_KEYS = 1;
  private static final int ROTATED_KEYS = 2;

  private final Signer operator = Signer.generate(new Random(0));

  @Test
  void aCourierFollowsASecondRestoreThatHasEarlierSerialsAndStillRefusesRotatedKeys(
      @TempDir Path dir) {
    try (FrameWriter out = new FrameWriter(dir.resolve("receipts"))) {
      Delivery delivery =
          new Delivery(
              new TlsDialer(SocketFactory.getDefault()), map(10, FIRST_KEYS, 10), out, null);

      delivery.learn(update(map(20, FIRST_KEYS, 0)));

      assertThatThrownBy(() -> delivery.learn(update(map(21, ROTATED_KEYS, 2))))
          .hasMessageContaining("not endorsed");
    }
  }

  @Test
  void receiptsAreOfAVersionThatHasTheirAuthorUpgradeIfItCannotCheckThem(@TempDir Path dir) {
    try (FrameWriter work = new FrameWriter(dir.resolve("work"))) {
      work.accept(Frame.newBuilder().setHello(Hello.getDefaultInstance()).build());
      work.finish();
    }
    Dialer noNetwork =
        (address, pin, listener) -> {
          throw new FormatException("no network");
        };

    try (FrameWriter out = new FrameWriter(dir.resolve("receipts"))) {
      new Delivery(noNetwork, map(10, FIRST_KEYS, 10), out, Duration.ofMillis(1))
          .run(dir.resolve("work"));
      out.finish();
    }

    assertThat(dir.resolve("receipts")).content(ISO_8859_1).startsWith("blindrelay sync file 3");
    assertThat(FrameReader.firstOfSound(dir.resolve("receipts")).hasMapUpdate()).isTrue();
  }

  private ClusterMap map(long version, int keys, long serial) {
    Random random = new Random(keys);
    List<ClusterMap.Node> nodes = new ArrayList<>();
    for (int number = 0; number < 3; number++) {
      ClusterMap.Node node =
          new ClusterMap.Node(
              "node:" + (number + 1), "", Signer.generate(random).publicKey(), Hash.ZERO);
      nodes.add(node.endorsed(operator, number, serial));
    }
    List<ClusterMap.Partition> partitions = List.of(new ClusterMap.Partition(1, List.of(0, 1, 2)));
    return new ClusterMap(operator.publicKey(), version, nodes, partitions, List.of());
  }

  private static Frame update(ClusterMap map) {
    return Frame.newBuilder().setMapUpdate(Wire.bytes(MapCodec.encode(map))).build();
  }
}
