package org.blindrelay.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.sync.crew.Muster;
import org.jspecify.annotations.Nullable;

/** Which syncs with the cluster are under way, for work that gives way to them. */
public final class SyncActivity {
  private final Set<ClusterSync> running = ConcurrentHashMap.newKeySet();
  private final List<Consumer<Boolean>> observers = new CopyOnWriteArrayList<>();
  private volatile @Nullable Muster muster;

  /** The device's links to its shipmates, if it keeps any. Thread-safe. */
  public @Nullable Muster muster() {
    return muster;
  }

  public void setMuster(Muster next) {
    muster = next;
  }

  /** Each is run when a sync turns to a long history. The list is thread-safe. */
  public final List<Runnable> historyListeners = new CopyOnWriteArrayList<>();

  /** Each is run, on any thread, when the device has followed a notice of moving. */
  public final List<Runnable> relocationListeners = new CopyOnWriteArrayList<>();

  /** When, by its loops' clock, the device is next to ask its seeds. Needs the lock. */
  public long seedsDueAt = Long.MIN_VALUE;

  public void historyBegins() {
    historyListeners.forEach(Runnable::run);
  }

  /** Whether one is downloading a long history. Needs the lock. */
  public boolean readsHistory() {
    return running.stream().anyMatch(ClusterSync::readsHistory);
  }

  public void started(ClusterSync sync) {
    running.add(sync);
  }

  /** Ending a sync again does nothing. */
  public void ended(ClusterSync sync, boolean moved) {
    if (running.remove(sync)) {
      observers.forEach(observer -> observer.accept(moved));
    }
  }

  /** Thread-safe. */
  public boolean isRunning() {
    return !running.isEmpty();
  }

  /** What keeps them from getting on. Needs the lock. */
  public List<String> delays() {
    List<String> all = new ArrayList<>();
    running.forEach(sync -> all.addAll(sync.delays()));
    return all;
  }

  /** Tells the observer, as each sync ends, whether it moved anything. It must not block. */
  public void observeEnds(Consumer<Boolean> observer) {
    observers.add(observer);
  }
}
