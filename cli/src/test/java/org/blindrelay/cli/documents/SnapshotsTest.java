package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;

import com.google.gson.JsonObject;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Query;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.SnapshotInfo.Verdict;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.transport.TlsDialer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Long documents through real servers. No test here asks for a snapshot to be made. */
@Tag("slow")
class SnapshotsTest extends WithPort {
  private static final String NAME = "log";
  private static final int LONG = 10_500;

  private final Random random = new Random(1);

  @Test
  void aDocumentOf100000ChangesOpensWithoutThemAndTakesEditsThatForkedAtTheTenth() {
    String space = "long";
    Device author = port.writer(space);
    Device[] atSea = {port.writer(space), port.writer(space)};
    write(author, space, 10);
    Port.meet(author, atSea[0], atSea[1]);
    write(author, space, 99_990);
    long historyBytes = Port.sync(author).bytesSent();
    author = port.restart(author);
    String value = document(author, space).json();
    assertThat(Internals.core(author).documents().changesDecrypted()).isLessThan(1000);

    Device fetcher = port.newcomer(space, Role.READER);
    FetchResult fetched = fetcher.fetch(space, NAME, SYNC);
    assertThat(fetched.snapshotAuthor()).isEqualTo(author.name());
    assertThat(fetched.bytesReceived()).isLessThan(historyBytes / 50);
    assertThat(document(fetcher, space).json()).isEqualTo(value);
    assertThat(Internals.core(fetcher).documents().changesDecrypted()).isZero();

    Device follower = port.newcomer(space, Role.READER);
    Port.sync(follower);
    follower = port.restart(follower);
    assertThat(document(follower, space).json()).isEqualTo(value);
    assertThat(Internals.core(follower).documents().changesDecrypted()).isZero();
    assertThat(verdicts(follower, space)).containsExactly(Verdict.TRUE);

    for (Device device : atSea) {
      write(device, space, 20);
      document(device, space).edit(edit -> edit.set("/" + device.name(), "was at sea"));
      device.sync(SYNC.withAccessOnly(true));
    }
    Port.sync(follower);
    Document merged = document(follower, space);
    assertThat(merged.heads()).hasSize(3);
    assertThat(merged.json()).contains("\"long-2\":\"was at sea\"", "\"long-3\":\"was at sea\"");
    assertThat(Internals.core(follower).documents().changesDecrypted()).isEqualTo(42);
    assertThat(merged.json()).isEqualTo(Json.print(replayed(merged)));
    assertThat(fetcher.fetch(space, NAME, SYNC).changesReceived()).isEqualTo(42);
    assertThat(document(fetcher, space).json()).isEqualTo(merged.json());
  }

  @Test
  void aFetchedDocumentSaysWhoseItIsAndIsReadOnlyUntilItsHistoryArrives() {
    String space = "fetched";
    Device author = publisher(space);
    author.space(space).document("other").put("{}");
    write(author, space, 5);
    Port.sync(author);
    Device newcomer = port.newcomer(space, Role.WRITER);

    assertThat(newcomer.fetch(space, NAME, SYNC).changesReceived()).isEqualTo(5);
    newcomer = port.restart(newcomer);
    Document document = document(newcomer, space);
    assertThat(newcomer.space(space).documents()).containsExactly(NAME);
    assertThat(document.json()).isEqualTo(document(author, space).json());
    assertThat(document.warnings()).singleElement().asString().contains("snapshot by fetched-1");
    assertThatThrownBy(() -> document.put("{}")).hasMessageContaining("sync first");

    Port.sync(newcomer);
    assertThat(document.warnings()).isEmpty();
    document.overwrite("{}");
    assertThat(document.json()).isEqualTo("{}");
  }

