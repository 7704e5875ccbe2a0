package org.blindrelay.replica.notary;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.wire.TrustRow;

/** A node's store, each of whose fsyncs has a watermark for {@link Trust}. */
public final class NotedEngine extends ForwardingEngine {
  private static final byte[] KEY = "trust".getBytes(StandardCharsets.UTF_8);

  public final MarkedEngine marked;
  public final Trust trust;

  private final NodeEvents events;
  private boolean earlierReleaseIsShutOut;
  private volatile boolean isMarked;

  public NotedEngine(int self, Engine engine, FsyncWatermark memory, NodeEnvironment environment) {
    super(engine);
    long process = environment.random().nextLong();

    this.events = environment.events();
    this.marked = new MarkedEngine(engine, memory, process);
    TrustRow row = row();
    Trust.Evidence evidence = Trust.Evidence.DISOWNED;
    if (marked.isIntact()) {
      evidence = Trust.Evidence.INTACT;
      row =
          row.getWatermark().getLineage() == marked.lineage() ? row : TrustRow.getDefaultInstance();
    } else if (marked.wasEverSynced()
        && !events.isKnownOld()
        && events.confirmedGeneration() == Long.MAX_VALUE) {
      boolean noted = row.hasWatermark() && marked.wasLastSyncedBy(row.getWatermark().getProcess());
      evidence = noted ? Trust.Evidence.UNPROVED : Trust.Evidence.UNNOTED;
    }
    this.trust = new Trust(self, process, row, evidence, environment.gateway()::nowMillis);
  }

  private TrustRow row() {
    byte[] row = get(Table.PRIVATE, KEY);
    try {
      return row == null ? TrustRow.getDefaultInstance() : TrustRow.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new StoreException("the store's watermark is damaged", e);
    }
  }

  @Override
  public void sync() {
    TrustRow row;
    long count = 0;
    synchronized (this) {
      row = trust.beginFsync();
      if (row != null) {
        if (!earlierReleaseIsShutOut && !Notaries.in(row).all().isEmpty()) {
          events.shutOutEarlierRelease();
          marked.shutOutEarlierRelease();
          earlierReleaseIsShutOut = true;
        }
        count = marked.begin(new Batch().put(Table.PRIVATE, KEY, row.toByteArray()));
      }
    }
    syncUnnoted();
    if (row != null) {
      // The notes travel while the mark is written. Only the caller shows this fsync, after both.
      boolean isFirst = !isMarked;
      if (!isFirst) {
        trust.endFsync(row);
      }
      marked.end(count);
      if (isFirst) {
        isMarked = true;
        trust.endFsync(row); // The first opens the node, so its mark goes first.
      }
    }
  }

  /** For what this node has noted of others. If that were noted in turn, it would never end. */
  public void syncUnnoted() {
    super.sync();
  }
}
