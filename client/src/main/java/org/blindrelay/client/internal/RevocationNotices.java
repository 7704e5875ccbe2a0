package org.blindrelay.client.internal;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.RevocationList;
import org.blindrelay.client.sync.Removals;
import org.blindrelay.format.PublicKey;

/** Tells the user what revocations mean for this device, and what they leave to be done. */
final class RevocationNotices {
  private RevocationNotices() {}

  static void add(Workspace workspace, List<String> notices) {
    RevocationList list = workspace.revocations.list();
    PublicKey self = workspace.identity.id();
    if (list.entries().isEmpty()) {
      return;
    } else if (list.isRevoked(self)) {
      notices.add(
          "This device was revoked. It keeps what it has until 'space erase', and can neither"
              + " change nor sync anything.");
      return;
    } else if (workspace.revoker().isShutOut()) {
      notices.add(
          "The administrator who enrolled this device was revoked, so it cannot sync. Have another"
              + " enrol its request again, then run 'device join'. Its work stays.");
    }
    for (SpaceState space : workspace.spaces.list()) {
      if (workspace.trust.doubts(space.id())) {
        notices.add(space.label() + " " + Trust.whyDoubted(space.id()));
      }
    }
    for (Removals.Due due : workspace.revokedMembers.due()) {
      SpaceState space = workspace.spaces.stored(due.space());
      if (space != null && !space.name().isEmpty()) {
        notices.add(
            (workspace.keyring.deviceName(due.space(), due.device())
                    + " was revoked. The next sync")
                + (" with the cluster removes it from " + space.name() + "."));
      }
    }
    reportDoubtedDevices(workspace, list, notices);
  }

  private static void reportDoubtedDevices(
      Workspace workspace, RevocationList list, List<String> notices) {
    Set<String> names = new TreeSet<>();
    for (PublicKey device : list.doubts().keySet()) {
      DirectoryEntry entry = workspace.directory.get(device);
      if (entry != null || device.equals(workspace.identity.id())) {
        names.add(entry == null ? workspace.identity.name() : entry.name());
      }
    }
    for (String name : names) {
      notices.add(
          ("A revocation of " + name + " came too late: its author had been revoked. It gets no")
              + (" new keys until an administrator runs 'org revoke " + name + "' or")
              + (" 'org vouch --device " + name + "'."));
    }
    if (names.size() > 1) {
      notices.add("If a thief made those revocations, 'org vouch --all-devices' dismisses them.");
    }
  }
}
