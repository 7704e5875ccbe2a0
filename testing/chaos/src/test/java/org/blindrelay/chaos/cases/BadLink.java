package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.chaos.load.Sockets;

/** Spoils a device's connections, each after it has read some bytes, a set number of times. */
final class BadLink extends Sockets {
  enum Trouble {
    CUT,
    SILENCE,
    LOGIN_PAGE
  }

  private static final byte[] PAGE =
      "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<h1>Sign in to the port's Wi-Fi</h1>"
          .getBytes(US_ASCII);

  final AtomicInteger timesLeft = new AtomicInteger();
  private final Trouble trouble;
  private volatile long afterBytes;

  BadLink(Trouble trouble) {
    this.trouble = trouble;
  }

  void spoil(int times, long after) {
    afterBytes = after;
    timesLeft.set(times);
  }

  @Override
  protected InputStream incoming(Socket socket, InputStream real) {
    return new FilterInputStream(real) {
      private long left = afterBytes;

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (left == 0) {
          left = Long.MAX_VALUE;
          if (timesLeft.getAndUpdate(times -> Math.max(0, times - 1)) > 0) {
            in = spoiled(real);
          }
        }
        int count = in.read(bytes, offset, (int) Math.min(length, left));
        left -= Math.max(0, count);
        return count;
      }
    };
  }

  private InputStream spoiled(InputStream real) throws IOException {
    if (trouble == Trouble.SILENCE) {
      real.transferTo(OutputStream.nullOutputStream());
    }
    return new ByteArrayInputStream(trouble == Trouble.LOGIN_PAGE ? PAGE : new byte[0]);
  }
}
