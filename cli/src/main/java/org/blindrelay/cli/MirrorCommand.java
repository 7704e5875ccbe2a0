package org.blindrelay.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.server.MirrorDirectory;
import org.blindrelay.server.MirrorMain;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The organization's own blind copy of its cluster. */
@Command(name = "mirror", description = "Keep your own blind copy of the cluster.")
final class MirrorCommand {
  /** Above this, {@code status} fails. */
  private static final Duration MAX_LAG = Duration.ofMinutes(1);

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
      description = "Say how current it is. Exits with 75 unless it has all up to a minute ago.")
  int status(@Mixin Dir dir, @Mixin Report report) {
    BlindMirror.Status status = dir.open().status();
    Instant asOf = Instant.ofEpochSecond(status.currentAsOf());
    List<String> lines = describe(status);
    lines.addAll(status.problems());
    report.print(
        new Standing(
            status.currentAsOf() == 0 ? null : asOf, status.lackingObjects(), status.problems()),
        lines);
    return status.lackingObjects() == 0 && asOf.plus(MAX_LAG).isAfter(Instant.now())
        ? Exit.OK
        : Exit.NOT_UP_TO_DATE;
  }

  private static List<String> describe(BlindMirror.Status status) {
    List<String> lines = new ArrayList<>();
    Instant asOf = Instant.ofEpochSecond(status.currentAsOf());
    lines.add(
        status.currentAsOf() == 0
            ? "The mirror has yet to catch up."
            : ("The mirror is current as of " + asOf + ", ")
                + (Output.count(Duration.between(asOf, Instant.now()).toSeconds(), "second")
                    + " ago."));
    if (status.lackingObjects() > 0) {
      lines.add("It has no sound copy of " + Output.count(status.lackingObjects(), "object") + ".");
    }
    return lines;
  }
}
