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
import org.blindrelay.sync.Coverage;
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
  private static final int STEPS = 40;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noDeletionTakesTheLastCopy(int seed) {
    Voyage voyage = new Voyage(seed);
    for (int step = 0; step < STEPS; step++) {
      voyage.step("photo" + step);
    }
  }

  private static final class Voyage {
    private final Quay quay;
    private final Scheduler dice;
    private final Hash space;
    private final List<Runnable> backups = new ArrayList<>();
    private final List<String> story = new ArrayList<>();

    Voyage(int seed) {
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

    void step(String name) {
      Tablet tablet = dice.pick(List.of(quay.anna, quay.ben));
      int action = dice.between(0, 11);
      story.add(tablet + ":" + action);
      Coverage coverage = core(tablet).following().coverage();
      switch (action) {
        case 0, 1, 2 -> unlessRefused(() -> photograph(tablet, name));
        case 3 -> {
          quay.world.rolledBackAt = dice.now();
          dice.pick(backups).run();
        }
        case 4 -> quay.meet(quay.anna, quay.ben);
        case 5 -> core(tablet).run(() -> coverage.setFollowed(space, !coverage.isFollowed(space)));
        case 6 -> sync(tablet, true);
        case 7 -> {
          if (dice.chance(0.4)) {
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
          sync(quay.admin, false);
        }
        default -> sync(tablet, false);
      }
    }

    /** Sometimes a shipmate saves the text alone, and the backup falls between the two. */
    private void photograph(Tablet tablet, String name) {
      Reader.open(tablet.run(), new Edits.Place(space, name)).attach(name, dice.bytes(PHOTO_BYTES));
      if (dice.chance(0.4)) {
        quay.meet(tablet, quay.admin);
        sync(quay.admin, false);
        backUp();
      }
      if (dice.chance(0.7)) {
        sync(tablet, false);
      }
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
      assertThat(whatHasACopy()).as(story.toString()).containsAll(before);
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
        story.add("refused");
      }
    }
  }
}
