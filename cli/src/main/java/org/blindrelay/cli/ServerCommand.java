package org.blindrelay.cli;

import java.nio.file.Path;
import org.blindrelay.server.ServerMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One node, for a host's service manager to run. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The node's own folder, node-I, as 'cluster init' made it.")
  Path dir;

  @Override
  public void run() {
    ServerMain.run(dir);
  }
}
