package org.blindrelay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.blindrelay.cli.demo.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;

/** Runs the demo. */
@Command(
    name = "demo",
    description = {
      "Watch three tablets merge a report while a server is killed.",
      "It uses a throw-away cluster on this machine, and ends by itself."
    })
final class DemoCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    Demo.run(Output::print, Ansi.AUTO.enabled());
    return Exit.OK;
  }
}
