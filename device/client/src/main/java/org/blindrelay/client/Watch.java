package org.blindrelay.client;

/** A registered {@link Listener}. It ends with this or with its device. */
public interface Watch extends AutoCloseable {
  /** Ends the calls, but for one that is already under way. */
  @Override
  void close();
}
