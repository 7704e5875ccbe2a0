package org.blindrelay.app;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.merge.Transaction;

/** At sea, with no cluster: a tablet that serves the app, and a shipmate called "admin". */
final class Ship implements AutoCloseable {
  static final String SPACE = "aurora";
  private static final Unlock UNLOCK = Unlock.key(new byte[32]);

  final Path folder;
  final Device shipmate;
  private final Path home;
  private final PeerServer peers;
  private CompletableFuture<Void> resumed = new CompletableFuture<>();
  private App shipmatesApp;
  Device tablet;
  App app;

  Ship(Path dir) {
    this(dir, FormatLevel.NEWEST);
  }

  Ship(Path dir, FormatLevel level) {
    home = dir.resolve("tablet");
    folder = home.resolve("app");
    DeviceOptions options = DeviceOptions.defaults().withFoundingLevel(level);
    shipmate = Internals.createOrganization(dir.resolve("admin"), UNLOCK, "Tidewater", options);
    tablet = Device.request(home, UNLOCK, "tablet-1", options);
    tablet.join(shipmate.enroll(tablet.enrolmentRequest()));
    shipmate.createSpace(SPACE).add("tablet-1", Role.WRITER);
    peers = shipmate.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    meet();
    serve();
  }

  Document ours(String name) {
    return tablet.space(SPACE).document(name);
  }

  Document theirs(String name) {
    return shipmate.space(SPACE).document(name);
  }

  /** Exchanges changes both ways. */
  void meet() {
    tablet.syncWithPeer("127.0.0.1:" + peers.port(), SyncOptions.defaults());
  }

  /** The same for any two devices. */
  void meet(Device caller, Device host) {
    try (PeerServer server =
        host.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      caller.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
  }

  /** Another writer, which the caller closes. */
  Device enrol(String name) {
    Device device =
        Device.request(home.resolveSibling(name), UNLOCK, name, DeviceOptions.defaults());
    device.join(shipmate.enroll(device.enrolmentRequest()));
    shipmate.space(SPACE).add(name, Role.WRITER);
    meet(device, shipmate);
    return device;
  }

  void serve() {
    app = new App(tablet, folder, new App.Options(null, false, List.of()));
  }

  void serve(int port) {
    app = new App(tablet, folder, new App.Options(port, false, List.of()));
  }

  /** Stops the app, and opens the device afresh as a new process would. */
  void stop() {
    app.close();
    tablet.close();
    tablet = Device.open(home, UNLOCK, DeviceOptions.defaults());
  }

  /** The same, but from a copy of its folder, as after a restore. */
  void restore() throws IOException {
    app.close();
    tablet.close();
    Path backup = Files.move(home, Files.createTempDirectory(home.getParent(), "").resolve("old"));
    try (Stream<Path> all = Files.walk(backup)) {
      for (Path each : all.filter(path -> !path.endsWith("socket")).toList()) {
        Files.copy(each, home.resolve(backup.relativize(each)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    tablet = Device.open(home, UNLOCK, DeviceOptions.defaults());
  }

  /** Holds the device's lock until {@link #resume}, so that no call on it is answered. */
  void pause() {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> until = new CompletableFuture<>();
    resumed = until;
    Consumer<Transaction> wait =
        edit -> {
          paused.complete(null);
          until.join();
          throw new CancellationException();
        };
    var unused =
        CompletableFuture.runAsync(
            () -> ours("pause").edit(wait), task -> new Thread(task).start());
    paused.join();
  }

  void resume() {
    resumed.complete(null);
  }

  /** The shipmate's own app. */
  App serveShipmate() {
    Path its = home.resolveSibling("admin").resolve("app");
    shipmatesApp = new App(shipmate, its, new App.Options(null, false, List.of()));
    return shipmatesApp;
  }

  Caller caller() {
    return new Caller(folder);
  }

  @Override
  public void close() {
    resume();
    if (shipmatesApp != null) {
      shipmatesApp.close();
    }
    app.close();
    peers.close();
    tablet.close();
    shipmate.close();
  }
}
