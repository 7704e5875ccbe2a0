package org.blindrelay.cli.documents;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.transport.DialSockets;

/** A link whose connections soon break, once it has carried a first allowance, until mended. */
final class BadLink extends DialSockets {
  private final AtomicLong allowance;
  private final long bytesPerConnection;
  private final CountDownLatch mended = new CountDownLatch(1);
  private Duration silence = Duration.ZERO;

  /** Both count the bytes of both directions. */
  BadLink(long allowance, long bytesPerConnection) {
    this.allowance = new AtomicLong(allowance);
    this.bytesPerConnection = bytesPerConnection;
  }

  /** Has each connection hang for so long before it breaks. */
  BadLink hanging(Duration time) {
    silence = time;
    return this;
  }

  void mend() {
    allowance.set(Long.MAX_VALUE / 2);
    mended.countDown();
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      private final AtomicLong carried = new AtomicLong();

      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int read = in.read(buffer, offset, length);
            carry(read);
            return read;
          }
        };
      }

      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] buffer, int offset, int length) throws IOException {
            carry(length);
            out.write(buffer, offset, length);
          }
        };
      }

      private void carry(int bytes) throws IOException {
        boolean isSpent = carried.addAndGet(bytes) > bytesPerConnection;
        if (allowance.addAndGet(-bytes) < 0 && isSpent) {
          hang();
          close();
          throw new IOException("the link broke");
        }
      }
    };
  }

  private void hang() throws IOException {
    try {
      mended.await(silence.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
