package org.blindrelay.client.storage;

import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a device's transactions, one thread at a time.
 *
 * <ul>
 *   <li>What the outermost one wrote is durable when it returns. So is what a listener's call
 *       wrote.
 *   <li>If it throws, whatever it throws, all that it has not synced is dropped, and so is every
 *       cache. A refusal that wrote nothing but what can be recomputed costs neither.
 *   <li>Damage that a refused call came upon stays marked, so that the next sync repairs it.
 * </ul>
 */
public final class Transactions {
  /** More marks than these are made again when their objects are next read. */
  private static final int MAX_KEPT_MARKS = 16_384;

  /** What is in memory beside the engine. */
  public interface Caches {
    void reload();

    /** Null until the device has joined. */
    @Nullable VerifiedStore store();

    /** Whether an application's edit function is running. */
    boolean isEditing();
  }

  public final DeviceLock lock = new DeviceLock();

  private final LazySyncEngine engine;
  private final Caches caches;

  /** Whether caches may show writes that the engine has dropped. */
  private boolean stale;

  private boolean closed;

  public Transactions(LazySyncEngine engine, Caches caches) {
    this.engine = engine;
    this.caches = caches;
  }

  public <T> T run(Supplier<T> work) {
    lock.lock();
    try {
      return lock.isNested() ? nested(work) : outermost(work);
    } finally {
      lock.unlock();
    }
  }

  private <T> T outermost(Supplier<T> work) {
    if (closed) {
      throw new BlindrelayException("This device has been closed. Open it again.");
    }
    try {
      if (engine.hasFailed()) {
        abort(); // A read outside any transaction failed, and its caller was told.
      }
      reloadIfStale();
      retryFailedReads();
      T result = work.get();
      engine.sync();
      return result;
    } catch (StoreException | Error e) {
      abort();
      throw e;
    } catch (Exception e) { // Other languages throw checked ones from an application's code.
      if (stale || engine.hasFailed()) {
        abort();
      } else if (engine.unsyncedBytes() > 0) {
        abortButForDamage(e);
      }
      throw e;
    }
  }

  private <T> T nested(Supplier<T> work) {
    boolean isListeners = lock.isListenersCall();
    long before = engine.durableWrites();
    try {
      T result = work.get();
      if (engine.durableWrites() != before) {
        if (caches.isEditing()) {
          throw new BlindrelayException(
              "an edit function changed the device; use only the transaction that it is given");
        } else if (isListeners) {
          engine.sync();
        }
      }
      return result;
    } catch (StoreException | Error e) {
      engine.fail(e);
      throw e;
    } catch (Exception e) {
      // The application may catch it, and what lies around the call cannot be kept without it.
      if (engine.durableWrites() != before && (isListeners || caches.isEditing())) {
        engine.fail(e);
      }
      throw e;
    }
  }

  private void reloadIfStale() {
    if (stale) {
      caches.reload();
      stale = false;
    }
  }

  private void retryFailedReads() {
    VerifiedStore verified = caches.store();
    if (verified != null) {
      verified.retryFailedReads();
      engine.sync();
    }
  }

  private void abort() {
    stale = true;
    engine.rollback();
  }

  private void abortButForDamage(Exception refusal) {
    VerifiedStore verified = caches.store();
    boolean kept = false;
    try {
      if (verified != null) {
        Store store = verified.store();
        List<Store.Damage> damage = store.damage(MAX_KEPT_MARKS);
        abort();
        reloadIfStale();
        damage.forEach(one -> markAgain(store, one));
        engine.sync();
        kept = true;
      }
    } catch (StoreException e) {
      refusal.addSuppressed(e);
    } finally {
      if (!kept) {
        abort();
      }
    }
  }

  private static void markAgain(Store store, Store.Damage damage) {
    SpaceStore space = store.space(damage.space());
    if (damage.isPart() && space.holdsPart(damage.id())) {
      space.markPartDamaged(damage.id());
    } else if (!damage.isPart() && space.holds(damage.id())) {
      space.markDamaged(damage.id());
    }
  }

  /** Waits for the running transaction, refuses all later ones, and returns whether it was open. */
  public boolean close() {
    lock.lock();
    try {
      boolean wasOpen = !closed;
      closed = true;
      return wasOpen;
    } finally {
      lock.unlock();
    }
  }
}
