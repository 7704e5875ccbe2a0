package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;

/**
 * For tests of a slow node, with no privileges: a disk of 50 operations a second, for as long as a
 * file says so. An fsync counts as two, a write and a flush. Reads and compaction are not slowed.
 * While another file is there, fsyncs hang.
 */
public final class SlowDisk extends ForwardingEngine {
  static final String PROPERTY = "blindrelay.slowableDisk";

  /** A node that is started without this never loads this class, which the server's jar lacks. */
  public static final String JVM_OPTION = "-D" + PROPERTY + "=true";

  static final String HUNG_FILE = "hung-disk";

  private static final Duration FSYNC = Duration.ofMillis(40);

  private final Path file;

  private SlowDisk(Engine engine, Path file) {
    super(engine);
    this.file = file;
  }

  static Engine around(Engine engine, NodeDirectory node) {
    return new SlowDisk(engine, file(node));
  }

  static void set(NodeDirectory node, boolean slow) {
    if (slow) {
      Disk.write(file(node), "");
    } else {
      Disk.attempt("delete", file(node), () -> Files.deleteIfExists(file(node)));
    }
  }

  private static Path file(NodeDirectory node) {
    return node.path().resolve("slow-disk");
  }

  @Override
  public synchronized void sync() {
    if (Files.exists(file)) {
      Polling.pause(FSYNC);
    }
    Polling.until(Duration.ofDays(1), () -> !Files.exists(file.resolveSibling(HUNG_FILE)));
    super.sync();
  }
}
