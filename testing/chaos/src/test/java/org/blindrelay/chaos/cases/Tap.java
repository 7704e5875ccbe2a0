package org.blindrelay.chaos.cases;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a host can do with a node's own TLS key: stands at the node's public address, and writes
 * each direction of each connection, decrypted, to a file.
 */
final class Tap implements AutoCloseable {
  private interface Pump {
    void run() throws IOException;
  }

  private final ServerSocket door;
  private final Path capture;

  Tap(Tls tls, InetSocketAddress front, InetSocketAddress node, Path capture) throws IOException {
    this.door = tls.listen(front);
    this.capture = Files.createDirectories(capture);
    background(
        () -> {
          while (!door.isClosed()) {
            Socket caller = door.accept();
            background(
                () -> {
                  try (caller;
                      Socket called = tls.connect(node)) {
                    caller.setTcpNoDelay(true);
                    background(() -> copy(called, caller));
                    copy(caller, called);
                  }
                });
          }
        });
  }

  private void copy(Socket from, Socket to) throws IOException {
    byte[] buffer = new byte[32 << 10];
    try (to;
        OutputStream file = Files.newOutputStream(Files.createTempFile(capture, "", ".h2"))) {
      InputStream in = from.getInputStream();
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        file.write(buffer, 0, count);
        to.getOutputStream().write(buffer, 0, count);
      }
    }
  }

  private static void background(Pump pump) {
    Thread thread =
        new Thread(
            () -> {
              try {
                pump.run();
              } catch (IOException ignored) {
                // One side hung up, and so the other has been closed.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    door.close();
  }
}
