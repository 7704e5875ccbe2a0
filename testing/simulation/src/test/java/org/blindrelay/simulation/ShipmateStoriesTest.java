package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shipmates who have heard different things of who belongs, in each way that they can sync. */
class ShipmateStoriesTest {
  enum Way {
    DIALLING,
    DIALLED,
    FILE
  }

  private final Quay quay = new Quay(Scenario.Host.HONEST, 4, Quay.ROUND_TRIP);
  private final Tablet admin = quay.admin;
  private final Tablet anna = quay.anna;
  private final Tablet ben = quay.ben;
  private final Tablet cara = quay.world.tablets.get(3);
  private final Hash space = quay.found(anna, ben, cara);

  ShipmateStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  @ParameterizedTest
  @EnumSource
  void aRemovedTabletPassesOnTheRemovalsThatItKnows(Way way) {
    core(admin).remove(space, ben.name);
    core(admin).remove(space, anna.name);
    sync(admin, anna);

    handOver(way, anna, cara);

    assertThat(List.of(anna.id, ben.id))
        .noneMatch(core(cara).verifiedStore().access(space)::isMember);
  }

  @ParameterizedTest
  @EnumSource
  void aRemovedTabletPassesOnTheWorkThatItCarries(Way way) {
    quay.edit(ben, space, 1);
    quay.meet(ben, anna);
    quay.edit(anna, space, 1);
    core(admin).remove(space, anna.name);
    handOver(Way.FILE, admin, anna);

    handOver(way, anna, cara);

    assertThat(hasWorkOf(cara, ben)).isTrue();
    assertThat(core(cara).keyring().heldBundles(space))
        .containsExactly(core(anna).lastOwnBundle(space));
  }

  @ParameterizedTest
  @EnumSource(names = {"DIALLING", "DIALLED"})
  void aMemberWhoWasAddedAgainGetsWorkInTheMeetingThatShowsIt(Way way) {
    core(admin).remove(space, ben.name);
    sync(admin, anna);
    quay.grant(space, ben);
    sync(admin, ben);
    quay.edit(anna, space, 1);

    handOver(way, anna, ben);

    assertThat(hasWorkOf(ben, anna)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aSuspendedTabletsWorkIsTakenOnlyOnceItShowsThatItIsBackIn(Way way) {
    core(admin).grant(space, Map.of(cara.name, Role.ADMIN));
    sync(admin, cara);
    core(cara).remove(space, ben.name);
    core(admin).remove(space, cara.name);
    sync(admin, cara, anna, admin);
    quay.edit(ben, space, 1);
    handOver(way, ben, anna);
    assertThat(hasWorkOf(anna, ben)).isFalse();
    quay.grant(space, ben);
    sync(admin, ben);

    handOver(way, ben, anna);

    assertThat(hasWorkOf(anna, ben)).isTrue();
  }

  // bollard-5
  @ParameterizedTest
  @EnumSource
  void norIsItTakenAlongWithTheNewsOfItsSuspension(Way way) {
    core(admin).grant(space, Map.of(cara.name, Role.ADMIN));
    sync(admin, cara);
    core(cara).remove(space, ben.name);
    core(admin).remove(space, cara.name);
    sync(admin, cara, admin);
    quay.edit(ben, space, 1);
    quay.sync(ben);

    handOver(way, ben, anna);

    assertThat(core(anna).verifiedStore().access(space).rights().suspension(ben.id)).isNotNull();
    assertThat(hasWorkOf(anna, ben)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void aReinstatedTabletShowsItsReinstatement(Way way) {
    core(admin).with(parts -> parts.revoker().revoke(ben.name, Erase.NO));
    sync(admin, anna);
    quay.reinstate(ben);
    sync(admin);
    quay.grant(space, ben);
    sync(admin, ben);
    quay.edit(ben, space, 1);

    handOver(way, ben, anna);

    assertThat(hasWorkOf(anna, ben)).isTrue();
  }

  @Test
  void aFileHasAnAckedPhotoUntilACourierHasSavedIt() {
    quay.attach(anna, space, 1000);
    List<Frame> receipts = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (frame.hasReceipt() && Quay.sends(anna, from.other())) {
            receipts.add(frame);
          }
          return false;
        };
    quay.sync(anna, SyncOptions.defaults().withAccessOnly(true));
    assertThat(photosInAnnasFile()).isEqualTo(1);

    new FileReceipts(core(anna)).read(() -> Quay.file(receipts));

    assertThat(photosInAnnasFile()).isZero();
  }

  private long photosInAnnasFile() {
    return new FileOutput(core(anna), frame -> {}).write(List.of()).attachments();
  }

  private void sync(Tablet... tablets) {
    List.of(tablets).forEach(quay::upToDate);
  }

  private void handOver(Way way, Tablet from, Tablet to) {
    switch (way) {
      case DIALLING -> quay.meet(from, to);
      case DIALLED -> quay.meet(to, from);
      case FILE -> {
        List<Frame> file = new ArrayList<>();
        new FileOutput(core(from), file::add)
            .write(Quay.isMember(from, space) ? List.of(space) : List.of());
        new FileIntake(core(to), "stick", () -> Quay.file(file)).read();
      }
    }
  }

  private boolean hasWorkOf(Tablet holder, Tablet author) {
    Hash bundle = requireNonNull(core(author).lastOwnBundle(space));
    return core(holder).verifiedStore().store().space(space).holds(bundle);
  }
}
