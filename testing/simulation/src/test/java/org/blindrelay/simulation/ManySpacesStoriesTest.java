package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.machine.Disk.Rot.FAILS_CHECKSUM;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Anna is in 70 spaces, and her syncs cost what is new in them. Ben writes in the first. */
@Tag("slow")
class ManySpacesStoriesTest {
  private static final int SPACES = 70;

  private final Quay quay =
      new Quay(1, new Scenario(Scenario.Host.FORGETFUL, 4, 3, 2, 3, 0, 0, 0), 20 * MILLI);
  private final Hash busy = quay.found(quay.anna, quay.ben);
  private final List<Frame> sent = new ArrayList<>();

  ManySpacesStoriesTest() {
    while (quay.world.spaces.size() < SPACES) {
      quay.found(quay.anna);
    }
    quay.world.tablets.forEach(quay::upToDate);
    quay.upToDate(quay.anna);
    quay.loses = (from, frame) -> sends(quay.anna, from) && !sent.add(frame);
  }

  @Test
  void anIdleSyncAsksInFullOnlyAboutTheInbox() {
    SyncResult idle = sync();

    assertThat(askedInFull()).hasSize(1);
    assertThat(idle.bytesSent() + idle.bytesReceived()).isLessThan(1500 + 12 * SPACES);
  }

  /** Half a hash would let a member prepare two logs with one digest, in 2^64 tries. */
  @Test
  void unchangedSpacesAreVouchedForWithAWholeHash() {
    List<Listing> listings = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          listings.addAll(frame.getAnswer().getListingsList());
          return false;
        };
    sync();

