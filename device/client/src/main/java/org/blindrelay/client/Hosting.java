package org.blindrelay.client;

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
   * Signs a notice of moving, follows it, and hands it to both clusters. The former one then saves
   * nothing more; until it has the notice, each sync of this device tries again. Throws, having
   * signed nothing, unless the new cluster takes this device. Repeating it signs nothing more.
   *
   * <p>What the former cluster saved last reaches the new one from a mirror, or from the devices
   * that still hold it.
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
    core.with(parts -> new Relocator(parts, kit).moveTo(to));
    boolean isSaved =
        trySync.getAsBoolean() || core.transact(() -> core.revocations().unacked().isEmpty());
    if (!core.map().cluster().equals(to.cluster())) {
      throw new BlindrelayException(
          "The organization has not moved, since a notice that this device had missed outranks the"
              + " new one. It has that now, so repeat this.");
    } else if (!isSaved) {
      return List.of(
          "The new cluster has not saved the notice, so the former one was not told. Sync until"
              + " 'status' no longer says that the move is unfinished.");
    }
    String failure = syncer.get().tellFormerHosts();
    return failure == null
        ? List.of()
        : List.of(
            ("The former cluster did not take the notice (" + failure + "), so it may go on saving")
                + " work. Each sync of this device tries again. Until then devices hear only from"
                + " shipmates, files and seeds.");
  }

  /** Stops trying to tell the former clusters of a move. For hosts that are gone for good. */
  public void giveUpFormerHosts() {
    core.run(() -> new Relocator(core.workspace(), kit).giveUpFormerHosts());
  }

  /**
   * Names the addresses, each as {@code HOST:PORT}, at which devices ask hourly whether the
   * organization has moved. They replace any earlier ones. Sync next.
   */
  public void setSeeds(List<String> addresses) {
    boolean unused = trySync.getAsBoolean(); // So that they outrank any that it had missed.
    core.run(() -> new Relocator(core.workspace(), kit).setSeeds(List.copyOf(addresses)));
  }
}
