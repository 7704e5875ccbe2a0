package org.blindrelay.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.blindrelay.client.auth.Relocator;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.transport.ClusterMapJson;

/**
 * Takes the organization to another host, on an administrator's device. It holds the recovery key
 * in memory only. Thread-safe.
 */
public final class Hosting {
  private final Core core;
  private final BooleanSupplier trySync;
  private final Supplier<Syncer> syncer;
  private final RecoveryKit kit;

  Hosting(Core core, BooleanSupplier trySync, Supplier<Syncer> syncer, RecoveryKit kit) {
    this.core = core;
    this.trySync = trySync;
    this.syncer = syncer;
    this.kit = kit;
    core.with(parts -> new Relocator(parts, kit));
  }

  /**
   * Signs a notice of moving, follows it, and hands it to both clusters. Throws, having changed
   * nothing, unless the new cluster takes this device. Repeating it signs nothing more.
   *
   * @return what is left to be done, in sentences
   */
  public List<String> moveTo(String clusterJson) {
    ClusterMap to = ClusterMapJson.parse(clusterJson);
    String refusal = syncer.get().tryCluster(to);
    if (refusal != null) {
      throw new BlindrelayException(
          "The new cluster does not take this device, so nothing was changed: " + refusal + ".");
    }
    boolean unused = trySync.getAsBoolean(); // The former host need not help.
    ClusterMap from = core.with(parts -> new Relocator(parts, kit).moveTo(to)).from();
    List<String> left = new ArrayList<>();
    // The new cluster must know who is revoked before anyone else learns where it is.
    if (!trySync.getAsBoolean() && !core.transact(() -> core.revocations().unacked().isEmpty())) {
      left.add(
          "The new cluster has not saved the notice, so the former one was not told. Sync, and"
              + " repeat this.");
      return left;
    }
    String failure = syncer.get().tellOfRelocation(from);
    if (failure != null) {
      left.add(
          ("The former cluster did not take the notice (" + failure + "). Devices will hear of it")
              + " only from shipmates, files and seeds.");
    }
    return left;
  }

  /**
   * Names the addresses, each as {@code HOST:PORT}, at which devices ask hourly whether the
   * organization has moved. They replace any earlier ones. Sync next.
   */
  public void setSeeds(List<String> addresses) {
    core.run(() -> new Relocator(core.workspace(), kit).setSeeds(List.copyOf(addresses)));
  }
}
