package org.blindrelay.client.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

class ClusterSyncTest {
  private final Random random = new Random(1);
  private final Set<Link> open = new HashSet<>();
  private boolean full;
  private final Core core =
      Core.createOrganization(
          new ForwardingEngine(new MemoryEngine()) {
            @Override
            public void sync() {
              if (full) {
                throw new StoreException("the disk is full");
              }
            }
          },
          random,
          1000,
          "Tidewater");

  @Test
  void aSyncWhoseFirstFsyncFailsLeavesNothingRunning() {
    core.connect(ClusterMapJson.print(threeNodes()));
    Store store = core.holdings().store();
    Dialer dialer =
        (address, pin, listener) -> {
          store.engine().write(store.putMeta(new Batch(), "unsynced", new byte[1]));
          full = true;
          return new SilentLink();
        };

    Syncer syncer = new Syncer(core, dialer);
    assertThatThrownBy(() -> syncer.sync(SyncOptions.defaults())).hasMessageContaining("full");
    assertThat(open).isEmpty();
    assertThat(core.syncActivity().isRunning()).isFalse();
  }

  private ClusterMap threeNodes() {
    List<ClusterMap.Node> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                port ->
                    new ClusterMap.Node(
                        "host:" + port, "", Signer.generate(random).publicKey(), Hash.ZERO))
            .toList();
    return new ClusterMap(
        Signer.generate(random).publicKey(),
        nodes,
        List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
  }

  private final class SilentLink implements Link {
    SilentLink() {
      open.add(this);
    }

    @Override
    public void send(Frame frame) {}

    @Override
    public void finish() {
      open.remove(this);
    }

    @Override
    public void abort() {
      open.remove(this);
    }

    @Override
    public long bytesSent() {
      return 0;
    }

    @Override
    public long bytesReceived() {
      return 0;
    }
  }
}
