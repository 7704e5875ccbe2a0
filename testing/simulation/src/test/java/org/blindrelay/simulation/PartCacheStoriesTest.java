package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Popularity;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many tablets read one file, all through the gateway that is no replica. */
class PartCacheStoriesTest {
  private static final int READERS = 16;
  private static final int GATEWAY = 3;
  private static final int STREAMED_BYTES = 200_000;
  private static final int FETCHED_BYTES = 3_000_000;

  private final Quay quay = new Quay(Scenario.Host.HONEST, 4, READERS + 1, 2 * MILLI);
  private final List<Tablet> readers = quay.world.tablets.subList(1, READERS + 1);
  private final Hash board = quay.found(readers.toArray(Tablet[]::new));
  private final List<Hash> cachedParts = new ArrayList<>();
  private final List<Socket> annasLinks = new ArrayList<>();
  private byte[] file;
  private long bytesToGateway;
  private long bytesToAnna;
  private boolean hidesWhatToKeep;

  @BeforeEach
  void sendEveryoneToOneGateway() {
    quay.world.popularity = new Popularity(2, Popularity.DEFAULT.watchers());
    quay.world.servers.forEach(Server::configure);
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now()));
    quay.awaitVoting();
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(60 * SECOND);
    quay.loses = this::tap;
  }

  private boolean tap(Socket from, Frame frame) {
    boolean toGateway = from.other().program().equals(quay.world.servers.get(GATEWAY).program());
    if (frame.getHello().hasDeviceCredential() && !toGateway) {
      from.abort();
      return true;
    } else if (frame.hasHello() && sends(quay.anna, from)) {
      annasLinks.add(from);
    }
    Objects objects = frame.hasObjects() ? frame.getObjects() : frame.getCachedObjects();
    bytesToGateway += toGateway ? objects.getSerializedSize() : 0;
    bytesToAnna += sends(quay.anna, from.other()) ? objects.getSerializedSize() : 0;
    objects.getCachedList().forEach(part -> cachedParts.add(Wire.hash(part.getId())));
    if (hidesWhatToKeep && frame.hasCachedObjects() && objects.getSerializedSize() > 60_000) {
      from.transmit(frame.toBuilder().setObjects(objects.toBuilder().clearCached()).build());
      return true;
    }
    return false;
  }

  @ParameterizedTest
  @ValueSource(ints = {STREAMED_BYTES, FETCHED_BYTES})
  void eachReplicaSendsAFileOnlyUntilItIsPopular(int bytes) {
    post(bytes);
    readers.forEach(this::read);
    assertThat(bytesToGateway).isLessThan(7L * bytes);
    assertThat(quay.world.counts).doesNotContainKey("part cache miss");
  }

  @ParameterizedTest
  @ValueSource(ints = {STREAMED_BYTES, FETCHED_BYTES})
  void everyReaderGetsTheFileThoughTheGatewayLacksWhatReplicasName(int bytes) {
    post(bytes);
    hidesWhatToKeep = true;
    readers.subList(0, READERS / 2).forEach(this::read);
    assertThat(quay.world.counts).containsKey("part cache miss");
  }

  @Test
  void replicasDoNotCountOnAGatewayThatHasRestarted() {
    post(STREAMED_BYTES);
    readers.subList(0, READERS / 2).forEach(this::read);
    quay.world.servers.get(GATEWAY).kill(quay.scheduler.now());
    quay.scheduler.sleep(10 * SECOND);
    readers.forEach(this::read);
    assertThat(quay.world.counts).doesNotContainKey("part cache miss");
  }

  @Test
  void aRemovedMemberGetsNothingFromTheCache() {
    postAndSeeAnnaServedFromTheCache();
    core(quay.admin).remove(board, quay.anna.name);
    quay.upToDate(quay.admin);
    assertThat(bytesThatAnnaGetsForTheCachedIds()).isZero();
  }

  @Test
  void anErasedFileIsNotServedFromTheCache() {
    postAndSeeAnnaServedFromTheCache();
    assertThat(Erasures.erase(quay.admin.run(), board, List.of("circular"))).isTrue();
    quay.upToDate(quay.admin);
    assertThat(bytesThatAnnaGetsForTheCachedIds()).isBetween(1L, 200L);
  }

  private void postAndSeeAnnaServedFromTheCache() {
    post(STREAMED_BYTES);
    readers.forEach(this::read);
    Uplink.subscribe(quay.anna.run());
    bytesThatAnnaGetsForTheCachedIds();
    bytesThatAnnaGetsForTheCachedIds();
    assertThat(bytesThatAnnaGetsForTheCachedIds()).isGreaterThan(3L * STREAMED_BYTES);
    assertThat(bytesToGateway).isLessThan(2000);
  }

  /** She asks all three replicas. */
  private long bytesThatAnnaGetsForTheCachedIds() {
    quay.scheduler.sleep(5 * SECOND);
    bytesToAnna = 0;
    bytesToGateway = 0;
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(board));
    get.setParts(Wire.bytes(cachedParts.stream().distinct().toList()));
    for (int replica = 0; replica < GATEWAY; replica++) {
      Frame.Builder frame = Frame.newBuilder().setRequest(1_000_000 + replica).setNode(replica);
      annasLinks.get(annasLinks.size() - 1).transmit(frame.setGet(get).build());
    }
    quay.scheduler.sleep(SECOND);
    return bytesToAnna;
  }

  private void post(int bytes) {
    file = quay.scheduler.bytes(bytes);
    circular(quay.admin).attach("file", file);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(5 * SECOND);
  }

  private void read(Tablet reader) {
    quay.upToDate(reader);
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    circular(reader).attachment("file", read);
    assertThat(read.toByteArray()).isEqualTo(file);
  }

  private Document circular(Tablet tablet) {
    return Reader.open(tablet.run(), new Edits.Place(board, "circular"));
  }
}
