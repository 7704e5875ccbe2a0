package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Mutations;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.secrets.ChunkCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;

/** Whatever a member or a bad disk supplies, only a {@link BlindrelayException} may come back. */
class DocumentFuzzTest {
  private final Vandal vandal = new Vandal(1);
  private final Map<Hash, Part> parts = new HashMap<>();
  private final Preview holder = new Preview(null, parts, List.of(), List.of(), Hash.ZERO);

  @Test
  void snapshotHeaders() {
    SnapshotHeader truth = vandal.snapshot(part -> {});
    Signer signer = vandal.own.core.signer();
    Topic topic = SnapshotIndex.topicOf(vandal.report);

    Mutations.fuzz(
        truth.encode(Hash.ZERO),
        500,
        bytes ->
            SnapshotHeader.of(
                Statement.snapshot(vandal.space, signer, topic, truth.needs(), List.of(), bytes)));
  }

  @Test
  void snapshotManifestsUnderTheRightKey() {
    vandal.own.report().edit(Misdeed::touchEverything);
    SnapshotHeader truth = vandal.snapshot(this::keep);
    ContentKey key = vandal.key();
    Supplier<ChunkCipher> cipher = () -> ChunkCipher.forContent(key, truth.manifestName());

    Mutations.fuzz(
        truth.manifest().read(cipher.get(), holder::kept),
        1000,
        bytes -> {
          SnapshotHeader header =
              new SnapshotHeader(
                  truth.document(),
                  truth.epoch(),
                  truth.access(),
                  truth.frontier(),
                  1,
                  1,
                  truth.manifestName(),
                  Blob.write(bytes, cipher.get(), this::keep));
          org.blindrelay.merge.edit.Document shown =
              SnapshotBody.read(header, key, holder::kept, name -> true);
          Json.print(shown.value());
          shown.conflicts();
          shown.edit(Misdeed::touchEverything);
        });
  }

  @Test
  void attachmentReferences() {
    ChunkCipher cipher = ChunkCipher.generate(vandal.random);
    Blob file = Blob.write(vandal.noise(70_000), cipher, this::keep);

    Mutations.fuzz(
        new Attachment(cipher, file).encode(),
        1000,
        bytes -> {
          Attachment attachment = Attachment.decode(bytes);
          attachment.content().read(attachment.cipher(), holder::kept);
        });
  }

  @Test
  void exportedHistories() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    vandal.honest.report().exportHistory(out);

    Mutations.fuzz(
        out.toByteArray(),
        300,
        bytes -> new ExportReader(new ByteArrayInputStream(bytes), null).read());
  }

  /** A device's other rows are encrypted, so damage to them never reaches a parser. */
  @Test
  void theRowsOfAStoresIndex() {
    Tablet tablet = vandal.honest;
    tablet.report().attach("photo", new ByteArrayInputStream(vandal.noise(100)));
    tablet.core.seal();
    tablet.core.run(() -> tablet.core.verifiedStore().store().space(vandal.space).tree());
    tablet.disk.sync();
    Batch rows = new Batch();
    tablet.disk.scan(
        INDEX,
        new byte[] {0},
        (key, value) -> value.length == 0 || rows.put(INDEX, key, value) != null);

    for (Batch.Write row : rows.writes()) {
      Mutations.fuzz(
          requireNonNull(row.value()),
          20,
          bytes -> {
            Tablet copy = tablet.backup();
            copy.disk.write(new Batch().put(INDEX, row.key(), bytes));
            copy.restart();
            copy.core.status();
            copy.report().attachment("photo", OutputStream.nullOutputStream());
            copy.count(1);
            copy.bundles();
            copy.core.run(
                () -> copy.core.verifiedStore().store().space(vandal.space).tree().root());
          });
    }
  }

  private void keep(Part part) {
    parts.put(part.id(), part);
  }
}
