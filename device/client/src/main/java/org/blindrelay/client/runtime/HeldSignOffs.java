package org.blindrelay.client.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An approver who is made an admin signs as one, so its sign-offs are held if that grant falls.
 * Other admins admit them, since it had the right all along.
 */
final class HeldSignOffs {
  private HeldSignOffs() {}

  /** Returns whether it did. Call it only when the space has just been read from the cluster. */
  static boolean admitIfDue(Workspace parts, Hash space) {
    SpaceState state = parts.spaces.current(space);
    if (state == null
        || state.role() != Role.ADMIN
        || !state.hasRemovals()
        || state.lacksKeys() // It could miss a withdrawal.
        || parts.verifiedStore.isAccessDamaged(space)) {
      return false;
    }
    SpaceAccess access = parts.verifiedStore.access(space);
    Map<PublicKey, Set<Hash>> promotions = parts.keyring.approvals().fallenPromotions(access);
    if (promotions.isEmpty() || !parts.trust.unremovedOrSelf(access).isEmpty()) {
      return false;
    }
    List<Hash> due = new ArrayList<>();
    for (Hash id : parts.keyring.heldBundles(space)) {
      long position = parts.verifiedStore.store().space(space).position(id);
      if (parts.verifiedStore.item(space, position) instanceof Bundle bundle
          && promotions
              .getOrDefault(bundle.context().author(), Set.of())
              .contains(bundle.context().grant())
          && parts.documents.onlySignsOff(bundle)) {
        due.add(id);
      }
    }
    if (!due.isEmpty()) {
      parts.membership(space).admit(due);
    }
    return !due.isEmpty();
  }
}
