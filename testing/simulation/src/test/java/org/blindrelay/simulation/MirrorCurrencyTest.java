package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A mirror that says "current" has all that a new cluster needs. Times are simulated. */
@Tag("slow")
class MirrorCurrencyTest {
  private static final int CREW_WITH_SHEETS = 68;
  private static final int SPACES_PER_PAGE = 512;

  private Quay quay;
  private Hash space;
  private MirrorHost mirror;
  private boolean isFaulty = true;

  private void begin(int tablets) {
    quay = new Quay(Scenario.Host.HONEST, tablets, 10 * MILLI);
    space = quay.found(quay.world.tablets.subList(1, tablets).toArray(Tablet[]::new));
    quay.stopScrubbing();
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    mirror = new MirrorHost(quay.world);
    awaitCurrent();
  }

  @Test
  void itForgetsNoSpaceThatItOwesHoweverManyThereAre() {
    begin(3);
    quay.world.network.tap(
        (from, frame) -> {
          Frame.Builder changed = frame.toBuilder();
          if (isFaulty && MirrorHost.sends(from.other()) && frame.hasFeed()) {
            Feed.Builder feed = frame.getFeed().toBuilder();
            for (int more = 0; more < SPACES_PER_PAGE; more++) {
              feed.addEntries(anotherSpace());
            }
            changed.setFeed(feed);
          } else if (isFaulty && MirrorHost.sends(from.other()) && frame.hasListing()) {
            changed.setRefusal(Refused.wrongEpoch().frame().getRefusal());
          }
          return List.of(changed.build());
        });
    quay.loses = (from, frame) -> MirrorHost.sends(from) && frame.hasFollow();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(5 * SECOND);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(45 * SECOND);
    isFaulty = false;

    awaitAll();
  }

  private Feed.Entry.Builder anotherSpace() {
    Hash id;
    do {
      id = Hash.fromBytes(quay.scheduler.bytes(Hash.BYTES));
    } while (quay.world.map.partitionNumber(id) != quay.world.map.partitionNumber(space));
    return Feed.Entry.newBuilder()
        .setSpace(Wire.bytes(id))
        .setEnd(Wire.place(Cursor.START.then(id)))
        .setTail(Wire.bytes(id));
  }

  @Test
  void itBlamesNoNodeForItsOwnFullDisk() {
    begin(3);
    mirror.disk.fullUntil(quay.scheduler.now() + 60 * SECOND);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(40 * SECOND);

    assertThat(mirror.status().problems()).containsExactly("the mirror's disk is full");
    awaitAll();
  }

  @Test
  void itFetchesSheetsOfKeysThatComeAfterTheirRecordEvenAcrossARestart() {
    begin(CREW_WITH_SHEETS);
    List<ByteString> withheld = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (!isFaulty || !MirrorHost.sends(from.other()) || !frame.hasObjects()) {
            return List.of(frame);
          }
          Objects.Builder objects = frame.getObjects().toBuilder().clearParts().clearBodies();
          for (Objects.Body sent : frame.getObjects().getBodiesList()) {
            Objects.Body.Builder body = sent.toBuilder();
            if (quay.world.ledger.entries().stream()
                .anyMatch(entry -> entry.parts().contains(body.getEncoded()))) {
              withheld.add(body.getEncoded());
              body.clearEncoded();
            }
            objects.addBodies(body);
          }
          return List.of(frame.toBuilder().setObjects(objects).build());
        });
    Quay.core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);
    awaitCurrent();
    assertThat(withheld).isNotEmpty().noneMatch(mirror.disk.bodies()::contains);
    mirror.cutPower();
    isFaulty = false;

    awaitAll();
  }

  @Test
  void aNodeThatFellSilentWhileTheClockWasAheadIsNeverLevelAgain() {
    begin(3);
    mirror.clockAheadSeconds = 100;
    quay.scheduler.sleep(30 * SECOND);
    Program first = quay.world.servers.get(0).program();
    quay.loses = (from, frame) -> MirrorHost.sends(from) && !from.other().program().equals(first);
    quay.scheduler.sleep(2 * SECOND);
    mirror.clockAheadSeconds = 0;
    quay.scheduler.sleep(2 * SECOND);

    assertThat(quay.scheduler.await(200 * SECOND, mirror.isCurrentFromNow())).isFalse();
    quay.loses = (from, frame) -> false;
    awaitCurrent();
  }

  @Test
  void aStoredTimeFromTheFutureCountsForNothing() {
    begin(3);
    mirror.clockAheadSeconds = 8 * 3600;
    quay.scheduler.sleep(30 * SECOND);
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    mirror.clockAheadSeconds = 0;
    mirror.cutPower();

    assertThat(mirror.status().currentAsOf()).isZero();
  }

  @Test
  void anAuditReadsItsOwnCopiesToo() {
    begin(3);
    quay.attach(quay.anna, space, 100_000);
    quay.upToDate(quay.anna);
    mirror.scrubs = false;
    mirror.cutPower();
    awaitAll();
    List<ByteString> all = List.copyOf(mirror.disk.bodies());
    List<ByteString> chunks = all.stream().filter(body -> body.size() > 30_000).toList();
    assertThat(chunks).isNotEmpty();
    chunks.forEach(chunk -> mirror.disk.rot(chunk, Disk.Rot.FAILS_CHECKSUM));

    assertThat(mirror.audit().losses()).isZero();
    quay.scheduler.sleep(2 * SECOND);
    awaitCurrent();

    assertThat(all).allMatch(mirror.disk::holdsIntact);
  }

  private void awaitAll() {
    awaitCurrent();
    assertThat(mirror.disk.bodies().containsAll(quay.world.servers.get(0).disk().bodies()))
        .as("it has all that a node has")
        .isTrue();
  }

  private void awaitCurrent() {
    assertThat(quay.scheduler.await(90 * SECOND, mirror.isCurrentFromNow()))
        .as(() -> mirror.status().toString())
        .isTrue();
  }
}
