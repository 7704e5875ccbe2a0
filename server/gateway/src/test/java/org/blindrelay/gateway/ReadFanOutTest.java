package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.Test;

class ReadFanOutTest {
  private final Random random = new Random(1);
  private final ClusterMap map =
      new ClusterMap(
          Signer.generate(random).publicKey(),
          Stream.generate(() -> Signer.generate(random).publicKey())
              .limit(3)
              .map(key -> new ClusterMap.Node("a:1", "", key, Hash.ZERO))
              .toList(),
          List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));

  @Test
  void theReplicaThatIsToStreamIsOneOfTheTwo() {
    assertThat(readFrom(2).start(0, node -> false)).containsOnlyKeys(0, 2);
  }

  @Test
  void aSparedReplicaIsAskedOnlyWhenTheOthersAreLate() {
    ReadFanOut read = readFrom(2);
    assertThat(read.start(0, node -> node == 2)).containsOnlyKeys(0, 1);
    assertThat(read.late()).containsOnlyKeys(2);
  }

  @Test
  void aQuorumIsAskedThoughTwoReplicasAreSpared() {
    assertThat(readFrom(2).start(0, node -> node != 1)).containsOnlyKeys(1, 2);
  }

  @Test
  void theThirdReplicaIsAskedTooUntilTheDeviceHasARecentCursorThere() {
    assertThat(readFrom(2, 0, 0, 0).start(0, node -> false)).containsOnlyKeys(0, 1, 2);
    assertThat(readFrom(2, 9000, 7000, 9000).start(0, node -> false)).containsOnlyKeys(0, 1, 2);
    assertThat(readFrom(2, 9000, 7000, 9000).start(0, node -> node == 1)).containsOnlyKeys(0, 2);
    assertThat(readFrom(2, 9000, 8500, 9000).start(0, node -> false)).containsOnlyKeys(0, 2);
  }

  private ReadFanOut readFrom(int source, long... positions) {
    ByteString id = Wire.bytes(Hash.ZERO);
    Ask.Builder ask = Ask.newBuilder().setSpace(id).setEpoch(1).setSource(source);
    for (long position : positions) {
      ask.addPlaces(Place.newBuilder().setPosition(position).setHash(id));
    }
    Read.Builder read = Read.newBuilder().setNonce(id).setQuorumOnly(true).addAsks(ask);
    return new ReadFanOut(map, Frame.newBuilder().setDevice(id).setRead(read).build());
  }
}
