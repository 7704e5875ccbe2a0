package org.blindrelay.client.auth.keys;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Strangers;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.VerifiedStore;
import org.jspecify.annotations.Nullable;

/** Which spaces and devices the revocation list leaves this device to trust. */
public final class Trust {
  private static final int MAX_CACHED_SPACES = 256;

  private record Found(Object stamp, Hash list, Set<PublicKey> devices) {}

  private final Map<Hash, Found> strangers = new LruMap<>(MAX_CACHED_SPACES);
  private final VerifiedStore verifiedStore;
  private final Supplier<RevocationList> list;
  private final PublicKey self;

  public Trust(VerifiedStore verifiedStore, Supplier<RevocationList> list, PublicKey self) {
    this.verifiedStore = verifiedStore;
    this.list = list;
    this.self = self;
  }

  public RevocationList list() {
    return list.get();
  }

  public boolean withholdsKeysFrom(PublicKey device) {
    return list().withholdsKeysFrom(device) && !device.equals(self);
  }

  public boolean isRevokedOther(PublicKey device) {
    return list().isRevoked(device) && !device.equals(self);
  }

  /** Whether this device is among those that revoked another. */
  public boolean hasRevoked(PublicKey device) {
    return list().revocationsOf(device).stream().anyMatch(each -> each.issuer().equals(self));
  }

  /** Whether a removal asks the device to erase the space, and its author is trusted. */
  public boolean isAskedToErase(Hash space, PublicKey device) {
    SpaceAccess access = verifiedStore.access(space);
    Rights rights = access.rights();
    List<AccessRecord> grants = rights.allGrants(device);
    return !grants.isEmpty()
        && rights.endings(device, grants.get(grants.size() - 1).id()).stream()
            .anyMatch(
                each ->
                    ((Action.Remove) each.action()).erase()
                        && !rights.isInCycle(each.id())
                        && !distrusts(access, each.author()));
  }

  /** The other devices that are revoked, and that no effective removal keeps out of a space. */
  public Set<PublicKey> unremoved(SpaceAccess access) {
    Set<PublicKey> unremoved = unremovedOrSelf(access);
    unremoved.remove(self);
    return unremoved;
  }

  /** The same, with this device if it is one. */
  public Set<PublicKey> unremovedOrSelf(SpaceAccess access) {
    Set<PublicKey> unremoved = revokedIn(access);
    unremoved.removeIf(
        device -> !access.isMember(device) && access.rights().suspension(device) == null);
    return unremoved;
  }

  /** The devices that are revoked, and ever had a role in a space. */
  Set<PublicKey> revokedIn(SpaceAccess access) {
    Set<PublicKey> revoked = new TreeSet<>();
    if (!list().entries().isEmpty()) {
      access.rights().everGranted().stream().filter(list()::isRevoked).forEach(revoked::add);
    }
    return revoked;
  }

  /** The administrators whose word for a space still counts. */
  public List<PublicKey> sponsors(Hash space) {
    Credential founder = founder(space);
    return founder == null ? List.of() : list().sponsors(space, founder);
  }

  /** Whether a space may be an impostor's. The directory is named by the organization itself. */
  public boolean doubts(Hash space) {
    if (list().entries().isEmpty() || space.equals(verifiedStore.organization().directory())) {
      return false;
    }
    Credential founder = founder(space);
    return founder != null && list().sponsors(space, founder).isEmpty();
  }

  /** Reads one record, since a large space's rights take long to load. */
  private @Nullable Credential founder(Hash space) {
    long position = verifiedStore.store().space(space).position(space);
    return position != 0
            && verifiedStore.item(space, position) instanceof Statement record
            && new AccessRecord(record).action() instanceof Action.Found found
        ? Credential.decode(found.credential())
        : null;
  }

  public static String whyDoubted(Hash space) {
    return "was founded by an administrator who is revoked, and may be an impostor. Nothing can be"
        + (" written in it unless another administrator runs 'org vouch --space " + space + "'.");
  }

  public void requireWritable(Hash space) {
    if (list().isRevoked(self)) {
      throw new BlindrelayException("This device was revoked, and can change nothing.");
    } else if (doubts(space)) {
      throw new BlindrelayException("That space " + whyDoubted(space));
    }
  }

  /** The members that are in a space only on a revoked administrator's word. */
  public Set<PublicKey> strangers(SpaceAccess access) {
    Found found = strangers.get(access.space());
    if (found == null || !found.stamp.equals(access.stamp()) || !found.list.equals(list().hash())) {
      found = new Found(access.stamp(), list().hash(), Strangers.in(access, list()));
      strangers.put(access.space(), found);
    }
    return found.devices;
  }

  /** Whether a device may be a thief's, as far as that space is concerned. */
  public boolean distrusts(SpaceAccess access, PublicKey device) {
    return list().withholdsKeysFrom(device) || strangers(access).contains(device);
  }

  /** Whether a member of the space is to get no key of it. */
  public boolean bars(SpaceAccess access, PublicKey device) {
    return distrusts(access, device) && !device.equals(self);
  }
}
