package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.SYNC;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.Query;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.transport.TlsDialer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A writer signs whatever it likes, and others fetch the document from real servers. They must get
 * the history's value, or be told that they see that writer's snapshot.
 */
@Tag("slow")
class HostileFetchTest extends WithPort {
  private static final String NAME = "log";

  private final Random random = new Random(1);
  private final ChangeCipher cipher = new ChangeCipher(random);
  private final List<Bundle> history = new ArrayList<>();
  private Core liar;
  private ChangeContext context;
  private ContentKey key;
  private Topic topic;

  enum Lie {
    SENDS_CHANGES_THAT_DO_NOT_DECRYPT_OR_PARSE,
    DEPENDS_ON_NOTHING_THAT_EXISTS,
    FILES_BUNDLES_AND_JUNK_AS_SNAPSHOTS,
    FILES_A_SNAPSHOT_AS_HISTORY,
    NAMES_AN_ACCESS_RECORD_AS_THE_FRONTIER,
    NAMES_NO_FRONTIER,
    OVERCOUNTS_WHAT_A_FRONTIER_COVERS,
    NAMES_A_BODY_THAT_NOBODY_HAS,
    NAMES_AN_EPOCH_THAT_IS_NONE
  }

  @ParameterizedTest
  @EnumSource
  void aFetchShowsTheTruthOrNamesTheLiarWhenAWriter(Lie lie) {
    String space = lie.name();
    Device offline = port.writer(space);
    Device honest = port.writer(space);
    write(offline, space, "concurrent");
    write(honest, space, "first");
    Port.sync(offline);
    Port.sync(honest);
    Device behind = port.writer(space);
    write(honest, space, "second");
    Port.sync(honest);
    Device writer = port.writer(space);
    tell(lie, writer, space);
    write(honest, space, "third");
    honest.sync(SYNC.withAccessOnly(true));
    Port.sync(offline);
    String truth = offline.space(space).document(NAME).json();
    assertThat(truth).contains("concurrent", "first", "second", "third");

    for (Device reader : List.of(port.newcomer(space, Role.READER), behind)) {
      FetchResult fetched = reader.fetch(space, NAME, SYNC);
      Document document = reader.space(space).document(NAME);
      if (fetched.snapshotAuthor() == null) {
        assertThat(document.json()).isEqualTo(truth);
      } else {
        assertThat(document.warnings()).anyMatch(line -> line.contains("by " + writer.name()));
      }
      assertThat(reader.space(space).query(Query.all()).rows())
          .map(row -> Json.print(row.value()))
          .containsExactly(document.json());
      Port.sync(reader);
      assertThat(Json.print(reader.space(space).query(Query.all()).rows().get(0).value()))
          .isEqualTo(truth);
    }
  }

  private static void write(Device device, String space, String field) {
    device.space(space).document(NAME).edit(edit -> edit.set("/" + field, "yes"));
  }

  /** Its own sync would go on to audit its snapshots, and replace them. */
  private void tell(Lie lie, Device writer, String spaceName) {
    liar = Internals.core(writer);
    Hash space = writer.space(spaceName).id();
    writer
        .space(spaceName)
        .inventory(
            item -> {
              if (item instanceof Bundle bundle) {
                history.add(bundle);
              }
            });
    liar.run(
        () -> {
          context = liar.keyring().writeContext(space);
          key = liar.keyring().key(space, context.epoch());
          topic = liar.keyring().topic(space, NAME);
          sign(lie);
        });
    Syncer syncer = new Syncer(liar, new TlsDialer(null));
    assertThat(syncer.sync(SYNC).problems()).isEmpty();
    syncer.sendSnapshots(SYNC.timeout());
  }

  private void sign(Lie lie) {
    Topic snapshots = SnapshotIndex.topicOf(topic);
    List<Hash> last = List.of(history.get(history.size() - 1).id());
    switch (lie) {
      case SENDS_CHANGES_THAT_DO_NOT_DECRYPT_OR_PARSE -> {
        bundle(new Change(context, topic, List.of(), new byte[12], new byte[40]));
        bundle(change(topic, List.of(), new byte[] {-1, -1, -1}));
      }
      case DEPENDS_ON_NOTHING_THAT_EXISTS -> {
        snapshot(last, history.size(), context.epoch(), null);
        bundle(change(topic, List.of(Hash.ZERO), new byte[0]));
      }
      case FILES_BUNDLES_AND_JUNK_AS_SNAPSHOTS -> {
        bundle(change(snapshots, List.of(), new byte[0]));
        junk(snapshots, new byte[] {1, 2, 3});
        junk(snapshots, new byte[0]);
      }
      case FILES_A_SNAPSHOT_AS_HISTORY -> junk(topic, new byte[] {1});
      case NAMES_AN_ACCESS_RECORD_AS_THE_FRONTIER ->
          snapshot(List.of(context.grant()), 1000, context.epoch(), null);
      case NAMES_NO_FRONTIER -> snapshot(List.of(), 1000, context.epoch(), null);
      case OVERCOUNTS_WHAT_A_FRONTIER_COVERS -> snapshot(last, 1000, context.epoch(), null);
      case NAMES_A_BODY_THAT_NOBODY_HAS ->
          snapshot(last, history.size(), context.epoch(), new Blob(10, List.of(Hash.ZERO)));
      case NAMES_AN_EPOCH_THAT_IS_NONE -> snapshot(last, history.size(), context.grant(), null);
    }
  }

  private Change change(Topic document, List<Hash> dependencies, byte[] plaintext) {
    return cipher.encrypt(
        DocumentKey.of(key, document), context, document, dependencies, plaintext);
  }

  private void bundle(Change change) {
    BundleBuilder builder = new BundleBuilder(context, null);
    builder.add(change, List.of(), List.of());
    liar.outbox().publish(builder.seal(liar.signer()), new Batch());
  }

  private void junk(Topic under, byte[] payload) {
    List<Hash> needs = List.of(context.grant());
    liar.outbox()
        .publish(
            Statement.snapshot(context.space(), liar.signer(), under, needs, List.of(), payload),
            new Batch());
  }

  /** A true body of all the history, under a header that may say otherwise. */
  private void snapshot(List<Hash> frontier, long bundles, Hash epoch, Blob manifest) {
    DocumentKey documentKey = DocumentKey.of(key, topic);
    Replay replay =
        new Replay(
            new org.blindrelay.merge.edit.Document(), new DocumentKeys(cipher, e -> documentKey));
    history.forEach(each -> replay.add(new Slice(each.id(), each.header(), each.changes()), false));
    SnapshotBody body =
        SnapshotBody.write(
            replay,
            replay.merged().snapshot(),
            new SnapshotBody.Setting(topic, context.epoch(), key, new byte[0]),
            liar.verifiedStore().store().space(context.space())::addPart);
    SnapshotHeader truth = body.header();
    SnapshotHeader header =
        new SnapshotHeader(
            topic,
            epoch,
            truth.access(),
            frontier,
            bundles,
            truth.changeCount(),
            truth.manifestName(),
            manifest == null ? truth.manifest() : manifest);
    liar.outbox()
        .publish(
            new SnapshotBody(header, body.parts()).sign(context, liar.signer(), Hash.ZERO),
            new Batch());
  }
}
