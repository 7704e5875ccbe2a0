package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.rig.Build;
import org.blindrelay.fleet.rig.Outcome;
import org.blindrelay.fleet.rig.Rig;
import org.blindrelay.fleet.rig.Trial;
import org.blindrelay.fleet.rig.Variant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drives the rig with real TCP. */
@Command(
    name = "ship",
    sortOptions = false,
    description = {
      "Time a workload's last returning ship over the kernel's TCP.",
      "Needs Linux, and the right to make namespaces. Exits with 1 if any check fails."
    })
final class FleetShipCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WORKLOAD", description = "Such as workloads/crews/crew-8.json.")
  Path workload;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Keeps each history, so that it is made only once.")
  Path dir;

  @Option(
      names = "--link",
      split = ",",
      paramLabel = "UP,DOWN,RTT",
      hideParamSyntax = true,
      description = "Mbit/s, Mbit/s and ms. Default: the workload's.")
  @Nullable List<Double> link;

  @Option(names = "--loss", paramLabel = "PERCENT", description = "Of packets, each way.")
  double loss;

  @Option(
      names = "--queue",
      paramLabel = "MS",
      description = "The link's buffer. Default: a round trip, at least 200.")
  @Nullable Double queue;

  @Option(
      names = "--route",
      paramLabel = "OPTIONS",
      description = "For the nodes' 'ip route', in place of the build's deploy/tune-network.")
  @Nullable String route;

  @Option(
      names = "--lan",
      paramLabel = "MBIT",
      description = "The crew's local network, or 0 for none. Default: the workload's.")
  @Nullable Double lan;

  @Option(names = "--waiting", description = "Have tablets open, and on it, before they arrive.")
  boolean waiting;

  @Option(
      names = "--crew",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Replace the size of all crews.")
  @Nullable Integer crew;

  @Option(
      names = "--tablets",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Time only the crew's last N. The others have synced.")
  @Nullable Integer tablets;

  @Option(names = "--spread", paramLabel = "SECONDS", description = "Arrive within this time.")
  @Nullable Double spread;

  @Option(
      names = "--set",
      paramLabel = "KEY=JSON",
      description = "Replace any key of the workload.")
  Map<String, String> keys = new LinkedHashMap<>();

  @Option(names = "--cold", description = "Start a process for each tablet as it arrives.")
  boolean cold;

  @Option(names = "--slow", description = "Halve the speed of the tablets' cores.")
  boolean slow;

  @Option(
      names = "--kill",
      paramLabel = "PERCENT",
      description = "Kill the busiest gateway after this share of the distinct bytes.")
  @Nullable Double kill;

  @Option(
      names = "--build",
      paramLabel = "LAUNCHER",
      description = "Time another build. Several take turns.")
  List<Path> launchers = new ArrayList<>();

  @Option(
      names = "--runs",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "Of each build. Default: 1.")
  int runs = 1;

  @Mixin Report report;

  @Override
  public Integer call() {
    Trial trial = new Trial(variant(), tablets, loss, queue, route, waiting, cold, slow, kill);
    Rig rig = new Rig(dir);
    List<Build> builds =
        launchers.isEmpty() ? List.of(Build.own()) : launchers.stream().map(Build::of).toList();
    boolean passed = true;
    for (int run = 0; run < runs; run++) {
      for (Build build : builds) {
        Outcome outcome = rig.run(trial, build);
        report.print(outcome, outcome.lines());
        passed &= outcome.violations().isEmpty();
      }
    }
    return passed ? Exit.OK : Exit.FAILED;
  }

  private String variant() {
    Variant variant = new Variant(workload);
    if (crew != null) {
      variant.crew(crew);
    }
    if (link != null) {
      if (link.size() != 3) {
        throw new Exit.UsageException("give --link three numbers, such as 5,10,600.");
      }
      variant.link(link.get(0), link.get(1), link.get(2));
    }
    if (lan != null) {
      variant.set("ship_lan_mbit", lan == 0 ? "null" : lan.toString());
    }
    if (spread != null) {
      variant.spread(spread);
    }
    keys.forEach(variant::set);
    return variant.json();
  }
}
