package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.PublicKey;

/**
 * Finds the demotions that this device must close, as any admin does at its next complete sync.
 *
 * <p>A demotion starts as a grant of the lower role, which holds nothing. Once that is saved and
 * the space has been read, a removal ends the higher grant, and so keeps all that was saved before.
 */
final class Demotions {
  private Demotions() {}

  /** Each demoted device with its lower role. */
  static List<Grantee> dueHere(Workspace workspace, SpaceAccess access) {
    Rights rights = access.rights();
    List<Grantee> due = new ArrayList<>();
    for (PublicKey device : rights.regranted()) {
      List<AccessRecord> open = rights.openDemotions(device);
      // Closing grants anew, which would uphold a stranger.
      if (!open.isEmpty()
          && !device.equals(workspace.identity.id())
          && rights.role(workspace.identity.id()) == Role.ADMIN
          && !workspace.trust.strangers(access).contains(device)) {
        AccessRecord grant = open.get(0);
        DeviceKeys keys = grant.grants().get(grant.indexOf(device)).device();
        String name = Names.base(workspace.keyring.deviceName(access.space(), device));
        due.add(new Grantee(name, keys, grant.roleOf(device)));
      }
    }
    return due;
  }
}
