package org.blindrelay.fleet.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * Times one device's upload of 2,000 edits and another's download of them, through three server
 * processes that share two cores. Measured devices come one at a time.
 *
 * <p>Wall time runs from before sealing and connecting until the sync has returned, and for the
 * download until every document is read. Server CPU runs on for another 100 ms, and for the upload
 * until all three servers say that they hold every bundle.
 */
public final class RelayBench {
  public static final int DEFAULT_WARM_UP_DEVICES = 300;

  private static final int FIRST_WARM_UP_DEVICES = 5;
  private static final int RUNS = 3;
  private static final int DEVICES_PER_RUN = 5;
  private static final int SERVER_CORES = 2;
  private static final int WARM_UP_THREADS = 8;
  private static final Duration QUIET = Duration.ofMillis(20);
  private static final Duration AFTERMATH = Duration.ofMillis(100);
  private static final int MAX_AFTERMATHS = 600;

  /**
   * Both sets of runs, and the conditions.
   *
   * @param figures the median run after the whole warm-up
   * @param afterFiveDevices the median run after a warm-up of only five
   */
  public record Result(
      RelayFigures figures,
      int warmUpDevices,
      RelayFigures worstRun,
      RelayFigures afterFiveDevices,
      RelayFigures afterFiveDevicesWorstRun,
      @Nullable Integer bundleLimit,
      String serverCores,
      String hardware,
      double loadAverage) {}

  private record Phase(double millis, double serverCpuMillis, double bytesPerChange) {}

  private final Sandbox sandbox;
  private final DeviceOptions options;
  private final AtomicInteger devices = new AtomicInteger();

  private RelayBench(Sandbox sandbox, DeviceOptions options) {
    this.sandbox = sandbox;
    this.options = options;
  }

  /** Throws if any value arrives wrong. A warm-up of five or fewer ends after the first runs. */
  public static Result run(
      int warmUpDevices, @Nullable Integer bundleLimit, Consumer<String> progress)
      throws IOException {
    String cores = serverCores();
    DeviceOptions defaults = DeviceOptions.defaults();
    try (Sandbox sandbox = new Sandbox("bench")) {
      progress.accept("Starting three servers on cores " + cores + "...");
      sandbox.start(
          "Bench",
          LocalCluster.Options.defaults().withCpuSets(Collections.nCopies(Sandbox.NODES, cores)));
      RelayBench bench =
          new RelayBench(
              sandbox, bundleLimit == null ? defaults : defaults.withBundleLimit(bundleLimit));
      for (int i = 0; i < FIRST_WARM_UP_DEVICES; i++) {
        bench.measureDevice();
      }
      List<RelayFigures> first = bench.measureRuns(progress);
      List<RelayFigures> last = first;
      if (warmUpDevices > FIRST_WARM_UP_DEVICES) {
        progress.accept("Warming up to " + warmUpDevices + " devices...");
        bench.warmUp(warmUpDevices);
        last = bench.measureRuns(progress);
      }
      return new Result(
          RelayFigures.median(last),
          bench.devices.get() - RUNS * DEVICES_PER_RUN,
          RelayFigures.worst(last),
          RelayFigures.median(first),
          RelayFigures.worst(first),
          bundleLimit,
          cores,
          Proc.hardware(),
          ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
  }

  private static String serverCores() {
    List<Integer> allowed = Proc.allowedCores();
    if (allowed.isEmpty()) {
      throw new BlindrelayException("this benchmark needs Linux, to confine and time the servers");
    }
    return allowed.stream().limit(SERVER_CORES).map(String::valueOf).collect(joining(","));
  }

  private void warmUp(int total) {
    AtomicInteger left = new AtomicInteger(total - devices.get());
    Tasks.allAtOnce(
        IntStream.range(0, WARM_UP_THREADS).boxed().toList(),
        thread -> {
          while (left.getAndDecrement() > 0) {
            try (RelayTrip trip = new RelayTrip(sandbox, devices.getAndIncrement(), options)) {
              trip.upload();
              trip.download();
              trip.checkValues();
            }
          }
        });
  }

  private List<RelayFigures> measureRuns(Consumer<String> progress) {
    progress.accept("Measuring after " + devices.get() + " devices...");
    List<RelayFigures> runs = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      List<RelayFigures> each = new ArrayList<>();
      for (int i = 0; i < DEVICES_PER_RUN; i++) {
        each.add(measureDevice());
      }
      runs.add(RelayFigures.mean(each));
    }
    return runs;
  }

  private RelayFigures measureDevice() {
    try (RelayTrip trip = new RelayTrip(sandbox, devices.getAndIncrement(), options)) {
      sleep(QUIET);
      Phase up = measure(trip::upload, () -> awaitThreeCopies(trip.spaceId(), trip.bundles()));
      Phase down = measure(trip::download, () -> sleep(AFTERMATH));
      trip.checkValues();
      return new RelayFigures(
          up.millis,
          down.millis,
          up.serverCpuMillis,
          down.serverCpuMillis,
          Math.max(up.bytesPerChange, down.bytesPerChange),
          up.bytesPerChange,
          down.bytesPerChange,
          trip.bundles().size());
    }
  }

  private Phase measure(Supplier<SyncResult> work, Runnable aftermath) {
    ServerCpu cpu =
        new ServerCpu(IntStream.range(0, Sandbox.NODES).mapToObj(sandbox.cluster()::pid).toList());
    long start = System.nanoTime();
    SyncResult result = work.get();
    double millis = (System.nanoTime() - start) / 1e6;
    aftermath.run();
    double bytes = (double) result.bytesSent() + result.bytesReceived();
    return new Phase(millis, cpu.millis(), bytes / RelayTrip.CHANGES);
  }

  private void awaitThreeCopies(Hash space, List<Hash> bundles) {
    for (int i = 0; i < MAX_AFTERMATHS; i++) {
      sleep(AFTERMATH);
      if (IntStream.range(0, Sandbox.NODES)
          .allMatch(node -> sandbox.cluster().missing(node, space, bundles).isEmpty())) {
        return;
      }
    }
    throw new BlindrelayException("the benchmark is void: a third copy is missing after a minute");
  }

  private static void sleep(Duration time) {
    Clock.sleepUntil(Clock.now() + time.toNanos());
  }
}
