package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;

/** Fetches again what is damaged on this device, or was damaged at its source, from any replica. */
public final class Repairs {
  /** Ends the report of damage that no replica could mend. */
  public static final String OR_SALVAGE = "; if unsent work waits for it, run 'device salvage'";

  private final Round round;
  private final ClusterIntake intake;
  private final Runnable done;
  private int spacesLeft;

  public Repairs(Round round, ClusterIntake intake, Runnable done) {
    this.round = round;
    this.intake = intake;
    this.done = done;
  }

  /** What is damaged in those spaces. */
  public static List<Store.Damage> damage(SyncHost host, Set<Hash> spaces) {
    List<Store.Damage> damage = host.verifiedStore().store().damage(Integer.MAX_VALUE);
    damage.removeIf(one -> !spaces.contains(one.space()));
    return damage;
  }

  public void start(List<Store.Damage> damage) {
    Map<Hash, List<Store.Damage>> bySpace = new LinkedHashMap<>();
    damage.forEach(
        one -> bySpace.computeIfAbsent(one.space(), unused -> new ArrayList<>()).add(one));
    spacesLeft = bySpace.size() + 1;
    bySpace.forEach((space, objects) -> repair(space, objects, 0));
    spaceDone();
  }

  private void repair(Hash space, List<Store.Damage> objects, int slot) {
    SpaceStore stored = intake.verifiedStore().store().space(space);
    if (objects.removeIf(
        one -> one.isPart() ? stored.holdsPart(one.id()) : stored.holds(one.id()))) {
      intake.verifiedStore().reloadAccess(space); // A sheet of keys may have come.
    }
    if (objects.isEmpty() || slot == round.replicas(space).size()) {
      spaceDone();
      return;
    }
    int node = round.replicas(space).get(slot);
    Pull pull =
        new Pull(
            intake,
            new Pull.Target(space, round.quorums(space).node(slot).key(), null),
            (request, replies) -> round.calls.ask(request.setNode(node), replies),
            ended -> repair(space, objects, slot + 1));
    round.onUnreachable(
        lost -> {
          if (lost == node) {
            pull.fail("it is unreachable");
          }
        });
    pull.repair(objects);
  }

  private void spaceDone() {
    if (--spacesLeft == 0) {
      done.run();
    }
  }
}
