package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.format.BlindrelayException;

/**
 * Another process has taken over this node's identity. A file keeps this copy down, since each
 * start would take the identity back, and the two would stop each other for ever.
 */
public final class SupersededException extends BlindrelayException {
  /** What the process exits with, and what the systemd unit does not restart. */
  public static final int EXIT_STATUS = 78;

  private static final long serialVersionUID = 1;

  private SupersededException(NodeDirectory node) {
    super(
        ("another process has taken over the node in " + node.path() + ". To run this copy,")
            + (" stop the other for good and delete " + file(node)));
  }

  /** Keeps the node down from now on. */
  static SupersededException record(NodeDirectory node) {
    Disk.write(
        file(node), "Another process took over this node. See docs/operations/operations.md.\n");
    return new SupersededException(node);
  }

  static void throwIfRecorded(NodeDirectory node) {
    if (Files.exists(file(node))) {
      throw new SupersededException(node);
    }
  }

  /**
   * Keeps 0.5.0 down, which sends no notes. It checks no version, but stops at anything with the
   * file's name. So that becomes a folder, and this release keeps its own file inside.
   */
  static void recordForEarlierRelease(NodeDirectory node) {
    Path notice = entry(node).resolve("never-start-0.5.0-here");
    if (!Files.exists(notice)) {
      Disk.write(
          notice,
          "Keep this folder, whatever 0.5.0 says, and start 0.6.0 or later. This node has had"
              + " notaries. See docs/operations/recovery.md.\n");
    }
  }

  private static Path file(NodeDirectory node) {
    return Files.isDirectory(entry(node)) ? entry(node).resolve("taken-over") : entry(node);
  }

  private static Path entry(NodeDirectory node) {
    return node.path().resolve("superseded");
  }
}
