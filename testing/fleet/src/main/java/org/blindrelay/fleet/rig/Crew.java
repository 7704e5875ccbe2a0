package org.blindrelay.fleet.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.fleet.host.HalfSpeed;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.rig.guest.TabletMain;
import org.blindrelay.fleet.rig.guest.TabletMain.Call;
import org.blindrelay.fleet.rig.guest.TabletMain.Synced;
import org.blindrelay.format.BlindrelayException;

/** The processes in which tablets sync. */
final class Crew implements AutoCloseable {
  /** As the launcher runs 'blindrelay sync'. */
  private static final List<String> COLD_FLAGS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:+UseTransparentHugePages");

  /** The optimizing compiler would take the crew's cores for all of a short run. */
  static final List<String> SHARED_FLAGS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseTransparentHugePages",
          "-Xmn1g");

  /** For tablets whose syncs are not timed. */
  private static final double PATIENT_SECONDS = 1800;

  private final List<String> wrapper;
  private final List<String> warm;
  private final List<String> cold;
  private final List<String> arguments;
  private final List<Integer> cores = Proc.allowedCores();
  private final List<Host> hosts = new CopyOnWriteArrayList<>();
  private final Tasks background = Tasks.unbounded();

  /** The wrapper says on which network they run. */
  Crew(Build build, Kit kit, Path homes, List<String> wrapper, Path scratch) {
    this.wrapper = wrapper;
    this.warm = build.onDevice(TabletMain.class, scratch, SHARED_FLAGS);
    this.cold = build.onDevice(TabletMain.class, scratch, COLD_FLAGS);
    this.arguments = List.of(homes.toString(), kit.roster().unlockKey());
  }

  /** One process for many tablets, on all cores. */
  Host shared() {
    return start(List.of(), warm);
  }

  /** A fresh process for one tablet, on two cores. */
  Host fresh(int tablet) {
    String pair =
        cores.get(2 * tablet % cores.size()) + "," + cores.get((2 * tablet + 1) % cores.size());
    return start(List.of("taskset", "-c", pair), cold);
  }

  private Host start(List<String> pinning, List<String> java) {
    List<String> command = new ArrayList<>();
    List.of(wrapper, pinning, java, arguments).forEach(command::addAll);
    Host host =
        new Host(
            Programs.start(
                new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT)));
    hosts.add(host);
    background.start(host::listen);
    return host;
  }

  double cpuSeconds() {
    return hosts.stream()
        .mapToDouble(
            h -> h.process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3)
        .sum();
  }

  @Override
  public void close() {
    hosts.forEach(Host::close);
    background.close();
  }

  /** One process. */
  final class Host implements AutoCloseable {
    private final Process process;
    private final Map<Integer, CompletableFuture<Synced>> answers = new ConcurrentHashMap<>();
    private final CompletableFuture<Synced> ended = new CompletableFuture<>();

    private Host(Process process) {
      this.process = process;
    }

    private void listen() {
      Gson gson = new Gson();
      try {
        process
            .inputReader(UTF_8)
            .lines()
            .forEach(
                line -> {
                  if (line.startsWith("{\"tablet\"")) {
                    Synced synced = gson.fromJson(line, Synced.class);
                    answer(synced.tablet()).complete(synced);
                  } else {
                    System.err.println(line);
                  }
                });
      } finally {
        ended.completeExceptionally(new BlindrelayException("a tablet's process has ended"));
      }
    }

    private CompletableFuture<Synced> answer(int tablet) {
      return answers.computeIfAbsent(tablet, unused -> new CompletableFuture<>());
    }

    void halveSpeed() {
      background.start(() -> HalfSpeed.until(process.pid(), Long.MAX_VALUE));
    }

    Synced sync(Call call) {
      tell(new Gson().toJson(call));
      return answer(call.tablet()).applyToEither(ended, synced -> synced).join();
    }

    private synchronized void tell(String line) {
      try {
        process.getOutputStream().write((line + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
      } catch (IOException e) {
        throw new BlindrelayException("a tablet's process has ended", e);
      }
    }

    /**
     * Syncs a few at a time, untimed, and throws unless all get up to date.
     *
     * @param crew as in a {@link Call}
     */
    void catchUp(Collection<Integer> tablets, Map<Integer, String> crew) {
      Tasks.forEach(
          tablets,
          tablet -> {
            Synced synced = sync(new Call(tablet, System.nanoTime(), PATIENT_SECONDS, crew));
            if (!synced.problems().isEmpty()) {
              throw new BlindrelayException(
                  "tablet " + tablet + " cannot sync: " + synced.problems());
            }
          });
      tell(TabletMain.LEAVE);
    }

    @Override
    public void close() {
      process.toHandle().destroyForcibly();
      process.onExit().join();
    }
  }
}
