package org.blindrelay.tablet.bridge;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Base64;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.blindrelay.app.http.Exchange;
import org.jspecify.annotations.Nullable;

/** One call. Each side sends a chunk only when the other asks, so no photo is here all at once. */
final class PageCall implements Exchange {
  private static final int CHUNK_BYTES = 192 << 10;

  /** A page that Android has frozen must not hold a turn for ever. */
  private static final long PATIENCE_SECONDS = 60;

  private final String method;
  private final long length;
  private final String target;
  private final BiConsumer<String, String> send;
  private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
  private final Semaphore pulls = new Semaphore(0);
  private final InputStream in = new FromPage();
  private final OutputStream out = new ToPage();
  private boolean hasResponded;
  private volatile boolean isAborted;

  PageCall(String method, long length, String target, BiConsumer<String, String> send) {
    this.method = method;
    this.length = length;
    this.target = target;
    this.send = send;
  }

  void arrived(byte[] chunk) {
    chunks.add(chunk);
  }

  void pulled() {
    pulls.release();
  }

  void abort() {
    isAborted = true;
    arrived(new byte[0]);
    pulled();
  }

  @Override
  public String method() {
    return method;
  }

  @Override
  public URI target() {
    return URI.create(target);
  }

  @Override
  public @Nullable String requestHeader(String name) {
    return name.equals("Content-Length") ? Long.toString(length) : null;
  }

  @Override
  public InputStream requestBody() {
    return in;
  }

  /** The pages read none, and take every body as bytes with no type. */
  @Override
  public void setResponseHeader(String name, String value) {}

  @Override
  public void respond(int status, long responseLength) {
    hasResponded = true;
    send.accept("head", Integer.toString(status));
  }

  @Override
  public boolean hasResponded() {
    return hasResponded;
  }

  @Override
  public OutputStream responseBody() {
    return out;
  }

  /** A body that stops short throws, so that no part of a photo is stored as the whole. */
  private final class FromPage extends InputStream {
    private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
    private long received;

    @Override
    public int read() throws IOException {
      return fill().read();
    }

    @Override
    public int read(byte[] into, int at, int wanted) throws IOException {
      return wanted == 0 ? 0 : fill().read(into, at, wanted);
    }

    private InputStream fill() throws IOException {
      if (chunk.available() == 0 && received < length) {
        send.accept("want", Integer.toString(CHUNK_BYTES));
        try {
          byte[] next = isAborted ? null : chunks.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
          if (next == null || next.length == 0) {
            throw new IOException("the page stopped sending");
          }
          received += next.length;
          chunk = new ByteArrayInputStream(next);
        } catch (InterruptedException e) {
          throw new IOException(e);
        }
      }
      return chunk;
    }
  }

  private final class ToPage extends OutputStream {
    private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();

    @Override
    public void write(int b) throws IOException {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int at, int count) throws IOException {
      chunk.write(bytes, at, count);
      if (chunk.size() >= CHUNK_BYTES) {
        flush();
      }
    }

    @Override
    public void flush() throws IOException {
      if (chunk.size() == 0) {
        return;
      }
      try {
        if (isAborted || !pulls.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
          throw new IOException("the page stopped reading");
        }
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
      send.accept("data", Base64.getEncoder().encodeToString(chunk.toByteArray()));
      chunk.reset();
    }
  }
}
