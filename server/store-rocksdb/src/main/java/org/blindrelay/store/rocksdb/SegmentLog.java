package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The end of the log. Appending only queues, and whoever syncs writes the queue out and calls
 * fdatasync once. A segment is fsynced before the next is begun, and no process appends to a
 * segment that an earlier one began.
 *
 * <p>One thread at a time may append or seal. Any may do the rest. After one failure nothing more
 * is written: the system may have dropped the pages, so a later fsync would prove nothing.
 */
final class SegmentLog implements Closeable {
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  /** A frame, and either the id of its body or the count of rows after its batch. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Queued(int segment, Frame frame, byte[] payload, long idOrRows) {}

  private final Segments segments;
  private final SyncMark mark;
  private final Map<Long, byte[]> queuedBodies = new ConcurrentHashMap<>();

  // The appender's.
  private int segment;
  private int offset;
  private int ordinal;
  private volatile long rows;

  private final Object queueLock = new Object();
  private List<Queued> queue = new ArrayList<>();
  private volatile long queuedBytes;

  private final Object fileLock = new Object();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
  private @Nullable Appender file;
  private int fileNumber;
  private long writtenRows;
  private volatile long syncedRows;
  private volatile @Nullable Throwable failure;

  /** Begins a new segment, after so many rows that are all durable. */
  SegmentLog(Segments segments, SyncMark mark, int segment, long rows) {
    this.segments = segments;
    this.mark = mark;
    this.segment = segment;
    this.rows = rows;
    this.writtenRows = rows;
    this.syncedRows = rows;
  }

  /** The size that the open segment will have. */
  int segmentBytes() {
    return offset;
  }

  /** Ends the open segment, between batches. Returns the number of the next. */
  int seal() {
    if (offset > 0) {
      segment++;
      offset = 0;
      ordinal = 0;
    }
    return segment;
  }

  BodyAddress appendBody(byte[] body) {
    Frame frame = nextFrame(true, body);
    BodyAddress address =
        new BodyAddress(segment, ordinal++, frame.offset(), body.length, frame.checksum());
    queuedBodies.put(address.id(), body);
    enqueue(new Queued(segment, frame, body, address.id()));
    return address;
  }

  /** Ends a batch of so many rows, and stamps it with its position. */
  LogPosition appendRows(byte[] batch, int count) {
    int end = offset + Frame.HEADER_BYTES + batch.length;
    long after = rows + count;
    LogPosition position = new LogPosition(segment, end, after);
    IndexBatch.stamp(batch, rows, position);
    enqueue(new Queued(segment, nextFrame(false, batch), batch, after));
    rows = after;
    return position;
  }

  private Frame nextFrame(boolean isBody, byte[] payload) {
    Frame frame =
        new Frame(isBody, offset + Frame.HEADER_BYTES, payload.length, Frame.checksum(payload));
    offset = Math.addExact(frame.offset(), frame.length());
    return frame;
  }

  private void enqueue(Queued frame) {
    synchronized (queueLock) {
      queue.add(frame);
      queuedBytes += frame.payload.length;
    }
  }

  byte[] read(BodyAddress address) throws IOException {
    byte[] queued = queuedBodies.get(address.id());
    return queued != null ? queued : segments.read(address);
  }

  /** Makes a writer who has run far ahead of the disk wait for it. */
  void limitQueue() throws IOException {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      write(false);
    }
  }

  /** Threads that sync at the same time share one fdatasync. */
  void sync() throws IOException {
    long needed = rows;
    if (syncedRows < needed) {
      synchronized (fileLock) {
        if (syncedRows < needed) {
          write(true);
        }
      }
    }
  }

  void checkSound() throws IOException {
    Throwable cause = failure;
    if (cause != null) {
      throw new IOException("its log has failed: " + cause.getMessage(), cause);
    }
  }

  private void write(boolean sync) throws IOException {
    synchronized (fileLock) {
      checkSound();
      try {
        writeQueue();
        if (sync) {
          syncFile();
        }
      } catch (IOException | RuntimeException | Error e) {
        failure = e; // Whatever it was, frames have left the queue that may not be in the file.
        throw e;
      }
    }
  }

  private void writeQueue() throws IOException {
    List<Queued> taken;
    synchronized (queueLock) {
      taken = queue;
      queue = new ArrayList<>();
      queuedBytes = 0;
    }
    for (Queued next : taken) {
      Appender out = fileFor(next.segment);
      out.append(next.frame.header());
      out.append(next.payload);
      writtenRows = next.frame.isBody() ? writtenRows : next.idOrRows;
    }
    if (file != null) {
      file.flush();
    }
    for (Queued written : taken) {
      if (written.frame.isBody()) {
        queuedBodies.remove(written.idOrRows);
      }
    }
  }

  private void syncFile() throws IOException {
    if (file != null) {
      file.sync();
    }
    mark.set(writtenRows);
    syncedRows = writtenRows;
  }

  private Appender fileFor(int number) throws IOException {
    if (file == null || fileNumber != number) {
      syncFile();
      mark.sync(); // After a loss it was ahead, and must not vouch for what is written now.
      closeFile();
      Segment fresh = Segment.fresh(segments.folder, number, false);
      Appender created = new Appender(segments.open(fresh.path(), CREATE_NEW, WRITE), 0, buffer);
      file = created;
      fileNumber = number;
      segments.put(fresh);
      return created;
    }
    return file;
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (fileLock) {
      try {
        sync();
      } finally {
        failure = new IOException("it is closed");
        closeFile();
      }
    }
  }
}