  @Test
  void aFetchedDocumentShowsAShipmatesEditsOnceItHasWhatTheSnapshotCovers() {
    String space = "atsea";
    Device office = publisher(space);
    Device shipmate = port.writer(space);
    document(office, space).edit(edit -> edit.set("/orders", "sail"));
    Port.sync(office);
    Device newcomer = port.newcomer(space, Role.READER);
    assertThat(newcomer.fetch(space, NAME, SYNC).snapshotAuthor()).isNotNull();
    shipmate.sync(SYNC.withAccessOnly(true));
    document(shipmate, space).edit(edit -> edit.set("/leak", "flooding"));

    try (PeerServer server =
        shipmate.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      newcomer.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
    assertThat(document(newcomer, space).json()).contains("flooding", "sail");
  }

  @Test
  void aShipmatesEditFromBeforeTheSnapshotShowsAndTheFetchedVersionIsOffered() {
    String space = "forked";
    Device office = port.writer(space);
    document(office, space).put("{\"leak\": \"none\"}");
    Port.sync(office);
    Device shipmate = port.writer(space);
    Device publisher = publisher(space);
    Device newcomer = port.newcomer(space, Role.READER);
    assertThat(newcomer.fetch(space, NAME, SYNC).snapshotAuthor()).isNotNull();
    shipmate.sync(SYNC.withAccessOnly(true));
    document(shipmate, space).edit(edit -> edit.set("/leak", "flooding"));

    try (PeerServer server =
        shipmate.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      newcomer.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }

    Document shown = document(newcomer, space);
    assertThat(shown.json()).contains("flooding");
    assertThat(shown.warnings()).singleElement().asString().contains(shipmate.name());
    assertThat(shown.conflicts())
        .flatMap(Conflict::values)
        .map(Conflict.Value::value)
        .containsExactly(shown.read(), document(publisher, space).read());
    List.of(newcomer, publisher).forEach(Port::sync);
    assertThat(shown.json()).contains("flooding").isEqualTo(document(publisher, space).json());
    assertThat(shown.conflicts()).isEmpty();
  }

  @Test
  void aFetchedSnapshotThatARemovalOutdatesIsMissedUntilTheNextSync() {
    String space = "outdated";
    String value = document(publisher(space), space).json();
    Device leaver = port.writer(space);
    Device tablet = port.newcomer(space, Role.READER);
    tablet.fetch(space, NAME, SYNC);
    assertThat(document(tablet, space).json()).isEqualTo(value);

    port.admin.space(space).withoutSync().remove(leaver.name());
    Port.sync(port.admin);
    tablet.sync(SYNC.withAccessOnly(true));
    assertThat(document(tablet, space).exists()).isFalse();
    for (List<String> warnings :
        List.of(document(tablet, space).warnings(), tablet.space(space).warnings())) {
      assertThat(warnings)
          .satisfiesExactly(
              first -> assertThat(first).contains("not been downloaded in full"),
              second -> assertThat(second).contains("fetched"));
    }

    Port.sync(tablet);
    assertThat(document(tablet, space).json()).isEqualTo(value);
    assertThat(document(tablet, space).warnings()).isEmpty();
  }

  @Test
  void aDocumentThatWasFetchedWithItsHistoryOutlastsARemovalAndTakesEdits() {
    String space = "short";
    Device office = port.writer(space);
    Device leaver = port.writer(space);
    Device tablet = port.writer(space);
    document(office, space).put("{}");
    List.of(office, tablet).forEach(Port::sync);
    document(office, space).edit(edit -> edit.set("/orders", "sail"));
    Port.sync(office);
    tablet.fetch(space, NAME, SYNC);
    assertThat(document(tablet, space).json()).contains("sail");

    port.admin.space(space).withoutSync().remove(leaver.name());
    Port.sync(port.admin);
    tablet.sync(SYNC.withAccessOnly(true));
    assertThat(document(tablet, space).json()).contains("sail");
    document(tablet, space).edit(edit -> edit.set("/answer", "aye"));

    List.of(tablet, office).forEach(Port::sync);
    assertThat(document(office, space).json()).contains("sail", "aye");
    assertThat(document(tablet, space).json()).isEqualTo(document(office, space).json());
    assertThat(document(tablet, space).warnings()).isEmpty();
  }

  @Test
  void aFirstSyncMakesALongDocumentReadableBeforeItsHistoryHasArrived() throws Exception {
    String space = "first";
    String value = document(publisher(space), space).json();
    BadLink link = new BadLink(0, 100_000).hanging(Duration.ofSeconds(3));
    Device joined = port.newcomer(space, Role.READER);
    joined.close();
    Device newcomer = port.open(joined.name(), options -> options.withSocketFactory(link));

    CompletableFuture<SyncResult> sync = CompletableFuture.supplyAsync(() -> newcomer.sync(SYNC));
    while (!sync.isDone() && !showsASnapshot(newcomer, space)) {
      Thread.sleep(20);
    }
    assertThat(sync).isNotDone();
    assertThat(document(newcomer, space).json()).isEqualTo(value);
    newcomer.space(space).inventory(item -> assertThat(item).isNotInstanceOf(Bundle.class));
    link.mend();
    assertThat(sync.get().upToDate()).isTrue();
    assertThat(showsASnapshot(newcomer, space)).isFalse();
    assertThat(document(newcomer, space).json()).isEqualTo(value);
  }

  @Test
  void aFirstSyncsListenerHearsOfWhatTheFetchBesideItStored() throws Exception {
    String space = "beside";
    publisher(space);
    BadLink link = new BadLink(0, 100_000).hanging(Duration.ofSeconds(3));
    Device joined = port.newcomer(space, Role.READER);
    joined.close();
    Device newcomer = port.open(joined.name(), options -> options.withSocketFactory(link));
    Heard heard = new Heard();

    CompletableFuture<SyncResult> sync =
        CompletableFuture.supplyAsync(() -> newcomer.sync(SYNC.withListener(heard)));
    while (!sync.isDone() && !showsASnapshot(newcomer, space)) {
      Thread.sleep(20);
    }
    assertThat(sync).isNotDone();
    link.mend();
    assertThat(sync.get().completedNanos()).isGreaterThanOrEqualTo(heard.lastNanos);
    newcomer.space(space).inventory(item -> assertThat(heard.ids).contains(item.id()));
  }

  @Test
  void aSyncBesideAnotherHasReportedAllThatItStoredWhenTheOtherEnds() {
    Device newcomer = port.newcomer("ended", Role.READER);
    Core core = Internals.core(newcomer);
    LongSupplier stored = () -> core.transact(() -> core.verifiedStore().store().feedEnd());
    long before = stored.getAsLong();
    Heard heard = new Heard();

    SyncResult result =
        new Syncer(core, new TlsDialer(null))
            .syncBeside(SYNC.withListener(heard), () -> stored.getAsLong() > before);

    assertThat(result).isNull();
    assertThat(heard.ids).isNotEmpty();
  }

  private static final class Heard implements SyncListener {
    final Set<Hash> ids = ConcurrentHashMap.newKeySet();
    volatile long lastNanos;

    @Override
    public void stored(Item item) {
      ids.add(item.id());
      lastNanos = System.nanoTime();
    }
  }

  private static boolean showsASnapshot(Device device, String space) {
    return device.spaces().stream().anyMatch(known -> known.name().equals(space))
        && document(device, space).warnings().toString().contains("shown from a snapshot");
  }

  @Test
  void aShortDocumentIsFetchedAsItsHistoryEvenWithAServerDown() {
    String space = "short";
    Device author = port.writer(space);
    Device reader = port.writer(space);
    write(author, space, 3);
    Port.meet(author, reader);
    write(author, space, 4);
    Port.sync(author);

    port.cluster.kill(0);
    try {
      FetchResult fetched = reader.fetch(space, NAME, SYNC);
      assertThat(fetched.snapshotAuthor()).isNull();
      assertThat(fetched.changesReceived()).isEqualTo(4);
      assertThat(document(reader, space).json()).isEqualTo(document(author, space).json());
    } finally {
      port.cluster.up();
    }
  }

  @Test
  void aSnapshotThatFallsBehindIsReplaced() {
    String space = "behind";
    Device author = publisher(space);
    write(author, space, 100);
    Port.sync(author);
    author = port.restart(author);
    assertThat(verdicts(author, space)).hasSize(1);

    write(author, space, 2000);
    Port.sync(author);
    author = port.restart(author);
    assertThat(document(author, space).snapshots())
        .extracting(SnapshotInfo::changes)
        .containsExactly(LONG + 2100L, (long) LONG);
    assertThat(port.newcomer(space, Role.READER).fetch(space, NAME, SYNC).changesReceived())
        .isZero();
  }

  @Test
  void aFalseSnapshotIsReportedAndReplacedAndNeverShownBesideTheHistory() {
    String space = "false";
    Device honest = publisher(space);
    String truth = document(honest, space).json();
    publishForged(space, UnaryOperator.identity());

    Device misled = port.newcomer(space, Role.READER);
    assertThat(misled.fetch(space, NAME, SYNC).snapshotAuthor()).isEqualTo("false-2");
    assertThat(document(misled, space).json()).contains("forged");
    assertThat(misled.space(space).query(Query.all()).warnings())
        .anyMatch(line -> line.contains("snapshots by false-2"));
    assertThat(misled.space(space).exportJsonLines(OutputStream.nullOutputStream()).problems())
        .anyMatch(line -> line.contains("snapshots by false-2"));
    Port.sync(misled);
    assertThat(document(misled, space).json()).isEqualTo(truth);

    Port.sync(honest);
    honest = port.restart(honest);
    assertThat(document(honest, space).json()).isEqualTo(truth);
    assertThat(verdicts(honest, space)).containsExactly(Verdict.TRUE, Verdict.FALSE, Verdict.TRUE);
    assertThat(document(honest, space).warnings())
        .singleElement()
        .asString()
        .contains("false-2 published snapshot", "disagrees with the history");
    Device later = port.newcomer(space, Role.READER);
    later.fetch(space, NAME, SYNC);
    assertThat(document(later, space).json()).isEqualTo(truth);
  }

  @Test
  void aFetchShowsOnlyWhatTheHistoryGives() {
    String space = "lie";
    Device honest = port.writer(space);
    write(honest, space, 3);
    Port.sync(honest);
    String truth = document(honest, space).json();
    publishForged(space, UnaryOperator.identity());

    Device misled = port.newcomer(space, Role.READER);
    misled.fetch(space, NAME, SYNC);
    String fetched = document(misled, space).json();
    // Expected to fail, by the open bug K32.
    assertThatThrownBy(() -> assertThat(fetched).isEqualTo(truth))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("forged");
  }

  @Test
  void aDemotedWritersSnapshotIsNeverShown() {
    String space = "demoted";
    Device honest = publisher(space);
    Runnable demote =
        () -> {
          Port.sync(port.admin);
          port.admin.space(space).add("demoted-2", Role.READER);
          Port.sync(port.admin);
        };
    publishForged(space, UnaryOperator.identity(), demote);

    Device newcomer = port.newcomer(space, Role.READER);
    assertThat(newcomer.fetch(space, NAME, SYNC).snapshotAuthor()).isNotEqualTo("demoted-2");
    assertThat(document(newcomer, space).json()).isEqualTo(document(honest, space).json());
  }

  @Test
  void aSnapshotThatDoesNotDecryptIsRejected() {
    String space = "garbled";
    Device honest = publisher(space);
    publishForged(space, key -> ContentKey.generate(random));

    Device newcomer = port.newcomer(space, Role.READER);
    FetchResult fetched = newcomer.fetch(space, NAME, SYNC);
    assertThat(fetched.warnings()).singleElement().asString().contains("garbled-2 was rejected");
    assertThat(fetched.snapshotAuthor()).isEqualTo(honest.name());
    assertThat(document(newcomer, space).json()).isEqualTo(document(honest, space).json());
  }

  @Test
  void aFormerMembersWorkIsFetchedAsTheHistoryHasIt() {
    String space = "former";
    Device leaver = publisher(space);
    String kept = document(leaver, space).json();
    Port.sync(port.admin);
    write(leaver, space, 5);
    port.admin.space(space).withoutSync().remove(leaver.name());
    Port.sync(leaver);
    Port.sync(port.admin);

    Device newcomer = port.newcomer(space, Role.READER);
    newcomer.fetch(space, NAME, SYNC);
    assertThat(document(newcomer, space).json()).isEqualTo(kept);
  }

  /** A writer that has written a long document, synced, and been closed once. */
  private Device publisher(String space) {
    Device author = port.writer(space);
    write(author, space, LONG);
    Port.sync(author);
    return port.restart(author);
  }

  /** Signs a snapshot of the real history's bundles, with one more field in its value. */
  private void publishForged(String spaceName, UnaryOperator<ContentKey> bodyKey) {
    publishForged(spaceName, bodyKey, () -> {});
  }

  /** The same, after something has happened of which the liar hears, but takes no notice. */
  private void publishForged(String spaceName, UnaryOperator<ContentKey> bodyKey, Runnable before) {
    Device liar = port.restart(port.writer(spaceName));
    Core core = Internals.core(liar);
    Hash space = liar.space(spaceName).id();
    ChangeContext context = core.transact(() -> core.keyring().writeContext(space));
    before.run();
    liar.sync(SYNC.withAccessOnly(true));
    core.run(
        () -> {
          ContentKey key = core.keyring().key(space, context.epoch());
          Topic topic = core.keyring().topic(space, NAME);
          DocumentKey documentKey = DocumentKey.of(key, topic);
          ChangeCipher cipher = new ChangeCipher(random);
          Replay replay =
              new Replay(
                  new org.blindrelay.merge.edit.Document(),
                  new DocumentKeys(cipher, e -> documentKey));
          liar.space(spaceName)
              .inventory(
                  item -> {
                    if (item instanceof Bundle bundle) {
                      replay.add(new Slice(bundle.id(), bundle.header(), bundle.changes()), false);
                    }
                  });
          Edit.of(
                  replay.merged().edit(e -> e.set("/forged", "yes")),
                  cipher,
                  documentKey,
                  context,
                  topic)
              .applyTo(replay.merged());
          SnapshotBody body =
              SnapshotBody.write(
                  replay,
                  replay.merged().snapshot(),
                  new SnapshotBody.Setting(
                      topic,
                      context.epoch(),
                      bodyKey.apply(key),
                      core.keyring().settledAccessVersion(space)),
                  core.verifiedStore().store().space(space)::addPart);
          core.outbox().publish(body.sign(context, core.signer(), Hash.ZERO), new Batch());
        });
    // Its own sync would go on to audit the forgery, and replace it.
    new Syncer(core, new TlsDialer(null)).sendSnapshots(SYNC.timeout());
    liar.close();
  }

  private void write(Device device, String space, int changes) {
    Document document = document(device, space);
    for (int i = 0; i < changes; i++) {
      String pointer = "/field" + random.nextInt(500);
      String value = Long.toString(random.nextLong() | Long.MIN_VALUE);
      document.edit(edit -> edit.set(pointer, value));
    }
  }

  private static List<Verdict> verdicts(Device device, String space) {
    return document(device, space).snapshots().stream().map(SnapshotInfo::verdict).toList();
  }

  private static Document document(Device device, String space) {
    return device.space(space).document(NAME);
  }

  /** The present value, merged anew from the whole history. */
  private static JsonObject replayed(Document document) {
    List<JsonObject> values = new ArrayList<>();
    document.readVersions(List.of(document.heads()), version -> values.add(version.value()));
    return values.get(0);
  }
}
