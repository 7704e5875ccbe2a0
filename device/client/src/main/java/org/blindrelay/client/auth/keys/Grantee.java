package org.blindrelay.client.auth.keys;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Grant;
import org.blindrelay.access.Role;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;

/** A device that is to get a role. */
public record Grantee(String name, DeviceKeys keys, Role role) {
  /** In the order that a record requires, and each device once. */
  public static List<Grantee> sorted(Collection<Grantee> grantees) {
    Map<PublicKey, Grantee> byId = new TreeMap<>();
    grantees.forEach(grantee -> byId.put(grantee.keys.id(), grantee));
    return new ArrayList<>(byId.values());
  }

  public static List<Grant> grants(List<Grantee> grantees) {
    return grantees.stream().map(each -> new Grant(each.keys, each.role)).collect(toList());
  }

  public static List<DeviceKeys> devices(List<Grantee> grantees) {
    return grantees.stream().map(Grantee::keys).collect(toList());
  }

  public static byte[] sealNames(List<Grantee> grantees, ContentKey key, Random random) {
    return Sealed.DEVICE_NAMES.sealList(
        key, grantees, (out, each) -> out.string(each.name), random);
  }
}
