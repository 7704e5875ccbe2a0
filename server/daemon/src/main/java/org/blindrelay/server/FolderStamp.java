package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * What no copy of a node's folder has: the inode of its {@link FsyncNote}, and the change time of a
 * file that the node writes once. No tool can set a change time.
 */
final class FolderStamp {
  /** Matches no folder. */
  static final long OF_A_COPY = -2;

  /** A write sets a file's two times together. */
  private static final Duration TIMES_MAY_DIFFER_BY = Duration.ofSeconds(1);

  private final Path note;
  private final Path untouched;

  FolderStamp(Path note) {
    this.note = note;
    this.untouched = note.resolveSibling("folder-stamp");
  }

  /** A folder from 0.5.0 has only the inode. */
  boolean isMade() {
    return Files.exists(untouched);
  }

  /** The note must exist. This also makes its name durable. */
  long make() {
    Disk.write(untouched, "");
    return present();
  }

  /** A tool that skips unchanged files leaves the stamp, but sets the note's modified time back. */
  boolean matches(long stamp) {
    return stamp == present()
        && changeTime(note) - nanos(note, "lastModifiedTime") < TIMES_MAY_DIFFER_BY.toNanos();
  }

  private long present() {
    long inode = isUnix() ? (Long) attribute(note, "unix:ino") : -1;
    return isMade() ? inode ^ changeTime(untouched) : inode;
  }

  private long changeTime(Path file) {
    return nanos(file, isUnix() ? "unix:ctime" : "creationTime");
  }

  private boolean isUnix() {
    return note.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  private static long nanos(Path file, String time) {
    return ((FileTime) attribute(file, time)).to(TimeUnit.NANOSECONDS);
  }

  private static Object attribute(Path file, String name) {
    return Disk.attempt("look at", file, () -> Files.getAttribute(file, name));
  }
}
