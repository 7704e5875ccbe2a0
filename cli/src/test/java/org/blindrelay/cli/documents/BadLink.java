package org.blindrelay.cli.documents;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.function.LongSupplier;
import org.blindrelay.transport.DialSockets;

/** A link whose connections soon break, and from some moment sooner, until it is mended. */
final class BadLink extends DialSockets {
  private final LongSupplier bytesPerConnection;
  private volatile boolean isMended;

  BadLink(LongSupplier bytesPerConnection) {
    this.bytesPerConnection = bytesPerConnection;
  }

  void mend() {
    isMended = true;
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
            if (!isMended && received > bytesPerConnection.getAsLong()) {
              throw new IOException("the link broke");
            }
            return read;
          }
        };
      }
    };
  }
}
