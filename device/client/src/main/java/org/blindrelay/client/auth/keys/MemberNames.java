package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.jspecify.annotations.Nullable;

/** The names that a space's grants give its devices. */
public final class MemberNames {
  private static final int MAX_CACHED_RECORDS = 256;
  private static final int MAX_CACHED_SPACES = 256;

  private record Shared(Object stamp, Set<String> names) {}

  private record Index(Hash space, Object stamp, Map<String, List<PublicKey>> devices) {}

  private final EpochKeys keys;
  private final Map<Hash, Shared> shared = new LruMap<>(MAX_CACHED_SPACES);
  private final Map<Hash, List<String>> byRecord = new LruMap<>(MAX_CACHED_RECORDS);

  /** One command may look up thousands of names in one space. */
  private @Nullable Index lastSearched;

  public MemberNames(EpochKeys keys) {
    this.keys = keys;
  }

  /** The device's name, with the start of its id if any other ever had that name in the space. */
  public String of(SpaceAccess access, PublicKey device) {
    String name = plain(access, device);
    return sharedNames(access).contains(name) ? Names.qualified(name, device) : name;
  }

  /** The name in the device's grant of lowest id, among those that stand if any do. */
  private String plain(SpaceAccess access, PublicKey device) {
    Comparator<AccessRecord> standingFirst =
        Comparator.comparing(grant -> !access.rights().stands(grant.id()));
    return access.rights().allGrants(device).stream()
        .min(standingFirst.thenComparing(AccessRecord::id))
        .map(grant -> nameIn(access.space(), grant, device))
        .orElse(device.brief());
  }

  private Set<String> sharedNames(SpaceAccess access) {
    Shared known = shared.get(access.space());
    if (known == null || !known.stamp.equals(access.stamp())) {
      known = new Shared(access.stamp(), new HashSet<>());
      Set<String> seen = new HashSet<>();
      for (PublicKey device : access.rights().everGranted()) {
        String name = plain(access, device);
        if (!seen.add(name)) {
          known.names.add(name);
        }
      }
      shared.put(access.space(), known);
    }
    return known.names;
  }

  /** The one candidate that a user means, or null. Throws if the reference fits several. */
  public @Nullable PublicKey find(
      SpaceAccess access, String reference, Predicate<PublicKey> isCandidate) {
    String name = Names.base(reference);
    List<PublicKey> namesakes = new ArrayList<>(byName(access).getOrDefault(name, List.of()));
    namesakes.removeIf(isCandidate.negate());
    return Names.pick(reference, namesakes);
  }

  private Map<String, List<PublicKey>> byName(SpaceAccess access) {
    Index last = lastSearched;
    if (last != null && last.space.equals(access.space()) && last.stamp.equals(access.stamp())) {
      return last.devices;
    }
    Map<String, List<PublicKey>> devices = new HashMap<>();
    boolean lacksKey = false;
    for (PublicKey device : access.rights().everGranted()) {
      String name = plain(access, device);
      lacksKey |= name.equals(device.brief());
      devices.computeIfAbsent(name, unused -> new ArrayList<>(1)).add(device);
    }
    lastSearched = lacksKey ? null : new Index(access.space(), access.stamp(), devices);
    return devices;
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
