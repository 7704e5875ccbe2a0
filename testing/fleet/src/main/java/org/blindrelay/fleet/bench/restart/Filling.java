package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verifier;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * Writes straight into the stores of a stopped cluster of three. It fills node 0's, and gives the
 * others hard links to the files that never change, so that three stores take the room of one.
 */
final class Filling implements AutoCloseable {
  private final LocalCluster cluster;
  private final ClusterMap map;
  private final Engine engine;
  private final List<Store> partitions;
  private final ThreadLocal<Boolean> dropsBodies = ThreadLocal.withInitial(() -> false);

  Filling(LocalCluster cluster) {
    this.cluster = cluster;
    this.map = cluster.map();
    this.engine = RocksEngine.open(cluster.dataDir(0));
    Engine filtered =
        new ForwardingEngine(engine) {
          @Override
          public void write(Batch batch) {
            if (dropsBodies.get()) {
              batch.writes().removeIf(write -> write.table() == Table.BODIES);
            }
            super.write(batch);
          }
        };
    this.partitions =
        IntStream.range(0, map.partitions().size()).mapToObj(p -> new Store(filtered, p)).toList();
  }

  static void add(Store store, ScaledHistory.Records records) {
    records.parts().forEach(store.space(records.space())::addPart);
    add(store, records.space(), records.items());
  }

  static void add(Store store, Hash space, List<? extends Item> items) {
    SpaceStore stored = store.space(space);
    Verifier verifier = new Verifier();
    items.forEach(item -> stored.add(verifier.verify(item), new Batch()));
    store.tidy();
  }

  void add(ScaledHistory.Records records) {
    Store store = partitions.get(map.partitionNumber(records.space()));
    synchronized (store) {
      add(store, records);
    }
  }

  /** Without bodies, the servers can vouch for the items but not send them. Thread-safe. */
  void add(Hash space, List<? extends Item> items, boolean withBodies) {
    Store store = partitions.get(map.partitionNumber(space));
    synchronized (store) {
      dropsBodies.set(!withBodies);
      add(store, space, items);
      dropsBodies.remove();
    }
  }

  /** Makes the other two stores. */
  void replicate() throws IOException {
    engine.sync();
    engine.close();
    for (int node = 1; node < ClusterMap.REPLICAS; node++) {
      Path folder = cluster.dataDir(node);
      for (Path file : StoreFiles.list(cluster.dataDir(0))) {
        Path copy = folder.resolve(cluster.dataDir(0).relativize(file));
        Files.createDirectories(copy.getParent());
        if (file.toString().endsWith(".sst") || file.toString().endsWith(".packed")) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
