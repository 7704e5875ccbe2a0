package org.blindrelay.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.Stream;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * Lets the next process prove that its store has all that this one showed to anybody.
 *
 * <p>Each fsync is named in a row that it makes durable, and then in the {@link FsyncWatermark},
 * before its caller can show anything. A store keeps a prefix of its writes. So one whose row has
 * the mark's run, and at least its count, has lost nothing that was shown.
 *
 * <p>Runs that follow each other on such a store share a <em>lineage</em>. Any other starts a new
 * one, and so disowns what its predecessors noted about themselves.
 */
public final class MarkedEngine extends ForwardingEngine {
  private static final byte[] KEY = "fsync".getBytes(UTF_8);
  private static final byte[] EARLIER_KEY = "fsync-earlier".getBytes(UTF_8);

  private final FsyncWatermark fsyncWatermark;
  private final long run;
  private final long lineage;
  private final long oldLeaseMillis;
  private long begun;
  private long marked;

  /** {@code run} is a name that no other run has. */
  public MarkedEngine(Engine engine, FsyncWatermark fsyncWatermark, long run) {
    super(engine);
    this.fsyncWatermark = fsyncWatermark;
    this.run = run;
    byte[] row = engine.get(Table.PRIVATE, KEY);
    this.lineage = row == null ? run : inherit(new Decoder(row));
    this.oldLeaseMillis = fsyncWatermark.leaseMillisLeft();
  }

  private long inherit(Decoder row) {
    return reaches(row, fsyncWatermark.get()) ? row.varint() : run;
  }

  /** Whether a store is the one that made this fsync, and has lost nothing of it. */
  public static boolean hasMade(Engine engine, FsyncWatermark.Fsync fsync) {
    return Stream.of(KEY, EARLIER_KEY)
        .map(key -> engine.get(Table.PRIVATE, key))
        .anyMatch(row -> row != null && reaches(new Decoder(row), fsync));
  }

  /** Lets a store that {@link #hasMade} an fsync show so after the next run has begun too. */
  public static void keepProof(Engine engine, FsyncWatermark.Fsync fsync) {
    byte[] row = new Encoder().varint(fsync.run()).varint(fsync.count()).toBytes();
    engine.write(new Batch().put(Table.PRIVATE, EARLIER_KEY, row));
  }

  private static boolean reaches(Decoder row, FsyncWatermark.@Nullable Fsync shown) {
    FsyncWatermark.Fsync stored = new FsyncWatermark.Fsync(row.varint(), row.varint());
    return shown != null && stored.run() == shown.run() && stored.count() >= shown.count();
  }

  /** Whether the store is proved to have all that the run before this one showed. */
  public boolean isIntact() {
    return lineage != run;
  }

  long lineage() {
    return lineage;
  }

  /** How long the leases of this lineage's earlier runs still stood, when this one began. */
  long oldLeaseMillis() {
    return oldLeaseMillis;
  }

  /** Notes a lease for the next run. Any thread may call. */
  void leased(long millis) {
    fsyncWatermark.leased(millis);
  }

  @Override
  public void sync() {
    long count = begin();
    super.sync();
    end(count);
  }

  private synchronized long begin() {
    byte[] row = new Encoder().varint(run).varint(++begun).varint(lineage).toBytes();
    write(new Batch().put(Table.PRIVATE, KEY, row));
    return begun;
  }

  private synchronized void end(long count) {
    marked = Math.max(marked, count);
    fsyncWatermark.set(new FsyncWatermark.Fsync(run, marked));
  }
}
