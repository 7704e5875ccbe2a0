package org.blindrelay.fleet.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.HalfSpeed;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.team.Team;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.fleet.workload.Workload.Fault;
import org.blindrelay.format.BlindrelayException;

/**
 * Inflicts a workload's faults. Every worker runs every fault: all tell what they know of who is
 * busiest, all choose the same server, and whoever owns it strikes.
 */
final class Faults {
  /** What one worker knows just before a fault. */
  private record View(Map<Integer, Long> bytesByServer, List<Integer> healthy) {}

  private final Team team;
  private final Servers servers;
  private final Traffic traffic;
  private final Progress progress;
  private final List<WorkerRecord.Fault> happened = Collections.synchronizedList(new ArrayList<>());

  Faults(Team team, Servers servers, Traffic traffic, Progress progress) {
    this.team = team;
    this.servers = servers;
    this.traffic = traffic;
    this.progress = progress;
  }

  /**
   * Runs those that are due from a certain time on, and returns once the last has ended. Restarted
   * servers catch up in the background.
   */
  void run(List<Fault> faults, long zero, long from, Tasks background) {
    List<Integer> order =
        IntStream.range(0, faults.size())
            .filter(number -> zero + Workload.nanos(faults.get(number).atSeconds()) >= from)
            .boxed()
            .sorted(Comparator.comparingDouble(number -> faults.get(number).atSeconds()))
            .toList();
    try (Tasks running = Tasks.unbounded()) {
      for (int number : order) {
        Fault fault = faults.get(number);
        long due = zero + Workload.nanos(fault.atSeconds());
        Clock.sleepUntil(due - team.lagNanos());
        int node = fault.server() == Fault.BUSIEST ? busiest("fault " + number) : fault.server();
        if (servers.owns(node)) {
          servers.countFault(node, 1);
        }
        running.start(() -> inflict(fault, node, due, background));
      }
      running.join();
    }
  }

  void restore(Checkpoint checkpoint) {
    happened.addAll(checkpoint.faults());
  }

  List<WorkerRecord.Fault> happened() {
    return List.copyOf(happened);
  }

  private int busiest(String topic) {
    List<Long> own = traffic.bytesByServer();
    Map<Integer, Long> used = new HashMap<>();
    IntStream.range(0, own.size())
        .filter(node -> own.get(node) > 0)
        .forEach(node -> used.put(node, own.get(node)));
    team.postUrgently(topic, new View(used, servers.healthy()));
    if (servers.isEmpty()) {
      return Fault.BUSIEST;
    }
    List<View> views = team.collect(topic, View.class);
    Map<Integer, Long> total = new HashMap<>();
    views.forEach(
        view -> view.bytesByServer.forEach((node, bytes) -> total.merge(node, bytes, Long::sum)));
    return views.stream()
        .flatMap(view -> view.healthy.stream())
        .sorted()
        .max(Comparator.comparingLong(node -> total.getOrDefault(node, 0L)))
        .orElseThrow(() -> new BlindrelayException("no server was healthy for " + topic));
  }

  private void inflict(Fault fault, int node, long due, Tasks background) {
    boolean isolates = fault.kind() == Fault.Kind.ISOLATE;
    if (!servers.owns(node) && (!isolates || servers.isEmpty())) {
      return;
    }
    Clock.sleepUntil(due);
    long began = Clock.now();
    // Choosing among many servers may have made it late, which must not make it shorter.
    long end = began + Workload.nanos(fault.forSeconds());
    progress.say(
        "  " + fault.kind().key() + " server " + node + " for " + fault.forSeconds() + " s");
    switch (fault.kind()) {
      case KILL, WIPE -> servers.kill(node);
      case PAUSE -> servers.cluster().pause(node);
      case ISOLATE -> servers.cluster().isolate(node);
      case SLOW_CPU -> HalfSpeed.until(servers.cluster().pid(node), end);
      case SLOW_DISK -> servers.cluster().setSlowDisk(node, true);
    }
    if (fault.kind() == Fault.Kind.WIPE) {
      servers.cluster().wipe(node);
    }
    Clock.sleepUntil(end);
    switch (fault.kind()) {
      case KILL, WIPE -> background.start(() -> servers.start(node, fault.kind().key()));
      case PAUSE -> servers.cluster().resume(node);
      case ISOLATE -> servers.cluster().rejoin(node);
      case SLOW_CPU -> {}
      case SLOW_DISK -> servers.cluster().setSlowDisk(node, false);
    }
    if (servers.owns(node)) {
      servers.countFault(node, -1);
      happened.add(new WorkerRecord.Fault(fault.kind(), node, began, Clock.now()));
    }
  }
}
