package org.blindrelay.simulation;

import static org.blindrelay.simulation.Quay.core;

import java.util.Map;
import java.util.function.BiPredicate;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;

/** What can be decided about a device, and leaves its work to be dated. */
enum Decision {
  REVOKE,
  DEMOTE,
  SUSPEND;

  /** Has it reach the cluster, with no removal to settle it. {@code deputy} must be an admin. */
  void makeUnsettled(Quay quay, Tablet target, Tablet deputy, Hash space) {
    Tablet admin = quay.admin;
    switch (this) {
      case REVOKE -> core(admin).with(parts -> parts.revoker().revoke(target.name, Erase.NO));
      case DEMOTE -> core(admin).grant(space, Map.of(target.name, Role.READER));
      case SUSPEND -> {
        core(deputy).remove(space, target.name);
        core(admin).remove(space, deputy.name);
        quay.upToDate(admin);
        quay.sync(deputy);
      }
    }
    BiPredicate<Socket, Frame> lost = quay.loses;
    quay.loses = lost.or((from, frame) -> frame.hasLocate());
    quay.sync(admin);
    quay.loses = lost;
  }
}
