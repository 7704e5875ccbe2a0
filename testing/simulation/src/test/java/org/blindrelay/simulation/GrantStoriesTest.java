package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.isMember;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.FORGETFUL;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;

/** What becomes of grants, their notices and removals when things happen at the worst moment. */
class GrantStoriesTest {
  @Test
  void aDeviceWhoseGrantHasNotReachedTheHostDoesNotAccuseIt() {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    quay.grant(space, quay.anna);
    quay.meet(quay.admin, quay.anna);

    // Anna relays both records. The founding one is acked, and the grant never arrives.
    boolean[] stripping = {true};
    quay.world.network.tap(
        (from, frame) ->
            stripping[0] && sends(quay.anna, from) && isPut(frame, space)
                ? List.of(withoutLastItem(frame))
                : List.of(frame));
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    stripping[0] = false;

    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
  }

  @Test
  void aDeviceWhoseGrantTheHostHasLostAccusesIt() {
    Quay quay = new Quay(FORGETFUL);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    Runnable restore = quay.backUp();
    quay.grant(space, quay.anna);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    restore.run();

    assertThat(quay.upToDate(quay.anna).warnings()).singleElement().asString().contains("vessel0");
  }

  @Test
  void aRemovedDeviceCanConfirmAnAckedItemByItsIdAlone() {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    quay.edit(quay.anna, space, 1);
    quay.loses = (from, frame) -> frame.getRead().getLeaseMs() > 0;
    assertThat(quay.sync(quay.anna).changesSent()).isOne();
    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.admin);
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);

    quay.loses = (from, frame) -> isPut(frame, space);
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
  }

  @Test
  void aRemovedDeviceHandsInItsWorkToAHostThatHasLostItsGrant() {
    Quay quay = new Quay(FORGETFUL);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    Runnable restore = quay.backUp();
    quay.grant(space, quay.anna);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
    quay.edit(quay.anna, space, 1);
    quay.loses = (from, frame) -> isPut(frame, space);
    quay.sync(quay.anna);
    assertThat(isMember(quay.anna, space)).isFalse();
    quay.loses = (from, frame) -> false;
    restore.run();

    assertThat(quay.upToDate(quay.anna).changesSent()).isOne();
  }

  @Test
  void aRemovedDeviceWithDamagedWorkIsToldSoAndDoesNotTimeOut() {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    core(quay.admin).remove(space, quay.anna.name);
    quay.upToDate(quay.admin);
    Disk disk = quay.anna.image().disk();
    Set<ByteString> before = new HashSet<>(disk.bodies());
    quay.edit(quay.anna, space, 1);
    List.copyOf(disk.bodies()).stream()
        .filter(body -> !before.contains(body))
        .forEach(body -> disk.rot(body, Disk.Rot.FAILS_CHECKSUM));

    SyncResult result = quay.sync(quay.anna);
    assertThat(result.problems()).singleElement().asString().contains("damaged");
    assertThat(result.causes()).map(SyncProblem::kind).contains(SyncProblem.Kind.DAMAGED);
  }

  @Test
  void aSyncWhoseNewSpaceIsRefusedGetsAllElseAndEndsWithTheReason() {
    Quay quay = new Quay(HONEST);
    Hash known = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.edit(quay.anna, known, 1);
    quay.upToDate(quay.anna);
    Hash space = quay.found();
    refuseTheFounder(quay, space);

    SyncResult result = quay.sync(quay.admin);

    assertThat(result.problems()).singleElement().asString().contains("upgrade the node");
    assertThat(result.currentAsOf()).isNull();
    assertThat(result.changesReceived()).isOne();
    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.admin);
  }

  @Test
  void aBackgroundSyncWhoseNewSpaceIsRefusedServesTheOthersAndTriesItAgain() {
    Quay quay = new Quay(HONEST);
    Hash known = quay.found(quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    refuseTheFounder(quay, quay.found());
    BackgroundRun admin =
        BackgroundRun.start(quay.admin.run(), Duration.ofSeconds(1), Duration.ofMinutes(5));
    List<Long> received = new ArrayList<>();
    for (int edit = 0; edit < 4; edit++) {
      quay.scheduler.sleep(40 * SECOND);
      quay.edit(quay.anna, known, 1);
      quay.upToDate(quay.anna);
      quay.scheduler.sleep(5 * SECOND);
      received.add(admin.changesReceived());
    }

    assertThat(received).containsExactly(1L, 2L, 3L, 4L);
    assertThat(admin.status().currentAsOf()).isNull();
    assertThat(admin.status().problems()).asString().contains("upgrade the node");

    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(600 * SECOND);
    assertThat(admin.changesReceived()).isEqualTo(4);
    assertThat(admin.status().asOf()).isNotNull();
    assertThat(admin.status().problems()).isEmpty();
  }

  private static void refuseTheFounder(Quay quay, Hash space) {
    quay.loses =
        (from, frame) -> {
          if (!sends(quay.admin, from) || !isPut(frame, space)) {
            return false;
          }
          Frame.Builder refusal = Wire.refusal(Refusal.Reason.INVALID_ITEM, "upgrade the node");
          for (int node = 0; node < 3; node++) {
            from.other().transmit(refusal.setRequest(frame.getRequest()).setNode(node).build());
          }
          return true;
        };
  }

  @Test
  void aGrantThatWasRefusedTakesItsNoticeAlongAfterARestore() {
    Quay quay = new Quay(FORGETFUL);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    Runnable restore = quay.backUp();
    quay.grant(space, quay.anna);
    boolean[] refusing = {true};
    quay.world.network.tap(
        (from, frame) -> {
          if (!refusing[0] || !sends(quay.admin, from) || !isPut(frame, space)) {
            return List.of(frame);
          }
          Frame.Builder refusal = Wire.refusal(Refusal.Reason.OVER_QUOTA, "over quota");
          for (int node = 0; node < 2; node++) {
            from.other().transmit(refusal.setRequest(frame.getRequest()).setNode(node).build());
          }
          return List.of();
        });
    SyncResult result = quay.sync(quay.admin);
    assertThat(result.problems()).singleElement().asString().contains("quota");
    assertThat(result.causes()).map(SyncProblem::kind).contains(SyncProblem.Kind.REFUSED);
    refusing[0] = false;
    restore.run();

    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(isMember(quay.anna, space)).isTrue();
  }

  @Test
  void aNoticeThatLookedLikeJunkStillLeadsToItsSpaceWhenTheGrantComes() {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found(quay.anna);
    quay.loses = (from, frame) -> isPut(frame, space);
    assertThat(quay.sync(quay.admin).upToDate()).isFalse();
    quay.upToDate(quay.anna);
    quay.upToDate(quay.anna);
    SpaceStore inbox = core(quay.anna).verifiedStore().store().space(Notice.inboxOf(quay.anna.id));
    assertThat(inbox.end().position()).isOne();

    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);

    assertThat(isMember(quay.anna, space)).isTrue();
  }

  @Test
  void aRelayedGrantWaitsForANoticeThatItsDeviceAlreadyHeld() {
    relayGrantAfterReadingItsNotice(false);
  }

  @Test
  void aRelayedGrantWaitsForAHeldNoticeThatHasRotted() {
    relayGrantAfterReadingItsNotice(true);
  }

  /** Were the grant acked first, a clone of Anna could be up to date without the space. */
  private static void relayGrantAfterReadingItsNotice(boolean rots) {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found();
    quay.upToDate(quay.admin);
    quay.grant(space, quay.anna);
    SpaceStore log = core(quay.admin).verifiedStore().store().space(space);
    Notice notice = new Notice(quay.anna.id, space, log.entry(log.end().position()).id());
    Disk disk = quay.anna.image().disk();
    Set<ByteString> before = new HashSet<>(disk.bodies());
    // As if she had read it from the one replica that it had reached, which then lost its disk.
    quay.anna
        .run()
        .act(
            run ->
                core(quay.anna)
                    .run(
                        () ->
                            run.core
                                .verifiedStore()
                                .admit(new Verifier().verify(notice), new Batch())));
    List.copyOf(disk.bodies()).stream()
        .filter(body -> rots && !before.contains(body))
        .forEach(body -> disk.rot(body, Disk.Rot.FAILS_CHECKSUM));
    quay.meet(quay.admin, quay.anna);
    assertThat(isMember(quay.anna, space)).isTrue();

    List<Frame> grants = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && isPut(frame, space)) {
            grants.add(frame);
          }
          return isPut(frame, notice.space());
        };
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(grants.size()).as("uploads to the space before the notice's ack").isZero();

    quay.loses = (from, frame) -> false;
    assertThat(quay.upToDate(quay.anna).warnings()).isEmpty();
  }

  @Test
  void aNoticeThatTheHostLostWithoutItsGrantIsSentAgainWithinHours() {
    Quay quay = new Quay(FORGETFUL);
    Hash space = quay.found(quay.anna);
    quay.upToDate(quay.admin);
    quay.eraseFromHost(Notice.inboxOf(quay.anna.id));
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(isMember(quay.anna, space)).isFalse();

    quay.world.date = quay.world.date.plus(Duration.ofHours(1));
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(isMember(quay.anna, space)).isTrue();
  }

  @Test
  void aShipmateThatLearnsOfARemovalInMidPullShowsIt() {
    Quay quay = new Quay(HONEST);
    Hash space = quay.found(quay.anna);
    quay.meet(quay.admin, quay.anna);
    quay.edit(quay.admin, space, 1);
    List<Frame> gets = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (sends(quay.anna, from) && frame.hasGet() && gets.isEmpty()) {
            gets.add(frame);
            quay.admin.run().act(run -> core(quay.admin).remove(space, quay.anna.name));
          }
          return false;
        };
    quay.meet(quay.admin, quay.anna);

    assertThat(gets).isNotEmpty();
    assertThat(quay.world.counts).doesNotContainKey("peer sync failed");
    assertThat(isMember(quay.anna, space)).isFalse();
  }

  private static boolean isPut(Frame frame, Hash space) {
    return frame.getPut().getSpace().equals(Wire.bytes(space))
        && frame.getPut().getItemsCount() > 0;
  }

  private static Frame withoutLastItem(Frame frame) {
    List<ByteString> items = frame.getPut().getItemsList();
    Put.Builder put = frame.getPut().toBuilder().clearItems();
    return frame.toBuilder().setPut(put.addAllItems(items.subList(0, items.size() - 1))).build();
  }
}
