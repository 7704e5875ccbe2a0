package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Raises;
import org.blindrelay.client.FleetDevice;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.LevelPlan;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;

/** Raises the organization's format level, on an administrator's device. */
public final class LevelRaiser {
  private static final int MAX_NAMED = 20;

  private final AuthContext auth;

  public LevelRaiser(AuthContext auth) {
    this.auth = auth;
  }

  /** Asks an administrator for the raise that is due, since some fixes wait for it. */
  public List<String> notices() {
    FormatLevel level = auth.level();
    return level.isBelow(FormatLevel.NEWEST) && auth.administration().isAdministrator()
        ? List.of(
            ("The organization is at format level " + level + ", and some fixes need ")
                + (FormatLevel.NEWEST
                    + ". Run 'org level "
                    + FormatLevel.NEWEST
                    + "': it names the")
                + " devices that may be behind, and changes nothing until you confirm.")
        : List.of();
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

  /** What a raise to that level stops, given the devices that are not known to be ready. */
  public List<String> stops(FormatLevel to, FleetList behind) {
    String old = "a release before " + to + ".0";
    return List.of(
        ("A device with " + old + " will still save its work, and hand it to shipmates. Until it")
            + " is upgraded, its syncs will fail and say so, it may miss others' work, and it will"
            + " take nothing from the sync files of upgraded devices.",
        naming(behind),
        "No node may run " + old + " again.",
        "The level cannot be lowered afterwards.");
  }

  private String naming(FleetList behind) {
    List<String> names = new ArrayList<>();
    for (FleetDevice device : behind.devices()) {
      FleetDevice.Status status = device.status();
      if (!device.id().equals(auth.identity.id())) {
        names.add(
            Names.shown(device.name())
                + " ("
                + (status == null ? "unknown" : status.version())
                + ")");
      }
    }
    if (names.isEmpty()) {
      return "By their last statuses, all devices are upgraded.";
    }
    return "These devices may be behind, since no status says otherwise: "
        + String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMED)))
        + (names.size() > MAX_NAMED
            ? ", and " + (names.size() - MAX_NAMED) + " more; see 'device list --only old-version'."
            : ".");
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
