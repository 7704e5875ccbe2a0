package org.blindrelay.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.blindrelay.format.BlindrelayException;

/**
 * A Unix socket that leads to a server. Unlike a port, one in a private folder cannot be taken by
 * another user once this process has died. The JDK's server cannot listen on one, so this relays.
 */
public final class UnixDoor implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int PAUSE_MILLIS = 100;

  /** Of a socket's path, on macOS. Linux allows a few more. */
  private static final int MAX_PATH_BYTES = 100;

  private final ServerSocketChannel listener;
  private final InetSocketAddress target;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** Replaces whatever has that name. Close it before the server. */
  public UnixDoor(Path path, LocalServer server) {
    target = server.address();
    try {
      Files.deleteIfExists(path);
      listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
      try {
        bind(path);
      } catch (IOException e) {
        listener.close();
        throw e;
      }
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot listen on "
              + path
              + " ("
              + e
              + "); keep the device on a disk that allows sockets",
          e);
    }
    threads.execute(this::accept);
  }

  /** A long path is reached through a short link to its folder. */
  private void bind(Path path) throws IOException {
    if (path.toString().getBytes(UTF_8).length <= MAX_PATH_BYTES) {
      listener.bind(UnixDomainSocketAddress.of(path), LocalServer.MAX_CONNECTIONS);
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

  private void accept() {
    while (listener.isOpen()) {
      try {
        SocketChannel caller = listener.accept();
        threads.execute(() -> relay(caller));
      } catch (IOException | RejectedExecutionException e) {
        // It was closed, or is out of files for now.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
      }
    }
  }

  private void relay(SocketChannel caller) {
    try (caller;
        SocketChannel server = SocketChannel.open(target)) {
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      threads.execute(() -> copy(caller, server));
      copy(server, caller);
    } catch (IOException | RejectedExecutionException e) {
      // The caller sees its connection end.
    }
  }

  private static void copy(SocketChannel from, SocketChannel to) {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (Closeable unused = to::shutdownOutput) {
      while (from.read(buffer.clear()) >= 0) {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          to.write(buffer);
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
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
