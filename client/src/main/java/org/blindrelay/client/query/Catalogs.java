package org.blindrelay.client.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.blindrelay.client.documents.SizedCache;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;

/**
 * A device's catalogs. An answer is worked out under the same hold of the lock that found its
 * catalog right, so it is never stale. Catching up lets go of the lock between steps. Thread-safe.
 */
final class Catalogs {
  private static final int MAX_OPEN = 64;
  private static final long MAX_PAGE_BYTES = 32 << 20;

  private final Core core;
  private final Map<Hash, Catalog> open = new LruMap<>(MAX_OPEN);
  private final SizedCache<Tree.PageId, Page> pages = new SizedCache<>(MAX_PAGE_BYTES);

  private long reloads;

  Catalogs(Core core) {
    this.core = core;
  }

  <T> T answer(Hash space, Function<Catalog, T> question) {
    return answerUnless(() -> false, space, question).orElseThrow(IllegalStateException::new);
  }

  /** Gives up, keeping the work done so far, if the condition holds before a step. */
  <T> Optional<T> answerUnless(BooleanSupplier stop, Hash space, Function<Catalog, T> question) {
    boolean remade = false;
    while (!stop.getAsBoolean()) {
      try {
        Optional<T> answer = core.transact(() -> attempt(space, question));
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
              new CatalogRows(engine(), space).deleteAll();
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

  private <T> Optional<T> attempt(Hash space, Function<Catalog, T> question) {
    SpaceReader reader = reader(space);
    if (reloads != core.documents().reloads()) {
      reloads = core.documents().reloads();
      forget();
    }
    Catalog catalog = open.get(space);
    boolean spent = true;
    try {
      catalog = catalog != null ? catalog : new Catalog(engine(), space, pages, core.random());
      open.put(space, catalog);
      boolean done = catalog.step(reader);
      spent = false;
      return done ? Optional.of(question.apply(catalog)) : Optional.empty();
    } finally {
      if (spent) {
        forget();
      }
    }
  }

  private void forget() {
    open.clear();
    pages.clear();
  }

  private Engine engine() {
    return core.holdings().store().engine();
  }
}
