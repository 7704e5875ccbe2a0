package org.blindrelay.fleet.run;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Cores;
import org.blindrelay.fleet.host.Folders;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.record.WorkerRecord.Start;
import org.blindrelay.fleet.record.WorkerRecord.Work;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.fleet.workload.Workload.Fault;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.SlowDisk;

/** This worker's server processes from the restart before time 0 on, and what they use. */
public final class Servers implements AutoCloseable {
  private static final int MEMORY_MIB_PER_CORE = 4096;
  static final Duration START_LIMIT = Duration.ofMinutes(30);

  /** One server. Guarded by its own lock. */
  private static final class State {
    final List<Start> starts = new ArrayList<>();
    final List<Long> memoryByMinute = new ArrayList<>();
    final WorkMeter meter;
    Work idle = Work.UNMEASURED;
    Work timed = Work.UNMEASURED;
    int kills;
    int faults;
    boolean serving;
    long cpuAtZero;
    long cpuMillis;
    long peakDiskBytes;
    long earlierPeakMemoryBytes;

    State(WorkMeter meter) {
      this.meter = meter;
    }
  }

  private final LocalCluster cluster;
  private final Map<Integer, State> states = new TreeMap<>();

  public Servers(Path dir, Workload workload, List<Integer> own, Cores cores) {
    LocalCluster.Options options =
        LocalCluster.Options.defaults()
            .withOwned(true)
            .withMemoryMib(MEMORY_MIB_PER_CORE * Math.max(1, workload.serverCores()))
            .withIsolatable(has(workload, Fault.Kind.ISOLATE))
            .withJvmOptions(
                has(workload, Fault.Kind.SLOW_DISK) ? List.of(SlowDisk.JVM_OPTION) : List.of());
    if (!own.isEmpty() && !cores.ofServer(0).isEmpty()) {
      options =
          options.withCpuSets(
              IntStream.range(0, workload.servers())
                  .mapToObj(
                      node -> own.contains(node) ? cores.ofServer(own.indexOf(node)) : List.of())
                  .map(set -> set.stream().map(String::valueOf).collect(joining(",")))
                  .toList());
    }
    cluster = LocalCluster.open(dir, options);
    own.forEach(node -> states.put(node, new State(new WorkMeter(cluster, node))));
  }

  private static boolean has(Workload workload, Fault.Kind kind) {
    return workload.faults().stream().anyMatch(fault -> fault.kind() == kind);
  }

  public LocalCluster cluster() {
    return cluster;
  }

  boolean isEmpty() {
    return states.isEmpty();
  }

  boolean owns(int node) {
    return states.containsKey(node);
  }

  public void startAll(String reason) {
    Tasks.allAtOnce(states.keySet(), node -> start(node, reason));
  }

  void killAll() {
    Tasks.allAtOnce(states.keySet(), this::kill);
  }

  /** Returns once the server has caught up, or has been killed again. */
  void start(int node, String reason) {
    State state = state(node);
    int kills;
    long began = Clock.now();
    synchronized (state) {
      kills = state.kills;
    }
    long listening = 0;
    long answering = 0;
    long voting = 0;
    long caughtUp = 0;
    try {
      cluster.start(node);
      listening = Clock.now();
      cluster.awaitAnswering(node, START_LIMIT);
      answering = Clock.now();
      cluster.awaitVoting(node, START_LIMIT);
      voting = Clock.now();
      cluster.awaitServing(node, START_LIMIT);
      caughtUp = Clock.now();
    } catch (BlindrelayException e) {
      synchronized (state) {
        if (state.kills == kills) {
          throw e;
        }
      }
    }
    synchronized (state) {
      boolean lasted = state.kills == kills;
      state.serving |= lasted;
      state.starts.add(
          new Start(
              reason, began, listening, answering, lasted ? voting : 0, lasted ? caughtUp : 0));
    }
  }

