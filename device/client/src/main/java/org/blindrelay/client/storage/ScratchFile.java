package org.blindrelay.client.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Temporary files for what a call cannot keep in the heap. Put nothing secret in one. */
public final class ScratchFile {
  private ScratchFile() {}

  /** It has no name, so it goes when it is closed, or with the process. */
  public static RandomAccessFile open() throws IOException {
    Path path = Files.createTempFile("blindrelay", ".scratch");
    try {
      return new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
  }
}