    assertThat(listings)
        .filteredOn(listing -> listing.getStatus() == Listing.Status.BRIEF)
        .isNotEmpty()
        .allMatch(listing -> listing.getRoot().size() == Hash.BYTES);
  }

  @Test
  void aLinkWithTimeForOneReadInALeaseIsUpToDateThoughASpaceKeepsChanging() {
    for (int roundTripMillis : new int[] {1900, 2700}) {
      quay.world.network.place(quay.anna.run().program.host(), roundTripMillis * MILLI / 2);
      List<SyncResult> results = new ArrayList<>();
      Uplink.sync(
          quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofMinutes(1)), results::add);
      while (results.isEmpty()) {
        bensEdit();
        quay.scheduler.sleep(500 * MILLI);
      }

      assertThat(results.get(0).problems()).isEmpty();
      assertThat(results.get(0).upToDate()).isTrue();
      assertThat(askedInFull())
          .as("thousands of quiet spaces would not fit in the lease")
          .doesNotContain(quay.world.spaces.get(1));
    }
  }

  @Test
  void onlyASpaceWithNewsIsReadAndItIsThenLevelAgain() {
    bensEdit();

    assertThat(sync().changesReceived()).isEqualTo(1);
    assertThat(askedInFull()).hasSize(2).contains(busy);
    sync();
    assertThat(askedInFull()).hasSize(1);
  }

  @Test
  void anUploadPrefetchesOnlyWhatHasChanged() {
    bensEdit();
    quay.edit(quay.anna, quay.world.spaces.get(1), 1);

    assertThat(sync().changesReceived()).isEqualTo(1);
    assertThat(sent.stream().filter(Frame::hasList).map(one -> Wire.hash(one.getList().getSpace())))
        .containsOnly(busy, quay.world.spaces.get(1));
  }

  @Test
  void anAckWaitsForTheLeaseOnASpaceThatWasUnchanged() {
    quay.loses = (from, frame) -> frame.hasRelease() && sends(quay.anna, from);
    quay.upToDate(quay.anna);
    long start = quay.scheduler.now();
    bensEdit();

    assertThat(quay.scheduler.now() - start).isGreaterThan(500 * MILLI);
  }

  @Test
  void oneReplicaThatHasMissedAnEditDoesNotMakeItsSpaceUnchanged() {
    List<Integer> replicas = quay.world.map.partitionOf(busy).replicas();
    for (int turn = 0; turn < 12; turn++) { // Either of two replicas may answer first.
      Server deaf = quay.world.servers.get(replicas.get(turn % replicas.size()));
      quay.loses =
          (from, frame) ->
              from.other().program().equals(deaf.program())
                  && (frame.hasObjects()
                      || frame.getPut().getItemsCount() > 0
                      || (frame.getHello().hasDeviceCredential() && sends(quay.ben, from)));
      bensEdit();
      assertThat(sync().changesReceived()).isEqualTo(1);
      quay.loses = (from, frame) -> false;
      quay.scheduler.sleep(10 * SECOND);
      sync();
    }
  }

  @Test
  void aPushThatTheHostHasSinceLostIsUploadedAgain() {
    Runnable restore = quay.backUp();
    Uplink.subscribe(quay.anna.run());
    sync();
    bensEdit();
    quay.scheduler.sleep(100 * MILLI);
    quay.anna.run().subscription.close();
    restore.run();

    assertThat(sync().changesSent()).isEqualTo(1);
  }

  @Test
  void aLogThatWasRolledBackAndHasGrownToItsOldLengthIsNotUnchanged() {
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, busy, 1);
    sync();
    sync();
    restore.run();
    bensEdit();

    SyncResult result = sync();
    assertThat(result.changesReceived()).isEqualTo(1);
    assertThat(result.losses()).hasSize(1);
  }

  @Test
  void norIsOneWithAnItemThatTheReplicasCannotRead() {
    bensEdit();
    sync();
    quay.scheduler.sleep(5 * SECOND);
    List<Item> items = Quay.inOrder(quay.anna, busy);
    var body = Wire.bytes(items.get(items.size() - 1).encoded());
    quay.world.servers.forEach(server -> server.disk().rot(body, FAILS_CHECKSUM));
    quay.world.servers.forEach(server -> server.kill(quay.scheduler.now() + SECOND));
    quay.awaitVoting();
    assertThat(quay.sync(quay.admin).upToDate()).isFalse(); // The replicas now know.

    assertThat(sync().warnings()).anyMatch(warning -> warning.contains("cannot read"));
    quay.upToDate(quay.admin);
  }

  @Test
  void aReplicaThatIsDownCostsOneReadInFullOfWhatTheThirdHasNotListed() {
    bensEdit();
    sync();
    for (Server server : quay.world.servers) {
      server.kill(quay.scheduler.now() + 15 * SECOND);
      sync();
      sync();
      assertThat(askedInFull()).hasSize(1);
      quay.scheduler.sleep(15 * SECOND);
      quay.awaitVoting();
    }
  }

  /** The asks arrive without their brief fields, and so are malformed. */
  @Test
  void replicasThatRefuseBriefAsksAreAskedInFull() {
    bensEdit();
    quay.world.network.tap(
        (from, frame) -> {
          Read.Builder old = frame.getRead().toBuilder().clearAsks();
          for (Ask ask : frame.getRead().getAsksList()) {
            old.addAsks(ask.toBuilder().clearPrefixes().clearEnds().clearReserve());
          }
          return List.of(frame.hasRead() ? frame.toBuilder().setRead(old).build() : frame);
        });

    assertThat(sync().changesReceived()).isEqualTo(1);
    assertThat(askedInFull()).containsAll(quay.world.spaces);
  }

  @Test
  void aSubscriberIsPushedWhatReachesAnUnchangedSpaceAndItsStandbyAsksBriefly() {
    Uplink.subscribe(quay.anna.run());
    sync();
    quay.scheduler.sleep(SECOND);
    assertThat(sent).anyMatch(frame -> frame.getRead().hasStandbyFor());
    assertThat(askedInFull()).doesNotContain(busy);
    sent.clear();
    bensEdit();
    quay.scheduler.sleep(100 * MILLI);

    assertThat(Quay.inOrder(quay.anna, busy)).hasSameSizeAs(Quay.inOrder(quay.ben, busy));
    assertThat(sent).noneMatch(Frame::hasRead);
  }

  @Test
  void anUnfollowedSpaceCostsNoMoreAndItsLossIsStillNoticed() {
    Runnable restore = quay.backUp();
    bensEdit();
    sync();
    SyncResult followed = sync();
    core(quay.anna).run(() -> core(quay.anna).keyring().setFollowed(busy, false));

    for (int i = 0; i < 2; i++) {
      assertThat(sync().bytesSent()).isLessThanOrEqualTo(followed.bytesSent());
      assertThat(sent).noneMatch(Frame::hasPut);
    }
    bensEdit();
    assertThat(sync().changesReceived()).isZero();
    assertThat(sent).noneMatch(Frame::hasPut);
    restore.run();
    assertThat(sync().changesSent()).isEqualTo(1);
  }

  private void bensEdit() {
    quay.edit(quay.ben, busy, 1);
    quay.upToDate(quay.ben);
  }

  private SyncResult sync() {
    sent.clear();
    return quay.upToDate(quay.anna);
  }

  private List<Hash> askedInFull() {
    return sent.stream()
        .flatMap(frame -> frame.getRead().getAsksList().stream())
        .filter(ask -> !Briefs.isBrief(ask))
        .map(Ask::getSpace)
        .map(Wire::hash)
        .toList();
  }
}
