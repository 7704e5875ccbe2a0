package org.blindrelay.client.auth;

import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;

/**
 * Stops earlier releases in a space that one of them founded. They read the same changes by other
 * rules, so even a member who only reads must let them know, or two devices could both be up to
 * date and show different things.
 */
public final class Upgrades {
  private Upgrades() {}

  static boolean isDue(SpaceAccess access) {
    for (AccessRecord record : access.records()) {
      if ((record.action() instanceof Action.Upgrade upgrade
              && upgrade.version() == FormatVersion.CURRENT)
          || (record.action() instanceof Action.Found found
              && found.version() == FormatVersion.CURRENT)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether it published anything. Call it only when the space has just been read from the
   * cluster, so that a large space does not get a record from every member.
   */
  public static boolean publishIfDue(AuthContext auth, Hash space) {
    SpaceState state = auth.spaces.current(space);
    if (state == null || !state.awaitsUpgrade() || auth.verifiedStore.isAccessDamaged(space)) {
      return false;
    }
    auth.recorder.record(
        space, new Action.Upgrade(FormatVersion.CURRENT), Wrapping.NONE, new Batch());
    return true;
  }
}
