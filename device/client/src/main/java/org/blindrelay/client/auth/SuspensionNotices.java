package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.Suspension;
import org.blindrelay.format.PublicKey;

/** Tells a space's administrators of each device that an undone removal names. */
public final class SuspensionNotices {
  private SuspensionNotices() {}

  public static void add(AuthContext auth, SpaceState space, List<String> notices) {
    Rights rights = auth.verifiedStore.access(space.id()).rights();
    if (space.role() != Role.ADMIN) {
      return;
    }
    for (PublicKey device : rights.suspended()) {
      Suspension suspension = requireNonNull(rights.suspension(device));
      PublicKey target = ((Action.Remove) suspension.removal().action()).device();
      String remover = auth.keyring.deviceName(space.id(), suspension.removal().author());
      String removed = auth.keyring.deviceName(space.id(), target);
      String name = auth.keyring.deviceName(space.id(), device);
      notices.add(
          ("In " + space.label() + ", " + remover + " removed " + removed + ", which was undone")
              + (" when " + remover + " lost its role. " + name)
              + (target.equals(device) ? "" : ", whose grant rests on " + removed + "'s,")
              + " stays out until you decide: 'space remove' confirms that, and 'space add --role "
              + (suspension.role() + "' lets it back in.")
              + (" If " + remover + " is at fault, 'space remove' it again, so that no more of its")
              + " removals count.");
    }
    rights
        .ignoredRemovals()
        .forEach(
            (device, removal) -> {
              String remover = auth.keyring.deviceName(space.id(), removal.author());
              String name = auth.keyring.deviceName(space.id(), device);
              notices.add(
                  ("In " + space.label() + ", a removal of " + name + " by " + remover)
                      + " came too late to count. If it was honest, 'space remove' the device. If"
                      + (" not, 'space add --role " + rights.role(device) + "' ends this notice."));
            });
  }
}
