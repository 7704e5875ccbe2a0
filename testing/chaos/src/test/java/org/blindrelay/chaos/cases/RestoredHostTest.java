package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.Loss;
import org.blindrelay.client.Member;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A host that goes back to an old backup is caught, and one that does not is never accused. */
@ExtendWith(SharedHarbour.class)
@Tag("slow")
class RestoredHostTest {
  @Test
  void devicesProveTheLossAndUploadAgain(Vessel vessel) {
    Device author = vessel.board("author");
    Device witness = vessel.board("witness");
    Device gone = vessel.board("gone");
    Device unaware = vessel.board("unaware");
    Harbour.NODES.forEach(vessel.cluster::backup);
    vessel.cluster.up();

    byte[] photo = Vessel.noise(150_000);
    vessel.countOne(author);
    vessel.report(author).attach("photo", photo);
    sync(author);
    List<Bundle> bundles = vessel.bundles(author);
    List<Hash> acked = new ArrayList<>(List.of(bundles.get(bundles.size() - 1).id()));
    author
        .space(vessel.name)
        .inventory(
            item -> {
              if (item instanceof AttachmentHeader) {
                acked.add(item.id());
              }
            });
    vessel.countOne(gone);
    sync(gone);
    sync(witness);
    Device latecomer = vessel.board("latecomer");
    vessel.countOne(latecomer);
    sync(latecomer);

    Harbour.NODES.forEach(vessel.cluster::restore);
    vessel.cluster.up();
    // New work makes the servers' logs longer than before, so that length gives nothing away.
    for (int i = 0; i < 8; i++) {
      vessel.countOne(unaware);
      assertThat(sync(unaware).warnings()).isEmpty();
    }

    SyncResult proof = sync(author);
    assertThat(proof.warnings()).anyMatch(warning -> warning.contains(vessel.name));
    assertThat(proof.losses()).extracting(Loss::item).hasSize(2).hasSameElementsAs(acked);
    proof.losses().forEach(loss -> assertSignedByTwoReplicas(loss, vessel.cluster.map()));
    assertThat(sync(witness).warnings()).as("it holds the only copy of gone's edit").isNotEmpty();
    assertThat(sync(latecomer).warnings()).as("even its grant was lost").isNotEmpty();

    Device fresh = vessel.board("fresh");
    assertThat(vessel.count(fresh)).isEqualTo(3 + 8);
    assertThat(vessel.attachment(fresh, Vessel.REPORT, "photo")).isEqualTo(photo);
    for (Device device : List.of(author, witness, gone, unaware, latecomer)) {
      sync(device);
      assertThat(vessel.report(device).json()).isEqualTo(vessel.report(fresh).json());
      assertThat(sync(device).warnings()).isEmpty();
    }
  }

  @Test
  void aFileCarriesARemovalThatTheHostNoLongerShows(Vessel vessel, @TempDir Path stick) {
    Device writer = vessel.board("writer");
    Device shipmate = vessel.board("shipmate");
    Device stolen = vessel.board("stolen");
    sync(writer);
    Harbour.NODES.forEach(vessel.cluster::backup);
    vessel.cluster.up();
    vessel.space.withoutSync().remove(stolen.name());
    vessel.board("newcomer");
    sync(shipmate);
    Harbour.NODES.forEach(vessel.cluster::restore);
    vessel.cluster.up();
    assertThat(sync(writer).warnings()).isEmpty();

    shipmate.files().write(stick.resolve("work"));
    assertThat(writer.files().read(stick.resolve("work")).problems()).isEmpty();

    assertThat(writer.space(vessel.name).members())
        .extracting(Member::name)
        .doesNotContain(stolen.name());
    assertThat(sync(writer).warnings()).anyMatch(warning -> warning.contains("withheld"));
    sync(stolen);
    assertThat(stolen.space(vessel.name).role()).isNull();
  }

  private static void assertSignedByTwoReplicas(Loss loss, ClusterMap map) {
    assertThat(loss.receipts()).hasSize(2);
    loss.receipts()
        .forEach(
            (node, receipt) -> {
              assertThat(Wire.hashes(receipt.getIds())).contains(loss.item());
              Hash digest = ReceiptDigests.receiptDigest(map.cluster(), receipt);
              byte[] signature = receipt.getSignature().toByteArray();
              assertThat(map.nodes().get(node).key().signed(digest, signature)).isTrue();
            });
  }
}
