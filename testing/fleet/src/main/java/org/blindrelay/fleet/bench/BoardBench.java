package org.blindrelay.fleet.bench;

import static java.util.stream.Collectors.toMap;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.report.Samples;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.LocalCluster;

/** A notice board that every tablet reads: where its load falls, and how long a post takes. */
public final class BoardBench {
  private static final String BOARD = "board";
  private static final int NODES = 12;
  private static final int NODE_MEMORY_MIB = 2048;
  private static final int CREW = 4;
  private static final int WRITERS = 50;
  private static final int SLOW_READERS = 100;
  private static final int MAX_ONLINE = 1200;
  private static final int FILE_BYTES = 2_000_000;
  private static final int POSTS = 30;
  private static final int DELIVERED_POSTS = 10;
  private static final int WARM_UP_WAVES = 5;
  private static final Workload.Link SATELLITE = new Workload.Link(5, 20, 600, false);

  /** One amount over all nodes. */
  public record Spread(long total, double busiestToMean, List<Long> byNode) {}

  /** What one step cost the nodes. */
  public record Load(Spread cpuMs, Spread bytesWritten, Spread links, long partCacheMisses) {}

  /**
   * The figures.
   *
   * @param posts from an edit until its author is up to date, by what the readers do meanwhile
   */
  public record Result(
      int tablets,
      List<Integer> replicas,
      Map<String, Load> loads,
      Map<String, JsonObject> posts) {}

  private final Sandbox sandbox;
  private final LocalCluster cluster;
  private final Consumer<String> progress;
  private final Map<String, Load> loads = new LinkedHashMap<>();
  private final Map<String, JsonObject> posts = new LinkedHashMap<>();

  private BoardBench(Sandbox sandbox, Consumer<String> progress) {
    this.sandbox = sandbox;
    this.cluster = sandbox.cluster();
    this.progress = progress;
  }

  public static Result run(int tablets, Consumer<String> progress) throws IOException {
    if (tablets < WRITERS) {
      throw new BlindrelayException("this benchmark needs at least " + WRITERS + " tablets");
    }
    try (Sandbox sandbox = new Sandbox(BOARD)) {
      sandbox.start(
          "bench",
          NODES,
          LocalCluster.Options.defaults()
              .withMemoryMib(NODE_MEMORY_MIB)
              .withJvmOptions(List.of("-XX:ActiveProcessorCount=2")));
      return new BoardBench(sandbox, progress).measure(tablets);
    }
  }

  private Result measure(int count) {
    progress.accept("Enrolling " + count + " tablets");
    DeviceOptions plain = DeviceOptions.defaults().withoutFsync();
    List<Device> tablets = enrol("tablet-", count, () -> plain);
    List<Device> writers = tablets.subList(0, WRITERS);
    List<Device> slow = enrol("slow-", SLOW_READERS, () -> plain.withSocketFactory(satellite()));
    for (List<Device> crew : Chunks.of(tablets, CREW)) {
      grant(sandbox.admin().createSpace("ship-of-" + crew.get(0).name()), crew, Role.WRITER);
    }
    sync(sandbox.admin());
    Tasks.forEach(tablets, BoardBench::sync);
    tablets.forEach(tablet -> tablet.spaces().get(0).document(tablet.name()).put("{}"));
    for (int wave = 0; wave < WARM_UP_WAVES; wave++) {
      Tasks.forEach(tablets, BoardBench::sync);
    }
    syncAll("no board", tablets);

    Space board = sandbox.admin().createSpace(BOARD);
    grant(board, writers, Role.WRITER);
    grant(board, tablets.subList(WRITERS, count), Role.READER);
    grant(board, slow, Role.READER);
    sync(sandbox.admin());
    measureLoads(tablets, writers);
    Tasks.allAtOnce(slow, BoardBench::sync);
    for (List<Device> readers : List.of(slow.subList(0, SLOW_READERS / 10), slow)) {
      whileOnline(readers, () -> timePosts(readers.size() + " readers stay online", writers));
      postWhileSyncing(writers, readers);
    }
    timePosts("nobody reads", writers);
    List<Device> crowd = tablets.subList(WRITERS, Math.min(count, WRITERS + MAX_ONLINE));
    String pushed = crowd.size() + " on fast links stay online";
    whileOnline(
        crowd,
        () -> {
          timePosts(pushed, writers);
          measureLoad(pushed, () -> timeDeliveries(writers.get(0), crowd));
        });
    return new Result(count, cluster.map().partitionOf(board.id()).replicas(), loads, posts);
  }

  private void measureLoads(List<Device> tablets, List<Device> writers) {
    syncAll("joining the board", tablets);
    syncAll("nothing new", tablets);

    Tasks.forEach(writers, BoardBench::post);
    syncAll("a post by each writer", tablets);
    for (Device writer : writers) {
      String post = postOf(writer, writer).json();
      Tasks.forEach(tablets, tablet -> require(post.equals(postOf(writer, tablet).json())));
    }

    byte[] file = new byte[FILE_BYTES];
    ThreadLocalRandom.current().nextBytes(file);
    Device author = writers.get(0);
    postOf(author, author).attach("file", file);
    sync(author);
    syncAll("a post with a file", tablets);
    Tasks.forEach(tablets, tablet -> require(Arrays.equals(file, fileIn(postOf(author, tablet)))));
  }

