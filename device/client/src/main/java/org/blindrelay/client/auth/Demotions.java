package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Notes;
import org.blindrelay.client.auth.quarantine.DemotionNotes;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Records what a demotion keeps, and finds those that this device must close, as any admin does at
 * its next complete sync.
 *
 * <p>A demotion starts as a grant of the lower role, which holds only what reaches the cluster
 * later and its author had not seen. Once that is saved and the space has been read, a removal ends
 * the higher grant, and so keeps all that was saved before.
 */
public final class Demotions {
  private Demotions() {}

  /**
   * Names the bundles of devices that were just demoted, since an upload, or one that mends a loss,
   * brings them after the grant.
   */
  static void noteSeen(AuthContext auth, SpaceAccess access, List<PublicKey> demoted) {
    Hash space = access.space();
    if (demoted.isEmpty() || space.equals(auth.organization.directory())) {
      return;
    }
    new KeptBundles(auth, space)
        .of(demoted)
        .forEach(
            (device, kept) -> {
              List<AccessRecord> grants = access.rights().allGrants(device);
              AccessRecord grant = grants.get(grants.size() - 1);
              if (grant.gives(device, Role.WRITER) && !DemotionNotes.holdsBundles(access, grant)) {
                Notes.record(auth.recorder, auth.organization, space, DemotionNotes.holding(grant));
              }
              if (!kept.isEmpty()) {
                Notes.record(
                    auth.recorder,
                    auth.organization,
                    space,
                    Notes.about(grant.id(), device).ids(kept));
              }
            });
  }

  /** Call it before a device gets another role, so that its open demotions outlast that. */
  static void carryOver(AuthContext auth, SpaceAccess access, PublicKey device) {
    for (AccessRecord grant : access.rights().openDemotions(device)) {
      Notes.record(
          auth.recorder,
          auth.organization,
          access.space(),
          Notes.about(grant.id(), device).ids(List.of()));
    }
  }

  /** Whether this device may have a demotion to close, or a role to grant again after a closing. */
  static boolean mayBeDue(AuthContext auth, SpaceAccess access) {
    return !dueHere(auth, access).isEmpty()
        || endingInAClosing(access).stream().anyMatch(access::isMember);
  }

  /** The devices with a demotion to close, be it open or carried over. */
  static List<PublicKey> dueHere(AuthContext auth, SpaceAccess access) {
    Rights rights = access.rights();
    List<PublicKey> due = new ArrayList<>();
    for (PublicKey device : rights.regranted()) {
      // Closing grants anew, which would uphold a stranger.
      if (!(rights.openDemotions(device).isEmpty()
              && DemotionNotes.carriedOver(access, rights, device).isEmpty())
          && !device.equals(auth.identity.id())
          && rights.role(auth.identity.id()) == Role.ADMIN
          && !auth.trust.strangers(access).contains(device)) {
        due.add(device);
      }
    }
    return due;
  }

  /** Each of these devices that has an open demotion, with its lower role. */
  static List<Grantee> lowered(AuthContext auth, SpaceAccess access, List<PublicKey> devices) {
    List<Grantee> lowered = new ArrayList<>();
    for (PublicKey device : devices) {
      List<AccessRecord> open = access.rights().openDemotions(device);
      if (!open.isEmpty()) {
        lowered.add(grantee(auth, access, open.get(0), device));
      }
    }
    return lowered;
  }

  /**
   * The members with a closing that no grant follows, each with its present role. Earlier releases
   * take that for a removal. A new grant would outlast a finding against the author of the present
   * one, so only that author repeats an admin's.
   *
   * @param closed the devices whose demotions this device has just closed
   */
  static List<Grantee> toGrantAgain(AuthContext auth, SpaceAccess access, List<PublicKey> closed) {
    Rights rights = access.rights();
    PublicKey self = auth.identity.id();
    List<Grantee> grantees = new ArrayList<>();
    for (PublicKey device : endingInAClosing(access)) {
      Role role = rights.role(device);
      if (role != null
          && !device.equals(self)
          && rights.role(self) == Role.ADMIN
          && rights.unclosedDemotions(device).isEmpty()
          && !auth.trust.strangers(access).contains(device)) {
        // Leaves out the grants that may have come late.
        auth.holds.cases(access).rights().currentGrants(device).stream()
            .filter(grant -> grant.roleOf(device) == role && rights.isLive(device, grant.id()))
            .filter(
                grant ->
                    grant.author().equals(self) || (role != Role.ADMIN && closed.contains(device)))
            .findFirst()
            .ifPresent(grant -> grantees.add(grantee(auth, access, grant, device)));
      }
    }
    return grantees;
  }

  private static Set<PublicKey> endingInAClosing(SpaceAccess access) {
    Set<PublicKey> devices = new TreeSet<>();
    for (AccessRecord removal : access.rights().removals()) {
      if (removal.action() instanceof Action.Remove remove
          && remove.closes() != null
          && access.rights().takesEffect(removal.id())
          && access.rights().allGrants(remove.device()).stream()
              .noneMatch(grant -> access.follows(grant.id(), removal.id()))) {
        devices.add(remove.device());
      }
    }
    return devices;
  }

  private static Grantee grantee(
      AuthContext auth, SpaceAccess access, AccessRecord grant, PublicKey device) {
    DeviceKeys keys = grant.grants().get(grant.indexOf(device)).device();
    String name = Names.base(auth.keyring.deviceName(access.space(), device));
    return new Grantee(name, keys, grant.roleOf(device));
  }
}
