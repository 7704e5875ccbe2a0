package org.blindrelay.client.auth;

import java.util.List;
import org.blindrelay.access.Raises;
import org.blindrelay.client.LevelPlan;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;

/** Raises the organization's format level, on an administrator's device. */
public final class LevelRaiser {
  private final AuthContext auth;

  public LevelRaiser(AuthContext auth) {
    this.auth = auth;
  }

  /** Returns the present level, or throws unless this device could bring it to that one. */
  public FormatLevel check(FormatLevel to) {
    auth.directory.requireAdministrator();
    FormatLevel from = auth.level();
    if (to.isBelow(from)) {
      throw new BlindrelayException(
          "The organization is at format level " + from + ", and a level never goes down.");
    }
    return from;
  }

  /** What a raise to that level stops. */
  public static List<String> stops(FormatLevel to) {
    String old = "a release before " + to + ".0";
    return List.of(
        ("A device with " + old + " will still save its work, and hand it to shipmates. Until it")
            + " is upgraded, its syncs will fail and say so, it may miss others' work, and it will"
            + " take nothing from the sync files of upgraded devices.",
        "This device cannot tell which devices those are.",
        "No node may run " + old + " again.",
        "The level cannot be lowered afterwards.");
  }

  /** Signs the raise, which counts here at once. */
  public void raise(LevelPlan plan, boolean force) {
    if (!check(plan.to()).isBelow(plan.to())) {
      return;
    } else if (!plan.nodesBehind().isEmpty()) {
      throw new BlindrelayException(
          ("The level was not raised, since these nodes would refuse what " + plan.to())
              + (" allows: " + String.join(", ", plan.nodesBehind()) + ". Have them upgraded."));
    } else if (!force && !plan.nodesUnknown().isEmpty()) {
      throw new BlindrelayException(
          ("The level was not raised: " + String.join("; ", plan.nodesUnknown()) + ". Try again,")
              + " or force it if the host says that every node is upgraded.");
    }
    auth.revoker().publish(List.of(Raises.to(plan.to().number())));
  }
}
