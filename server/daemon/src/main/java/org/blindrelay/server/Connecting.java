package org.blindrelay.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Connects to the first of a name's addresses to accept. Each is tried when the one before it has
 * failed, or has had its head start. It runs on the reactor.
 */
final class Connecting {
  private static final int HEAD_START_MILLIS = 250;
  private static final int CONNECT_MILLIS = 5000;

  private final Reactor reactor;
  private final Deque<InetSocketAddress> untried;
  private final Consumer<SocketChannel> connected;
  private final Consumer<IOException> failed;
  private final List<SocketChannel> pending = new ArrayList<>();

  /** One of the two is called, once, unless it is stopped first. */
  Connecting(
      Reactor reactor,
      List<InetSocketAddress> addresses,
      Consumer<SocketChannel> connected,
      Consumer<IOException> failed) {
    this.reactor = reactor;
    this.untried = new ArrayDeque<>(addresses);
    this.connected = connected;
    this.failed = failed;
  }

  /** Tries the next address. */
  void start() {
    InetSocketAddress address = untried.remove();
    SocketChannel socket;
    try {
      socket = SocketChannel.open();
    } catch (IOException e) {
      stop();
      failed.accept(e);
      return;
    }
    pending.add(socket);
    int left = untried.size();
    if (left > 0) {
      reactor.after(
          HEAD_START_MILLIS,
          () -> {
            if (untried.size() == left) {
              start();
            }
          });
    }
    reactor.after(CONNECT_MILLIS, () -> lose(socket, new IOException("connecting timed out")));
    try {
      reactor.register(socket, SelectionKey.OP_CONNECT, () -> finish(socket));
      if (socket.connect(address)) {
        finish(socket);
      }
    } catch (IOException | UnsupportedAddressTypeException e) {
      lose(socket, new IOException(e));
    }
  }

  void stop() {
    untried.clear();
    pending.forEach(Connecting::close);
    pending.clear();
  }

  private void finish(SocketChannel socket) {
    try {
      if (socket.finishConnect() && pending.remove(socket)) {
        stop();
        connected.accept(socket);
      }
    } catch (IOException e) {
      lose(socket, e);
    }
  }

  private void lose(SocketChannel socket, IOException cause) {
    if (pending.remove(socket)) {
      close(socket);
      if (!untried.isEmpty()) {
        start();
      } else if (pending.isEmpty()) {
        failed.accept(cause);
      }
    }
  }

  private static void close(SocketChannel socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // It is gone either way.
    }
  }
}
