package org.blindrelay.client.auth.quarantine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A decision about a device that no removal has settled yet. Until one does, the replicas say which
 * of its items came after the decision.
 *
 * @param record the failed removal or the lower grant; null for a revocation
 */
public record OpenCase(Kind kind, PublicKey device, @Nullable Hash record) {
  public enum Kind {
    REVOKED,
    SUSPENDED,
    DEMOTED
  }

  public static OpenCase revoked(PublicKey device) {
    return new OpenCase(Kind.REVOKED, device, null);
  }

  public static OpenCase demoted(PublicKey device, AccessRecord grant) {
    return new OpenCase(Kind.DEMOTED, device, grant.id());
  }

  public static OpenCase suspended(PublicKey device, AccessRecord removal) {
    return new OpenCase(Kind.SUSPENDED, device, removal.id());
  }

  /** The suspensions and demotions that these rights show. */
  public static List<OpenCase> in(SpaceAccess access, Rights rights) {
    List<OpenCase> cases = new ArrayList<>();
    for (PublicKey device : rights.suspended()) {
      cases.add(suspended(device, requireNonNull(rights.suspension(device)).removal()));
    }
    for (PublicKey device : rights.regranted()) {
      if (rights.suspension(device) == null) {
        DemotionNotes.carriedOver(access, rights, device)
            .forEach(grant -> cases.add(demoted(device, grant)));
        rights.openDemotions(device).forEach(grant -> cases.add(demoted(device, grant)));
      } else {
        rights.suspendedDemotions(device).forEach(grant -> cases.add(demoted(device, grant)));
      }
    }
    return cases;
  }

  /** The device's cases, and a suspension for each removal that could come to be one. */
  static List<OpenCase> possible(Rights rights, PublicKey device) {
    List<OpenCase> cases = new ArrayList<>();
    Suspension suspension = rights.suspension(device);
    if (suspension != null) {
      cases.add(suspended(device, suspension.removal()));
      rights.suspendedDemotions(device).forEach(grant -> cases.add(demoted(device, grant)));
    } else {
      rights.unclosedDemotions(device).forEach(grant -> cases.add(demoted(device, grant)));
    }
    for (AccessRecord grant : rights.allGrants(device)) {
      rights.endings(device, grant.id()).forEach(removal -> cases.add(suspended(device, removal)));
    }
    return cases;
  }

  /** The revocation's term, or else the record. */
  public Hash decision(RevocationList list) {
    return record != null ? record : list.term(device);
  }

  /**
   * Whether it bears on what the device did under a grant. A demotion spares all but the earlier,
   * higher ones.
   */
  public boolean reaches(SpaceAccess access, Hash grant) {
    return kind != Kind.DEMOTED
        || record == null
        || (!access.follows(grant, record)
            && (access.record(grant).gives(device, Role.ADMIN)
                || !access.record(record).gives(device, Role.WRITER)));
  }

  /** The same of a bundle. What an earlier release wrote, and went on showing, stays. */
  public boolean reaches(SpaceAccess access, BundleHeader bundle) {
    return reaches(access, bundle.context().grant())
        && !(bundle.version().compareTo(FormatVersion.V0_5) < 0 && sparesOldBundles(access));
  }

  /** Whether it makes an admin a writer under rules by which that held no bundle. */
  public boolean sparesOldBundles(SpaceAccess access) {
    return kind == Kind.DEMOTED
        && record != null
        && access.record(record).gives(device, Role.WRITER)
        && !DemotionNotes.holdsBundles(access, access.record(record));
  }

  /** The bundles that the decision's author had seen, which are never late. */
  public List<Hash> kept(SpaceAccess access) {
    if (record == null) {
      return List.of();
    } else if (access.record(record).action() instanceof Action.Remove failed) {
      return failed.device().equals(device) ? failed.kept() : List.of();
    }
    return DemotionNotes.seen(access, access.record(record), device);
  }
}
