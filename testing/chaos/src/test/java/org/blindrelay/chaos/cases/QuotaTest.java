package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedHarbour.class)
@Tag("slow")
class QuotaTest {
  @Test
  void onlyStoredBytesCountAndWorkOverTheQuotaWaitsUntilItIsRaised(Vessel vessel)
      throws IOException {
    Device tablet = vessel.board("tablet");
    Device other = vessel.board("other");
    byte[] video = Vessel.noise(5_000_000);
    vessel.document(tablet, "large").attach("video", video);

    restartWithQuota(vessel, 1_000_000, 0);
    try {
      sendUnusableRecords(vessel, other, 1_000_000);
      vessel.document(other, "small").attach("photo", Vessel.noise(300_000));
      vessel.countOne(other);
      assertThat(other.sync(Vessel.PATIENTLY).problems()).as("refused items are free").isEmpty();
      SyncResult refused = tablet.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(3)));
      assertThat(refused.upToDate()).isFalse();
      assertThat(refused.problems()).anyMatch(problem -> problem.contains("over its quota"));
      assertThat(vessel.document(tablet, "large").status()).isEqualTo(DocumentStatus.TEXT_SAVED);
      assertThat(tablet.status().unackedItems()).isEqualTo(1);
      assertThat(vessel.count(tablet)).as("it can still download").isEqualTo(1);
    } finally {
      restartWithDefaults(vessel);
    }

    sync(tablet);
    assertThat(vessel.document(tablet, "large").status()).isEqualTo(DocumentStatus.SAVED);
    sync(other);
    assertThat(vessel.attachment(other, "large", "video")).isEqualTo(video);
  }

  @Test
  void aCarrierPaysOnlyForItsOwnPhotosAndItsQuotaComesBack(Vessel vessel) throws Exception {
    Device chief = vessel.board("chief");
    List<Device> crew = List.of(vessel.board("a"), vessel.board("b"), vessel.board("c"));
    try (PeerServer server =
        chief.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      for (Device mate : crew) {
        vessel.document(mate, mate.name()).attach("photo", Vessel.noise(1_500_000));
        mate.syncWithPeer("127.0.0.1:" + server.port(), Vessel.PATIENTLY);
      }
    }
    restartWithQuota(vessel, 3_000_000, 100_000);
    try {
      assertThat(sync(chief).changesSent()).isEqualTo(3);

      byte[] video = Vessel.noise(7_000_000);
      vessel.document(chief, "large").attach("video", video);
      assertThat(chief.sync(Vessel.PATIENTLY).problems())
          .anyMatch(problem -> problem.contains("4,167 come back each hour"));
      restartWithQuota(vessel, 3_000_000, QuotaPolicy.DEFAULT_BYTES_PER_DAY * 4);
      sync(chief);
      sync(crew.get(0));
      assertThat(vessel.attachment(crew.get(0), "large", "video")).isEqualTo(video);
    } finally {
      restartWithDefaults(vessel);
    }
  }

  /** Well signed, and with all that they need, so that only the last check refuses them. */
  private static void sendUnusableRecords(Vessel vessel, Device device, int bytes) {
    Hash space = vessel.space.id();
    ClusterMap map = vessel.cluster.map();
    Signer signer = Internals.core(device).signer();
    byte[] payload = Vessel.noise(100_000);
    Item record = Statement.access(space, signer, List.of(space), List.of(), payload);
    Put.Builder put = Put.newBuilder().setSpace(Wire.bytes(space));
    put.setEpoch(map.partitionOf(space).epoch()).addItems(Wire.bytes(record.encoded()));
    int puts = bytes / payload.length;
    try (Caller caller = new Caller(map.nodes().get(0))) {
      caller.link.send(
          Hellos.ofDevice(
              Internals.core(device).credential(), signer, map.nodes().get(0).tlsPin()));
      for (int request = 1; request <= puts; request++) {
        caller.link.send(Frame.newBuilder().setRequest(request).setPut(put).build());
      }
      caller.await(reply -> caller.replies.size() == puts * ClusterMap.REPLICAS);
      assertThat(caller.replies).hasSize(puts * ClusterMap.REPLICAS).allMatch(Frame::hasRefusal);
    }
  }

  private static void restartWithDefaults(Vessel vessel) throws IOException {
    restartWithQuota(vessel, QuotaPolicy.DEFAULT_BYTES, QuotaPolicy.DEFAULT_BYTES_PER_DAY);
  }

  private static void restartWithQuota(Vessel vessel, long bytes, long perDay) throws IOException {
    vessel.cluster.down();
    for (int node : Harbour.NODES) {
      Path file = vessel.cluster.dataDir(node).resolveSibling("node.json");
      JsonObject settings = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
      settings.addProperty("device_quota_bytes", bytes);
      settings.addProperty("device_quota_bytes_per_day", perDay);
      Files.writeString(file, settings.toString());
    }
    vessel.cluster.up();
  }
}
