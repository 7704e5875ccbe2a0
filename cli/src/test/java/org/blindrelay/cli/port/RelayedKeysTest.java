package org.blindrelay.cli.port;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Access records with sheets of keys, which reach the cluster only through a shipmate. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class RelayedKeysTest {
  private Port port;

  @BeforeAll
  void openPort(@TempDir Path dir) {
    port = new Port(dir);
  }

  @AfterAll
  void closePort() {
    port.close();
  }

  @Test
  void aShipmateUploadsEveryonesSheetsForAnAdministratorWhoNeverArrives() {
    Device mate = port.writer("liner");
    Device ashore = port.writer("liner");
    Map<String, Role> crowd = new TreeMap<>();
    for (int i = 0; i < 70; i++) {
      Core device = Core.request(new MemoryEngine(), new Random(i), 1, "guest-" + i);
      port.admin.enroll(device.enrolmentRequest());
      crowd.put("guest-" + i, Role.READER);
    }
    port.admin.space("liner").add(crowd);
    Port.sync(port.admin);
    port.admin.space("liner").withoutSync().remove("guest-0");

    meetAtSea(port.admin, mate);
    mate.space("liner").document("log").put("{\"key\": \"new\"}");
    Port.sync(mate);
    Port.sync(ashore);

    assertThat(ashore.space("liner").document("log").json()).isEqualTo("{\"key\":\"new\"}");
    Core core = Internals.core(mate);
    Hash space = core.spaceId("liner");
    core.run(
        () -> {
          VerifiedStore verifiedStore = core.verifiedStore();
          long position =
              verifiedStore
                  .store()
                  .space(space)
                  .position(core.keyring().writeContext(space).epoch());
          Item epoch = requireNonNull(verifiedStore.item(space, position));
          assertThat(epoch.parts()).hasSize(3);
          assertThat(verifiedStore.missingParts(epoch)).isEmpty();
        });
  }

  @Test
  void aRecordWhoseSheetsDoNotExistBlocksNeitherAcksNorReplicas() {
    Device vandal = port.writer("tug");
    Device mate = port.writer("tug");
    Core core = Internals.core(vandal);
    Hash space = core.spaceId("tug");
    Hash grant = core.transact(() -> core.keyring().writeContext(space).grant());
    Action repair = new Action.Repair(List.of(space), grant);
    Statement model =
        AccessRecord.sign(space, core.signer(), grant, List.of(), repair, Wraps.of(Map.of()));
    Statement record =
        Statement.access(space, core.signer(), model.needs(), List.of(Hash.ZERO), model.payload());
    core.run(
        () ->
            core.verifiedStore()
                .admit(core.verifiedStore().verifier().verify(record), new Batch()));

    meetAtSea(vandal, mate);
    mate.space("tug").document("log").put("{}");
    Port.sync(mate);
    port.cluster.wipe(0);
    port.cluster.start(0);
    port.cluster.awaitServing(0, Duration.ofMinutes(1));
    port.cluster.kill(1);

    assertThat(port.writer("tug").space("tug").document("log").exists()).isTrue();
    assertThat(mate.status().unackedItems()).isZero();
    assertThat(port.cluster.missing(0, space, List.of(record.id()))).isEmpty();
    port.cluster.start(1);
  }

  private static void meetAtSea(Device from, Device to) {
    try (PeerServer server =
        from.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      to.syncWithPeer("127.0.0.1:" + server.port(), Port.SYNC);
    }
  }
}
