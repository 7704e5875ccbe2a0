package org.blindrelay.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.blindrelay.app.App;
import org.blindrelay.app.AppFolder;
import org.blindrelay.app.Welcome;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncState;
import org.blindrelay.discovery.NearbySync;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Serves the inspector's web app. */
@Command(
    name = "app",
    description = {
      "Serve the inspection app and a JSON API, to this user of this machine only.",
      "It syncs in the background. Programs call through app/socket in the device's folder,",
      "with the address in app/url and the token in app/header. Other commands cannot use",
      "the device until it is stopped."
    })
final class AppCommand implements Callable<Integer> {
  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Converters.Port.class,
      description = "The port. Default: the same as last time if that is free, or any other.")
  @Nullable Integer port;

  @Option(names = "--offline", description = "Start without syncing with the cluster.")
  boolean offline;

  @Option(
      names = "--nearby",
      paramLabel = "ADDRESS",
      description =
          "Also keep syncing with shipmates, on the network where this machine has that IPv4"
              + " address.")
  @Nullable InetAddress nearby;

  @Option(
      names = "--ask-in-browser",
      description =
          "For a desktop's menu: ask in the browser for the passphrase, and for a new device's"
              + " invitation. If the app is running, just open it.")
  boolean asksInBrowser;

  @Mixin BrowserOpening browser;

  private final Home home;

  AppCommand(Home home) {
    this.home = home;
  }

  @Override
  public Integer call() throws InterruptedException, IOException {
    Thread.setDefaultUncaughtExceptionHandler(AppCommand::threadDied);
    App.Options options = new App.Options(port, !offline, List.of());
    Path dir = home.dir().resolve("app");
    if (asksInBrowser && Files.isDirectory(dir) && new AppFolder(dir).isServed()) {
      Output.print("Open " + new AppFolder(dir).openingPage().toUri());
      browser.open(new AppFolder(dir));
      return Exit.OK;
    }
    Welcome welcome = asksInBrowser ? new Welcome(home.dir(), home.options()) : null;
    if (welcome != null) {
      browser.show(welcome.server(), welcome.folder(), true);
    }
    try (Device device = welcome == null ? home.open() : welcome.awaitDevice();
        NearbySync unused = nearby == null ? null : NearbySync.start(device, nearby, Output::warn);
        App app = new App(device, dir, options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(app, device)));
      if (!offline && app.sync().state().phase() == SyncState.Phase.OFFLINE) {
        Output.note("Working offline, as last chosen. Go online in the app, or by PUT /v1/online.");
      }
      if (welcome != null) {
        try (welcome) {
          welcome.leadTo(app.server());
        }
        browser.noOpen = true;
      }
      browser.showAndWait(app.server(), app.folder());
    }
    return Exit.OK;
  }

  /**
   * The thread may be the one that takes calls, or that syncs. An app that has stopped says so and
   * can be started again, and all that it has answered is on the disk.
   */
  private static void threadDied(Thread thread, Throwable cause) {
    try {
      Exit.failed(cause);
    } finally {
      if (cause instanceof Error) {
        Runtime.getRuntime().halt(Exit.FAILED);
      }
    }
  }

  /** Closing the device leaves all of its rows in one file. */
  private static void stop(App app, Device device) {
    try (device) {
      app.close();
    }
  }
}
