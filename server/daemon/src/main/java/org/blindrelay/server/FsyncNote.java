package org.blindrelay.server;

import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.replica.FsyncWatermark;
import org.blindrelay.replica.FsyncWatermark.Fsync;
import org.blindrelay.replica.MarkedEngine;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/**
 * A file beside the store that names one of its last run's fsyncs, and so outlives a reboot. It can
 * show that a store is old. It never proves one current, since it may have gone back too.
 */
final class FsyncNote {
  private static final Duration RENEW_EVERY = Duration.ofMinutes(1);
  private static final Pattern TEXT =
      Pattern.compile("(Running|Stopped) at fsync (\\d{1,18}) of run ([0-9a-f]{1,16})\\.\n");

  private final Path file;
  private FsyncWatermark watermark = FsyncWatermark.NONE;

  /** What the watermark said before this run's first fsync. */
  private @Nullable Fsync inherited;

  private volatile boolean storeIsOld;
  private long dueNanos;

  FsyncNote(NodeDirectory node) {
    this.file = node.path().resolve("last-fsync");
  }

  /** The store's very last fsync, if the node was stopped in good order. */
  @Nullable Fsync atStop() {
    return read("Stopped");
  }

  private @Nullable Fsync read(String prefix) {
    try {
      Matcher text = TEXT.matcher(Disk.readIfThere(file));
      return text.matches() && text.group(1).startsWith(prefix)
          ? new Fsync(Long.parseUnsignedLong(text.group(3), 16), Long.parseLong(text.group(2)))
          : null;
    } catch (BlindrelayException damaged) {
      return null;
    }
  }

  /** Call it before a run's first fsync. The note stays for as long as the store lacks it. */
  synchronized void runBegins(Engine engine, FsyncWatermark ofRun) {
    watermark = ofRun;
    inherited = ofRun.get();
    storeIsOld = isAheadOf(engine);
    if (!storeIsOld) {
      forget();
    }
  }

  /** Whether it names an fsync that this store lacks. */
  boolean isAheadOf(Engine engine) {
    Fsync noted = read("");
    return noted != null && !MarkedEngine.hasMade(engine, noted);
  }

  boolean isStoreOld() {
    return storeIsOld;
  }

  synchronized void caughtUp() {
    if (storeIsOld) {
      forget();
      storeIsOld = false;
    }
  }

  private void forget() {
    Disk.delete(file);
    dueNanos = System.nanoTime();
  }

  /** Call it every few seconds. */
  synchronized void renew() {
    if (System.nanoTime() - dueNanos >= 0) {
      write("Running");
    }
  }

  /** Call it once the run can show nothing more to anybody. */
  synchronized void runEnded() {
    write("Stopped");
    watermark = FsyncWatermark.NONE;
  }

  private void write(String state) {
    Fsync last = watermark.get();
    if (storeIsOld || last == null || last.equals(inherited)) {
      return;
    }
    dueNanos = System.nanoTime() + RENEW_EVERY.toNanos();
    try {
      Disk.write(
          file,
          state + " at fsync " + last.count() + " of run " + Long.toHexString(last.run()) + ".\n");
    } catch (BlindrelayException e) {
      Log.warn(String.valueOf(e.getMessage()));
    }
  }
}
