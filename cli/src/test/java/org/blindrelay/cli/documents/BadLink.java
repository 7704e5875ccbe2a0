package org.blindrelay.cli.documents;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.transport.DialSockets;

/** A link whose connections soon break, once it has carried a first allowance, until mended. */
final class BadLink extends DialSockets {
  private final AtomicLong allowance;
  private final long bytesPerConnection;

  BadLink(long allowance, long bytesPerConnection) {
    this.allowance = new AtomicLong(allowance);
    this.bytesPerConnection = bytesPerConnection;
  }

  void mend() {
    allowance.set(Long.MAX_VALUE);
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      private long received;

      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int read = in.read(buffer, offset, length);
            received += read;
            if (allowance.addAndGet(-read) < 0 && received > bytesPerConnection) {
              throw new IOException("the link broke");
            }
            return read;
          }
        };
      }
    };
  }
}
