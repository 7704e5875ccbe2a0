package org.blindrelay.client.auth;

import java.util.List;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Relocations;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.MapCodec;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.sync.revocation.OwedNotices;
import org.blindrelay.transport.Addresses;

/** Signs notices of moving and the organization's seeds, with a recovery key that is not kept. */
public final class Relocator {
  private static final int MAX_SEEDS = 4;
  private static final int MAX_MAP_BYTES = RevocationEntry.MAX_BYTES - 1024;

  private final AuthContext auth;
  private final RecoveryKit kit;

  /** Throws unless this device is an administrator, and the key is its organization's. */
  public Relocator(AuthContext auth, RecoveryKit kit) {
    this.auth = auth;
    this.kit = kit;
    auth.directory.requireAdministrator();
    if (!kit.organization().recovery().equals(auth.organization.recovery())) {
      throw new BlindrelayException(
          "That recovery file is another organization's, so nothing was changed.");
    }
  }

  /** Returns the notice that leads to that cluster, which is signed now unless it is the latest. */
  public Relocate moveTo(ClusterMap to) {
    ClusterMap from = auth.cluster.get();
    Relocate latest = relocations().latest();
    if (latest != null && latest.to().cluster().equals(to.cluster())) {
      new OwedNotices(auth.engine).owe(latest.from().cluster());
      return latest;
    } else if (from == null || from.cluster().equals(to.cluster())) {
      throw new BlindrelayException(
          "A notice of moving names the cluster that is left, and this device knows no other than"
              + " the new one. Run 'org connect' with the former cluster.json first.");
    } else if (MapCodec.encode(from).length + MapCodec.encode(to).length > MAX_MAP_BYTES) {
      throw new BlindrelayException(
          "The two clusters' maps exceed 255 KiB, so nothing was changed. Move to a smaller"
              + " cluster, and add nodes afterwards.");
    }
    Relocate notice =
        new Relocate(
            relocations().nextNumber(),
            from,
            to,
            auth.level().allows(FormatFeature.FORMER_HOSTS_WORD));
    new OwedNotices(auth.engine).owe(from.cluster());
    new OwedNotices(auth.engine).oweIfOverruled(to.cluster());
    publish(notice);
    return notice;
  }

  public void giveUpFormerHosts() {
    OwedNotices owed = new OwedNotices(auth.engine);
    owed.clusters(auth.revocations.list()).forEach(former -> owed.settle(former.cluster()));
  }

  public void setSeeds(List<String> addresses) {
    if (addresses.size() > MAX_SEEDS) {
      throw new BlindrelayException("An organization has at most " + MAX_SEEDS + " seeds.");
    }
    addresses.forEach(Addresses::parse);
    if (!addresses.equals(relocations().seeds())) {
      publish(new RevocationEntry.Seeds(relocations().nextNumber(), addresses));
    }
  }

  private void publish(RevocationEntry.Content content) {
    auth.revocations.queue(
        List.of(
            RevocationEntry.sign(
                auth.organization,
                new DeviceSecrets(kit.key()).signer(),
                Credential.OF_RECOVERY_KEY,
                auth.revocations.list().entries().size(),
                content)));
    auth.spaces.catchUp();
  }

  private Relocations relocations() {
    return auth.revocations.list().relocations();
  }
}
