package org.blindrelay.server.store;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.membership.trust.StoreTrust.Holding;
import org.blindrelay.server.Enquiries;
import org.blindrelay.server.Log;
import org.blindrelay.server.Polling;
import org.blindrelay.wire.control.Note;

/**
 * A node's wait for its store. It watches the disk, and asks the cluster for {@link StoreTrust}.
 */
public final class StoreWait {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final int LOOKS_PER_SURVEY = 10;
  private static final int LOOKS_PER_SEARCH = 100;

  private final StoreFiles files;
  private final StoreTrust trust;
  private final NodeConfig config;
  private volatile ClusterMap newestSeen;
  private boolean sawForeign;

  public StoreWait(StoreFiles files, StoreTrust trust, NodeConfig config) {
    this.files = files;
    this.trust = trust;
    this.config = config;
    this.newestSeen = config.map();
  }

  /** The newest map that it has come across. Any thread may call. */
  public ClusterMap newestSeen() {
    return newestSeen;
  }

  /** Whether the node has its own store. Throws while that store's place is out of reach. */
  public boolean isOver() {
    if (trust.look() == Holding.OWN) {
      files.upgrade(config.self());
    }
    Holding holding = trust.look();
    if (holding == Holding.FOREIGN && !sawForeign) {
      Log.warn(
          files.store().path()
              + " holds another cluster's store, which the node leaves untouched. Mount this"
              + " node's own disk there, or an empty one");
    }
    sawForeign = holding == Holding.FOREIGN;
    if (holding == Holding.OUT_OF_REACH) {
      throw new BlindrelayException(
          "cannot create the store, or open it: "
              + files.store().path()
              + " is no folder in reach");
    }
    return holding == Holding.OWN;
  }

  /** Returns once it {@link #isOver}, or the node is to stop. */
  public void await(BooleanSupplier stopping) {
    Log.warn(
        files.store().path()
            + " holds no store, or not this node's own. If its disk is late, mount it. Otherwise"
            + " the node rebuilds once the others have answered that they are current, and writes"
            + " nothing until then. 'cluster status' says what it waits for");
    int unasked = LOOKS_PER_SURVEY;
    for (int looks = 1; !stopping.getAsBoolean() && !isOver(); looks++) {
      if (trust.isMapVouchedFor() && ++unasked > LOOKS_PER_SURVEY) {
        unasked = 0;
        survey(true);
      } else if (!trust.isMapVouchedFor() && looks % LOOKS_PER_SEARCH == 0) {
        survey(false);
      } else {
        Polling.pause(LOOK_EVERY);
      }
    }
  }

  /** Before its map is vouched for, it only looks for a cluster whose voters it cannot reach. */
  private void survey(boolean always) {
    ClusterConfig charter = trust.charter();
    ConfigStore learnt = new ConfigStore(charter, next -> {});
    try (Enquiries others = new Enquiries(config.self(), config.signer(), learnt)) {
      if (always
          || others.ask(charter.voters(), Note.newBuilder().setSurvey(true)).entrySet().stream()
              .allMatch(one -> one.getKey() == config.self() || one.getValue().hasFailure())) {
        Watch watch = others.survey();
        newestSeen = learnt.map();
        trust.replaceIfUnneeded(learnt.clusterConfig().map(), watch.failureDetector());
      }
    }
  }
}
