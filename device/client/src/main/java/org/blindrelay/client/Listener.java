package org.blindrelay.client;

import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Hears of changes once they are durable. All of a device's listeners are called in turn on one
 * thread, without the device's lock, so they may call the device. Changes that come faster than a
 * listener returns are reported together.
 */
@FunctionalInterface
public interface Listener<T> {
  /** Takes the news. Other listeners wait until it returns. */
  void changed(T news);

  /**
   * The news could not be worked out, or {@link #changed} threw. The same news is offered again
   * after the device's next write. By default this logs.
   */
  default void failed(RuntimeException cause) {
    Logger.getLogger(Listener.class.getName()).log(Level.WARNING, "A listener failed", cause);
  }
}
