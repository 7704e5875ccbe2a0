package org.blindrelay.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.blindrelay.app.AppFolder;
import org.blindrelay.app.http.LocalServer;
import picocli.CommandLine.Option;

/**
 * Leads the user's browser to a local server. The link holds the token, so it is shown only on a
 * terminal: never in a log, nor in a browser's arguments, where other users could read it.
 */
final class BrowserOpening {
  @Option(names = "--no-open", description = "Do not open a browser.")
  boolean noOpen;

  /** Says where the server is, and waits until the process is stopped. */
  void showAndWait(LocalServer server, AppFolder folder) throws InterruptedException {
    show(server, folder, false);
    new CountDownLatch(1).await();
  }

  /** With no terminal it opens a browser only if {@code always}. */
  void show(LocalServer server, AppFolder folder, boolean always) {
    boolean atTerminal = Terminal.isOutput();
    Output.print("Serving on " + server.url());
    Output.print("Open " + (atTerminal ? server.link() : folder.openingPage().toUri()));
    Output.note("Stop with Ctrl-C.");
    if (atTerminal || always) {
      open(folder);
    }
  }

  void open(AppFolder folder) {
    if (!noOpen) {
      browse(folder.openingPage());
    }
  }

  private static void browse(Path page) {
    String opener = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
    ProcessBuilder browser = new ProcessBuilder(opener, page.toString());
    browser.environment().keySet().removeIf(name -> name.startsWith("BLINDRELAY_"));
    try {
      browser.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
    } catch (IOException e) {
      Output.note("There is no " + opener + " here, so open the link yourself.");
    }
  }
}
