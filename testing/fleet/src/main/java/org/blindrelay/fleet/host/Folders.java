package org.blindrelay.fleet.host;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import org.blindrelay.server.Disk;

/** Work on whole folders. */
public final class Folders {
  private Folders() {}

  /** Fsyncs a folder and all in it, which nobody may be changing. */
  public static void force(Path root) {
    Tasks.forEach(Disk.tree(root), Disk::sync);
  }

  /** Files may come and go meanwhile: {@code File} counts one that has gone as empty. */
  public static long size(File root) {
    File[] children = root.listFiles();
    return children == null
        ? root.length()
        : Arrays.stream(children).mapToLong(Folders::size).sum();
  }
}
