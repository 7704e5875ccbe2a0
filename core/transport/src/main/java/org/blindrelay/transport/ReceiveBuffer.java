package org.blindrelay.transport;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;

/**
 * Lets a download's window open as fast as the node sends. The system's own tuning lags a round
 * trip behind. See journal/first-windows.md.
 */
final class ReceiveBuffer {
  private static final int BYTES = 4_000_000;

  /** Setting a size turns that tuning off for good, so one that the system caps would do harm. */
  private static final boolean IS_ALLOWED = isAllowed();

  private ReceiveBuffer() {}

  /** Call it before the socket connects. */
  static void widen(Socket socket) throws SocketException {
    if (IS_ALLOWED) {
      socket.setReceiveBufferSize(BYTES);
    }
  }

  private static boolean isAllowed() {
    try (Socket spare = new Socket(Proxy.NO_PROXY)) {
      spare.setReceiveBufferSize(BYTES);
      return spare.getReceiveBufferSize() >= BYTES;
    } catch (IOException e) {
      return false;
    }
  }
}
