package org.blindrelay.client.query;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.blindrelay.client.Listener;
import org.blindrelay.client.Watch;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.SyncActivity;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/**
 * The thread that calls listeners, and that indexes after a sync so that the next query need not.
 * It exists only while it has work. Thread-safe.
 *
 * <p>Indexing waits while a sync with the cluster runs, unless that brings a long history, whose
 * first list would take a minute. Listeners never wait for its end, which may be hours away; see
 * {@link Pacing}.
 */
final class Notifier {
  /** A program that syncs and exits is gone by then, and so does not wait for a step. */
  private static final int INDEX_DELAY_MILLIS = 250;

  /** What one listener wants to know. Only the notifier's thread calls it. */
  abstract static class Interest<T> {
    private final Hash space;
    private final Listener<T> listener;

    /** When it was last asked, and when that led to its being told all, by {@link SpaceWrites}. */
    private long askedAt;

    private long toldAt;

    Interest(Hash space, Listener<T> listener) {
      this.space = space;
      this.listener = listener;
    }

    /** Runs under the device's lock. */
    abstract T ask(Answers answers);

    /** Tells the listener if this is news, and returns whether there is more to ask. */
    abstract boolean tell(T answer);
  }

  private final DocumentHost host;
  private final Catalogs catalogs;
  private final Pacing pacing = new Pacing();
  private final SyncActivity syncs;
  private final List<Interest<?>> interests = new CopyOnWriteArrayList<>();
  private final AtomicBoolean tellingDue = new AtomicBoolean();
  private final AtomicBoolean indexingDue = new AtomicBoolean();
  private final ScheduledThreadPoolExecutor worker =
      new ScheduledThreadPoolExecutor(
          1, Daemons.named("blindrelay-listeners"), new ThreadPoolExecutor.DiscardPolicy());

  /** The spaces whose histories it has been indexing as they came. */
  private final Set<Hash> histories = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean followsHistories = new AtomicBoolean();

  /** Whether the application has declared an index since the device was opened. */
  private volatile boolean hasIndexed;

  /** Set while the worker asks. Its own writes are no news, and after a failure would spin it. */
  private volatile @Nullable Thread asking;

  Notifier(DocumentHost host, Catalogs catalogs) {
    this.host = host;
    this.catalogs = catalogs;
    this.syncs = host.syncActivity();
    worker.setKeepAliveTime(1, TimeUnit.SECONDS);
    worker.allowCoreThreadTimeOut(true);
    worker.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    host.observeWrites(this::written);
    syncs.observeEnds(
        moved -> {
          tellSoon();
          if ((moved && hasIndexed) || indexingDue.get()) {
            indexSoon();
          }
        });
  }

  Watch add(Interest<?> interest) {
    interests.add(interest);
    tellSoon();
    return () -> interests.remove(interest);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports nothing.
  void indexSoon() {
    hasIndexed = true;
    indexingDue.set(true);
    worker.schedule(this::index, INDEX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  void historyBegins() {
    if (!followsHistories.getAndSet(true)) {
      worker.execute(this::indexHistories);
    }
  }

  void close() {
    interests.clear();
    worker.shutdown();
  }

  private void written(Batch batch) {
    if (!Thread.currentThread().equals(asking)) {
      if (SpaceReader.isOwnEdit(batch)) {
        pacing.written(System.nanoTime());
      }
      tellSoon();
    }
  }

  private void tellSoon() {
    if (!interests.isEmpty() && !tellingDue.getAndSet(true)) {
      worker.execute(this::tellAll);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports nothing.
  private void tellAll() {
    long wait = pacing.nanosToWait(System.nanoTime());
    if (wait > 0) {
      worker.schedule(this::tellAll, wait, TimeUnit.NANOSECONDS);
      return;
    }
    tellingDue.set(false);
    interests.forEach(this::tell);
    pacing.told(System.nanoTime(), syncs.isRunning());
  }

  private <T> void tell(Interest<T> interest) {
    try {
      Optional<T> answer =
          catalogs.changedSince(interest.space, interest.toldAt) ? ask(interest) : Optional.empty();
      if (answer.isPresent() && interests.contains(interest)) {
        if (interest.tell(answer.get())) {
          tellSoon();
        } else {
          interest.toldAt = interest.askedAt;
        }
      }
    } catch (RuntimeException e) {
      fail(interest, e);
    } catch (Error e) {
      fail(interest, new BlindrelayException(e.toString(), e));
    }
  }

  private <T> Optional<T> ask(Interest<T> interest) {
    asking = Thread.currentThread();
    long start = System.nanoTime();
    try {
      return catalogs.answerUnless(
          () -> !interests.contains(interest),
          interest.space,
          answers -> {
            interest.askedAt = catalogs.writes.watch(interest.space);
            return interest.ask(answers);
          });
    } finally {
      asking = null;
      pacing.asked(System.nanoTime() - start);
    }
  }

  /** One listener's failure must not silence the rest. */
  private void fail(Interest<?> interest, RuntimeException cause) {
    try {
      if (interests.contains(interest)) {
        interest.listener.failed(cause);
      }
    } catch (RuntimeException | Error again) {
      Listener<Object> logger = news -> {};
      logger.failed(new BlindrelayException(again.toString(), again));
    }
  }

  /** Stops for a sync, whose end starts it again, and for listeners, whom it then follows. */
  private void index() {
    if (syncs.isRunning() || !indexingDue.getAndSet(false)) {
      return;
    }
    try {
      for (Hash space : catalogs.indexedSpaces()) {
        if (!catalogs.answerUnless(this::mustYield, space, catalog -> true).isPresent()) {
          indexSoon();
          return;
        }
      }
    } catch (BlindrelayException e) {
      // Only time is lost. Whatever stopped it will stop, and be reported by, the next query.
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports nothing.
  private void indexHistories() {
    try {
      boolean goesOn = host.transact(this::noteHistories);
      catchUpWithHistories(() -> tellingDue.get() || worker.isShutdown());
      if (goesOn) {
        worker.schedule(this::indexHistories, INDEX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (BlindrelayException e) {
      followsHistories.set(false); // Only time is lost, as above.
    }
  }

  private boolean noteHistories() {
    Coverage coverage = host.following().coverage();
    followsHistories.set(syncs.readsHistory());
    coverage.spacesBehind().stream()
        .filter(space -> coverage.isJoining(space) && host.spaces().isListed(space))
        .forEach(histories::add);
    return followsHistories.get();
  }

  /** Indexes what has come of long histories, until the condition holds. */
  void catchUpWithHistories(BooleanSupplier stop) {
    for (Hash space : List.copyOf(histories)) {
      boolean isWhole = host.transact(() -> !host.following().coverage().isJoining(space));
      if (catalogs.answerUnless(stop, space, catalog -> true).isPresent() && isWhole) {
        histories.remove(space);
      }
    }
  }

  private boolean mustYield() {
    return syncs.isRunning() || tellingDue.get() || worker.isShutdown();
  }
}
