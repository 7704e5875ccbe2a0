package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.RevocationStore;
import org.jspecify.annotations.Nullable;

/** Which spaces and keys the revocation list leaves this device to write with. */
final class Trust {
  private final Holdings holdings;
  private final RevocationStore revocations;
  private final PublicKey self;

  Trust(Holdings holdings, RevocationStore revocations, PublicKey self) {
    this.holdings = holdings;
    this.revocations = revocations;
    this.self = self;
  }

  RevocationList list() {
    return revocations.list();
  }

  boolean withholdsKeysFrom(PublicKey device) {
    return list().withholdsKeysFrom(device) && !device.equals(self);
  }

  /** The administrators whose word for a space still counts. */
  List<PublicKey> sponsors(Hash space) {
    Credential founder = founder(space);
    return founder == null ? List.of() : list().sponsors(space, founder);
  }

  /** Whether a space may be an impostor's. The directory is named by the organization itself. */
  boolean doubts(Hash space) {
    if (list().entries().isEmpty() || space.equals(holdings.organization().directory())) {
      return false;
    }
    Credential founder = founder(space);
    return founder != null && list().sponsors(space, founder).isEmpty();
  }

  /** Reads one record, since a large space's rights take long to load. */
  private @Nullable Credential founder(Hash space) {
    long position = holdings.store().space(space).position(space);
    return position != 0
            && holdings.item(space, position) instanceof Statement record
            && new AccessRecord(record).action() instanceof Action.Found found
        ? Credential.decode(found.credential())
        : null;
  }

  static String whyDoubted(Hash space) {
    return "was founded by an administrator who is revoked, and may be an impostor. Nothing can be"
        + (" written in it unless another administrator runs 'org vouch --space " + space + "'.");
  }

  /** Whether an invite's credential is to replace one that was cut. Throws if it is no good. */
  boolean renews(Credential offered, Credential present) {
    if (list().shutOutBy(offered) != null
        || list().isRevoked(offered.issuer(holdings.organization().recovery().id()))) {
      throw new BlindrelayException(
          "That invite is of no use: this device, or the administrator who made it, was revoked.");
    }
    return list().shutOutBy(present) != null;
  }

  void requireWritable(Hash space) {
    if (list().isRevoked(self)) {
      throw new BlindrelayException("This device was revoked, and can change nothing.");
    } else if (doubts(space)) {
      throw new BlindrelayException("That space " + whyDoubted(space));
    }
  }

  /**
   * Of a space's epochs, in their order, those whose keys are known to have been kept from the
   * members that are to get none. A key opens all earlier ones, so the last to reach such a member
   * spoils those too.
   */
  List<AccessRecord> safeEpochs(SpaceAccess access) {
    List<PublicKey> barred = new ArrayList<>();
    for (PublicKey device :
        list().entries().isEmpty() ? List.<PublicKey>of() : access.rights().everGranted()) {
      if (withholdsKeysFrom(device) && access.isMember(device)) {
        barred.add(device);
      }
    }
    if (barred.isEmpty()) {
      return access.epochs();
    }
    SpaceStore store = holdings.store().space(access.space());
    Function<Hash, @Nullable Part> parts =
        id -> {
          byte[] encoded = store.part(id);
          return encoded == null ? null : Part.decode(encoded);
        };
    List<AccessRecord> safe = new ArrayList<>();
    List<AccessRecord> records = access.records();
    for (int i = records.size() - 1; i >= 0; i--) {
      AccessRecord record = records.get(i);
      if (barred.stream().anyMatch(device -> record.wrapFor(device, parts) != null)) {
        break;
      } else if (record.action() instanceof Action.StartsEpoch
          && !barred.contains(record.author())
          && holdings.missingParts(access.space(), record.parts()).isEmpty()) {
        safe.add(0, record);
      }
    }
    return safe;
  }
}
