package org.blindrelay.client.files;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.wire.Frame;

/**
 * Writes a device's work as files of a limited size: NAME, NAME.2 and so on. Each is a sync file of
 * its own, which starts with the pass and the revocations.
 */
public final class SplitWriter implements Consumer<Frame>, AutoCloseable {
  public static final long MIN_BYTES = 1_000_000;

  /** A file's first line, its end and its checksum. */
  private static final int OVERHEAD_BYTES = 128;

  /** At most, what framing and waybills add to an attachment: a 32nd, and a header. */
  private static final int FRAMING_FRACTION = 32;

  private static final int HEADER_BYTES = 1024;

  private final Path first;
  private final long maxBytes;
  private final List<Frame> preamble = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private FrameWriter out;
  private long bytes = OVERHEAD_BYTES;
  private boolean hasWork;

  public SplitWriter(Path first, long maxBytes) {
    if (maxBytes < MIN_BYTES) {
      throw new BlindrelayException("A sync file must be allowed at least 1 MB.");
    }
    this.first = first;
    this.maxBytes = maxBytes;
    this.out = new FrameWriter(first);
    files.add(first);
  }

  /** Starts the next file, unless this one has room for so much content. Says whether it fits. */
  public boolean keepTogether(long contentBytes) {
    long framed = contentBytes + contentBytes / FRAMING_FRACTION + HEADER_BYTES;
    makeRoom(framed);
    return framed <= maxBytes - bytes;
  }

  @Override
  public void accept(Frame frame) {
    if (frame.hasPut()) {
      makeRoom(sizeOf(frame));
      hasWork = true;
    } else {
      preamble.add(frame);
    }
    write(frame);
  }

  private void makeRoom(long more) {
    if (hasWork && more > maxBytes - bytes) {
      out.finish();
      Path next = first.resolveSibling(first.getFileName() + "." + (files.size() + 1));
      out = new FrameWriter(next);
      files.add(next);
      bytes = OVERHEAD_BYTES;
      hasWork = false;
      preamble.forEach(this::write);
    }
  }

  private void write(Frame frame) {
    bytes += sizeOf(frame);
    if (bytes > maxBytes) {
      throw new BlindrelayException(
          "The revocations fill a file of that size. Allow a larger one.");
    }
    out.accept(frame);
  }

  private static long sizeOf(Frame frame) {
    return (long) Integer.BYTES + frame.getSerializedSize();
  }

  /** Returns all the files, in order. */
  public List<Path> finish() {
    out.finish();
    return files;
  }

  /** Removes the draft of a file that was not finished. Those before it stay, and are sound. */
  @Override
  public void close() {
    out.close();
  }
}
