package org.blindrelay.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Socket;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A proxy that opens tunnels with HTTP's CONNECT. It looks up the target's name itself.
 *
 * @param login a user and a password with a colon between, or null
 */
record HttpProxy(InetSocketAddress address, @Nullable String login) {
  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] ([0-9]{3})");
  private static final int MAX_REPLY_BYTES = 16 << 10;
  private static final int NEEDS_LOGIN = 407;

  /** Returns a socket whose other end is the target. {@code toProxy} connects to this proxy. */
  Socket tunnel(InetSocketAddress target, Race.Way<Socket> toProxy) throws IOException {
    Socket socket;
    int status;
    try {
      socket = toProxy.open();
      status = ask(socket, target);
    } catch (IOException | RuntimeException e) {
      throw new IOException(this + " cannot be used (" + FramedLink.reasonOf(e) + ")");
    }
    if (status / 100 == 2) {
      return socket;
    }
    socket.close();
    if (status != NEEDS_LOGIN) {
      throw new IOException(
          (this + " answered " + status + " when asked for " + Addresses.print(target))
              + (status / 100 == 4 ? "; have it allow CONNECT to that port" : ""));
    }
    String asked = login == null ? askApplication() : null;
    if (asked == null) {
      throw new IOException(
          (this + (login == null ? " needs a login" : " refused the login"))
              + "; set https_proxy to http://USER:PASSWORD@HOST:PORT");
    }
    return new HttpProxy(address, asked).tunnel(target, toProxy);
  }

  private int ask(Socket socket, InetSocketAddress target) throws IOException {
    String authority = Addresses.print(target);
    String request = "CONNECT " + authority + " HTTP/1.1\r\nHost: " + authority + "\r\n";
    if (login != null) {
      String encoded = Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
      request += "Proxy-Authorization: Basic " + encoded + "\r\n";
    }
    socket.getOutputStream().write((request + "\r\n").getBytes(US_ASCII));
    Matcher status = STATUS.matcher(readHead(socket.getInputStream()));
    if (!status.lookingAt()) {
      throw new IOException("its answer is not HTTP");
    }
    return Integer.parseInt(status.group(1));
  }

  /** Reads byte by byte, since what follows the first empty line is the target's. */
  private static String readHead(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    for (int lineEnds = 0; lineEnds < 2; ) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException("it closed the connection");
      } else if (head.length() == MAX_REPLY_BYTES) {
        throw new IOException("its answer is too long");
      }
      lineEnds = next == '\n' ? lineEnds + 1 : next == '\r' ? lineEnds : 0;
      head.append((char) next);
    }
    return head.toString();
  }

  private @Nullable String askApplication() {
    PasswordAuthentication given =
        Authenticator.requestPasswordAuthentication(
            address.getHostString(),
            null,
            address.getPort(),
            "https",
            toString(),
            "basic",
            null,
            Authenticator.RequestorType.PROXY);
    return given == null ? null : given.getUserName() + ":" + new String(given.getPassword());
  }

  /** Without the login, which must reach no message and no log. */
  @Override
  public String toString() {
    return "the proxy " + Addresses.print(address);
  }
}
