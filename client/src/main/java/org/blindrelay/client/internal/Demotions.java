package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.PublicKey;

/**
 * Finds the demotions that this device must close.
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
    for (PublicKey device : rights.everGranted()) {
      List<AccessRecord> open =
          rights.allGrants(device).size() > 1 ? rights.openDemotions(device) : List.of();
      // Closing grants anew, which would uphold a stranger.
      if (!open.isEmpty()
          && !device.equals(workspace.identity.id())
          && isCloser(workspace.identity.id(), open, rights)
          && !workspace.trust.strangers(access).contains(device)) {
        AccessRecord grant = open.get(0);
        DeviceKeys keys = grant.grants().get(grant.indexOf(device)).device();
        String name = Names.base(workspace.keyring.deviceName(access.space(), device));
        due.add(new Grantee(name, keys, grant.roleOf(device)));
      }
    }
    return due;
  }

  /**
   * Each closing starts an epoch, so it is left to the demotion's author, or to any administrator
   * if that is one no longer.
   */
  private static boolean isCloser(PublicKey self, List<AccessRecord> open, Rights rights) {
    return rights.role(self) == Role.ADMIN
        && open.stream()
            .sorted(Comparator.comparing(AccessRecord::id))
            .map(AccessRecord::author)
            .filter(author -> rights.role(author) == Role.ADMIN)
            .findFirst()
            .orElse(self)
            .equals(self);
  }
}
