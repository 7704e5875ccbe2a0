package org.blindrelay.cli;

import org.blindrelay.client.Device;
import org.blindrelay.client.LevelPlan;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;

/** Raises the organization's format level, once it has said what that stops. */
final class OrgLevelCommand {
  private OrgLevelCommand() {}

  static void raise(Device device, FormatLevel level, boolean confirmed, boolean force) {
    OrganizationView organization = device.organization();
    LevelPlan plan = organization.planLevel(level);
    if (!plan.raises()) {
      Output.note("The organization is at format level " + level + " already.");
      return;
    }
    Output.note("From format level " + plan.from() + " to " + level + ":");
    plan.stops().forEach(stop -> Output.note("- " + stop));
    if (!confirmed) {
      plan.nodesBehind().forEach(node -> Output.warn(node + " must be upgraded first."));
      plan.nodesUnknown().forEach(node -> Output.warn(node + "."));
      throw new BlindrelayException("Nothing was changed. To raise the level, add --yes.");
    }
    organization.raiseLevel(plan, force);
    Output.note("Raised the format level to " + level + "." + SpaceCommand.SYNC_NEXT);
  }
}
