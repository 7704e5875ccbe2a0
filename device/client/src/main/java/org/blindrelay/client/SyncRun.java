package org.blindrelay.client;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.LeftOut;
import org.blindrelay.client.runtime.SnapshotWorker;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.store.Store;

/** What a device does around a sync with the cluster, and its account of what that covered. */
record SyncRun(Core core, SnapshotWorker snapshotWorker, Supplier<Syncer> syncers) {
  /** {@code hasTime} says whether to go on downloading attachments that were left earlier. */
  SyncResult run(
      SyncOptions options, Function<SyncOptions, SyncResult> clusterSync, BooleanSupplier hasTime) {
    TimeLimit limit = new TimeLimit(options.timeout());
    LeftOut leftOut = core.transact(() -> new LeftOut(core));
    SyncResult result = sync(limit, options, clusterSync);
    // Only a complete sync shows that the cluster still has what was saved before it.
    boolean isComplete = result.currentAsOf() != null;
    List<String> warnings =
        core.with(
            parts ->
                isComplete ? parts.erasure().obeyRemovals() : parts.erasure().obeyRevocation());
    Attachments attachments =
        new Attachments(core, (space, timeout) -> syncers.get().lookUp(space, timeout), limit);
    if (isComplete && !options.accessOnly()) {
      attachments.fetchMissingHeaders();
      warnings.addAll(attachments.fetchAll(hasTime));
      core.run(() -> core.outbox().cache().trim());
    }
    warnings.addAll(core.with(parts -> parts.carryOutErasures()));
    warnings.forEach(options.listener()::warning);
    return result.with(
        warnings,
        attachments.bytesReceived(),
        options.accessOnly() ? List.of("all documents") : core.transact(leftOut::names));
  }

  private boolean keepsFiles() {
    Store store = core.verifiedStore().store();
    return store.spaces().stream()
        .anyMatch(space -> BacklogSalvage.keepsFiles(store.engine(), space));
  }

  /** The files that a salvage kept for a complete sync go up in a second one. */
  private SyncResult sync(
      TimeLimit limit, SyncOptions options, Function<SyncOptions, SyncResult> clusterSync) {
    SyncResult first = snapshotWorker.sync(limit.cut(options), clusterSync);
    if (first.currentAsOf() == null && first.restIsSynced() && core.transact(this::keepsFiles)) {
      return first.withRestUnsynced("Files that a salvage kept wait for a complete sync.");
    }
    List<String> attached =
        first.currentAsOf() == null || options.accessOnly()
            ? List.of()
            : core.with(parts -> parts.attachWaitingFiles());
    if (attached.isEmpty()) {
      return first;
    }
    attached.forEach(options.listener()::warning);
    return first
        .with(attached, 0, List.of())
        .then(snapshotWorker.sync(limit.cut(options), clusterSync));
  }
}
