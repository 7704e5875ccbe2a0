package org.blindrelay.client;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with a new firm, which has one ship. */
abstract class WithFirm {
  @TempDir Path dir;
  Firm firm;

  @BeforeEach
  void found() {
    firm = new Firm(dir);
  }

  @AfterEach
  void close() {
    firm.close();
  }
}
