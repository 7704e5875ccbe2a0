package org.blindrelay.cli;

import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The listening side of a sync between two devices. */
@Command(name = "peer", description = "Let other devices sync with this one.")
final class PeerCommand {
  private final Home home;

  PeerCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Answer 'sync --peer' until stopped, for the spaces that both devices are in.",
        "Other commands can use this device meanwhile; they and peers take turns."
      })
  void serve(
      @Option(
              names = "--port",
              required = true,
              paramLabel = "P",
              converter = Converters.Port.class,
              description = "The port. 0 picks a free one.")
          int port,
      @Option(
              names = "--bind",
              paramLabel = "ADDRESS",
              defaultValue = "127.0.0.1",
              description = "Where to listen. Default: 127.0.0.1; 0.0.0.0 admits other machines.")
          String bind)
      throws InterruptedException {
    InetSocketAddress address = new InetSocketAddress(bind, port);
    if (address.isUnresolved()) {
      throw new BlindrelayException(
          "cannot resolve " + bind + ". Give an address of this machine.");
    }
    try (Device device = home.open();
        PeerServer server = device.closeAndServePeers(address)) {
      Output.print("Listening on " + bind + ":" + server.port());
      Output.note("Stop with Ctrl-C.");
      new CountDownLatch(1).await();
    }
  }
}
