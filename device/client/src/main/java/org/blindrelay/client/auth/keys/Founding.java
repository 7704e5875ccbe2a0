package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.secrets.ContentKey;

/** A new space's first record, with the sheets of its wrapped keys. */
public record Founding(Statement record, Wraps wraps) {
  public static final String RECOVERY_NAME = "recovery key";

  /** Makes a space that the founder, the recovery key and these other devices administer. */
  public static Founding of(
      String name,
      Identity founder,
      Credential credential,
      DeviceKeys recovery,
      List<Grantee> others,
      Predicate<PublicKey> getsNoKey,
      Random random) {
    List<Grantee> all = new ArrayList<>(others);
    all.add(new Grantee(founder.name(), founder.keys(), Role.ADMIN));
    all.add(new Grantee(RECOVERY_NAME, recovery, Role.ADMIN));
    List<Grantee> grantees = Grantee.sorted(all);
    ContentKey key = ContentKey.generate(random);
    Action.Found found =
        new Action.Found(
            credential.encode(),
            key.commitment(),
            Sealed.SPACE_NAME.sealList(key, List.of(name), Encoder::string, random),
            Grantee.grants(grantees),
            Grantee.sealNames(grantees, key, random));
    List<DeviceKeys> trusted = new ArrayList<>(Grantee.devices(grantees));
    trusted.removeIf(device -> getsNoKey.test(device.id()));
    Wraps wraps = Wrapping.wrap(Hash.ZERO, founder.id(), List.of(key), trusted, random);
    return new Founding(AccessRecord.found(founder.signer(), found, wraps), wraps);
  }
}
