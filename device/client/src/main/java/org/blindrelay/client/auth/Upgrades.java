package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;

/**
 * Stops, space by space, the releases that would misread it: those before 0.5.0 if one of them
 * founded it, and those before a format level that the organization was raised to. Even a member
 * who only reads must let them know, or two devices could both be up to date and show different
 * things.
 */
public final class Upgrades {
  private Upgrades() {}

  static boolean isDue(AuthContext auth, SpaceAccess access) {
    return lacksUpgrade(access) || lacksLevel(auth, access);
  }

  private static boolean lacksUpgrade(SpaceAccess access) {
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
   * No earlier release can join an organization that was founded at its present level. But nodes
   * know the level only from this record, and an erasure reaches further once they do.
   */
  private static boolean lacksLevel(AuthContext auth, SpaceAccess access) {
    FormatLevel level = auth.level();
    return (auth.identity.foundingLevel().isBelow(level) || !access.erasures().isEmpty())
        && isUnrecorded(access, level);
  }

  private static boolean isUnrecorded(SpaceAccess access, FormatLevel level) {
    return level.allows(FormatFeature.LEVEL_RECORD)
        && access.records().stream()
            .noneMatch(each -> each.action() instanceof Action.Level its && its.level() == level);
  }

  /** For an erasure, which may travel without the cluster. Only that can judge a raise. */
  public static void publishFoundingLevel(AuthContext auth, Hash space) {
    FormatLevel level = auth.identity.foundingLevel();
    if (isUnrecorded(auth.verifiedStore.access(space), level)) {
      auth.recorder.record(space, new Action.Level(level), Wrapping.NONE, new Batch());
    }
  }

  /**
   * Returns whether it published anything. Call it only when the space has just been read from the
   * cluster, so that a large space does not get a record from every member. By then the cluster has
   * also judged any raise.
   */
  public static boolean publishIfDue(AuthContext auth, Hash space) {
    SpaceState state = auth.spaces.current(space);
    if (state == null || !state.awaitsUpgrade() || auth.verifiedStore.isAccessDamaged(space)) {
      return false;
    }
    SpaceAccess access = auth.verifiedStore.access(space);
    List<Action> due = new ArrayList<>();
    if (lacksUpgrade(access)) {
      due.add(new Action.Upgrade(FormatVersion.CURRENT));
    }
    if (lacksLevel(auth, access)) {
      due.add(new Action.Level(auth.level()));
    }
    due.forEach(action -> auth.recorder.record(space, action, Wrapping.NONE, new Batch()));
    return !due.isEmpty();
  }
}
