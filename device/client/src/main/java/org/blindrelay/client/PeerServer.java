package org.blindrelay.client;

/** A device that shipmates can sync with, until it is closed. */
public interface PeerServer extends AutoCloseable {
  /** The port on which it listens. */
  int port();

  @Override
  void close();
}
