package org.blindrelay.format;

import java.security.DigestException;
import java.security.MessageDigest;

/** Hashes many short values in turn with one buffer. It must stay on the thread that made it. */
final class Scratch {
  private final MessageDigest digest = Hash.threadDigest();
  private final Encoder buffer = new Encoder();

  /** Forgets the last value, and returns where to write the next. */
  Encoder begin() {
    return buffer.truncate(0);
  }

  /** The same, where the next value starts with so many bytes of the last. */
  Encoder keep(int bytes) {
    return buffer.truncate(bytes);
  }

  void hashInto(byte[] hashes, int at) {
    buffer.feed(digest);
    try {
      digest.digest(hashes, at, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }
}
