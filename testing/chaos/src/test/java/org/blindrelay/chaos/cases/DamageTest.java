package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Bundles and chunks that rot, are altered or vanish on the servers' disks. */
@ExtendWith(SharedHarbour.class)
@Tag("slow")
class DamageTest {
  private static final byte[] PHOTO = Vessel.noise(200_000);

  @Test
  void whatOneReplicaHasIsRepairedAndWhatNoneHasIsNamed(Vessel vessel) throws IOException {
    Device author = vessel.board("author");
    Device reader = vessel.hire("reader");
    Bundle rotten = save(vessel, author, "rotten");
    Bundle altered = save(vessel, author, "altered");
    Bundle vanished = save(vessel, author, "vanished");
    vessel.report(author).attach("photo", PHOTO);
    save(vessel, author, "with-photo");
    Hash chunk = leafOfPhoto(vessel, author);
    byte[] chunkBytes = part(vessel, author, chunk);
    Device unlucky = vessel.board("unlucky");
    Bundle lost = save(vessel, unlucky, "lost");
    Bundle last = save(vessel, author, "last");
    List<Hash> all = vessel.bundles(author).stream().map(Bundle::id).toList();
    awaitOnEveryNode(vessel, all);

    for (int node : Harbour.NODES) {
      vessel.cluster.stop(node);
      Path data = vessel.cluster.dataDir(node);
      try (Engine engine = RocksEngine.open(data)) {
        replace(engine, lost.encoded(), null);
        if (node != 0) {
          replace(engine, altered.encoded(), flipped(altered.encoded()));
          replace(engine, chunkBytes, node == 1 ? null : flipped(chunkBytes));
        }
        if (node != 1) {
          replace(engine, vanished.encoded(), null);
        }
      }
      if (node != 2) {
        rot(data, rotten.encoded());
      }
    }
    vessel.cluster.up();

    SyncResult result = reader.sync(Vessel.PATIENTLY);
    assertThat(result.upToDate()).isFalse();
    assertThat(result.problems()).singleElement().asString().contains(lost.id().toString());
    assertThat(vessel.bundles(reader))
        .extracting(Bundle::id)
        .contains(rotten.id(), altered.id(), vanished.id(), last.id());
    assertThat(vessel.attachment(reader, Vessel.REPORT, "photo")).isEqualTo(PHOTO);
    assertThat(vessel.document(reader, "last").exists()).isTrue();

    vessel.countOne(reader);
    reader.sync(Vessel.PATIENTLY);
    assertThat(reader.status().unackedChanges()).isZero();
    awaitOnEveryNode(vessel, List.of(rotten.id(), altered.id(), vanished.id()));
  }

  private static Bundle save(Vessel vessel, Device device, String document) {
    vessel.document(device, document).edit(tx -> tx.set("/text", document.repeat(50)));
    sync(device);
    return vessel.bundles(device).stream()
        .filter(bundle -> bundle.context().author().equals(device.id()))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private static Hash leafOfPhoto(Vessel vessel, Device device) {
    Store store = Internals.core(device).verifiedStore().store();
    Hash part =
        Internals.core(device)
            .documents()
            .attachmentRoots(Internals.core(device), vessel.space.id(), Vessel.REPORT, "photo")
            .get(0);
    List<Hash> children = store.space(vessel.space.id()).partChildren(part);
    return children.isEmpty() ? part : children.get(0);
  }

  private static byte[] part(Vessel vessel, Device device, Hash id) {
    return Internals.core(device).verifiedStore().store().space(vessel.space.id()).part(id);
  }

  private static void awaitOnEveryNode(Vessel vessel, List<Hash> ids) {
    for (int node : Harbour.NODES) {
      Hash space = vessel.space.id();
      // A node lists a rotten item until it notices, which may be between two looks.
      List<Hash> missing = new ArrayList<>();
      Waiting.until(
          Harbour.PATIENCE,
          () -> {
            missing.clear();
            missing.addAll(vessel.cluster.missing(node, space, ids));
            missing.addAll(vessel.cluster.missing(node, space, ids));
            return missing.isEmpty();
          });
      assertThat(missing).as("on node %d", node).isEmpty();
    }
  }

  private static byte[] flipped(byte[] bytes) {
    byte[] copy = bytes.clone();
    copy[copy.length / 2] ^= 1;
    return copy;
  }

  /** Changes a row, or given null deletes it, behind the store's back but with valid checksums. */
  private static void replace(Engine engine, byte[] value, byte[] replacement) {
    List<byte[]> keys = new ArrayList<>();
    engine.scan(
        Engine.Table.BODIES,
        new byte[] {0},
        (key, row) -> !Arrays.equals(row, value) || !keys.add(key));
    assertThat(keys).hasSize(1);
    Batch batch = new Batch();
    engine.write(
        replacement == null
            ? batch.delete(Engine.Table.BODIES, keys.get(0))
            : batch.put(Engine.Table.BODIES, keys.get(0), replacement));
    engine.sync();
  }

  /** Flips one bit in the file that holds a value. */
  private static void rot(Path data, byte[] value) throws IOException {
    String sought = new String(value, ISO_8859_1);
    int hits = 0;
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*\\.(segment|packed)")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int at = new String(bytes, ISO_8859_1).indexOf(sought);
        if (at >= 0) {
          bytes[at + value.length / 2] ^= 1;
          Files.write(file, bytes);
          hits++;
        }
      }
    }
    assertThat(hits).isPositive();
  }
}
