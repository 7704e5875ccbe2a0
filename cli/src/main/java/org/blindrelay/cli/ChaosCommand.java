package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.blindrelay.chaos.Chaos;
import org.blindrelay.chaos.check.Verdict;
import org.blindrelay.server.Disk;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chaos}: faults against real processes, and the check of the promises. */
@Command(
    name = "chaos",
    description = "Inflict faults on a throw-away cluster under load, and check the promises.",
    footer = {"", "For servers on other machines, use init, load and check in turn."})
final class ChaosCommand implements Callable<Integer> {
  private static final String DIR = "The directory that init made.";
  private static final String EXTRAS =
      "Add devices that sync in the background, by courier or metered, or free their storage.";

  @Option(names = "--faults", paramLabel = "N", description = "How many faults (default 24).")
  int faults = 24;

  @Option(names = "--nodes", paramLabel = "N", description = "How many servers (default 3).")
  int nodes = 3;

  @Option(
      names = "--moves",
      description =
          "Also add, remove, replace, rotate and lose servers while the faults go on. End with a rollback of all servers, and a move to new ones.")
  boolean moves;

  @Option(
      names = "--outage",
      description =
          "First keep one server dead while another reboots on an old disk, and then while all lose power.")
  boolean outage;

  @Option(
      names = "--cold",
      description =
          "Move attachments to two buckets at once, which go down, hang, fill, lie and lose all.")
  boolean cold;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "A new directory in which to keep everything. By default only a failure is kept.")
  @Nullable Path dir;

  @Option(names = "--extras", description = EXTRAS)
  boolean extras;

  @Mixin Seed seed = new Seed();
  @Mixin Report report = new Report();

  static final class Seed {
    @Option(
        names = "--seed",
        paramLabel = "N",
        description = "Chooses the faults and the work, though not their timing (default random).")
    long value = new Random().nextInt(Integer.MAX_VALUE);

    long announce() {
      Output.note("seed " + value);
      return value;
    }
  }

  @Override
  public Integer call() throws IOException {
    requirePositive("--faults", faults);
    Path place = dir == null ? Files.createTempDirectory("blindrelay-chaos") : dir;
    Verdict verdict =
        new Chaos(place, extras, Output::note)
            .withColdTier(cold)
            .run(nodes, faults, seed.announce(), moves, outage);
    if (dir == null && verdict.violations() == 0) {
      Disk.deleteTree(place);
    } else {
      Output.note("The record and the nodes' logs are in " + place);
    }
    return print(report, verdict);
  }

  @Command(description = "Lay out an organization, its devices and a directory for each server.")
  void init(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "A new directory.")
          Path place,
      @Option(
              names = "--hosts",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT[/ZONE]",
              description = "Where each server will listen; at least three.")
          List<String> hosts,
      @Option(names = "--extras", description = EXTRAS) boolean withExtras)
      throws IOException {
    Chaos chaos = new Chaos(place, withExtras, Output::note);
    chaos.layOut(hosts);
    Output.note(
        "Copy each " + chaos.clusterDir().resolve("node-I") + " to its host, and serve it there.");
  }

  @Command(description = "Run the devices against those servers, adding to the record.")
  void load(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path place,
      @Option(names = "--seconds", required = true, paramLabel = "N", description = "How long.")
          int seconds,
      @Mixin Seed loadSeed)
      throws IOException {
    requirePositive("--seconds", seconds);
    chaos(place).load(Duration.ofSeconds(seconds), loadSeed.announce());
  }

  @Command(description = "Once the faults are over, audit all replicas and check the record.")
  int check(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path place,
      @Option(names = "--offline", description = "Only judge a finished record again.")
          boolean offline,
      @Mixin Report checkReport)
      throws IOException {
    return print(checkReport, offline ? chaos(place).judge() : chaos(place).check());
  }

  private static Chaos chaos(Path place) {
    return new Chaos(place, Output::note);
  }

  private static void requirePositive(String option, int value) {
    if (value < 1) {
      throw new Exit.UsageException(option + " must be at least 1");
    }
  }

  private static int print(Report report, Verdict verdict) {
    List<String> lines = new ArrayList<>();
    verdict.examples().forEach(one -> lines.add(one.promise() + " broken: " + one.detail()));
    lines.add("faults inflicted: " + verdict.faults());
    lines.add(
        String.join(
            ", ",
            Output.count(verdict.changes(), "change"),
            Output.count(verdict.ackedItems(), "acked item"),
            Output.count(verdict.removals(), "removal"),
            Output.count(verdict.demotions(), "demotion"),
            Output.count(verdict.syncs(), "sync")
                + " ("
                + verdict.syncsUpToDate()
                + " completed)"));
    lines.add("checks made: " + verdict.checked());
    lines.add(Output.count(verdict.violations(), "violation"));
    report.print(verdict, lines);
    return verdict.violations() == 0 ? Exit.OK : Exit.FAILED;
  }
}
