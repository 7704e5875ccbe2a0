package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.blindrelay.format.PublicKey;
import org.blindrelay.replica.AuditReport;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.server.AuditFiles;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.MirrorDirectory;
import org.blindrelay.server.MirrorFounding;
import org.blindrelay.server.MirrorMain;
import org.blindrelay.store.Store;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The organization's own blind copy of its cluster. */
@Command(
    name = "mirror",
    description = "Keep your own blind copy of the cluster, audit the host, or leave it.")
final class MirrorCommand {
  /** Above this, {@code status} fails. */
  private static final Duration MAX_LAG = Duration.ofMinutes(1);

  private static final int LOSSES_SHOWN = 5;

  /** The option that names a mirror. */
  static final class Dir {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The mirror's folder.")
    Path path;

    MirrorDirectory open() {
      return new MirrorDirectory(path);
    }
  }

  private record Standing(
      @Nullable Instant currentAsOf, long lackingObjects, List<String> problems) {}

  @Command(description = "Make a mirror's folder, and print its key, for 'org admit-mirror'.")
  void init(@Mixin Dir dir) {
    Output.print(dir.open().init().toString());
  }

  @Command(description = "Follow the cluster, in the foreground.")
  void run(
      @Mixin Dir dir,
      @Option(names = "--monitor", paramLabel = "HOST:PORT", description = "Serve /metrics there.")
          @Nullable String monitor) {
    new MirrorMain(dir.open()).run(monitor);
  }

  @Command(
      description =
          "Say how current it is. Exits with 75 unless it runs, and has all up to a minute ago.")
  int status(@Mixin Dir dir, @Mixin Report report) {
    boolean runs = dir.open().isRunning();
    BlindMirror.Status status = dir.open().status();
    Instant asOf = Instant.ofEpochSecond(status.currentAsOf());
    boolean isKnown = status.currentAsOf() != 0 && !asOf.isAfter(Instant.now());
    List<String> problems = new ArrayList<>(status.problems());
    if (!runs) {
      problems.add("the mirror does not run, or is still verifying its files");
    }
    List<String> lines = describe(status);
    lines.addAll(problems);
    report.print(new Standing(isKnown ? asOf : null, status.lackingObjects(), problems), lines);
    return runs
            && isKnown
            && status.lackingObjects() == 0
            && asOf.plus(MAX_LAG).isAfter(Instant.now())
        ? Exit.OK
        : Exit.NOT_UP_TO_DATE;
  }

  @Command(
      description = {
        "Have the running mirror check a random sample of each node's items and chunks.",
        "Exits with 1 if any is lost, and with 75 if a node did not answer for all."
      })
  int audit(@Mixin Dir dir, @Mixin Report report) {
    AuditReport audit = new AuditFiles(dir.open()).ask();
    Table table = new Table("NODE", "ADDRESS", "ITEMS", "CHUNKS", "LOST", "UNANSWERED");
    List<String> lost = new ArrayList<>();
    for (AuditReport.Node node : audit.nodes()) {
      table.row(
          node.node(),
          node.address(),
          node.items(),
          node.chunks(),
          node.losses().size(),
          node.unanswered());
      node.losses().stream().limit(LOSSES_SHOWN).forEach(loss -> lost.add(describe(node, loss)));
    }
    List<String> lines = new ArrayList<>(table.lines());
    lines.addAll(lost);
    lines.add(verdict(audit));
    report.print(audit, lines);
    return audit.losses() > 0
        ? Exit.FAILED
        : audit.unanswered() > 0 ? Exit.NOT_UP_TO_DATE : Exit.OK;
  }

