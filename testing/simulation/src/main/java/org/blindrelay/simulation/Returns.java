package org.blindrelay.simulation;

import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Scheduler;

/** Removed devices erase their spaces, and are granted them again. */
final class Returns {
  private final World world;
  private final Scheduler dice;
  private final CrewChanges crewChanges;

  Returns(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.crewChanges = new CrewChanges(world);
  }

  void visit(Tablet.Run run) {
    if (world.spaces.isEmpty()) {
      return;
    }
    Hash space = dice.pick(world.spaces);
    if (run.tablet().id.equals(world.tablets.get(0).id)) {
      removeOrGrant(run, space, world.tablets.get(dice.between(1, world.scenario.devices() - 1)));
    } else if (!run.syncing && isGone(run, space, run.tablet())) {
      run.core.run(() -> run.core.workspace().erasure().erase(space, false));
      run.erasedSpaces.add(space);
      world.note("space erased", run.tablet() + " " + space.brief());
    }
  }

  private void removeOrGrant(Tablet.Run admin, Hash space, Tablet member) {
    if (isGone(admin, space, member)) {
      crewChanges.grant(admin, space, member);
      world.note("granted again", member);
    } else if (dice.chance(0.5)) {
      crewChanges.remove(admin, space, member);
    }
  }

  private boolean isGone(Tablet.Run run, Hash space, Tablet member) {
    return world.edits.wasRemoved(space, member.id)
        && !run.core.transact(() -> run.core.verifiedStore().access(space).isMember(member.id));
  }
}
