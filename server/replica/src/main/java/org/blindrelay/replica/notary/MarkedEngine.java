package org.blindrelay.replica.notary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.Stream;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.reconcile.ReceiptDigests;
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

  /** Zero in too long a form. 0.5.0 starts no replica on a store whose row begins with it. */
  private static final byte[] NOT_FOR_EARLIER_RELEASE = {(byte) 0x80, 0};

  private final FsyncWatermark fsyncWatermark;
  private final long run;
  private final byte @Nullable [] found;
  private volatile long lineage;
  private volatile long oldLeaseMillis;
  private boolean disowned;
  private boolean shutsOutEarlierRelease;
  private long begun;
  private long marked;

  /** {@code run} is a name that no other run has. */
  public MarkedEngine(Engine engine, FsyncWatermark fsyncWatermark, long run) {
    super(engine);
    this.fsyncWatermark = fsyncWatermark;
    this.run = run;
    this.found = engine.get(Table.PRIVATE, KEY);
    this.lineage = found == null ? run : inherit(read(found));
    this.shutsOutEarlierRelease = found != null && isNotForEarlierRelease(found);
    this.oldLeaseMillis = fsyncWatermark.leaseMillisLeft();
  }

  private static boolean isNotForEarlierRelease(byte[] row) {
    return Arrays.equals(
        Arrays.copyOf(row, NOT_FOR_EARLIER_RELEASE.length), NOT_FOR_EARLIER_RELEASE);
  }

  private static Decoder read(byte[] row) {
    Decoder in = new Decoder(row);
    in.raw(isNotForEarlierRelease(row) ? NOT_FOR_EARLIER_RELEASE.length : 0);
    return in;
  }

  private long inherit(Decoder row) {
    return reaches(row, fsyncWatermark.get()) ? row.varint() : run;
  }

  /** Whether a store is the one that made this fsync, and has lost nothing of it. */
  public static boolean hasMade(Engine engine, FsyncWatermark.Fsync fsync) {
    return Stream.of(KEY, EARLIER_KEY)
        .map(key -> engine.get(Table.PRIVATE, key))
        .anyMatch(row -> row != null && reaches(read(row), fsync));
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

  boolean wasEverSynced() {
    return found != null;
  }

  boolean wasLastSyncedBy(long process) {
    return found != null && read(found).varint() == process;
  }

  /** Takes a proof from elsewhere, before the first fsync. That says nothing of old leases. */
  public void takeAsIntact() {
    Decoder row = read(requireNonNull(found));
    row.varint();
    row.varint();
    lineage = row.varint();
    oldLeaseMillis = ReceiptDigests.LEASE_CAP_MILLIS;
    leased(oldLeaseMillis);
  }

  /** The next run will find no proof in the machine's memory. */
  public synchronized void disown() {
    disowned = true;
    fsyncWatermark.set(FsyncWatermark.Fsync.NONE);
  }

  /** From the next fsync on, and for good. */
  synchronized void shutOutEarlierRelease() {
    shutsOutEarlierRelease = true;
  }

  public long lineage() {
    return lineage;
  }

  /** How long the leases of this lineage's earlier runs still stood, when this one began. */
  public long oldLeaseMillis() {
    return oldLeaseMillis;
  }

  /** Notes a lease for the next run. Any thread may call. */
  public void leased(long millis) {
    fsyncWatermark.leased(millis);
  }

  @Override
  public void sync() {
    long count = begin(new Batch());
    super.sync();
    end(count);
  }

  /** Writes the batch with the row of an fsync that is about to begin, and returns its count. */
  synchronized long begin(Batch batch) {
    Encoder out = new Encoder().raw(shutsOutEarlierRelease ? NOT_FOR_EARLIER_RELEASE : new byte[0]);
    byte[] row = out.varint(run).varint(++begun).varint(lineage).toBytes();
    write(batch.put(Table.PRIVATE, KEY, row));
    return begun;
  }

  synchronized void end(long count) {
    marked = Math.max(marked, count);
    if (!disowned) {
      fsyncWatermark.set(new FsyncWatermark.Fsync(run, marked));
    }
  }
}
