package org.blindrelay.chaos.cases;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.chaos.load.Sockets;

/** Resets the connection each time the bytes moved, both ways together, pass a multiple. */
final class DroppingLink extends Sockets {
  final AtomicLong bytes = new AtomicLong();
  final AtomicInteger drops = new AtomicInteger();
  private final long everyBytes;

  DroppingLink(long everyBytes) {
    this.everyBytes = everyBytes;
  }

  @Override
  protected InputStream incoming(Socket socket, InputStream real) {
    return new FilterInputStream(real) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        moved(socket, Math.max(0, count));
        return count;
      }
    };
  }

  @Override
  protected OutputStream outgoing(Socket socket, OutputStream real) {
    return new FilterOutputStream(real) {
      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        out.write(buffer, offset, length);
        moved(socket, length);
      }
    };
  }

  private void moved(Socket socket, int count) throws IOException {
    long before = bytes.getAndAdd(count);
    if (before / everyBytes != (before + count) / everyBytes) {
      drops.incrementAndGet();
      socket.setSoLinger(true, 0);
      socket.close();
      throw new IOException("the link dropped");
    }
  }
}
