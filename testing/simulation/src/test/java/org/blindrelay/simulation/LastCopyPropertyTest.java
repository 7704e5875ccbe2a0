package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.sync.state.Coverage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tablets with room for three photos attach, unfollow, free and are told to erase, while the
 * cluster keeps going back to backups. No sync, nor any deletion right after one, may take a last
 * copy.
 */
@Tag("slow")
class LastCopyPropertyTest {
  private static final int PHOTO_BYTES = 70_000;
  private static final int STEPS = 3;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noDeletionTakesTheLastCopy(int seed) {
    sail(new Voyage(seed, false));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoesOneThatMakesRoomForACarriersPhotos(int seed) {
    sail(new Voyage(seed, true));
  }

  private static void sail(Voyage voyage) {
    for (int step = 0; step < STEPS; step++) {
      voyage.step("photo" + step);
    }
  }

  private static final class Voyage {
    private final Quay quay;
    private final Scheduler dice;
    private final Hash space;
    private final List<Runnable> backups = new ArrayList<>();
    private final boolean asCrew;

    Voyage(int seed, boolean asCrew) {
      this.asCrew = asCrew;
      quay = new Quay(seed, new Scenario(Scenario.Host.FORGETFUL, 3, 1, 1, 3, 0, 0, 0), 60 * MILLI);
      dice = quay.scheduler;
      space = quay.found(quay.anna, quay.ben);
      quay.world.tablets.forEach(quay::upToDate);
      for (Tablet tablet : quay.world.tablets) {
        core(tablet)
            .setDefaultAttachmentBudget(tablet.equals(quay.admin) ? 0 : 7 * PHOTO_BYTES / 2);
      }
      backUp();
    }

    /** Each ends in a restore, which is when a deletion can do harm. */
    void step(String name) {
      Tablet tablet = dice.pick(List.of(quay.anna, quay.ben));
      Tablet shipmate = tablet.equals(quay.anna) ? quay.ben : quay.anna;
      for (int left = dice.between(1, 3); left > 0; left--) {
        photograph(tablet, name + "-" + left);
      }
      Coverage coverage = core(tablet).following().coverage();
      switch (dice.between(0, 3)) {
        case 0 -> quay.meet(tablet, shipmate);
        case 1 -> core(tablet).run(() -> coverage.setFollowed(space, false));
        case 2 -> {
          unlessRefused(
              () ->
                  core(quay.admin)
                      .run(
                          () ->
                              core(quay.admin)
                                  .workspace()
                                  .membership(space)
                                  .remove(List.of(tablet.name), true)));
        }
        default -> {}
      }
      quay.world.rolledBackAt = dice.now();
      dice.pick(backups).run();
      sync(quay.admin, false);
      if (dice.chance(0.5)) {
        photograph(shipmate, name);
      }
      if (asCrew) {
        List.of("-bow", "-stern").forEach(side -> attach(shipmate, name + side));
        List<String> before = whatHasACopy();
        quay.syncAsCrew(shipmate, tablet);
        assertThat(whatHasACopy()).containsAll(before);
      }
      sync(tablet, dice.chance(0.5));
      core(tablet).run(() -> coverage.setFollowed(space, true));
      sync(tablet, false);
    }

    /** Sometimes a shipmate saves the text alone, and the backup falls between the two. */
    private void photograph(Tablet tablet, String name) {
      attach(tablet, name);
      if (dice.chance(0.4)) {
        quay.meet(tablet, quay.admin);
        sync(quay.admin, false);
        backUp();
      }
      if (dice.chance(0.7)) {
        sync(tablet, false);
      }
    }

    private void attach(Tablet tablet, String name) {
      unlessRefused(
          () ->
              Reader.open(tablet.run(), new Edits.Place(space, name))
                  .attach(name, dice.bytes(PHOTO_BYTES)));
    }

    private void backUp() {
      dice.sleep(4 * SECOND);
      backups.add(quay.backUp());
    }

    private void sync(Tablet tablet, boolean frees) {
      List<String> before = whatHasACopy();
      if (quay.sync(tablet).upToDate()) {
        core(tablet).with(parts -> parts.erasure().obeyRemovals());
        core(tablet).run(core(tablet).outbox().cache()::trim);
        if (frees) {
          unlessRefused(() -> core(tablet).run(core(tablet).workspace().eviction(space)::run));
        }
      }
      assertThat(whatHasACopy()).containsAll(before);
    }

    private List<String> whatHasACopy() {
      List<Disk> disks = new ArrayList<>();
      quay.world.servers.forEach(server -> disks.add(server.disk()));
      quay.world.tablets.forEach(tablet -> disks.add(tablet.image().disk()));
      return quay.world.ledger.entries().stream()
          .filter(entry -> entry.item().isContent())
          .filter(entry -> disks.stream().anyMatch(disk -> entry.hasCopyAmong(disk.bodies())))
          .map(Ledger.Entry::name)
          .toList();
    }

    private void unlessRefused(Runnable action) {
      try {
        action.run();
      } catch (BlindrelayException e) {
        quay.world.note("action refused", e.getMessage());
      }
    }
  }
}
