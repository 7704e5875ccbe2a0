package org.blindrelay.client.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.blindrelay.client.auth.Membership;
import org.blindrelay.format.Hash;

/** Puts the removal of some devices and the sync that goes with it in order. */
public final class MemberRemoval {
  private final Core core;
  private final Hash space;
  private final boolean erase;
  private final boolean areHostile;

  public MemberRemoval(Core core, Hash space, boolean erase, boolean areHostile) {
    this.core = core;
    this.space = space;
    this.erase = erase;
    this.areHostile = areHostile;
  }

  public void runWithoutSync(Collection<String> names) {
    core.run(() -> membership().remove(names, erase, areHostile));
  }

  /**
   * A removal keeps only the work that is here, so it follows the sync. But a device that the sync
   * would let in is removed before it, and its grant and removal go up together.
   *
   * @param sync tries a whole sync, and tells whether it completed
   * @return false if saved work may be held
   */
  public boolean run(Collection<String> names, BooleanSupplier sync) {
    List<String> members = new ArrayList<>(names);
    List<String> newcomers = new ArrayList<>();
    core.run(
        () -> {
          members.replaceAll(each -> membership().pinned(each, erase));
          members.stream()
              // A restored device does not know what it has sent.
              .filter(each -> !core.mayLackOwnChanges(space) && membership().awaitsOwnGrant(each))
              .forEach(newcomers::add);
        });
    if (!newcomers.isEmpty()) {
      core.lock().checkMaySync();
      core.run(() -> membership().requireRemovable(members, erase));
      members.removeAll(newcomers);
      runWithoutSync(newcomers);
    }
    boolean synced = sync.getAsBoolean();
    if (newcomers.isEmpty() || !members.isEmpty()) {
      runWithoutSync(members);
    }
    // A grant that has no ack may have reached its device all the same.
    return synced
        && core.transact(
            () -> newcomers.stream().allMatch(each -> membership().heldBy(each).isEmpty()));
  }

  private Membership membership() {
    return core.workspace().membership(space);
  }
}
