package org.blindrelay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.blindrelay.cli.demo.AppDemo;
import org.blindrelay.cli.demo.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the demo. */
@Command(
    name = "demo",
    description = {
      "Watch three tablets merge a report while a server is killed.",
      "It uses a throw-away cluster on this machine, and ends by itself."
    })
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--app",
      description =
          "Instead, open two tablets in a browser, beside what the host sees, until Ctrl-C.")
  boolean app;

  @Mixin BrowserOpening browser;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (app) {
      Output.note("Starting three servers and two tablets...");
      try (AppDemo demo = AppDemo.start()) {
        Output.note(
            "To check an issued report: blindrelay doc verify FILE --org "
                + demo.organizationFile());
        browser.showAndWait(demo.server(), demo.folder());
      }
    } else {
      Demo.run(Output::print, Ansi.AUTO.enabled());
    }
    return Exit.OK;
  }
}
