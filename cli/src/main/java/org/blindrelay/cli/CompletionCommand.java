package org.blindrelay.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** Shell completion, generated from the commands themselves. */
@Command(
    name = "completion",
    description = {
      "Print a completion script for bash and zsh.",
      "Load it with: source <(blindrelay completion)"
    })
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    Output.print(AutoComplete.bash("blindrelay", Main.parser()));
  }
}
