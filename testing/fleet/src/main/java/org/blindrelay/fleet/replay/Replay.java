package org.blindrelay.fleet.replay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.fleet.host.Cores;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.net.Lines;
import org.blindrelay.fleet.report.Samples;
import org.blindrelay.fleet.run.Servers;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;

/**
 * Plays a workload's storm against a copy of its servers' stores. A replayed device costs a small
 * part of a real one's CPU, so a few cores can fill many nodes. It checks no promise.
 */
public final class Replay {
  private static final String SCRIPTS = "scripts";
  private static final Duration LIMIT = Duration.ofMinutes(10);
  private static final Workload.Link UNTHROTTLED = new Workload.Link(1e6, 1e6, 0, false);

  private final Fleet fleet;
  private final Workload workload;
  private final double speed;
  private final EventLoop loop;
  private final List<Player> live;
  private final List<Player> returning;
  private final Samples firstSyncs = new Samples();
  private final Samples secondSyncs = new Samples();
  private final Samples acks = new Samples();
  private long lastFirstSync;

  private Replay(Fleet fleet, double speed, EventLoop loop, List<Player> players) {
    this.fleet = fleet;
    this.workload = fleet.workload();
    this.speed = speed;
    this.loop = loop;
    this.returning = players.stream().filter(one -> fleet.arrives(one.script.number())).toList();
    this.live = players.stream().filter(one -> !fleet.arrives(one.script.number())).toList();
  }

  public static boolean isPrepared(Path dir) {
    return Files.exists(dir.resolve(SCRIPTS));
  }

  /** Turns the devices of a finished set-up into scripts. */
  public static void prepare(Kit kit, Path dir) {
    Scripts.write(kit, dir.resolve("devices"), dir.resolve(SCRIPTS));
    Disk.deleteTree(dir.resolve("devices"));
  }

  /** {@code speed} divides the times at which devices arrive, sync again and edit. */
  public static JsonObject run(Kit kit, Path dir, double speed, Progress progress) {
    Workload workload = kit.fleet().workload();
    Path copy = dir.resolve("replayed");
    Disk.deleteTree(copy);
    for (Path file : Disk.tree(dir.resolve("cluster")).stream().sorted().toList()) {
      Path to = copy.resolve(dir.resolve("cluster").relativize(file));
      if (!file.endsWith("last-fsync")) { // By that the nodes would know, and wait for an operator.
        Disk.attempt("copy to", to, () -> Files.copy(file, to));
      }
    }
    List<Script> scripts = Scripts.read(dir.resolve(SCRIPTS));
    List<Integer> nodes = IntStream.range(0, workload.servers()).boxed().toList();
    Cores cores = Cores.divide(nodes.size(), workload.serverCores(), true);
    try (Servers servers = new Servers(copy, workload, nodes, cores);
        EventLoop loop = new EventLoop()) {
      LocalCluster cluster = servers.cluster();
      ClusterMap map = cluster.map();
      Lines lines = new Lines(kit.fleet(), requireNonNullElse(workload.link(), UNTHROTTLED));
      List<Player> players =
          scripts.stream()
              .map(one -> new Player(one, loop, map, requireNonNull(lines.of(one.number()))))
              .toList();
      progress.say("starting the servers: " + cores.description());
      cores.confineDevices();
      servers.startAll("set-up");
      return new Replay(kit.fleet(), speed, loop, players).play(cluster, nodes, progress);
    } finally {
      cores.release();
    }
  }

  private JsonObject play(LocalCluster cluster, List<Integer> nodes, Progress progress) {
    await(all -> live.forEach(player -> player.goOnline(all.andOne())));
    Map<String, Long> before = totals(cluster, nodes);
    progress.say("time 0");
    long zero = System.nanoTime();
    await(
        all -> {
          returning.forEach(player -> arrive(player, zero, all.andOne()));
          live.forEach(player -> edit(player, zero, all));
        });
    progress.say("all devices have finished");
    Map<String, Long> after = totals(cluster, nodes);
    JsonObject json = new JsonObject();
    double seconds = (lastFirstSync - zero) / 1e9;
    json.addProperty("devices_per_second", Samples.rounded(returning.size() / seconds));
    json.add("returning", firstSyncs.times());
    json.add("returning_second_sync", secondSyncs.times());
    json.add("live_acked", acks.times());
    JsonObject each = new JsonObject();
    after.forEach(
        (name, total) -> {
          double amount = (double) (total - before.getOrDefault(name, 0L));
          each.addProperty(name, Samples.rounded(amount / returning.size()));
        });
    json.add("per_device", each);
    return json;
  }

  private static Map<String, Long> totals(LocalCluster cluster, List<Integer> nodes) {
    Map<String, Long> sums = new ConcurrentSkipListMap<>();
    Tasks.allAtOnce(
        nodes,
        node -> {
          cluster.totals(node, LIMIT).forEach((name, total) -> sums.merge(name, total, Long::sum));
          sums.merge("cpu_ms", cluster.cpuMillis(node), Long::sum);
        });
    Duration own = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    sums.put("replay_cpu_ms", own.toMillis());
    return sums;
  }

  private void arrive(Player player, long zero, Runnable done) {
    long due = zero + nanos(fleet.arrivalSeconds(player.script.number()));
    long again = due + nanos(workload.storm().resyncSeconds());
    Runnable second =
        () -> {
          secondSyncs.add(System.nanoTime() - again);
          done.run();
        };
    Runnable first =
        () -> {
          lastFirstSync = System.nanoTime();
          firstSyncs.add(lastFirstSync - due);
          loop.at(again, () -> player.sync(false, second));
        };
    loop.at(due, () -> player.sync(true, first));
  }

  private void edit(Player player, long zero, Countdown all) {
    Workload.Storm storm = workload.storm();
    Draws draws = workload.draws("live", player.script.number());
    double at = draws.exponential(storm.liveIntervalSeconds());
    for (; at < storm.windowSeconds(); at += draws.exponential(storm.liveIntervalSeconds())) {
      long due = zero + nanos(at);
      boolean shared = draws.uniform() < workload.edits().sharedShare();
      int space = shared ? 1 + draws.below(player.spaces.size() - 2) : 0;
      Runnable done = all.andOne();
      loop.at(due, () -> player.edit(space, () -> acks.add(System.nanoTime() - due), done));
    }
  }

  private long nanos(double seconds) {
    return Workload.nanos(seconds / speed);
  }

  /** Starts work on the loop, and waits until all that it counted has ended. */
  private void await(Consumer<Countdown> start) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Countdown all = new Countdown(() -> ended.complete(null));
    loop.after(
        0,
        () -> {
          start.accept(all);
          all.run();
        });
    long limit =
        nanos(workload.storm().windowSeconds()) + Workload.nanos(workload.deadlineSeconds());
    try {
      CompletableFuture.anyOf(ended, loop.failure).get(limit, NANOSECONDS);
    } catch (ExecutionException e) {
      throw new BlindrelayException("the replay failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new BlindrelayException("some devices missed the deadline; replay more slowly", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
