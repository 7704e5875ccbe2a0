package org.blindrelay.client.sync;

import static java.util.stream.Collectors.toList;

import java.util.List;
import org.blindrelay.client.Loss;
import org.blindrelay.client.PeerSyncResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.storage.DeviceLock;
import org.blindrelay.sync.Moved;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.cluster.ClusterSync;

/** Converts between the public API's types and the sync's own. */
public final class SyncTypes {
  private SyncTypes() {}

  public static SyncRequest request(SyncOptions options) {
    return new SyncRequest(
        options.timeout(),
        options.accessOnly(),
        SyncRequest.History.valueOf(options.history().name()),
        options.leases(),
        options.listener());
  }

  /** The same, for a sync that runs under that lock. */
  static SyncRequest request(SyncOptions options, DeviceLock lock) {
    return request(options).withListener(new ApplicationListener(lock, options.listener()));
  }

  public static SyncResult result(SyncOutcome outcome) {
    ClusterSync.Moment completed = outcome.completed();
    Moved moved = outcome.moved();
    return new SyncResult(
        completed == null ? null : completed.time(),
        completed == null ? 0 : completed.nanos(),
        outcome.currentAsOf(),
        outcome.restSyncedAsOf(),
        moved.changesSent(),
        moved.changesReceived(),
        moved.bytesSent(),
        moved.bytesReceived(),
        outcome.problems(),
        outcome.warnings(),
        outcome.losses().stream()
            .map(lost -> new Loss(lost.space(), lost.item(), lost.receipts(), lost.signers()))
            .collect(toList()),
        List.of());
  }

  static PeerSyncResult peerResult(Moved moved) {
    return new PeerSyncResult(
        moved.changesSent(), moved.changesReceived(), moved.bytesSent(), moved.bytesReceived());
  }
}
