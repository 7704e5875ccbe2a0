package org.blindrelay.app;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.app.api.LocalApi;
import org.blindrelay.app.http.DesktopOnly;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.app.http.Pages;
import org.blindrelay.app.http.UnixDoor;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/** Serves a device's web app and JSON API on loopback, and keeps it in sync, until closed. */
@DesktopOnly
public final class App implements AutoCloseable {
  /**
   * How to serve.
   *
   * @param port 0 for any; null for that of the last run if it is free, so that open pages carry on
   * @param online whether to start syncing with the cluster, unless the user last chose not to
   * @param parents the origins that may show the app in a frame
   */
  public record Options(@Nullable Integer port, boolean online, List<String> parents) {
    public static Options defaults() {
      return new Options(null, true, List.of());
    }
  }

  private final AppFolder folder;
  private final LocalServer server;
  private final LocalApi api;
  private final FormerPorts formerPorts;
  private @Nullable UnixDoor door;

  /** Starts serving. The folder gets the address and the token, and is made private. */
  public App(Device device, Path dir, Options options) {
    folder = new AppFolder(dir);
    List<String> notices = new CopyOnWriteArrayList<>();
    if (folder.isMetered()) {
      device.setMetered(true);
    }
    api =
        new LocalApi(
            device,
            options.online() && !folder.isOffline(),
            notices,
            folder::setMetered,
            online -> folder.setOffline(!online));
    try {
      int last = folder.lastPort();
      server = listen(folder.key(), options.port(), last);
      if (last != 0 && last != server.port()) {
        notices.add(
            ("the app last ran on port " + last + ", and a browser keeps unsent edits by port;")
                + (" an open page fetches them once that port is free, as would --port " + last));
      }
      formerPorts = new FormerPorts(folder, server, api.routes(), options.parents());
    } catch (RuntimeException e) {
      api.close();
      throw e;
    }
    server.start(
        new Pages(List.of(Pages.APP), options.parents(), formerPorts.origins()), api.routes());
    try {
      door = openDoor(notices);
      folder.announce(server);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** The page needs no socket, so a disk that allows none must not stop it. */
  private @Nullable UnixDoor openDoor(List<String> notices) {
    try {
      return new UnixDoor(folder.socket(), server);
    } catch (BlindrelayException e) {
      notices.add("scripts cannot call the app through its socket: " + e.getMessage());
      return null;
    }
  }

  private static LocalServer listen(String key, @Nullable Integer port, int last) {
    if (port != null) {
      return new LocalServer(port, key);
    }
    try {
      return new LocalServer(last, key);
    } catch (BlindrelayException taken) {
      return new LocalServer(0, key);
    }
  }

  public LocalServer server() {
    return server;
  }

  public AppFolder folder() {
    return folder;
  }

  public BackgroundSync sync() {
    return api.sync();
  }

  /** Leaves the device open. */
  @Override
  public void close() {
    if (door != null) {
      door.close();
    }
    server.close();
    formerPorts.close();
    api.close();
    folder.withdraw();
  }
}
