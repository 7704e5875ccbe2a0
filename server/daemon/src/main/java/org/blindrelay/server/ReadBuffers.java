package org.blindrelay.server;

import java.nio.ByteBuffer;

/** All the links that one reader serves share these, so an idle link holds none. */
record ReadBuffers(ByteBuffer incoming, ByteBuffer decrypted) {
  ReadBuffers(int bytes) {
    this(ByteBuffer.allocateDirect(bytes), ByteBuffer.allocateDirect(bytes));
  }
}
