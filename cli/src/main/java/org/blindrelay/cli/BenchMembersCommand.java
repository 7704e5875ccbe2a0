package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.MembersBench;
import org.blindrelay.server.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times a removal from a very large space. */
@Command(
    name = "members",
    description = "Remove one device from a very large space, on three servers. Prints JSON.")
final class BenchMembersCommand implements Callable<Integer> {
  @Option(
      names = "--members",
      paramLabel = "N",
      defaultValue = "40000",
      converter = Converters.Positive.class,
      description = "The size of the space. Default: ${DEFAULT-VALUE}.")
  int members;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    Path dir = Files.createTempDirectory("blindrelay-members");
    try {
      MembersBench.Result result = MembersBench.run(members, dir, Output::note);
      report.print(result, Report.toJson(result));
    } finally {
      Disk.deleteTree(dir);
    }
    return Exit.OK;
  }
}
