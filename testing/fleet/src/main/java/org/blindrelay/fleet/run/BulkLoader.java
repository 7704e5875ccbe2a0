package org.blindrelay.fleet.run;

import com.google.gson.Gson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.fleet.history.HistoryPlan;
import org.blindrelay.fleet.history.SpaceHistory;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.kit.Spool;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.record.Holding;
import org.blindrelay.fleet.record.Tally;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * Writes the history straight into the stores of this worker's stopped servers. A worker builds
 * only the spaces that they hold, so no history crosses the network. Shore edits are built with the
 * rest, and wait in files until the returning devices have synced without them.
 */
final class BulkLoader {
  /** What was built for one space. It is kept in a file, beside one with all the bundles' ids. */
  private record Built(Holding holding, List<String> lastOfEachAuthor) {}

  private final Kit kit;
  private final LocalCluster cluster;
  private final ClusterMap map;
  private final Share share;
  private final Path dir;
  private final List<Integer> spaces;

  BulkLoader(Kit kit, LocalCluster cluster, Share share, Path dir) {
    this.kit = kit;
    this.cluster = cluster;
    this.map = cluster.map();
    this.share = share;
    this.dir = dir;
    this.spaces =
        IntStream.range(0, kit.fleet().spaces())
            .filter(space -> !ownReplicas(kit.roster().spaceId(space)).isEmpty())
            .boxed()
            .toList();
  }

  void loadHistory(Progress progress) {
    progress.say("drawing the history");
    boolean[] own = new boolean[kit.fleet().spaces()];
    spaces.forEach(space -> own[space] = true);
    HistoryPlan plan = new HistoryPlan(kit.fleet(), (space, document) -> own[space]);
    Disk.attempt("create", dir, () -> Files.createDirectories(dir));
    try (Stores stores = new Stores()) {
      stores.load(kit.access());
      progress.forEach(
          "building the history of " + spaces.size() + " spaces",
          spaces,
          space -> build(plan, space, stores));
    }
  }

  void loadShoreEdits(Progress progress) {
    try (Stores stores = new Stores()) {
      progress.forEach(
          "loading the shore edits", spaces, space -> stores.load(file(space, "shore")));
    }
    spaces.forEach(space -> Disk.deleteTree(file(space, "shore")));
  }

  /** Those of a space's three servers that are this worker's. */
  List<Integer> ownReplicas(Hash space) {
    return map.partitionOf(space).replicas().stream().filter(share::has).toList();
  }

  List<Integer> spaces() {
    return spaces;
  }

  Map<Integer, Holding> verifiedStore() {
    Map<Integer, Holding> verifiedStore = new HashMap<>();
    spaces.forEach(space -> verifiedStore.put(space, built(space).holding));
    return verifiedStore;
  }

  /** A few bundles that between them need all the others. */
  List<Hash> lastBundles(int space) {
    return built(space).lastOfEachAuthor.stream().map(Hash::fromHex).toList();
  }

  List<Hash> allBundles(int space) {
    List<Hash> ids = new ArrayList<>();
    Path file = file(space, "ids");
    Decoder in = new Decoder(Disk.attempt("read", file, () -> Files.readAllBytes(file)));
    while (in.remaining() > 0) {
      ids.add(in.hash());
    }
    return ids;
  }

  private void build(HistoryPlan plan, int space, Stores stores) {
    Tally tally = new Tally();
    Encoder ids = new Encoder();
    Map<Integer, Hash> last = new HashMap<>();
    try (Spool shore = new Spool(file(space, "shore"))) {
      SpaceHistory.build(
          plan,
          space,
          kit.roster().keys(space),
          (author, ashore, bundle) -> {
            tally.add(author, Fingerprints.of(bundle.id()));
            ids.id(bundle.id());
            last.put(author, bundle.id());
            if (ashore) {
              shore.add(bundle);
            } else {
              stores.add(bundle);
            }
          });
    }
    Path file = file(space, "ids");
    Disk.attempt("write", file, () -> Files.write(file, ids.toBytes()));
    Built built = new Built(tally.cut(0), last.values().stream().map(Hash::toString).toList());
    Disk.write(file(space, "json"), new Gson().toJson(built));
  }

  private Built built(int space) {
    return new Gson().fromJson(Disk.read(file(space, "json")), Built.class);
  }

  private Path file(int space, String kind) {
    return dir.resolve(space + "." + kind);
  }

  /** The open stores of this worker's servers. Each partition has one writer at a time. */
  private final class Stores implements AutoCloseable {
    private record Replica(int node, int partition) {}

    private final Verifier verifier = new Verifier();
    private final Map<Integer, Engine> engines = new ConcurrentHashMap<>();
    private final Map<Replica, Store> stores = new ConcurrentHashMap<>();

    void load(Path spool) {
      Spool.replay(
          spool,
          space -> !ownReplicas(space).isEmpty(),
          this::add,
          (space, part) -> write(space, store -> store.addPart(part)));
    }

    void add(Item item) {
      Verified verified = verifier.verify(item);
      write(item.space(), store -> store.add(verified, new Batch()));
    }

    private void write(Hash space, Consumer<SpaceStore> write) {
      for (int node : ownReplicas(space)) {
        Store store =
            stores.computeIfAbsent(new Replica(node, map.partitionNumber(space)), this::open);
        synchronized (store) {
          write.accept(store.space(space));
          store.tidy();
        }
      }
    }

    private Store open(Replica replica) {
      Engine engine =
          engines.computeIfAbsent(replica.node, node -> RocksEngine.open(cluster.dataDir(node)));
      return new Store(engine, replica.partition);
    }

    @Override
    public void close() {
      for (Engine engine : engines.values()) {
        try (engine) {
          engine.sync();
        }
      }
    }
  }
}
