package org.blindrelay.client.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes JSON objects, one on each line, so that the start of its output cannot pass for the whole.
 *
 * <p>A process that is stopped, a full disk and a broken copy all leave whole blocks. So only whole
 * blocks are passed on until the end, and no block ends where an object or its line does.
 */
final class LineWriter {
  private static final int BLOCK_BYTES = 4096;

  private final OutputStream out;
  private final byte[] buffer = new byte[16 * BLOCK_BYTES];
  private int length;
  private boolean hasLines;

  LineWriter(OutputStream out) {
    this.out = out;
  }

  void write(String object) throws IOException {
    byte[] bytes = object.getBytes(UTF_8);
    for (int i = 0; i < bytes.length - 1; i++) {
      write(bytes[i]);
    }
    while (length % BLOCK_BYTES >= BLOCK_BYTES - 2) {
      write(' ');
    }
    write('}');
    write('\n');
    hasLines = true;
  }

  private void write(int next) throws IOException {
    buffer[length++] = (byte) next;
    if (length == buffer.length) {
      out.write(buffer);
      length = 0;
    }
  }

  /** An output that is whole without any object is a blank line, since a stopped one is empty. */
  void end(boolean isWhole) throws IOException {
    if (isWhole && !hasLines) {
      write('\n');
    }
    out.write(buffer, 0, length);
    out.flush();
  }
}
