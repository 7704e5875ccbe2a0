package org.blindrelay.store.sqlite;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Where the last fsynced commit of one log ends. Only that tells rot in the commit from a power cut
 * during it. It is noted after the fsync, and needs none: a note that is lost or old claims less.
 *
 * @param salt which differs each time that the log starts again
 * @param sum the log's running checksum there
 * @param fileName the name of {@link LogStamps} that the store's file has until it gets these
 *     commits. That shows that they are missing, however little is left of the log
 */
record LogEnd(long salt, long bytes, long sum, long fileName) {
  static final long NO_NAME = -1;
  static final LogEnd NONE = new LogEnd(0, 0, 0, NO_NAME);

  static File of(Path store) {
    return new File(store + "-end");
  }

  static LogEnd read(Path store) {
    try (RandomAccessFile file = new RandomAccessFile(of(store), "r")) {
      LogEnd end = new LogEnd(file.readLong(), file.readLong(), file.readLong(), file.readLong());
      return file.readLong() == end.check() ? end : NONE;
    } catch (IOException absent) {
      return NONE;
    }
  }

  void write(Path store) throws IOException {
    ByteBuffer note = ByteBuffer.allocate(5 * Long.BYTES);
    try (RandomAccessFile file = new RandomAccessFile(of(store), "rw")) {
      note.putLong(salt).putLong(bytes).putLong(sum).putLong(fileName).putLong(check());
      file.write(note.array());
    }
  }

  static void delete(Path store) throws IOException {
    Files.deleteIfExists(of(store).toPath());
  }

  private long check() {
    return salt ^ bytes ^ sum ^ fileName;
  }
}
