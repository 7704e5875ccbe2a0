package org.blindrelay.client.query;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.client.documents.SizedCache;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.merge.Footprint;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;

/**
 * A device's catalogs. An answer is worked out under the same hold of the lock that found its
 * catalog right, so it is never stale. Catching up lets go of the lock between steps. Thread-safe.
 */
final class Catalogs {
  private static final int MAX_OPEN = 64;
  private static final long MAX_PAGE_BYTES = Math.min(32 << 20, Footprint.LIMIT / 4);

  private final Core core;
  private final Map<Hash, Catalog> open = new LruMap<>(MAX_OPEN);
  private final SizedCache<Tree.PageId, Page> pages = new SizedCache<>(MAX_PAGE_BYTES);

  /** The spaces whose catalogs were found right after the store's last write. */
  private final Set<Hash> right = new HashSet<>();

  /** What each thread that is catching up found at its last step. */
  private final Map<Thread, IndexProgress> underWay = new ConcurrentHashMap<>();

  private long reloads;

  Catalogs(Core core) {
    this.core = core;
    core.observeWrites(right::clear);
  }

  <T> T answer(Hash space, Function<Catalog, T> question) {
    return answerUnless(() -> false, space, question).orElseThrow(IllegalStateException::new);
  }

  /**
   * Gives up, keeping the work done so far, if the condition holds under the lock before a step.
   */
  <T> Optional<T> answerUnless(BooleanSupplier stop, Hash space, Function<Catalog, T> question) {
    try {
      return catchUpAndAnswer(stop, space, question);
    } finally {
      underWay.remove(Thread.currentThread());
    }
  }

  /** It takes no lock. */
  List<IndexProgress> progress() {
    Map<String, IndexProgress> bySpace = new TreeMap<>();
    for (IndexProgress each : underWay.values()) {
      bySpace.merge(each.space(), each, (a, b) -> a.percent() > b.percent() ? a : b);
    }
    return List.copyOf(bySpace.values());
  }

  private <T> Optional<T> catchUpAndAnswer(
      BooleanSupplier stop, Hash space, Function<Catalog, T> question) {
    boolean remade = false;
    AtomicBoolean stopped = new AtomicBoolean();
    while (!stopped.get()) {
      try {
        Optional<T> answer =
            core.transact(
                () -> {
                  stopped.set(stop.getAsBoolean());
                  return stopped.get() ? Optional.empty() : rightCatalog(space).map(question);
                });
        if (answer.isPresent()) {
          return answer;
        }
      } catch (CatalogRows.Rotten e) {
        if (remade) {
          throw new StoreException(
              "This device's disk does not keep what is written to it. Check the disk.", e);
        }
        remade = true;
        core.run(
            () -> {
              forget();
              SpaceReader.dropCatalog(space, engine());
            });
      }
    }
    return Optional.empty();
  }

  Schema schema(Hash space) {
    return core.transact(() -> Schema.load(engine(), space));
  }

  void changeSchema(Hash space, UnaryOperator<Schema> change) {
    core.run(
        () -> {
          Schema schema = Schema.load(engine(), space);
          Schema changed = change.apply(schema);
          if (!changed.equals(schema)) {
            changed.save(engine(), space);
          }
        });
  }

  List<Hash> indexedSpaces() {
    return core.transact(() -> Schema.spaces(engine()));
  }

  /** Call it under the lock. */
  SpaceReader reader(Hash space) {
    return new SpaceReader(core.documents(), space);
  }

  /** Advances the catalog if need be, and returns it if it is then right. */
  private Optional<Catalog> rightCatalog(Hash space) {
    SpaceReader reader = reader(space);
    if (reloads != core.documents().reloads()) {
      reloads = core.documents().reloads();
      forget();
    }
    Catalog catalog = open.get(space);
    if (catalog != null && right.contains(space)) {
      return Optional.of(catalog);
    }
    boolean spent = true;
    try {
      catalog = catalog != null ? catalog : new Catalog(engine(), space, pages, core.random());
      open.put(space, catalog);
      boolean done = catalog.advance(reader);
      spent = false;
      if (!done) {
        underWay.put(
            Thread.currentThread(), new IndexProgress(core.describe(space), catalog.percentDone()));
      }
      return done && right.add(space) ? Optional.of(catalog) : Optional.empty();
    } finally {
      if (spent) {
        forget();
      }
    }
  }

  private void forget() {
    open.clear();
    pages.clear();
    right.clear();
  }

  private Engine engine() {
    return core.verifiedStore().store().engine();
  }
}
