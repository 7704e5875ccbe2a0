package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.Membership;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.wire.Put;
import org.jspecify.annotations.Nullable;

/** The administrator's removals, demotions and admissions, and which edits each must keep. */
final class CrewChanges {
  private final World world;

  private final boolean byRoster;

  CrewChanges(World world) {
    this(world, false);
  }

  CrewChanges(World world, boolean byRoster) {
    this.world = world;
    this.byRoster = byRoster;
  }

  void grant(Tablet.Run admin, Hash space, Tablet member) {
    setRole(admin, space, member, Role.WRITER);
    world.note("grant", member + " in " + space.brief());
  }

  private void setRole(Tablet.Run admin, Hash space, Tablet member, @Nullable Role role) {
    // A restored administrator may not know the space, and a roster would found a namesake.
    if (byRoster && Reader.isMember(admin, space)) {
      Rosters.set(admin, space, member, role);
    } else if (role == null) {
      admin.core.remove(space, member.name);
    } else {
      admin.core.grant(space, Map.of(member.name, role));
    }
  }

  /** A removal keeps all that the remover shows. */
  void remove(Tablet.Run admin, Hash space, Tablet member) {
    Set<String> shown = new HashSet<>();
    for (Edits.Place place : Reader.places(world)) {
      if (place.space().equals(space)) {
        shown.addAll(Reader.read(admin, place).marks());
      }
    }
    world.edits.removed(space, member.id, shown);
    setRole(admin, space, member, null);
    world.note("removal", member + " from " + space.brief());
  }

  /** A demotion keeps all that has been acked, whatever the administrator has seen. */
  void demote(Tablet.Run admin, Hash space, Tablet member) {
    Set<String> acked = new HashSet<>();
    if (world.scenario.host().keepsAcks()) {
      world.edits.within(world.ledger.acked()).forEach(edit -> acked.add(edit.mark()));
    }
    world.edits.removed(space, member.id, acked);
    setRole(admin, space, member, Role.READER);
    world.note("demotion", member + " in " + space.brief());
  }

  /** Returns whether anything was held. */
  boolean admitAll(Tablet.Run admin, Hash space) {
    return admin.core.transact(
        () -> {
          Membership membership = admin.core.workspace().membership(space);
          List<Hash> held = membership.held().stream().map(HeldEdits::bundle).toList();
          if (!held.isEmpty()) {
            membership.admit(held);
            world.note("admission", held.size() + " bundles in " + space.brief());
          }
          return !held.isEmpty();
        });
  }

  /**
   * For some seconds the administrator's records reach the cluster, but no bundle or attachment
   * does.
   */
  void breakOffUploads(Tablet admin) {
    long until = world.endOfFault(SECOND, 10 * SECOND);
    world.network.tap(
        (from, frame) -> {
          List<ByteString> others = new ArrayList<>(frame.getPut().getItemsList());
          boolean hasBundles = others.removeIf(item -> Bundle.isBundle(item.toByteArray()));
          if (world.scheduler.now() >= until
              || (frame.getPut().getPartsCount() == 0 && !hasBundles)
              || !from.program().equals(admin.run().program)) {
            return List.of(frame);
          }
          world.note("a remover's upload breaks off", admin);
          Put.Builder rest = frame.getPut().toBuilder().clearItems().addAllItems(others);
          return rest.getPartsCount() > 0
              ? List.of()
              : List.of(frame.toBuilder().setPut(rest).build());
        });
  }
}
