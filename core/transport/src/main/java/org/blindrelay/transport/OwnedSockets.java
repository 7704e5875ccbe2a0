package org.blindrelay.transport;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link's sockets: several while it opens, and then one. Thread-safe. */
final class OwnedSockets {
  private final List<Socket> sockets = new ArrayList<>();
  private boolean settled;

  /** Closes the socket, and throws, if it comes too late. */
  void add(Socket socket) throws IOException {
    synchronized (this) {
      if (!settled) {
        sockets.add(socket);
        return;
      }
    }
    socket.close();
    checkWanted();
  }

  /** Throws once the link has chosen a socket, or has ended. */
  synchronized void checkWanted() throws SocketException {
    if (settled) {
      throw new SocketException("this side closed the link");
    }
  }

  /** Closes all but that one, and takes no more. */
  void keepOnly(@Nullable Socket kept) {
    List<Socket> others;
    synchronized (this) {
      settled = true;
      others = new ArrayList<>(sockets);
      others.remove(kept);
      sockets.removeAll(others);
    }
    for (Socket other : others) {
      try {
        other.close();
      } catch (IOException ignored) {
        // It is gone either way.
      }
    }
  }
}
