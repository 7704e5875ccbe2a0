package org.blindrelay.chaos.load;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/** A sound link that can be made to break in the middle of an upload, and to stay broken. */
final class BreakingSockets extends Sockets {
  private final AtomicLong bytesLeft = new AtomicLong(Long.MAX_VALUE);

  void breakAfter(long bytes) {
    bytesLeft.set(bytes);
  }

  void mend() {
    bytesLeft.set(Long.MAX_VALUE);
  }

  @Override
  protected OutputStream outgoing(Socket socket, OutputStream real) {
    return new FilterOutputStream(real) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (bytesLeft.addAndGet(-length) < 0) {
          throw new IOException("the link is broken");
        }
        out.write(bytes, offset, length);
      }
    };
  }
}
