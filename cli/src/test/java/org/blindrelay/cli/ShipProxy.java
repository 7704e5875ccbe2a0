package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.transport.Daemons;

/**
 * An HTTP proxy on loopback that wants a login. Whatever host it is asked for, it dials loopback.
 */
final class ShipProxy implements AutoCloseable {
  static final String LOGIN = "anna:s3cret";

  /** The host and port of each request. */
  final List<String> asked = new CopyOnWriteArrayList<>();

  /** A longer burst is lost, and so, as in TCP, is all that follows it. */
  volatile int longestBurst = Integer.MAX_VALUE;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  ShipProxy() throws IOException {
    inBackground(
        () -> {
          while (true) {
            Socket device = server.accept();
            inBackground(() -> serve(device));
          }
        });
  }

  int port() {
    return server.getLocalPort();
  }

  private void serve(Socket accepted) throws IOException {
    try (Socket device = accepted) {
      List<String> head =
          new BufferedReader(new InputStreamReader(device.getInputStream(), UTF_8))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      if (head.isEmpty()) {
        return;
      }
      String target = head.get(0).replaceFirst("CONNECT (.*) HTTP/1.1", "$1");
      asked.add(target);
      String login = Base64.getEncoder().encodeToString(LOGIN.getBytes(UTF_8));
      if (!head.contains("Proxy-Authorization: Basic " + login)) {
        answer(device, "407 Proxy Authentication Required");
        return;
      }
      int port = Integer.parseInt(target.replaceFirst(".*:", ""));
      try (Socket node = new Socket(InetAddress.getLoopbackAddress(), port)) {
        answer(device, "200 Connection established\r\nVia: 1.1 bridge");
        inBackground(() -> carry(node, device));
        carry(device, node);
      }
    }
  }

  private static void answer(Socket device, String status) throws IOException {
    device.getOutputStream().write(("HTTP/1.1 " + status + "\r\n\r\n").getBytes(UTF_8));
  }

  private void carry(Socket from, Socket to) throws IOException {
    byte[] buffer = new byte[1 << 16];
    boolean stuck = false;
    for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
      stuck |= count > longestBurst;
      if (!stuck) {
        to.getOutputStream().write(buffer, 0, count);
      }
    }
    to.shutdownOutput();
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inBackground(Work work) {
    Daemons.start(
        "proxy",
        () -> {
          try {
            work.run();
          } catch (IOException e) {
            // One side has hung up.
          }
        });
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