  private void syncAll(String after, List<Device> tablets) {
    progress.accept("Every tablet syncs: " + after);
    measureLoad(after, () -> Tasks.forEach(tablets, BoardBench::sync));
  }

  private void measureLoad(String step, Runnable work) {
    Supplier<Spread> links = meter("links_accepted");
    Supplier<Spread> misses = meter("part_cache_misses");
    Supplier<Spread> bytes = meter(node -> Proc.writtenBytes(cluster.pid(node)));
    Supplier<Spread> cpu = meter(cluster::cpuMillis);
    work.run();
    loads.put(step, new Load(cpu.get(), bytes.get(), links.get(), misses.get().total));
  }

  private Supplier<Spread> meter(String measure) {
    return meter(node -> cluster.totals(node, Duration.ofSeconds(30)).getOrDefault(measure, 0L));
  }

  /** Returns what tells how far each node's counter has risen since this call. */
  private static Supplier<Spread> meter(IntToLongFunction counter) {
    long[] before = IntStream.range(0, NODES).mapToLong(counter).toArray();
    return () -> {
      List<Long> risen =
          IntStream.range(0, NODES).mapToObj(n -> counter.applyAsLong(n) - before[n]).toList();
      LongSummaryStatistics all = risen.stream().mapToLong(each -> each).summaryStatistics();
      return new Spread(all.getSum(), Samples.rounded(all.getMax() / all.getAverage()), risen);
    };
  }

  private static void whileOnline(List<Device> readers, Runnable work) {
    List<BackgroundSync> online = new ArrayList<>();
    readers.forEach(reader -> online.add(reader.syncInBackground(BackgroundOptions.defaults())));
    Tasks.allAtOnce(readers, BoardBench::sync);
    work.run();
    Tasks.allAtOnce(online, BackgroundSync::close);
  }

  private void postWhileSyncing(List<Device> writers, List<Device> readers) {
    AtomicBoolean over = new AtomicBoolean();
    try (Tasks syncing = Tasks.unbounded()) {
      for (Device reader : readers) {
        syncing.start(
            () -> {
              for (pause(2000); !over.get(); pause(1000)) {
                sync(reader);
              }
            });
      }
      timePosts(readers.size() + " readers keep syncing", writers);
      over.set(true);
      syncing.join();
    }
  }

  private void timePosts(String meanwhile, List<Device> writers) {
    progress.accept("Posting while " + meanwhile);
    Tasks.forEach(writers, BoardBench::sync);
    Clock.sleepUntil(Clock.now() + TimeUnit.SECONDS.toNanos(3)); // The readers get under way.
    Samples times = new Samples();
    for (Device writer : writers.subList(0, POSTS)) {
      pause(600);
      long start = Clock.now();
      post(writer);
      times.add(Clock.now() - start);
    }
    posts.put(meanwhile, times.times());
  }

  private void timeDeliveries(Device writer, List<Device> crowd) {
    Samples times = new Samples();
    for (int i = 0; i < DELIVERED_POSTS; i++) {
      long start = Clock.now();
      post(writer);
      String post = postOf(writer, writer).json();
      for (Device reader : crowd) {
        while (!post.equals(postOf(writer, reader).json())) {
          require(Clock.now() - start < TimeUnit.MINUTES.toNanos(10));
          pause(20);
        }
      }
      times.add(Clock.now() - start);
    }
    posts.put("until all " + crowd.size() + " have it", times.times());
  }

  private List<Device> enrol(String prefix, int count, Supplier<DeviceOptions> options) {
    return IntStream.range(0, count)
        .mapToObj(i -> sandbox.enrol(prefix + i, options.get()))
        .toList();
  }

  private DeviceNetwork satellite() {
    List<String> addresses = cluster.map().nodes().stream().map(ClusterMap.Node::address).toList();
    return new DeviceNetwork(new Traffic(addresses), new Line(SATELLITE));
  }

  private static void grant(Space space, List<Device> devices, Role role) {
    space.add(devices.stream().collect(toMap(Device::name, device -> role)));
  }

  private static Document postOf(Device writer, Device reader) {
    return reader.space(BOARD).document(writer.name());
  }

  private static void post(Device writer) {
    postOf(writer, writer).put("{\"notice\": \"" + Clock.now() + "\"}");
    sync(writer);
  }

  private static byte[] fileIn(Document post) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    post.attachment("file", file);
    return file.toByteArray();
  }

  private static void require(boolean readAsWritten) {
    if (!readAsWritten) {
      throw new BlindrelayException("a tablet does not have a post as it was written");
    }
  }

  private static void pause(int atMostMillis) {
    long most = TimeUnit.MILLISECONDS.toNanos(atMostMillis);
    Clock.sleepUntil(Clock.now() + ThreadLocalRandom.current().nextLong(most));
  }

  private static void sync(Device device) {
    Sandbox.sync(device, SyncOptions.defaults());
  }
}
