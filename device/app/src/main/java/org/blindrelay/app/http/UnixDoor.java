package org.blindrelay.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.format.BlindrelayException;

/**
 * A Unix socket that leads to a server. Unlike a port, one in a private folder cannot be taken by
 * another user once this process has died. The JDK's server cannot listen on one, so this relays.
 */
@DesktopOnly
public final class UnixDoor implements AutoCloseable {

  /** Of a socket's path, on macOS. Linux allows a few more. */
  private static final int MAX_PATH_BYTES = 100;

  private final LocalServer server;

  /** Replaces whatever has that name. Close it before the server. */
  public UnixDoor(Path path, LocalServer server) {
    this.server = server;
    try {
      Files.deleteIfExists(path);
      bind(path);
    } catch (Exception e) {
      throw new BlindrelayException(
          "cannot listen on "
              + path
              + " ("
              + e
              + "); keep the device on a disk that allows sockets",
          e);
    }
  }

  /** A long path is reached through a short link to its folder. */
  private void bind(Path path) throws Exception {
    if (path.toString().getBytes(UTF_8).length <= MAX_PATH_BYTES) {
      server.alsoListenOn(path);
      return;
    }
    Path folder = Files.createTempDirectory(Path.of("/tmp"), "blindrelay");
    Path link = folder.resolve("app");
    try {
      bind(Files.createSymbolicLink(link, path.getParent()).resolve(path.getFileName()));
    } finally {
      Files.deleteIfExists(link);
      Files.delete(folder);
    }
  }

  /** Cuts every connection. */
  @Override
  public void close() {}
}
