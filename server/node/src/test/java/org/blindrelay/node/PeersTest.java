package org.blindrelay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final Frame FRAME =
      Frame.newBuilder().setPulse(Pulse.getDefaultInstance()).build();

  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> lost = new ArrayList<>();
  private final SilentLink link = new SilentLink();
  private Link.Listener listener;
  private Peers peers;

  @BeforeEach
  void start() {
    Random random = new Random(1);
    List<Signer> signers = Stream.generate(() -> Signer.generate(random)).limit(3).toList();
    Signer own = signers.get(0);
    ClusterMap map =
        new ClusterMap(
            own.publicKey(),
            signers.stream()
                .map(one -> new ClusterMap.Node("host:1", "", one.publicKey(), Hash.ZERO))
                .toList(),
            List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
    Organization organization =
        new Organization("org", new DeviceKeys(own.publicKey(), Hash.ZERO), Hash.ZERO);
    NodeEnvironment environment =
        new NodeEnvironment(
            loop,
            List.of(loop),
            loop,
            loop,
            (address, pin, dialling) -> {
              listener = dialling;
              return link;
            },
            random,
            () -> 0,
            new NodeEvents() {
              @Override
              public void log(String line) {}

              @Override
              public void superseded() {}
            });
    Maps maps = new Maps(new MemoryEngine(), map, environment);
    peers =
        new Peers(
            new NodeConfig(map, 0, own, organization),
            environment,
            maps,
            (node, frame) -> {},
            (node, reply) -> {},
            lost::add);
  }

  @Test
  void aFirstLinkMayTakeSecondsBeforeItsPeerIsGivenUp() {
    assertThat(isLostWithin(2000)).isFalse();
    loop.advance(600);
    assertThat(lost).containsExactly(1);
  }

  @Test
  void aPeerThatSpokeLatelyIsGivenUpQuickly() {
    exchange();
    loop.advance(5000);
    assertThat(isLostWithin(400)).isTrue();
  }

  @Test
  void aLinkThatHasLongBeenIdleGetsTheTimeOfAFirstOne() {
    exchange();
    loop.advance(30_000);
    assertThat(isLostWithin(2000)).isFalse();
  }

  private void exchange() {
    peers.send(1, FRAME);
    link.received++;
    listener.received(link, FRAME);
  }

  private boolean isLostWithin(long millis) {
    peers.send(1, FRAME);
    loop.advance(millis);
    return !lost.isEmpty();
  }

  private static final class SilentLink implements Link {
    long received;

    @Override
    public void send(Frame frame) {}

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
      return received;
    }
  }
}
