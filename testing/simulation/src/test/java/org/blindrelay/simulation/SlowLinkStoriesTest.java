package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Test;

/** What a sync costs its link, in round trips and in bytes. */
class SlowLinkStoriesTest {
  /** TCP takes one round trip and TLS 1.3 another. The hello travels with the first request. */
  private static final int TRIPS_TO_CONNECT = 2;

  private static final int MEGABYTE = 1 << 20;

  private final Quay quay = new Quay(HONEST);

  @Test
  void aFullSyncOfManySpacesTakesFiveRoundTrips() {
    List<Hash> spaces = new ArrayList<>();
    while (spaces.size() < 20) {
      spaces.add(quay.found(quay.anna, quay.ben));
    }
    syncAll();
    for (Hash space : spaces) {
      quay.edit(quay.anna, space, 2);
      quay.edit(quay.ben, space, 1);
      quay.edit(quay.admin, space, 3);
      quay.attach(quay.admin, space, 20_000);
    }
    quay.meet(quay.anna, quay.ben);
    quay.upToDate(quay.admin);

    assertThat(roundTripsOfASync(quay.anna)).isEqualTo(5);
    assertThat(roundTripsOfASync(quay.anna)).as("with nothing to do").isEqualTo(3);
  }

  @Test
  void aNewDeviceTakesFiveRoundTrips() {
    Hash space = quay.found(quay.anna);
    quay.edit(quay.admin, space, 100);
    quay.attach(quay.admin, space, 900_000);
    quay.upToDate(quay.admin);

    assertThat(roundTripsOfASync(quay.anna)).isEqualTo(5);
  }

  @Test
  void aSmallFetchNeedsNoFurtherRead() {
    Hash space = quay.found(quay.anna);
    syncAll();
    quay.attach(quay.admin, space, 200_000);
    quay.upToDate(quay.admin);

    assertThat(roundTripsOfASync(quay.anna)).isEqualTo(3);
  }

  @Test
  void aDownloadThatKeepsDroppingFetchesNoBundleTwice() {
    Hash space = quay.found(quay.anna);
    syncAll();
    quay.attach(quay.admin, space, 3 * MEGABYTE);
    quay.edit(quay.admin, space, 50);
    quay.upToDate(quay.admin);

    int[] framesOfParts = {0};
    List<Objects.Body> items = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from.other()) && frame.hasObjects()) {
            if (!frame.getObjects().getItemsOf().isEmpty()) {
              items.addAll(frame.getObjects().getBodiesList());
            }
            if (++framesOfParts[0] % 20 == 0) {
              from.abort();
            }
          }
          return false;
        };
    quay.upToDate(quay.anna);

    assertThat(framesOfParts[0]).isBetween(41, 60);
    assertThat(items).extracting(Objects.Body::getEncoded).hasSize(52).doesNotHaveDuplicates();
  }

  @Test
  void shipmatesThatUploadAtOnceDoNotEachSendEverything() {
    Hash space = quay.found(quay.anna, quay.ben);
    syncAll();
    quay.attach(quay.anna, space, 3 * MEGABYTE);
    quay.attach(quay.ben, space, 3 * MEGABYTE);
    quay.meet(quay.anna, quay.ben);

    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    Uplink.sync(quay.ben.run(), SyncOptions.defaults(), results::add);
    quay.scheduler.await(60 * SECOND, () -> results.size() == 2);

    assertThat(results).hasSize(2).allMatch(SyncResult::upToDate);
    assertThat(results.get(0).bytesSent() + results.get(1).bytesSent()).isLessThan(8L * MEGABYTE);
  }

  @Test
  void aLongUploadDoesNotKeepTheDeviceFromDownloading() {
    Hash space = quay.found(quay.anna, quay.ben);
    syncAll();
    quay.attach(quay.anna, space, 8 * MEGABYTE);
    List<Frame> frames = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            (sends(quay.anna, from) || sends(quay.anna, from.other())) && !frames.add(frame);
    quay.scheduler.after(
        500 * MILLI,
        () -> {
          quay.attach(quay.ben, space, 100_000);
          Uplink.sync(quay.ben.run(), SyncOptions.defaults(), result -> {});
        });
    quay.upToDate(quay.anna);

    assertThat(frames.stream().dropWhile(frame -> !frame.hasObjects()))
        .anyMatch(frame -> frame.getPut().getPartsCount() > 0);
  }

  @Test
  void eachOfASubscribersLinksGetsOnePushForAnEditThatThreeReplicasStore() {
    Hash space = quay.found(quay.anna, quay.ben);
    syncAll();
    Uplink.subscribe(quay.ben.run());
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(2 * SECOND);
    List<Socket> pushes = new ArrayList<>();
    quay.loses =
        (from, frame) -> sends(quay.ben, from.other()) && frame.hasPush() && !pushes.add(from);

    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);

    assertThat(pushes).hasSize(2).doesNotHaveDuplicates();
  }

  private void syncAll() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  /** The longest chain of requests in which each was sent after a reply to the last had come. */
  private int roundTripsOfASync(Tablet tablet) {
    Map<Long, Integer> depths = new HashMap<>();
    TreeMap<Long, Integer> deepestReplyBy = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    quay.loses =
        (Socket from, Frame frame) -> {
          long now = quay.scheduler.now();
          if (frame.getRequest() != 0 && sends(tablet, from)) {
            depths.put(frame.getRequest(), deepestReplyBy.floorEntry(now).getValue() + 1);
          } else if (frame.getRequest() != 0 && sends(tablet, from.other())) {
            int depth = depths.getOrDefault(frame.getRequest(), 0);
            deepestReplyBy.put(
                now + Quay.ROUND_TRIP / 2, Math.max(depth, deepestReplyBy.lastEntry().getValue()));
          }
          return false;
        };
    quay.upToDate(tablet);
    return TRIPS_TO_CONNECT + deepestReplyBy.lastEntry().getValue();
  }
}
