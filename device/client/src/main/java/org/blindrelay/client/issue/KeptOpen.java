package org.blindrelay.client.issue;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** For encoders that write their last bytes only when they are closed. Closing it only flushes. */
public final class KeptOpen extends BufferedOutputStream {
  public KeptOpen(OutputStream target) {
    super(target);
  }

  @Override
  public void close() throws IOException {
    flush();
  }
}