  @Command(
      description = {
        "Make a new cluster's folder, with new keys and all that the stopped mirror has.",
        "It needs nothing of the former host."
      })
  void found(
      @Mixin Dir dir,
      @Option(names = "--to", required = true, paramLabel = "C", description = "The new folder.")
          Path to,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST:PORT[/ZONE]",
              description = "One for each node. Nodes in one zone may fail together.")
          List<String> hosts,
      @Option(
              names = "--administrator",
              required = true,
              paramLabel = "ID",
              converter = Converters.DeviceId.class,
              description =
                  "The device whose sync opens the cluster: the device_id in its 'status --json'.")
          PublicKey administrator) {
    MirrorFounding.Founded founded =
        new MirrorFounding(dir.open())
            .found(to, hosts.stream().map(ClusterLayout.Host::parse).toList(), administrator);
    Output.note(describeAge(founded.currentAsOf()));
    Set<Store.Damage> lacking = founded.lacking();
    if (!lacking.isEmpty()) {
      Output.warn(
          ("the mirror has no sound copy of " + Output.count(lacking.size(), "object"))
              + (", the first in space " + lacking.iterator().next().space())
              + ". Devices that have them bring them; keep the former host until then");
    }
    Output.note(
        ("Start the mirror again. Copy each "
                + to.resolve("node-I")
                + " to its host, and run 'blindrelay server' there. ")
            + ("Then run 'org move "
                + to.resolve("cluster.json")
                + "' on that device, and sync it."));
  }

  @Command(
      description = {
        "Say whether the former host can go: it saves nothing more, and the new one has all.",
        "Until then it says what may be missing, and exits with 75."
      })
  int moved(
      @Mixin Dir dir,
      @Parameters(paramLabel = "FILE", description = "The new host's cluster.json.") Path file)
      throws IOException {
    String cluster = ClusterMapJson.parse(Input.text(file)).cluster().toString();
    BlindMirror.Move move = dir.open().status().move();
    boolean isConfirmed = move != null && move.finished() && dir.open().awaitLatestMove();
    move = isConfirmed ? dir.open().status().move() : move;
    if (move == null || !move.to().equals(cluster)) {
      Output.print(
          "Keep the former host. The mirror has not heard of a move to that cluster, or has of a"
              + " later one. Run it, and admit it again if the former host is out of its reach.");
      return Exit.NOT_UP_TO_DATE;
    } else if (move.finished() && !isConfirmed) {
      Output.print(
          "Keep the former host. The mirror does not run, or has no answer from the new cluster,"
              + " so it cannot tell whether there was another move since the one that it finished.");
      return Exit.NOT_UP_TO_DATE;
    } else if (move.finished()) {
      Output.print("The former host can go. The new cluster has all that it saved.");
      return Exit.OK;
    }
    Instant since = Instant.ofEpochSecond(move.formerAsOf());
    Output.print(
        move.formerAsOf() == 0
            ? "Keep the former host. The new cluster may lack any of what it saved."
            : "Keep the former host. The new cluster may lack what it saved since the founding,"
                + (" and the mirror what it saved after " + since + "."));
    move.waitsFor().forEach(Output::print);
    return Exit.NOT_UP_TO_DATE;
  }

  private static String describe(AuditReport.Node node, AuditReport.Loss loss) {
    return ("node " + node.node() + ", " + Output.word(loss.fault()) + ": ")
        + (loss.chunk() == null ? "" : "chunk " + loss.chunk() + " of ")
        + ("item " + loss.item() + " in space " + loss.space());
  }

  private static String verdict(AuditReport audit) {
    if (audit.losses() > 0) {
      return "The host has lost data. --json lists all that was found.";
    } else if (audit.unanswered() > 0) {
      return "Nothing is shown of a node that left samples unanswered. See 'mirror status'.";
    }
    double least = audit.nodes().stream().mapToDouble(AuditReport.Node::certainty).min().orElse(0);
    return String.format(
        Locale.ROOT,
        "Nothing is lost of the sample. A loss of 1%% at any node would have shown with %.1f%% certainty.",
        Math.floor(1000 * least) / 10);
  }

  private static String describeAge(long currentAsOf) {
    Instant asOf = Instant.ofEpochSecond(currentAsOf);
    if (asOf.isAfter(Instant.now())) {
      return "The clock has gone back, so it is not known how current the mirror is.";
    }
    return currentAsOf == 0
        ? "The mirror has yet to catch up."
        : ("The mirror is current as of " + asOf + ", ")
            + (Output.count(Duration.between(asOf, Instant.now()).toSeconds(), "second") + " ago.");
  }

  private static List<String> describe(BlindMirror.Status status) {
    List<String> lines = new ArrayList<>();
    lines.add(describeAge(status.currentAsOf()));
    if (status.lackingObjects() > 0) {
      lines.add("It has no sound copy of " + Output.count(status.lackingObjects(), "object") + ".");
    }
    return lines;
  }
}
