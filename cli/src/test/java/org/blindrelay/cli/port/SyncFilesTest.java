package org.blindrelay.cli.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.sync;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.blindrelay.access.Role;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.FileResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.files.Delivery;
import org.blindrelay.client.files.FrameReader;
import org.blindrelay.client.files.FrameWriter;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.MapEdit;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SyncFilesTest extends WithPort {
  private static final byte[] FILM = new byte[1_500_000];

  @TempDir Path stick;
  private int files;

  @BeforeAll
  static void makeFiles() {
    new Random(1).nextBytes(FILM);
  }

  private Path next() {
    return stick.resolve("file-" + files++);
  }

  private Path written(Device device) {
    Path file = next();
    assertThat(device.files().write(file).problems()).isEmpty();
    return file;
  }

  private FileResult deliver(Path file, Path receipts) {
    return Courier.deliver(file, port.cluster.clusterJson(), receipts, Duration.ofMinutes(2));
  }

  private Path receiptsFor(Path file) {
    Path receipts = next();
    assertThat(deliver(file, receipts).problems()).isEmpty();
    return receipts;
  }

  private Path rewritten(Path file, UnaryOperator<List<Frame>> change) {
    List<Frame> frames = new ArrayList<>();
    Path copy = next();
    try (FrameReader in = new FrameReader(file);
        FrameWriter out = new FrameWriter(copy)) {
      for (Frame frame = in.next(); frame != null; frame = in.next()) {
        frames.add(frame);
      }
      change.apply(frames).forEach(out);
      out.finish();
    }
    return copy;
  }

  @Test
  void splitFilesSaveTheTextFirstAndLaterOnesLeaveOutWhatIsSaved() throws IOException {
    Device author = port.writer("split");
    Device shipmate = port.writer("split");
    Document log = author.space("split").document("log");
    log.attach("film", FILM);
    log.attach("longer than a file", new byte[3_000_000]);
    List<Path> parts = new ArrayList<>();

    assertThat(author.files().writeSplit(next(), List.of(), 2_000_000, parts::add).attachments())
        .isEqualTo(2);

    assertThat(parts).hasSize(3).allMatch(part -> part.toFile().length() <= 2_000_000);
    assertThat(author.files().read(receiptsFor(parts.get(0))).attachments()).isOne();
    assertThat(log.status()).isEqualTo(DocumentStatus.TEXT_SAVED);
    assertThat(Files.size(written(author))).isBetween(3_000_000L, 3_100_000L);
    parts.subList(1, 3).forEach(part -> author.files().read(receiptsFor(part)));
    assertThat(log.status()).isEqualTo(DocumentStatus.SAVED);
    parts.forEach(part -> assertThat(shipmate.files().read(part).problems()).isEmpty());
    assertThat(film(shipmate.space("split").document("log"))).isEqualTo(FILM);
    assertThat(shipmate.attachmentProgress().toSend()).isEqualTo(2);
  }

  private static byte[] film(Document document) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    document.attachment("film", out);
    return out.toByteArray();
  }

  private FileResult deliverAFilm(String space, Wiretap tap) {
    Device author = port.writer(space);
    author.space(space).document("log").attach("film", FILM);
    try (FrameWriter out = new FrameWriter(next())) {
      ClusterMap map = ClusterMapJson.parse(port.cluster.clusterJson());
      return new Delivery(tap, map, out, Duration.ofMinutes(2)).run(written(author));
    }
  }

  @Test
  void receiptsNameTheGenerationBesideTheMapAndTheAuthorIsToldOnce() {
    Device author = port.writer("restored");
    author.space("restored").document("log").put("{\"n\": 1}");
    ClusterMap map = ClusterMapJson.parse(port.cluster.clusterJson());
    ClusterMap restored =
        new ClusterMap(map.cluster(), map.version(), map.nodes(), map.partitions(), map.seeds(), 1);
    Path receipts = next();

    Courier.deliver(written(author), ClusterMapJson.print(restored), receipts, null);

    assertThat(FrameReader.firstOfSound(receipts).getMapUpdate().toByteArray())
        .isEqualTo(MapCodec.encode(map));
    assertThat(author.files().read(receipts).problems())
        .singleElement()
        .asString()
        .contains("was restored or lost replicas");
    assertThat(author.space("restored").document("log").status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(author.files().read(receipts).problems()).isEmpty();
  }

  @Test
  void aCourierWhoseLinkKeepsDroppingGoesOnAfterThePartsThatAreStored() {
    Wiretap tap = new Wiretap();
    Map<Link, Integer> puts = new HashMap<>();
    tap.carrier =
        (link, frame) -> {
          if (frame.hasPut() && puts.merge(link, 1, Integer::sum) > 12) {
            link.abort();
          }
          link.send(frame);
        };

    assertThat(deliverAFilm("dropping", tap).problems()).isEmpty();
    assertThat(puts).hasSizeGreaterThan(1);
  }

  @Test
  void aCourierKeepsALinkOnWhichItsWindowTakesLongerThanItsPatience() {
    Wiretap tap = new Wiretap();
    ExecutorService line = Executors.newSingleThreadExecutor();
    Set<Link> links = new HashSet<>();
    tap.carrier =
        (link, frame) -> {
          links.add(link);
          long micros = frame.hasPut() ? 750_000 : 0;
          line.execute(
              () -> {
                link.send(frame);
                LockSupport.parkNanos(micros * 1000);
              });
        };
    try {
      assertThat(deliverAFilm("thin", tap).problems()).isEmpty();
      assertThat(links).hasSize(1);
    } finally {
      line.shutdownNow();
    }
  }

  @Test
  void afterANodeChangesItsKeyOnlyItsOwnReceiptsStopCounting() throws IOException {
    Device author = port.writer("rotated");
    Device shipmate = port.writer("rotated");
    author.space("rotated").document("log").put("{}");
    Path work = written(author);
    shipmate.files().read(work);
    List<Integer> signers = new ArrayList<>();
    Path twoReceipts =
        rewritten(
            receiptsFor(work),
            frames -> {
              frames.stream()
                  .filter(Frame::hasReceipt)
                  .map(Frame::getNode)
                  .distinct()
                  .limit(2)
                  .forEach(signers::add);
              frames.removeIf(frame -> frame.hasReceipt() && !signers.contains(frame.getNode()));
              return frames;
            });

    author.connect(mapWithNewKey(3 - signers.get(0) - signers.get(1)));
    assertThat(author.files().read(twoReceipts).problems()).isEmpty();
    assertThat(author.status().unackedChanges()).isZero();

    shipmate.connect(mapWithNewKey(signers.get(0)));
    assertThat(shipmate.files().read(twoReceipts).problems())
        .singleElement()
        .asString()
        .contains("changed its key");
    assertThat(shipmate.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void receiptsCountThoughASecondRestoreTookTheirNodesBackToEarlierSerials() throws IOException {
    Device author = port.writer("serials");
    author.space("serials").document("log").put("{}");
    Path receipts = receiptsFor(written(author));
    ClusterMap map = port.cluster.map();
    MapEdit signedRestore = map.edit();
    for (int node = 0; node < map.nodes().size(); node++) {
      signedRestore.putNode(node, map.nodes().get(node).endorsed(operator(), node, 9));
    }
    author.connect(ClusterMapJson.print(signedRestore.build()));

    assertThat(author.files().read(receipts).problems()).isEmpty();
    assertThat(author.status().unackedChanges()).isZero();
  }

  private static Signer operator() throws IOException {
    Path key = port.cluster.logFile(0).getParent().resolveSibling("operator.key");
    return new Signer(HexFormat.of().parseHex(Files.readString(key).strip()));
  }

  private static String mapWithNewKey(int number) throws IOException {
    Signer operator = operator();
    ClusterMap map = port.cluster.map();
    ClusterMap.Node old = map.nodes().get(number);
    ClusterMap.Node fresh =
        new ClusterMap.Node(
            old.address(),
            old.zone(),
            Signer.generate(new SecureRandom()).publicKey(),
            old.tlsPin());
    return ClusterMapJson.print(
        map.edit().putNode(number, fresh.endorsed(operator, number, old.serial() + 1)).build());
  }

  @Test
  void workGoesToAShipmateAndByCourierToTheClusterWhoseReceiptsSaveItOnBoth() throws IOException {
    Device author = port.writer("secretship");
    Device shipmate = port.writer("secretship");
    Device ashore = port.writer("secretship");
    Document log = author.space("secretship").document("secretlog");
    log.put("{\"secretfield\": \"secretvalue\"}");
    log.attach("film", FILM);
    Path work = written(author);
    assertThat(Files.readString(work, ISO_8859_1)).doesNotContain("secret");

    assertThat(shipmate.files().read(work).changes()).isEqualTo(2);
    assertThat(shipmate.files().read(work).changes()).isZero();
    assertThat(film(shipmate.space("secretship").document("secretlog"))).isEqualTo(FILM);
    assertThat(shipmate.status().unackedChanges()).isEqualTo(2);

    Path relayed = written(shipmate);
    author.space("secretship").document("later").put("{}");
    port.cluster.kill(0);
    Path receipts;
    try {
      receipts = receiptsFor(relayed);
    } finally {
      port.cluster.up();
    }
    for (Device device : List.of(author, shipmate)) {
      assertThat(device.files().read(receipts).changes()).isEqualTo(2);
      assertThat(device.files().read(receipts).changes()).isZero();
    }
    assertThat(log.status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(author.status().unackedChanges()).isEqualTo(1);
    sync(ashore);
    assertThat(film(ashore.space("secretship").document("secretlog"))).isEqualTo(FILM);
    assertThat(sync(author).changesSent()).isEqualTo(1);
  }

  @Test
  void aSpaceFoundedAtSeaReachesOnlyItsMembersByFileAndByCourier() {
    Device member = port.writer("home");
    Device ashore = port.writer("home");
    Device outsider = port.writer("home");
    port.admin.createSpace("new").add(member.name(), Role.WRITER);
    port.admin.space("new").add(ashore.name(), Role.READER);
    port.admin.space("new").document("log").put("{\"n\": 1}");
    Path work = written(port.admin);

    assertThat(outsider.files().read(work).changes()).isZero();
    assertThat(outsider.spaces()).hasSize(1);
    assertThat(member.files().read(work).changes()).isEqualTo(1);
    assertThat(member.space("new").document("log").json()).isEqualTo("{\"n\":1}");
    port.admin.files().read(receiptsFor(work));
    assertThat(port.admin.status().unackedItems()).isZero();
    sync(ashore);
    assertThat(ashore.space("new").document("log").json()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aGranteeFindsItsSpaceThoughTheCourierLeftOutTheNotice() {
    Device grantee = port.writer("uninformed");
    sync(port.admin);
    port.admin.createSpace("announced").add(grantee.name(), Role.READER);
    port.admin.space("announced").document("log").put("{\"n\": 1}");
    ByteString inbox = Wire.bytes(Notice.inboxOf(grantee.id()));
    Path withoutNotice =
        rewritten(
            written(port.admin),
            frames -> {
              assertThat(frames.removeIf(each -> each.getPut().getSpace().equals(inbox))).isTrue();
              return frames;
            });

    assertThat(port.admin.files().read(receiptsFor(withoutNotice)).changes()).isPositive();

    sync(grantee);
    assertThat(grantee.space("announced").document("log").json()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aShipmateWhoLacksTheHistoryIsToldToAskForTheWholeSpace() {
    Device author = port.writer("behind");
    Device shipmate = port.writer("behind");
    Document log = author.space("behind").document("log");
    log.put("{\"n\": 1}");
    sync(author);
    log.put("{\"n\": 2}");
    assertThat(shipmate.files().read(written(author)).problems())
        .singleElement()
        .asString()
        .contains("whole space");
    Path whole = next();
    author.files().write(whole, author.spaces());
    assertThat(shipmate.files().read(whole).changes()).isEqualTo(2);
  }

  @Test
  void damagedCutOffAndForeignFilesAreRefusedWhole() throws IOException {
    Device author = port.writer("spoilt");
    Device shipmate = port.writer("spoilt");
    author.space("spoilt").document("log").put("{\"n\": 1}");
    Path work = written(author);
    Path receipts = receiptsFor(work);
    for (Path file : List.of(work, receipts)) {
      byte[] sound = Files.readAllBytes(file);
      Device reader = file.equals(work) ? shipmate : author;
      for (int at = 0; at < sound.length; at += 7) {
        byte[] flipped = sound.clone();
        flipped[at] ^= 0x10;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(sound, at))) {
          Path spoilt = Files.write(stick.resolve("spoilt"), bad);
          assertThatThrownBy(() -> reader.files().read(spoilt))
              .isInstanceOf(BlindrelayException.class)
              .hasMessageFindingMatch("damaged|no sync file");
        }
      }
    }
    assertThat(shipmate.space("spoilt").documents()).isEmpty();
    assertThat(author.status().unackedChanges()).isEqualTo(1);
    assertThatThrownBy(() -> author.files().write(work)).hasMessageContaining("exists already");
    assertThatThrownBy(() -> deliver(receipts, next())).hasMessageContaining("holds receipts");

    Unlock lock = Unlock.key(new byte[32]);
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    try (Device stranger = Internals.createOrganization(next(), lock, "Other", options)) {
      Path foreign = written(stranger);
      Path none = next();
      assertThatThrownBy(() -> author.files().read(foreign)).hasMessageContaining("another org");
      assertThatThrownBy(() -> deliver(foreign, none)).hasMessageContaining("another org");
      assertThat(none).doesNotExist();
    }
  }

  @Test
  void oneReplicasReceiptsOrAlteredOnesSaveNothing() {
    Device author = port.writer("forged");
    author.space("forged").document("log").put("{\"n\": 1}");
    Path receipts = receiptsFor(written(author));
    Path oneTwice = rewritten(receipts, all -> List.of(all.get(0), all.get(1), all.get(1)));
    assertThat(author.files().read(oneTwice).changes()).isZero();
    Path renamed =
        rewritten(
            receipts,
            all ->
                List.of(
                    all.get(0),
                    all.get(1),
                    all.get(1).toBuilder().setNode(all.get(2).getNode()).build()));
    assertThatThrownBy(() -> author.files().read(renamed)).hasMessageContaining("wrongly signed");
    assertThat(author.status().unackedChanges()).isEqualTo(1);
  }

  @Test
  void aCourierCanNeitherReadNorUploadWhatWasNotSigned() throws InterruptedException {
    Device author = port.writer("limits");
    author.space("limits").document("log").put("{\"n\": 1}");
    Path work = written(author);
    Path padded =
        rewritten(
            work,
            all -> {
              Frame.Builder put = all.get(1).toBuilder();
              put.setPut(put.getPut().toBuilder().addParts(Wire.bytes(new byte[9])));
              return List.of(all.get(0), put.build());
            });
    assertThatThrownBy(() -> deliver(padded, next()))
        .hasMessageContaining("what the device signed");

    BlockingQueue<Frame> replies = new LinkedBlockingQueue<>();
    ClusterMap.Node node = port.cluster.map().nodes().get(0);
    Link link =
        new TlsDialer(null)
            .dial(
                node.address(),
                node.tlsPin(),
                new Link.Listener() {
                  @Override
                  public void opened(Link opened, Hash pin) {}

                  @Override
                  public void received(Link from, Frame frame) {
                    replies.add(frame);
                  }

                  @Override
                  public void closed(Link closed, String reason) {}
                });
    link.send(FrameReader.firstOfSound(work));
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(author.space("limits").id()));
    link.send(Frame.newBuilder().setRequest(1).setGet(get).build());
    assertThat(replies.poll(60, SECONDS).getRefusal().getDetail()).contains("may only upload");
    link.abort();
  }

  // deadeye-3
  @ParameterizedTest
  @ValueSource(strings = {"gone", "demoted", "back"})
  void workFromAfterARemovalIsTakenAndHeldAndNeverCalledSaved(String name) {
    Device removed = port.writer(name);
    Document log = removed.space(name).document("log");
    log.put("{\"n\": 1}");
    if (name.equals("demoted")) {
      port.admin.space(name).add(removed.name(), Role.READER);
    } else {
      port.admin.space(name).withoutSync().remove(removed.name());
    }
    if (name.equals("back")) {
      port.admin.space(name).add(removed.name(), Role.WRITER);
    }
    sync(port.admin);
    Path receipts = next();
    assertThat(deliver(written(removed), receipts).problems()).isEmpty();

    assertThat(removed.files().read(receipts).problems())
        .singleElement()
        .asString()
        .contains("held");
    assertThat(log.status()).isEqualTo(DocumentStatus.ON_DEVICE);
    sync(port.admin);
    assertThat(port.admin.space(name).held()).hasSize(1);
    assertThat(port.admin.space(name).documents()).isEmpty();

    assertThat(removed.sync(SyncOptions.defaults()).changesSent()).isOne();
    assertThat(log.status()).isEqualTo(DocumentStatus.HELD);
  }
}
