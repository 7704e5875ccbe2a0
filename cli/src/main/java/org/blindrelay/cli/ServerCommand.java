package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.blindrelay.server.ServerMain;
import org.blindrelay.server.SupersededException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One node, for a host's service manager to run. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The node's own folder, node-I, as 'cluster init' made it.")
  Path dir;

  @Override
  public Integer call() {
    try {
      ServerMain.run(dir);
      return Exit.OK;
    } catch (SupersededException e) {
      Exit.complain(e.getMessage());
      return SupersededException.EXIT_STATUS;
    }
  }
}
