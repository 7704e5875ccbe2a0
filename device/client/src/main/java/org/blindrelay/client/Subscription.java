package org.blindrelay.client;

/** A device's lasting connection to the cluster. See {@link Device#subscribe}. */
public interface Subscription extends AutoCloseable {
  /** False once it is closed, or has stopped because the device's disk failed. */
  boolean isOpen();

  /** Disconnects. A sync that is under way goes on over a link of its own. */
  @Override
  void close();
}
