package org.blindrelay.fleet.net;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/**
 * A real TCP connection that passes through a device's {@link DeviceNetwork}. Bytes are counted as
 * they come off the line. On a throttled link, two threads move them between the delay pipes and
 * the kernel; on an unthrottled one there are no pipes and no threads.
 */
final class LinkSocket extends Socket {
  private static final int PUMP_BYTES = 48 * 1024;
  private static final String RESET = "Connection reset";
  private static final ExecutorService PUMPS =
      Executors.newCachedThreadPool(Daemons.named("fleet-link"));

  private record Pipes(DelayPipe up, DelayPipe down) {}

  private final DeviceNetwork network;
  private volatile @Nullable Pipes pipes;
  private volatile boolean toShipmate;
  private volatile int server;
  private volatile int timeoutMillis;

  LinkSocket(DeviceNetwork network) {
    this.network = network;
  }

  @Override
  public void connect(SocketAddress address, int timeout) throws IOException {
    InetSocketAddress target = (InetSocketAddress) address;
    Line line = network.lineTo(target);
    toShipmate = network.isShipmate(target);
    if (line != null) {
      super.setSoTimeout(0);
      long delay = line.roundTripNanos / 2;
      pipes = new Pipes(new DelayPipe(line.up, delay), new DelayPipe(line.down, delay));
    }
    if (!toShipmate) {
      server = network.admit(this, target);
    }
    try {
      TimeUnit.NANOSECONDS.sleep(line == null ? 0 : line.roundTripNanos);
      super.connect(address, timeout);
    } catch (InterruptedException e) {
      release();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while connecting");
    } catch (IOException e) {
      release();
      throw e;
    }
    Pipes delayed = pipes;
    if (delayed != null) {
      setTcpNoDelay(true);
      PUMPS.execute(() -> pumpUp(delayed.up));
      PUMPS.execute(() -> pumpDown(delayed.down));
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    InputStream kernel = super.getInputStream();
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count =
            pipes == null || length == 0
                ? kernel.read(into, offset, length)
                : pipes.down.read(into, offset, length, timeoutMillis);
        return count <= 0 || toShipmate ? count : network.carry(server, count, false, taken -> {});
      }

      @Override
      public void close() {
        LinkSocket.this.close();
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    OutputStream kernel = super.getOutputStream();
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (pipes == null) {
          send(kernel, bytes, offset, length);
        } else {
          pipes.up.write(bytes, offset, length);
        }
      }

      @Override
      public void close() {
        LinkSocket.this.close();
      }
    };
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The field is volatile.
  public void setSoTimeout(int millis) throws SocketException {
    timeoutMillis = millis;
    if (pipes == null) {
      super.setSoTimeout(millis);
    }
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The field is volatile.
  public int getSoTimeout() {
    return timeoutMillis;
  }

  @Override
  public void shutdownInput() throws IOException {
    if (pipes == null) {
      super.shutdownInput();
    } else {
      pipes.down.sever("Socket input is shut down");
    }
  }

  @Override
  public void shutdownOutput() throws IOException {
    if (pipes == null) {
      super.shutdownOutput();
    } else {
      pipes.up.end(null);
    }
  }

  /** Closes as TCP does: what was written still arrives. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Each step is safe to repeat.
  public void close() {
    if (pipes == null || !isConnected()) {
      release();
    } else {
      pipes.down.sever("Socket closed");
      pipes.up.end(null);
    }
  }

  /** Drops the connection with a TCP reset. What is on its way is lost. */
  void reset() {
    // First, since severing wakes a pump that closes the socket.
    try {
      setSoLinger(true, 0);
    } catch (SocketException alreadyClosed) {
      // Then there is nothing to reset.
    }
    if (pipes != null) {
      pipes.up.sever(RESET);
      pipes.down.sever(RESET);
    }
    release();
  }

  private void send(OutputStream kernel, byte[] bytes, int offset, int length) throws IOException {
    if (toShipmate) {
      kernel.write(bytes, offset, length);
    } else if (network.carry(server, length, true, taken -> kernel.write(bytes, offset, taken))
        < length) {
      throw new SocketException(RESET);
    }
  }

  private void pumpUp(DelayPipe up) {
    try {
      OutputStream kernel = super.getOutputStream();
      byte[] buffer = new byte[PUMP_BYTES];
      for (int count; (count = up.read(buffer, 0, buffer.length, 0)) >= 0; ) {
        send(kernel, buffer, 0, count);
      }
    } catch (IOException e) {
      up.sever(RESET);
    }
    release();
  }

  private void pumpDown(DelayPipe down) {
    try {
      InputStream kernel = super.getInputStream();
      byte[] buffer = new byte[PUMP_BYTES];
      for (int count; (count = kernel.read(buffer)) >= 0; ) {
        down.write(buffer, 0, count);
      }
      down.end(null);
    } catch (IOException e) {
      down.end(RESET);
    }
  }

  private void release() {
    network.forget(this);
    try {
      super.close();
    } catch (IOException alreadyBroken) {
      // The descriptor is freed all the same.
    }
  }
}
