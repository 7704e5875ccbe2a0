package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.jspecify.annotations.Nullable;

/** The names that a space's grants give its devices. */
final class MemberNames {
  private static final int MAX_CACHED_RECORDS = 256;

  private final EpochKeys keys;
  private final Map<Hash, List<String>> byRecord = new LruMap<>(MAX_CACHED_RECORDS);

  MemberNames(EpochKeys keys) {
    this.keys = keys;
  }

  /** The name in the device's grant of lowest id, among those that stand if any do. */
  String of(SpaceAccess access, PublicKey device) {
    Comparator<AccessRecord> standingFirst =
        Comparator.comparing(grant -> !access.rights().stands(grant.id()));
    return access.rights().allGrants(device).stream()
        .min(standingFirst.thenComparing(AccessRecord::id))
        .map(grant -> nameIn(access.space(), grant, device))
        .orElse(device.brief());
  }

  /** The device that a user means, preferring current members to former ones; or null. */
  @Nullable PublicKey find(SpaceAccess access, String reference) {
    String name = Names.base(reference);
    List<PublicKey> members = new ArrayList<>();
    List<PublicKey> former = new ArrayList<>();
    for (PublicKey device : access.rights().everGranted()) {
      if (of(access, device).equals(name)) {
        (access.isMember(device) ? members : former).add(device);
      }
    }
    PublicKey member = Names.pick(reference, members);
    return member != null ? member : Names.pick(reference, former);
  }

  private String nameIn(Hash space, AccessRecord grant, PublicKey device) {
    List<String> names = byRecord.get(grant.id());
    if (names == null) {
      ContentKey key = keys.key(space, grant.deliveredEpochs().get(0));
      if (key == null) {
        return device.brief();
      }
      byte[] sealed = ((Action.GivesRoles) grant.action()).sealedNames();
      names = Sealed.DEVICE_NAMES.openList(key, sealed, Decoder::string);
      byRecord.put(grant.id(), names);
    }
    int index = grant.indexOf(device);
    return Names.orBrief(index < names.size() ? names.get(index) : null, device);
  }
}
