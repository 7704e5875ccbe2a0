package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Share;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives answers and queues to their limits, and weighs every frame and queue as it is sent. */
@Tag("slow")
class SizeLimitsTest {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  @Test
  void aRequestThatFillsItsFrameIsRefusedAndNotPassedOn() {
    Quay quay = new Quay(Scenario.Host.HONEST);
    quay.edit(quay.admin, quay.found(), 1);
    List<Frame> replies = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getRequest() == Integer.MAX_VALUE) {
            replies.add(frame);
          }
          return frame.hasPut() && Quay.sends(quay.admin, from)
              ? List.of(frame, filled(frame.toBuilder().setRequest(Integer.MAX_VALUE)))
              : List.of(frame);
        });

    quay.upToDate(quay.admin);

    assertThat(replies).isNotEmpty().allMatch(Frame::hasRefusal);
  }

  @Test
  void aLongListOfWhatIsMissingLeavesTheReceiptItsOwnFrame() {
    Quay quay = new Quay(Scenario.Host.HONEST);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    quay.edit(quay.admin, space, 1);
    ByteString unknown = ByteString.copyFrom(quay.scheduler.bytes(12_000 * Hash.BYTES));
    List<Frame> replies = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getRequest() == Integer.MAX_VALUE && Quay.sends(quay.admin, from.other())) {
            replies.add(frame);
          }
          if (!frame.hasPut() || !Quay.sends(quay.admin, from)) {
            return List.of(frame);
          }
          Put.Builder offer =
              frame.getPut().toBuilder().clearItems().clearQuery().setOfferedParts(unknown);
          offer.setOfferedItems(unknown.concat(Wire.bytes(space)));
          return List.of(
              frame.toBuilder().setRequest(Integer.MAX_VALUE).setPut(offer).build(), frame);
        });

    quay.upToDate(quay.admin);

    assertThat(replies)
        .filteredOn(Frame::hasReceipt)
        .extracting(Frame::getSerializedSize)
        .isNotEmpty()
        .allMatch(bytes -> bytes < KIB);
    assertThat(replies).anyMatch(reply -> reply.getStored().getMissingItems().equals(unknown));
  }

  private static Frame filled(Frame.Builder put) {
    int bytes = Link.MAX_FRAME_BYTES;
    put.setPut(put.getPut().toBuilder().setOfferedItems(ByteString.copyFrom(new byte[bytes])));
    bytes -= put.build().getSerializedSize() - Link.MAX_FRAME_BYTES;
    ByteString filling = ByteString.copyFrom(new byte[bytes]);
    return put.setPut(put.getPut().toBuilder().setOfferedItems(filling)).build();
  }

  @Test
  void anAnswerFromEightShardsFitsAFrameAndSaysWhatItLeftOut() {
    Quay quay = quay(1, 8, 3);
    Map<Integer, Hash> byPartition = new HashMap<>();
    while (byPartition.size() < 8) {
      Hash space = quay.found(quay.anna);
      if (byPartition.putIfAbsent(quay.world.map.partitionNumber(space), space) == null) {
        quay.edit(quay.admin, space, 150);
      }
    }
    quay.upToDate(quay.admin);
    Scales scales = new Scales(quay);
    List<Listing> listings = new ArrayList<>();
    long[] inflated = {0};
    // Asking for each space 32 times costs less than making 38,000 bundles.
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getRequest() == inflated[0] && Quay.sends(quay.anna, from.other())) {
            listings.addAll(frame.getAnswer().getListingsList());
          }
          List<Ask> asks = new ArrayList<>(frame.getRead().getAsksList());
          asks.removeIf(ask -> !byPartition.containsValue(Wire.hash(ask.getSpace())));
          if (inflated[0] != 0 || asks.size() < 8) {
            return List.of(frame);
          }
          inflated[0] = Integer.MAX_VALUE;
          Read.Builder read = frame.getRead().toBuilder().clearAsks().clearLeaseMs();
          while (read.getAsksCount() < Wire.MAX_ASKS) {
            asks.forEach(ask -> read.addAsks(ask.toBuilder().clearStreamBytes()));
          }
          return List.of(frame.toBuilder().setRequest(inflated[0]).setRead(read).build(), frame);
        });

    quay.upToDate(quay.anna);

    assertThat(scales.largestFrame).isBetween(512 * KIB, Link.MAX_FRAME_BYTES);
    assertThat(listings)
        .hasSizeGreaterThanOrEqualTo(2 * Wire.MAX_ASKS)
        .anyMatch(Listing::getMore)
        .allMatch(listing -> listing.getMore() || listing.getWeightsCount() > 150);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void slowDownloadsTakeTurnsWithinTheBudgetAndASmallSyncPassesThem(long seed) {
    Quay quay = quay(seed, 2, 12);
    List<Tablet> readers = quay.world.tablets.subList(2, 12);
    for (int spaces = quay.scheduler.between(3, 5), i = 0; i < spaces; i++) {
      Hash space = quay.found(readers.toArray(Tablet[]::new));
      attach(quay, quay.admin, space, quay.scheduler.between(400 * KIB, 1300 * KIB));
    }
    Hash small = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    quay.edit(quay.admin, small, 3);
    quay.upToDate(quay.admin);
    quay.world.bufferBytes = 4 * MIB;
    quay.world.servers.forEach(Server::configure);
    quay.backUp().run();
    keepToNodeZero(quay);
    Scales scales = new Scales(quay);
    for (Tablet reader : readers) {
      quay.throttle(reader, line(quay, 1000), line(quay, quay.scheduler.between(500, 2000)));
    }

    List<SyncResult> results = startSyncs(readers);
    quay.scheduler.sleep(6 * SECOND);
    long start = quay.scheduler.now();
    quay.edit(quay.anna, small, 1);
    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(3);
    assertThat(quay.scheduler.now() - start).isLessThan(2 * SECOND);

    assertAllFinish(quay, results, readers.size());
    assertThat(scales.mostForDevices).isBetween(1L * MIB, 6L * MIB);
  }

  @Test
  void uploadsWaitOnTheirDevicesForSlowLinksBetweenNodes() {
    Quay quay = quay(3, 1, 20);
    List<Tablet> fleet = quay.world.tablets.subList(1, 20);
    List<Hash> spaces = fleet.stream().map(quay::found).toList();
    quay.world.tablets.forEach(quay::upToDate);
    for (int i = 0; i < fleet.size(); i++) {
      attach(quay, fleet.get(i), spaces.get(i), quay.scheduler.between(1200 * KIB, 1600 * KIB));
    }
    keepToNodeZero(quay);
    for (int node = 1; node < 3; node++) {
      quay.world.network.throttle(Server.host(node), line(quay, 40_000), line(quay, 40_000));
    }
    quay.backUp().run();
    Scales scales = new Scales(quay);

    assertAllFinish(quay, startSyncs(fleet), fleet.size());

    assertThat(scales.mostForOneNode).isBetween(4L * MIB, 12L * MIB);
  }

  @Test
  void aGatewayReadsLittleFromThoseInItsLine() {
    Quay quay = quay(4, 1, 90);
    List<Tablet> fleet = quay.world.tablets.subList(1, 90);
    List<Tablet> late = fleet.subList(70, fleet.size());
    List<Hash> spaces = late.stream().map(quay::found).toList();
    quay.upToDate(quay.admin);
    late.forEach(quay::upToDate);
    for (int i = 0; i < late.size(); i++) {
      attach(quay, late.get(i), spaces.get(i), quay.scheduler.between(100 * KIB, 700 * KIB));
    }
    keepToNodeZero(quay);
    Set<Socket> lateLinks = new LinkedHashSet<>();
    quay.loses =
        (from, frame) -> {
          if (frame.hasPut()
              && from.other().program().host().equals(Server.host(0))
              && late.stream().anyMatch(one -> Quay.sends(one, from))) {
            lateLinks.add(from.other());
          }
          return frame.hasAnswer() && frame.getSession() != 0;
        };
    List<SyncResult> early = startSyncs(fleet.subList(0, 70));
    quay.scheduler.sleep(SECOND);
    List<SyncResult> results = startSyncs(late);
    quay.scheduler.sleep(1500 * MILLI);

    assertThat(lateLinks.stream().map(link -> link.other().program()).distinct())
        .hasSize(late.size());
    assertThat(lateLinks)
        .as("a few changes of line each")
        .hasSizeLessThanOrEqualTo(3 * late.size());
    assertThat(lateLinks).allMatch(link -> link.bytesReceived() < 64 * KIB);

    quay.loses = (from, frame) -> false;
    assertAllFinish(quay, early, 70);
    assertAllFinish(quay, results, late.size());
  }

  @Test
  void aRebuildAsksForNoMoreThanSlowLinksCanQueue() {
    Quay quay = quay(5, 8, 3);
    for (int i = 0; i < 40; i++) {
      attach(quay, quay.admin, quay.found(), quay.scheduler.between(900 * KIB, 1000 * KIB));
    }
    quay.syncPatiently(quay.admin);
    quay.scheduler.sleep(5 * SECOND);
    Server server = quay.world.servers.get(0);
    quay.world.network.throttle(Server.host(0), line(quay, 40_000), line(quay, 40_000));
    Scales scales = new Scales(quay);

    server.replaceDisk(quay.world.newDisk(), quay.scheduler.now());
    quay.scheduler.sleep(SECOND);

    assertThat(quay.scheduler.await(30 * SECOND, server::isCaughtUp)).isTrue();
    assertThat(scales.mostForOneNode).isBetween(2L * MIB, 16L * MIB);
    assertThat(scales.objectBytes).as("nothing is sent twice").isLessThan(42L * MIB);
  }

  @Test
  void aShipmatesListOfSpacesMayComeInSeveralFrames() {
    Quay quay = quay(6, 1, 3);
    List<Hash> spaces = List.of(quay.found(quay.anna, quay.ben), quay.found(quay.anna, quay.ben));
    quay.world.tablets.forEach(quay::upToDate);
    spaces.forEach(space -> quay.edit(quay.anna, space, 1));
    quay.world.network.tap(
        (from, frame) -> {
          List<Frame> pages = new ArrayList<>();
          for (Hash space : Wire.hashes(frame.getShare().getSpaces())) {
            Share.Builder page = Share.newBuilder().setSpaces(Wire.bytes(space)).setMore(true);
            pages.add(Frame.newBuilder().setShare(page).build());
          }
          pages.add(
              pages.isEmpty()
                  ? frame
                  : frame.toBuilder().setShare(frame.getShare().toBuilder().clearSpaces()).build());
          return pages;
        });

    quay.meet(quay.anna, quay.ben);

    assertThat(quay.world.counts).containsEntry("peer sync done", 2L);
    assertThat(Quay.core(quay.ben).status().unackedChanges()).isEqualTo(2);
  }

  private static Quay quay(long seed, int shards, int tablets) {
    return new Quay(seed, new Scenario(HONEST, 3, shards, shards, tablets, 0, 0, 0), 10 * MILLI);
  }

  private static Line line(Quay quay, long kilobits) {
    return new Line(quay.scheduler, kilobits, 20 * MILLI);
  }

  private static void attach(Quay quay, Tablet tablet, Hash space, int bytes) {
    Reader.open(tablet.run(), new Edits.Place(space, "photo"))
        .attach(Writer.ATTACHMENT, quay.scheduler.bytes(bytes));
  }

  private static void keepToNodeZero(Quay quay) {
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getHello().hasDeviceCredential()
              && !from.other().program().host().equals(Server.host(0))) {
            quay.scheduler.after(0, from::abort);
            return List.of();
          }
          return List.of(frame);
        });
  }

  private static List<SyncResult> startSyncs(List<Tablet> tablets) {
    List<SyncResult> results = new ArrayList<>();
    tablets.forEach(tablet -> Uplink.sync(tablet.run(), SyncOptions.defaults(), results::add));
    return results;
  }

  private static void assertAllFinish(Quay quay, List<SyncResult> results, int count) {
    quay.scheduler.await(300 * SECOND, () -> results.size() == count);
    assertThat(results).hasSize(count).allSatisfy(one -> assertThat(one.problems()).isEmpty());
  }

  /** The peaks of what servers send. It also checks that no stream is longer than was asked. */
  private static final class Scales {
    int largestFrame;
    long mostForDevices;
    long mostForOneNode;
    long objectBytes;
    private final Set<Socket> toDevices = new LinkedHashSet<>();
    private final Map<List<?>, Integer> asked = new HashMap<>();

    Scales(Quay quay) {
      quay.world.network.tap(
          (from, frame) -> {
            if (quay.world.tabletOf(from.program()) == null) {
              weigh(from, frame, quay.world.tabletOf(from.other().program()) != null);
            }
            return List.of(frame);
          });
    }

    private void weigh(Socket from, Frame frame, boolean toDevice) {
      largestFrame = Math.max(largestFrame, frame.getSerializedSize());
      if (toDevice) {
        toDevices.add(from);
        mostForDevices =
            Math.max(mostForDevices, toDevices.stream().mapToLong(Socket::queuedBytes).sum());
        return;
      }
      mostForOneNode = Math.max(mostForOneNode, from.queuedBytes());
      objectBytes += frame.getObjects().getSerializedSize();
      if (frame.hasList()) {
        asked.put(request(from, frame), frame.getList().getStreamBytes());
      } else if (frame.hasListing()) {
        assertThat(frame.getListing().getStreamedBytes())
            .isLessThanOrEqualTo(asked.getOrDefault(request(from.other(), frame), 0));
      }
    }

    private static List<?> request(Socket asker, Frame frame) {
      return List.of(
          asker, frame.getSession(), frame.getReplica().getPartition(), frame.getRequest());
    }
  }
}
