package org.blindrelay.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.documents.SnapshotWorker;
import org.blindrelay.client.internal.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.AttachmentIndex;
import org.blindrelay.sync.Coverage;

/** What a device does around a sync with the cluster, and its account of what that covered. */
record SyncRun(Core core, SnapshotWorker snapshotWorker, Supplier<Syncer> syncers) {
  /** {@code hasTime} says whether to go on downloading attachments that were left earlier. */
  SyncResult run(
      SyncOptions options, Function<SyncOptions, SyncResult> clusterSync, BooleanSupplier hasTime) {
    TimeLimit limit = new TimeLimit(options.timeout());
    Coverage coverage = core.following().coverage();
    SyncResult result = snapshotWorker.sync(limit.cut(options), clusterSync);
    List<String> warnings = core.with(parts -> parts.erasure().obeyRemovals());
    Attachments attachments = new Attachments(core, syncers, limit);
    if (result.currentAsOf() != null && !options.accessOnly()) {
      warnings.addAll(attachments.fetchAll(hasTime));
    }
    core.run(() -> core.outbox().cache().trim());
    warnings.forEach(options.listener()::warning);
    return result.with(
        warnings, attachments.bytesReceived(), core.transact(() -> leftOut(coverage, options)));
  }

  private List<String> leftOut(Coverage coverage, SyncOptions options) {
    if (options.accessOnly()) {
      return List.of("all documents");
    }
    List<String> leftOut = new ArrayList<>();
    for (Hash space : coverage.spacesBehind()) {
      if (!coverage.isFollowed(space)
          || core.verifiedStore().access(space).isMember(core.identity().id())) {
        leftOut.add("space " + core.describe(space));
      }
    }
    AttachmentIndex index = core.outbox().attachments();
    if (!coverage.bareAfter(null, 1).isEmpty()
        || index.rows(AttachmentIndex.State.WANTED).stream()
            .anyMatch(row -> coverage.isFollowed(row.space()))) {
      leftOut.add("some attachments");
    }
    if (index.hasAny(AttachmentIndex.State.LEFT)) {
      leftOut.add("attachments that come on demand");
    }
    return leftOut;
  }
}
