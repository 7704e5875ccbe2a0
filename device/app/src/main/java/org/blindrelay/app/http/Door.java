package org.blindrelay.app.http;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Relays a listener's connections to the JDK's server, and notes when a request may be cut off.
 * That server takes the end of a stream for the end of the headers, and hides which of the two it
 * saw.
 */
@DesktopOnly
final class Door implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int PAUSE_MILLIS = 100;

  /** The bytes CR LF CR LF, which end a request's headers. */
  private static final int BLANK_LINE = 0x0d0a0d0a;

  private final ServerSocketChannel listener;
  private final SocketAddress target;
  private final Map<SocketAddress, AtomicBoolean> ends;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /**
   * Starts relaying.
   *
   * @param ends by the address that the server sees, whether each caller has stopped sending other
   *     than after a blank line; that is set before the server can find it out
   */
  Door(ServerSocketChannel listener, SocketAddress target, Map<SocketAddress, AtomicBoolean> ends) {
    this.listener = listener;
    this.target = target;
    this.ends = ends;
    threads.execute(this::accept);
  }

  private void accept() {
    while (listener.isOpen()) {
      try {
        SocketChannel caller = listener.accept();
        try {
          threads.execute(() -> relay(caller));
        } catch (RejectedExecutionException | OutOfMemoryError e) {
          caller.close();
        }
      } catch (IOException | OutOfMemoryError e) {
        // It was closed, or is out of files or memory for now.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
      }
    }
  }

  private void relay(SocketChannel caller) {
    AtomicBoolean mayBeCutOff = new AtomicBoolean();
    try (caller;
        SocketChannel server = SocketChannel.open(target)) {
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      if (caller.supportedOptions().contains(StandardSocketOptions.TCP_NODELAY)) {
        caller.setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      ends.put(server.getLocalAddress(), mayBeCutOff);
      threads.execute(() -> copy(caller, server, mayBeCutOff));
      copy(server, caller, new AtomicBoolean());
    } catch (IOException | RejectedExecutionException e) {
      // The caller sees its connection end.
    } finally {
      ends.values().remove(mayBeCutOff);
    }
  }

  private static void copy(SocketChannel from, SocketChannel to, AtomicBoolean mayBeCutOff) {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    AtomicInteger lastBytes = new AtomicInteger();
    try (Closeable unusedLast = to::shutdownOutput;
        Closeable unusedFirst = () -> mayBeCutOff.set(lastBytes.get() != BLANK_LINE)) {
      while (from.read(buffer.clear()) >= 0) {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          to.write(buffer);
        }
        for (int at = Math.max(0, buffer.limit() - Integer.BYTES); at < buffer.limit(); at++) {
          lastBytes.set((lastBytes.get() << Byte.SIZE) | Byte.toUnsignedInt(buffer.get(at)));
        }
      }
    } catch (IOException e) {
      // One side has hung up, and the other now sees that.
    }
  }

  /** Cuts every connection. */
  @Override
  public void close() {
    threads.shutdownNow();
    try {
      listener.close();
      // The port is free only once no thread waits on it.
      threads.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
