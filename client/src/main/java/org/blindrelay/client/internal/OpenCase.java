package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A decision about a device that no removal has settled yet. Until one does, the replicas say which
 * of its items came after the decision.
 *
 * @param record the failed removal or the lower grant; null for a revocation
 */
record OpenCase(Kind kind, PublicKey device, @Nullable Hash record) {
  enum Kind {
    REVOKED,
    SUSPENDED,
    DEMOTED
  }

  static OpenCase revoked(PublicKey device) {
    return new OpenCase(Kind.REVOKED, device, null);
  }

  /** The suspensions and demotions that these rights show. */
  static List<OpenCase> in(Rights rights) {
    List<OpenCase> cases = new ArrayList<>();
    rights.suspended().forEach(device -> cases.addAll(of(rights, device)));
    rights.regranted().stream()
        .filter(device -> rights.suspension(device) == null)
        .forEach(device -> cases.addAll(of(rights, device)));
    return cases;
  }

  private static List<OpenCase> of(Rights rights, PublicKey device) {
    List<OpenCase> cases = new ArrayList<>();
    Suspension suspension = rights.suspension(device);
    if (suspension != null) {
      cases.add(new OpenCase(Kind.SUSPENDED, device, suspension.removal().id()));
    } else if (rights.regranted().contains(device)) {
      rights
          .openDemotions(device)
          .forEach(grant -> cases.add(new OpenCase(Kind.DEMOTED, device, grant.id())));
    }
    return cases;
  }

  /** The device's demotions, and a suspension for each removal that could come to be one. */
  static List<OpenCase> possible(Rights rights, PublicKey device) {
    List<OpenCase> cases = of(rights, device);
    for (AccessRecord grant : rights.allGrants(device)) {
      rights
          .endings(device, grant.id())
          .forEach(removal -> cases.add(new OpenCase(Kind.SUSPENDED, device, removal.id())));
    }
    return cases;
  }

  /** The revocation's term, or else the record. */
  Hash decision(RevocationList list) {
    return record != null ? record : list.term(device);
  }

  /** Whether it can take the effect from the device's bundles, and not only from its records. */
  boolean concernsBundles(SpaceAccess access) {
    return kind != Kind.DEMOTED
        || record == null
        || !access.record(record).gives(device, Role.WRITER);
  }

  /** The bundles that the decision's author had seen, which are never late. */
  List<Hash> kept(SpaceAccess access) {
    if (record == null) {
      return List.of();
    } else if (access.record(record).action() instanceof Action.Remove failed) {
      return failed.device().equals(device) ? failed.kept() : List.of();
    }
    return Demotions.seen(access, access.record(record), device);
  }
}
