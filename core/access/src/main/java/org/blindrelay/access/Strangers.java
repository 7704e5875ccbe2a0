package org.blindrelay.access;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Finds the members of a space that are in it only on a revoked administrator's word. Any may be a
 * thief's own device, so none is given a key. The answer depends only on the set of records and on
 * the revocation list.
 *
 * <p>A grant is <em>upheld</em> if an administrator has vouched for it or for its device. So is one
 * whose author's own grant is upheld, unless the author was revoked and the revocation keeps
 * neither the record nor the device. A stranger never had a grant that stands and is upheld.
 */
public final class Strangers {
  private final SpaceAccess access;
  private final RevocationList list;

  /** The granting records whose authors' own grants are upheld. */
  private final Set<Hash> rightful = new HashSet<>();

  private Strangers(SpaceAccess access, RevocationList list) {
    this.access = access;
    this.list = list;
  }

  /** In order of id. Revoked devices are not among them. */
  public static Set<PublicKey> in(SpaceAccess access, RevocationList list) {
    Set<PublicKey> members = ever(access, list);
    members.removeIf(device -> !access.isMember(device));
    return members;
  }

  /** The same with those that have left the space. */
  public static Set<PublicKey> ever(SpaceAccess access, RevocationList list) {
    return list.entries().isEmpty() ? new TreeSet<>() : new Strangers(access, list).find();
  }

  private Set<PublicKey> find() {
    Set<PublicKey> doubted = new TreeSet<>();
    Set<PublicKey> known = new HashSet<>(Set.of(list.organization().recovery().id()));
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.GivesRoles && access.rights().stands(record.id())) {
        if (record.action() instanceof Action.Found found
            ? !list.isCut(Credential.decode(found.credential()))
            : isUpheld(access.record(record.authority()), record.author())) {
          rightful.add(record.id());
        }
        for (Grant grant : record.grants()) {
          PublicKey device = grant.device().id();
          (isUpheld(record, device) ? known : doubted).add(device);
        }
      }
    }
    doubted.removeAll(known);
    doubted.removeIf(list::isRevoked);
    return doubted;
  }

  private boolean isUpheld(AccessRecord grant, PublicKey device) {
    boolean isRightful = rightful.contains(grant.id());
    if (device.equals(list.organization().recovery().id())
        || (isRightful && (device.equals(grant.author()) || list.keeps(grant.author(), grant.id())))
        || list.isVouchedFor(grant.id())) {
      return true;
    }
    Hash enrolment = list.enrolmentOf(device);
    return (isRightful && list.keeps(grant.author(), enrolment)) || list.isVouchedFor(enrolment);
  }
}
