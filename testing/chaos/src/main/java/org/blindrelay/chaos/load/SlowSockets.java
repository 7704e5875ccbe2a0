package org.blindrelay.chaos.load;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;

/** Holds every reply back, so that others get acks while a device's last answer is in flight. */
final class SlowSockets extends Sockets {
  private final Duration delay;

  SlowSockets(Duration delay) {
    this.delay = delay;
  }

  @Override
  protected InputStream incoming(Socket socket, InputStream real) {
    return new FilterInputStream(real) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = in.read(bytes, offset, length);
        Waiting.sleep(delay);
        return count;
      }
    };
  }
}
