package org.blindrelay.client.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.documents.DocumentFetch;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.documents.Spellings;
import org.blindrelay.client.documents.snapshots.Upkeep;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.transport.Daemons;

/**
 * The snapshot work around a device's syncs. It runs on a thread of its own, which exists only
 * while there is work, so no sync waits for it. Thread-safe; call it without the lock.
 */
public final class SnapshotWorker implements AutoCloseable {
  /** A first sync that ends sooner than this gains nothing from previews. */
  private static final int PREVIEW_DELAY_MILLIS = 200;

  /**
   * Calls come in runs, and each would wait for a step. So upkeep pauses after a sync or a call.
   */
  private static final int PAUSE_MILLIS = 250;

  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(20);

  private final Core core;
  private final Supplier<Syncer> syncers;
  private final AtomicInteger runningSyncs = new AtomicInteger();
  private final AtomicBoolean upkeepQueued = new AtomicBoolean();
  private final CountDownLatch closing = new CountDownLatch(1);
  private volatile boolean wasUpToDate;
  private final ThreadPoolExecutor worker =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Daemons.named("blindrelay-snapshots"),
          new ThreadPoolExecutor.DiscardPolicy());

  public SnapshotWorker(Core core, Supplier<Syncer> syncers) {
    this.core = core;
    this.syncers = syncers;
  }

  /** Syncs with the cluster. Long documents of new spaces become readable while it runs. */
  public SyncResult sync(SyncOptions options, Function<SyncOptions, SyncResult> clusterSync) {
    Documents documents = core.documents();
    CountDownLatch ended = new CountDownLatch(1);
    Consumer<Hash> preview =
        space -> {
          if (!options.accessOnly()) {
            later(() -> previewUnlessEnded(space, options, ended));
          }
        };
    documents.newSpaceListeners.add(preview);
    runningSyncs.incrementAndGet();
    SyncResult result;
    try {
      core.transact(this::spacesNotBegun).forEach(preview);
      result = clusterSync.apply(options);
    } finally {
      runningSyncs.decrementAndGet();
      ended.countDown();
      documents.newSpaceListeners.remove(preview);
    }
    if (result.currentAsOf() == null) {
      wasUpToDate = false;
    } else if (!options.accessOnly()) {
      wasUpToDate = true;
      core.run(() -> documents.previews.dropAll(core.following().coverage()::isAlwaysRead));
      core.run(documents.upkeep::takeUpDue);
    }
    resume();
    return result;
  }

  /** Starts any upkeep that is due. Only a device whose last sync completed publishes snapshots. */
  public void resume() {
    if (core.transact(() -> core.documents().upkeep.hasWork()) && !upkeepQueued.getAndSet(true)) {
      later(this::keepUp);
    }
  }

  /** Gets the space's grants and keys, and then just one document. */
  public FetchResult fetch(String spaceName, String name, SyncOptions options) {
    TimeLimit limit = new TimeLimit(options.timeout());
    Syncer syncer = syncers.get();
    long bytes = syncAccess(syncer, spaceName, options.withAccessOnly(true), limit);
    Hash space = core.spaceId(spaceName);
    List<String> warnings = new ArrayList<>();
    try (Lookups cluster = syncer.lookUp(space, limit.left())) {
      FetchResult got;
      Iterator<String> spellings = Spellings.of(name).iterator();
      do {
        String spelling = spellings.next();
        Topic topic = core.transact(() -> core.keyring().topic(space, spelling));
        got = new DocumentFetch(core, core.documents(), cluster, space).fetch(topic);
      } while (spellings.hasNext() && got.snapshotAuthor() == null && got.changesReceived() == 0);
      return new FetchResult(
          got.snapshotAuthor(), got.changesReceived(), bytes + got.bytesReceived(), got.warnings());
    } catch (DocumentFetch.NeedsSync e) {
      if (!core.transact(() -> core.following().coverage().isFollowed(space))) {
        throw new BlindrelayException(
            "that needs the whole space, since " + e.getMessage() + "; follow it and sync", e);
      }
      warnings.add("synced everything, since " + e.getMessage());
    }
    SyncResult all =
        completed(
            sync(
                limit.cut(options).withAccessOnly(false).withHistory(SyncOptions.History.ALL),
                syncer::sync));
    return new FetchResult(null, all.changesReceived(), bytes + all.bytesReceived(), warnings);
  }

  /** Returns the bytes received. It waits for a stopped partition only if it needs that one. */
  private long syncAccess(Syncer syncer, String spaceName, SyncOptions options, TimeLimit limit) {
    SyncResult first = syncer.syncWhatServes(options);
    if (!first.restIsSynced()) {
      return completed(first).bytesReceived();
    }
    return first.bytesReceived()
        + (isSynced(spaceName, first)
            ? 0
            : completed(syncer.sync(limit.cut(options))).bytesReceived());
  }

  private boolean isSynced(String spaceName, SyncResult incomplete) {
    try {
      return !SyncProblem.spaces(incomplete.causes()).contains(core.spaceId(spaceName));
    } catch (BlindrelayException e) {
      return false; // Its notice or its name may be among what is missing.
    }
  }

  /** Waits for the work that is due, since a short-lived process would otherwise never do it. */
  @Override
  public void close() {
    closing.countDown();
    if (!worker.isShutdown()) {
      quietly(this::resume);
      worker.shutdown();
    }
    if (core.lock().isHeld()) {
      return; // A listener is closing the device, and the work would wait for it.
    }
    try {
      worker.awaitTermination(Long.MAX_VALUE, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The work ends at its next step, on a closed device.
    }
  }

  /** Gives way to a sync, which resumes it. */
  private void keepUp() {
    await(closing, PAUSE_MILLIS);
    upkeepQueued.set(false);
    Upkeep upkeep = core.documents().upkeep;
    AtomicBoolean wanted = new AtomicBoolean();
    boolean more = true;
    while (more && runningSyncs.get() == 0) {
      more =
          core.transact(
              () -> {
                boolean left = upkeep.step(wasUpToDate);
                wanted.set(core.lock().isWanted());
                return left;
              });
      if (more && wanted.get()) {
        await(closing, PAUSE_MILLIS);
      }
    }
    if (core.transact(upkeep::takePublished)) {
      syncers.get().sendSnapshots(NETWORK_TIMEOUT);
    }
  }

  /** The followed spaces whose grants an earlier sync brought, without any of their bundles. */
  private List<Hash> spacesNotBegun() {
    Coverage coverage = core.following().coverage();
    List<Hash> spaces = coverage.spacesBehind();
    spaces.removeIf(
        one -> !coverage.isFollowed(one) || !core.documents().hasOnlyAccessRecords(one));
    return spaces;
  }

  /** Unsent work is left to the sync, or it would go up twice and be reported twice. */
  private void previewUnlessEnded(Hash space, SyncOptions options, CountDownLatch ended) {
    do {
      if (await(ended, PREVIEW_DELAY_MILLIS) || closing.getCount() == 0) {
        return;
      }
    } while (core.with(parts -> parts.standing().hasUnsent() || awaitsNewest(space)));
    // In the log, a newcomer's grant and keys come after the history.
    Syncer syncer = syncers.get();
    SyncResult access =
        syncer.syncBeside(
            options.withAccessOnly(true).withTimeout(NETWORK_TIMEOUT), () -> ended.getCount() == 0);
    if (access == null || access.currentAsOf() == null) {
      return;
    }
    try (Lookups cluster = syncer.lookUp(space, NETWORK_TIMEOUT)) {
      new DocumentFetch(core, core.documents(), cluster, space).fetchLongDocuments();
    }
  }

  private boolean awaitsNewest(Hash space) {
    return core.following().coverage().isJoining(space) && !core.syncActivity().readsHistory();
  }

  /** Returns false if the time ran out. */
  private static boolean await(CountDownLatch latch, int millis) {
    try {
      return latch.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private static SyncResult completed(SyncResult result) {
    if (result.currentAsOf() == null) {
      throw new BlindrelayException(
          "could not fetch from the cluster: " + String.join("; ", result.problems()));
    }
    return result;
  }

  private void later(Runnable work) {
    worker.execute(() -> quietly(work));
  }

  private static void quietly(Runnable work) {
    try {
      work.run();
    } catch (BlindrelayException e) {
      // Only time is lost. Whatever stopped it will stop, and be reported by, the next real call.
    }
  }
}
