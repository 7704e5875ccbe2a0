package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the batches that are in the log but not in the index, makes them durable, and cuts off
 * whatever follows the first gap. Rows are numbered without a break, so no gap can be passed over.
 *
 * <p>A batch that is known to have been fsynced needs only its rows, since a body that has rotted
 * can be fetched again. Any other must be whole.
 */
final class Replay {
  private static final int REWRITE_BYTES = 1 << 20;

  /** What cannot be read is cut off for good, so a fault must be given time to pass. */
  private static final int READ_TRIES = 30;

  private final Segments segments;
  private final long syncedRows;
  private final long retryMillis;
  private final boolean mustBeWhole;

  /** In order, as {@link IndexBatch} made them. No more than the index had held in memory. */
  final List<byte[]> batches = new ArrayList<>();

  private long rows;

  /** Offsets in the file being read: the ends of its last sound batch, and its last fsynced one. */
  private int soundEnd;

  private int syncedEnd;

  Replay(
      Segments segments,
      LogPosition indexed,
      long syncedRows,
      long retryMillis,
      boolean mustBeWhole)
      throws IOException {
    this.mustBeWhole = mustBeWhole;
    this.retryMillis = retryMillis;
    this.segments = segments;
    this.syncedRows = syncedRows;
    this.rows = indexed.rows();
    for (Segment segment : segments.between(indexed.segment(), Integer.MAX_VALUE)) {
      if (!segment.isPacked()) {
        replay(segment, segment.number() == indexed.segment() ? indexed.offset() : 0);
      }
    }
    refuseLoss();
    DiskFile.sync(segments.folder);
  }

  private void refuseLoss() {
    if (mustBeWhole && rows < syncedRows) {
      throw new LostRowsException(syncedRows - rows);
    }
  }

  /** How many rows the store has written, these included. */
  long rows() {
    return rows;
  }

  private void replay(Segment segment, int from) throws IOException {
    soundEnd = from;
    syncedEnd = from;
    try (DiskFile file = segments.open(segment.path(), READ, WRITE)) {
      RangeReader reader = new RangeReader(file, READ_TRIES, retryMillis);
      while (soundEnd < reader.size && takeBatch(segment, reader)) {
        syncedEnd = rows <= syncedRows ? soundEnd : syncedEnd;
      }
      if (soundEnd < reader.size) {
        refuseLoss();
      }
      // After a failed fsync the system may hold pages that it no longer means to write.
      for (int at = syncedEnd; at < soundEnd; at += REWRITE_BYTES) {
        file.write(ByteBuffer.wrap(reader.read(at, Math.min(REWRITE_BYTES, soundEnd - at))), at);
      }
      file.truncate(soundEnd);
      file.sync();
    }
    if (soundEnd == 0) {
      segments.delete(segment);
    }
  }

  private boolean takeBatch(Segment segment, RangeReader reader) throws IOException {
    try {
      Frame frame = Frame.read(reader, soundEnd);
      for (; frame.isBody(); frame = Frame.read(reader, frame.end())) {
        if (rows >= syncedRows) {
          payload(reader, frame);
        }
      }
      byte[] batch = payload(reader, frame);
      LogPosition end = LogPosition.decode(batch);
      if (IndexBatch.rowsBefore(batch) != rows
          || end.segment() != segment.number()
          || end.offset() != frame.end()) {
        return false;
      }
      batches.add(batch);
      rows = end.rows();
      soundEnd = end.offset();
      return true;
    } catch (ClosedChannelException interrupted) {
      throw interrupted;
    } catch (IOException tornOrDamaged) {
      return false;
    }
  }

  private static byte[] payload(RangeReader reader, Frame frame) throws IOException {
    byte[] payload = reader.read(frame.offset(), frame.length());
    if (Frame.checksum(payload) != frame.checksum()) {
      throw new IOException("a frame fails its checksum");
    }
    return payload;
  }
}
