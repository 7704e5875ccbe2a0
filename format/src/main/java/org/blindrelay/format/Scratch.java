package org.blindrelay.format;

import java.security.MessageDigest;

/** Hashes many short values in turn with one buffer. It must stay on the thread that made it. */
final class Scratch {
  private final MessageDigest digest = Hash.threadDigest();
  private final Encoder buffer;

  Scratch() {
    this(128);
  }

  Scratch(int capacity) {
    buffer = new Encoder(capacity);
  }

  /** Forgets the last value, and returns where to write the next. */
  Encoder begin() {
    return buffer.truncate(0);
  }

  Hash hash() {
    return buffer.hash(digest);
  }
}
