package org.blindrelay.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.discovery.NearbySync;
import org.blindrelay.discovery.Shipmates;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The listening side of a sync between two devices. */
@Command(name = "peer", description = "Let other devices sync with this one.")
final class PeerCommand {
  static final Duration SEARCH_TIME = NearbySync.SEARCH_TIME;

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
          String bind,
      @Option(
              names = "--announce",
              description = "Tell that network, so that 'peer find' and 'sync --nearby' see it.")
          boolean announce)
      throws InterruptedException {
    InetSocketAddress address = new InetSocketAddress(bind, port);
    if (address.isUnresolved()) {
      throw new BlindrelayException(
          "cannot resolve " + bind + ". Give an address of this machine.");
    }
    try (Device device = home.open();
        Shipmates network = announce ? Shipmates.on(address.getAddress(), device) : null;
        PeerServer server = device.closeAndServePeers(address)) {
      if (network != null) {
        network.announce(server.port());
      }
      Output.print("Listening on " + bind + ":" + server.port());
      Output.note("Stop with Ctrl-C.");
      new CountDownLatch(1).await();
    }
  }

  @Command(description = "List the shipmates that run 'peer serve --announce' on a network.")
  void find(
      @Parameters(paramLabel = "ADDRESS", description = "This machine's IPv4 address there.")
          InetAddress own,
      @Mixin Report report) {
    List<String> found = search(home, own);
    report.print(found, found);
  }

  /** Leaves the device closed while it listens, so that shipmates can sync with it meanwhile. */
  static List<String> search(Home home, InetAddress own) {
    try (Shipmates network = home.get(device -> Shipmates.on(own, device))) {
      return network.find(SEARCH_TIME);
    }
  }
}
