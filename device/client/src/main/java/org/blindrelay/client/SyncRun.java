package org.blindrelay.client;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.SnapshotWorker;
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
    Set<Hash> wantedBefore =
        core.transact(() -> wanted().map(AttachmentIndex.Row::id).collect(toSet()));
    int meterings = core.transact(coverage::meterings);
    SyncResult result = sync(limit, options, clusterSync);
    // A later sync may have begun to fetch another. That was not left out, if the link was free.
    Predicate<Hash> wasLeft =
        id -> wantedBefore.contains(id) || coverage.wasMeteredSince(meterings);
    // Only a complete sync shows that the cluster still has what was saved before it.
    boolean isComplete = result.currentAsOf() != null;
    List<String> warnings =
        core.with(
            parts ->
                isComplete ? parts.erasure().obeyRemovals() : parts.erasure().obeyRevocation());
    Attachments attachments = new Attachments(core, syncers, limit);
    if (isComplete && !options.accessOnly()) {
      warnings.addAll(attachments.fetchAll(hasTime));
      core.run(() -> core.outbox().cache().trim());
    }
    warnings.addAll(core.with(parts -> parts.carryOutErasures()));
    warnings.forEach(options.listener()::warning);
    return result.with(
        warnings,
        attachments.bytesReceived(),
        core.transact(() -> leftOut(coverage, options, wasLeft)));
  }

  /** The files that a salvage kept for a complete sync go up in a second one. */
  private SyncResult sync(
      TimeLimit limit, SyncOptions options, Function<SyncOptions, SyncResult> clusterSync) {
    SyncResult first = snapshotWorker.sync(limit.cut(options), clusterSync);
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

  private Stream<AttachmentIndex.Row> wanted() {
    return core.outbox().attachments().rows(AttachmentIndex.State.WANTED).stream();
  }

  /** Any other never arrived and was replaced since, like one that a salvage gave up. */
  private boolean isSavedOrShown(AttachmentIndex.Row row) {
    return core.outbox().saved().wasVouchedFor(row.space(), row.id())
        || core.shownAttachments(row.space(), row.document()).test(row.content());
  }

  private List<String> leftOut(Coverage coverage, SyncOptions options, Predicate<Hash> wasLeft) {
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
        || wanted()
            .filter(row -> coverage.isFollowed(row.space()) && wasLeft.test(row.id()))
            .anyMatch(this::isSavedOrShown)) {
      leftOut.add("some attachments");
    }
    if (index.hasAny(AttachmentIndex.State.LEFT)) {
      leftOut.add("attachments that come on demand");
    }
    return leftOut;
  }
}
