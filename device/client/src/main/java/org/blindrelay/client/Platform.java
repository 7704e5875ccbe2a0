package org.blindrelay.client;

import java.nio.file.Path;
import org.blindrelay.store.Engine;

/** What a device takes from a system other than a plain JVM, such as Android. */
public interface Platform {
  /** Opens or creates the store's file. Everything is encrypted before it gets there. */
  Engine openStore(Path file, boolean fsync);

  /** A clock that nobody can set, and that goes on while the machine sleeps. */
  long elapsedMillis();
}
