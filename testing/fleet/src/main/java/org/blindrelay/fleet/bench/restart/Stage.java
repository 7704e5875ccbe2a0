package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.Batch;

/** What both kinds of run need: a history, a cluster of three, and devices to work it. */
final class Stage implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(10);

  /** The kill comes when a sync has written this share of the history that was held back. */
  static final double KILL_AT = 0.9;

  /** These devices are thrown away. */
  static final Unlock UNLOCK = Unlock.key(new byte[32]);

  final RestartBench.Settings settings;
  final Progress progress;
  final ScaledHistory history;
  final LocalCluster cluster;
  final AtomicLong changes = new AtomicLong();
  final AtomicLong bundles = new AtomicLong();
  private final Path dir;
  private final List<Device> devices = new ArrayList<>();

  Stage(RestartBench.Settings settings, Path dir, Progress progress) {
    this.settings = settings;
    this.dir = dir;
    this.progress = progress;
    progress.say("drawing the history");
    history = new ScaledHistory(settings.changes(), settings.bundleLimit());
    cluster =
        LocalCluster.create(
            dir.resolve("cluster"),
            ClusterMap.REPLICAS,
            LocalCluster.freeBasePort(),
            history.administrator.core().organization().toJson(),
            LocalCluster.Options.defaults().withOwned(true));
    history.administrator.core().connect(cluster.clusterJson());
  }

  Path home(String name) {
    return dir.resolve(name);
  }

  Device device(String name, DeviceOptions options, IntPredicate follows) {
    Device device = Device.request(home(name), UNLOCK, name, options);
    devices.add(device);
    history.invite(device, follows);
    return device;
  }

  /**
   * Founds the spaces, stores their access records on the servers, and starts the cluster once
   * every space's bundles have been handed out.
   */
  void fill(IntPredicate onServers, IntPredicate withBodies, BiConsumer<Integer, List<Bundle>> more)
      throws IOException {
    progress.say("enrolling devices and founding spaces");
    history.found();
    try (Filling servers = new Filling(cluster)) {
      history.administrator.writtenSpaces().forEach(space -> servers.add(history.records(space)));
      progress.forEach(
          "filling the spaces",
          IntStream.range(0, history.fleet.spaces()).boxed().toList(),
          space -> {
            List<Bundle> made = history.bundles(space);
            changes.addAndGet(changesIn(made));
            bundles.addAndGet(made.size());
            if (onServers.test(space)) {
              servers.add(history.id(space), made, withBodies.test(space));
            }
            more.accept(space, made);
          });
      servers.replicate();
    }
    progress.say("starting the cluster");
    cluster.up();
  }

  /** Gives a device the grants of its spaces, and then their bundles to upload. */
  static void load(Device courier, Collection<List<Bundle>> spaces) {
    sync(courier);
    Core core = Internals.core(courier);
    for (List<Bundle> bundles : spaces) {
      core.run(() -> bundles.forEach(bundle -> core.outbox().publish(bundle, new Batch())));
    }
  }

  static long changesIn(List<Bundle> bundles) {
    return bundles.stream().mapToLong(Bundle::changeCount).sum();
  }

  static SyncResult sync(Device device, SyncListener listener) {
    SyncResult result =
        device.sync(SyncOptions.defaults().withTimeout(PATIENCE).withListener(listener));
    if (!result.upToDate()) {
      throw new BlindrelayException(device.name() + " could not sync: " + result.problems());
    }
    return result;
  }

  static SyncResult sync(Device device) {
    return sync(device, new SyncListener() {});
  }

  static long millisSince(long start) {
    return (Clock.now() - start) / 1_000_000;
  }

  static void expect(Object found, Object expected, String what) {
    if (!found.equals(expected)) {
      throw new BlindrelayException("wrong answer: " + what + " is " + found + ", not " + expected);
    }
  }

  @Override
  public void close() {
    cluster.down();
    devices.forEach(Device::close);
  }
}
