package org.blindrelay.server;

import java.nio.file.Files;
import java.util.List;
import java.util.TreeSet;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.membership.Endangered;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.server.store.StoreFolder;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;

/**
 * Sets aside a store whose index is damaged, so that the node rebuilds as after a lost disk.
 *
 * <p>It does so only while both other replicas of each of its partitions vote, since one of them
 * then has whatever was acked, and while declaring the node lost would endanger nothing: the store
 * may have what a replica lacks, also of a partition that it has left. It asks with its store
 * closed. So of two damaged nodes, at most one can see the other vote. Nothing is deleted.
 */
final class Rebuilding {
  private static final int FAILURES_BETWEEN_CHECKS = 3;

  private final NodeDirectory directory;
  private final NodeConfig config;
  private int failures;

  Rebuilding(NodeDirectory directory, NodeConfig config) {
    this.directory = directory;
    this.config = config;
  }

  /** Takes what has closed the store, and returns whether that is now set aside. */
  boolean after(@Nullable Throwable failure) {
    if (!RocksEngine.blamesIndex(failure) || ++failures % FAILURES_BETWEEN_CHECKS != 0) {
      return false;
    }
    StoreFolder store = directory.store();
    try {
      requireRoom(
          store,
          "make some or, if 'cluster may-stop' allows, stop the node, delete "
              + (store.path() + " and start it"));
      requirePeers();
      if (!RocksEngine.hasDamagedIndex(store.path())) {
        return false;
      }
      requirePeers(); // Reading the index may have taken long.

      store.moveOut();
    } catch (BlindrelayException e) {
      Log.error("the damaged store is not rebuilt yet: " + e.getMessage());
      return false;
    }
    Log.error(
        "the store's index is damaged, so the node rebuilds from its peers. Check the disk, and"
            + (" delete " + store.damaged() + " once the node serves"));
    return true;
  }

  static void requireRoom(StoreFolder store, String remedy) {
    if (Files.exists(store.damaged())) {
      throw new BlindrelayException(
          store.damaged() + " holds an earlier one; check the disk, and delete that folder");
    } else if (store.path().toFile().getUsableSpace() < store.bytes()) {
      throw new BlindrelayException("the disk has no room for a second; " + remedy);
    }
  }

  private void requirePeers() {
    ConfigStore configStore = new ConfigStore(CharterFile.read(directory.path()), next -> {});
    FailureDetector failureDetector;
    try (Enquiries others = new Enquiries(config.self(), config.signer(), configStore)) {
      failureDetector = others.survey().failureDetector();
    }
    requireDispensable(config.self(), configStore.clusterConfig().map(), failureDetector);
  }

  static void requireDispensable(int self, ClusterMap map, FailureDetector failureDetector) {
    TreeSet<Integer> awaited = new TreeSet<>();
    for (int number = 0; number < map.partitions().size(); number++) {
      ClusterMap.Partition partition = map.partitions().get(number);
      for (int node : partition.replicas()) {
        if (partition.members().contains(self)
            && node != self
            && !failureDetector.votes(node, number, map)) {
          awaited.add(node);
        }
      }
    }
    if (!awaited.isEmpty()) {
      throw new BlindrelayException(
          "it may hold the only copy of a change until "
              + Trouble.name(List.copyOf(awaited))
              + " can vote; see 'cluster status'");
    }
    List<String> risks = new Endangered(map, failureDetector, List.of(self)).reasons();
    if (!risks.isEmpty()) {
      throw new BlindrelayException(
          ("that would be like giving this node up, and " + String.join("; ", risks))
              + ". To rebuild all the same, stop the node, move its store away and keep that");
    }
  }
}
