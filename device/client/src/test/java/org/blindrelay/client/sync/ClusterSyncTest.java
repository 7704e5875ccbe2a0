package org.blindrelay.client.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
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
    core.connect(ClusterMapJson.print(mapOf(3)));
    Store store = core.verifiedStore().store();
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

  @Test
  void itDoesNotGoBackToANodeThatItsMapNoLongerHas() {
    core.connect(ClusterMapJson.print(mapOf(6)));
    DeviceLoop loop = new DeviceLoop(core);
    List<String> dialled = new ArrayList<>();
    Link first = new SilentLink();
    Dialer dialer =
        (address, pin, listener) -> {
          dialled.add(address);
          if (dialled.size() == 1) {
            core.adopt(mapOf(3));
            return first;
          }
          Link later = new SilentLink();
          if (dialled.size() == 2) {
            listener.opened(first, pin);
            listener.received(first, Wire.refusal(Refusal.Reason.GO_ELSEWHERE, "busy").build());
          } else {
            listener.closed(later, "refused");
          }
          return later;
        };

    core.transact(
        () ->
            ClusterSync.start(
                core, loop.environment(dialer), SyncRequest.defaults(), result -> {}));
    loop.runUntil(() -> dialled.size() >= 5);
    assertThat(dialled.subList(1, 5)).isSubsetOf("host:1", "host:2", "host:3");
  }

  @Test
  void goingBackToANodeThatSentItOnDoesNotKeepItFromTheOthers() {
    core.connect(ClusterMapJson.print(mapOf(6)));
    DeviceLoop loop = new DeviceLoop(core);
    List<String> dialled = new ArrayList<>();
    Dialer dialer =
        (address, pin, listener) -> {
          dialled.add(address);
          Link link = new SilentLink();
          loop.execute(
              () -> {
                listener.opened(link, pin);
                listener.received(link, Wire.refusal(Refusal.Reason.GO_ELSEWHERE, "gone").build());
              });
          return link;
        };

    core.transact(
        () ->
            ClusterSync.start(
                core, loop.environment(dialer), SyncRequest.defaults(), result -> {}));
    loop.runUntil(() -> dialled.size() >= 8);
    assertThat(dialled.get(3)).as("it goes back").isEqualTo(dialled.get(0));
    assertThat(dialled).contains("host:1", "host:2", "host:3", "host:4", "host:5", "host:6");
  }

  /** Its one partition is on the last three nodes. */
  private ClusterMap mapOf(int count) {
    List<ClusterMap.Node> nodes =
        IntStream.rangeClosed(1, count)
            .mapToObj(
                port ->
                    new ClusterMap.Node(
                        "host:" + port, "", Signer.generate(random).publicKey(), Hash.ZERO))
            .toList();
    return new ClusterMap(
        Signer.generate(random).publicKey(),
        nodes,
        List.of(new ClusterMap.Partition(1, List.of(count - 3, count - 2, count - 1))));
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