  void kill(int node) {
    State state = state(node);
    synchronized (state) {
      state.kills++;
      state.serving = false;
      cluster.kill(node);
      state.meter.killed();
    }
  }

  /** Counts a fault as begun, or with a negative step as ended. */
  void countFault(int node, int step) {
    State state = state(node);
    synchronized (state) {
      state.faults += step;
    }
  }

  /** The servers that have caught up and are in no fault. */
  List<Integer> healthy() {
    return states.keySet().stream()
        .filter(
            node -> {
              State state = state(node);
              synchronized (state) {
                return state.serving && state.faults == 0;
              }
            })
        .toList();
  }

  /** Leaves what the servers have done so far out of their work. */
  void startIdling() {
    Tasks.allAtOnce(states.values(), state -> state.meter.lap());
  }

  /** Takes what they have done since {@link #startIdling} as their work without devices. */
  void endIdling() {
    Tasks.allAtOnce(
        states.values(),
        state -> {
          Work idle = state.meter.lap();
          synchronized (state) {
            state.idle = idle;
          }
        });
  }

  /** Reads the servers' own counters, which then count at the next {@link #sample}. */
  void readCounters(Collection<Integer> nodes) {
    nodes.forEach(node -> state(node).meter.read());
  }

  /** Counts CPU from now, on top of any that was restored. */
  void startCountingCpu() {
    states.forEach((node, state) -> state.cpuAtZero = cluster.cpuMillis(node) - state.cpuMillis);
  }

  /** Takes readings of CPU and disk, and returns the CPU since {@link #startCountingCpu}. */
  long sample() {
    long total = 0;
    for (int node : states.keySet()) {
      long disk = Folders.size(cluster.dataDir(node).toFile());
      State state = state(node);
      synchronized (state) {
        state.cpuMillis = cluster.cpuMillis(node) - state.cpuAtZero;
        state.peakDiskBytes = Math.max(state.peakDiskBytes, disk);
        state.timed = state.meter.soFar(state.cpuMillis);
        total += state.cpuMillis;
      }
    }
    return total;
  }

  /** Takes a reading of memory for a minute, counted from time 0. */
  void sampleMemory(int minute) {
    states.forEach(
        (node, state) -> {
          synchronized (state) {
            long resident = cluster.isRunning(node) ? Proc.residentBytes(cluster.pid(node)) : 0;
            while (state.memoryByMinute.size() <= minute) {
              state.memoryByMinute.add(0L);
            }
            state.memoryByMinute.set(minute, Math.max(resident, state.memoryByMinute.get(minute)));
          }
        });
  }

  /** What each server had used at the last {@link #sample}, and all its starts. */
  List<WorkerRecord.Server> records() {
    List<WorkerRecord.Server> records = new ArrayList<>();
    states.forEach(
        (node, state) -> {
          synchronized (state) {
            long memory = Math.max(state.earlierPeakMemoryBytes, cluster.peakMemoryBytes(node));
            records.add(
                new WorkerRecord.Server(
                    node,
                    state.cpuMillis,
                    memory,
                    List.copyOf(state.memoryByMinute),
                    state.peakDiskBytes,
                    List.copyOf(state.starts),
                    state.idle,
                    state.timed));
          }
        });
    return records;
  }

  void restore(Checkpoint checkpoint) {
    for (WorkerRecord.Server server : checkpoint.servers()) {
      State state = state(server.server());
      state.cpuMillis = server.cpuMillis();
      state.earlierPeakMemoryBytes = server.peakMemoryBytes();
      state.memoryByMinute.addAll(server.memoryByMinute());
      state.peakDiskBytes = server.peakDiskBytes();
      state.starts.addAll(server.starts());
      state.idle = server.idle();
      state.meter.restore(server.timed());
    }
  }

  @Override
  public void close() {
    states.keySet().forEach(this::kill);
    cluster.down();
  }

  private State state(int node) {
    return requireNonNull(states.get(node));
  }
}
