package org.blindrelay.cli.port;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a test class a {@link Port} of its own. A JVM runs one such class at a time. */
public abstract class WithPort {
  protected static Port port;

  @BeforeAll
  static void openPort(@TempDir Path dir) {
    port = new Port(dir);
  }

  @AfterAll
  static void closePort() {
    port.close();
  }
}
