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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.SizedCache;
import org.blindrelay.merge.Footprint;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * A device's catalogs. An answer is worked out under the same hold of the lock that found its
 * catalog right, so it is never stale. Catching up lets go of the lock between steps. Thread-safe.
 */
final class Catalogs {
  private static final int MAX_OPEN = 64;
  private static final long MAX_PAGE_BYTES = Math.min(32 << 20, Footprint.LIMIT / 4);

  private final DocumentHost host;
  private final Map<Hash, Indexer> open = new LruMap<>(MAX_OPEN);
  private final SizedCache<Tree.PageId, Page> pages = new SizedCache<>(MAX_PAGE_BYTES);

  /** The spaces whose catalogs were found right after the store's last write. */
  private final Set<Hash> right = new HashSet<>();

  /** What each thread that is catching up found at its last step. */
  private final Map<Thread, IndexProgress> underWay = new ConcurrentHashMap<>();

  final SpaceWrites writes;

  /** It is never closed for want of room, since opening it looks at every space. */
  private @Nullable Indexer ofAllSpaces;

  private long reloads;

  Catalogs(DocumentHost host) {
    this.host = host;
    writes = new SpaceWrites(host);
    host.observeWrites(batch -> right.clear());
  }

  <T> T answer(Hash space, Function<Answers, T> question) {
    return answerUnless(() -> false, space, question).orElseThrow(IllegalStateException::new);
  }

  /**
   * Gives up, keeping the work done so far, if the condition holds under the lock before a step.
   */
  <T> Optional<T> answerUnless(BooleanSupplier stop, Hash space, Function<Answers, T> question) {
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
      BooleanSupplier stop, Hash space, Function<Answers, T> question) {
    boolean remade = false;
    AtomicBoolean stopped = new AtomicBoolean();
    while (!stopped.get()) {
      try {
        Optional<T> answer =
            host.transact(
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
        host.run(
            () -> {
              forget();
              SpaceReader.dropCatalogInSteps(space, engine());
            });
      }
    }
    return Optional.empty();
  }

  Schema schema(Hash space) {
    return host.transact(() -> Schema.load(engine(), space));
  }

  void changeSchema(Hash space, UnaryOperator<Schema> change) {
    host.run(
        () -> {
          Schema schema = Schema.load(engine(), space);
          Schema changed = change.apply(schema);
          if (!changed.equals(schema)) {
            changed.save(engine(), space);
          }
        });
  }

  List<Hash> indexedSpaces() {
    return host.transact(() -> Schema.spaces(engine()));
  }

  /** Whether a space may show anything new since a moment of {@link #writes}. */
  boolean changedSince(Hash space, long moment) {
    return space.equals(Queries.ALL_SPACES)
        || host.transact(() -> writes.changedSince(space, moment));
  }

  /** Advances the catalog if need be, and returns its answers if it is then right. */
  private Optional<Answers> rightCatalog(Hash space) {
    host.documents().checkNotEditing();
    forgetIfReloaded();
    boolean spent = true;
    try {
      Indexer indexer = open(space);
      boolean done = right.contains(space) || indexer.advance();
      spent = false;
      if (!done) {
        String name = space.equals(Queries.ALL_SPACES) ? "all spaces" : host.describe(space);
        underWay.put(Thread.currentThread(), new IndexProgress(name, indexer.percentDone()));
        return Optional.empty();
      }
      right.add(space);
      return Optional.of(new Answers(host, space, indexer));
    } finally {
      if (spent) {
        forget();
      }
    }
  }

  /** Under the lock: changes a space's catalog as it is, if there is one. */
  void amend(Hash space, Consumer<Indexer> change) {
    forgetIfReloaded();
    boolean spent = true;
    try {
      if (open.containsKey(space) || Catalog.exists(engine(), space)) {
        change.accept(open(space));
      }
      spent = false;
    } catch (CatalogRows.Rotten e) {
      // The read goes on. The first question that needs this row makes the catalog anew.
    } finally {
      if (spent) {
        forget();
      }
    }
  }

  private void forgetIfReloaded() {
    if (reloads != host.documents().reloads()) {
      reloads = host.documents().reloads();
      forget();
    }
  }

  private Indexer open(Hash space) {
    if (!space.equals(Queries.ALL_SPACES)) {
      return open.computeIfAbsent(space, unused -> new Indexer(host, space, writes, pages));
    } else if (ofAllSpaces == null) {
      ofAllSpaces = new Indexer(host, space, writes, pages);
    }
    return ofAllSpaces;
  }

  private void forget() {
    open.clear();
    ofAllSpaces = null;
    pages.clear();
    right.clear();
  }

  private Engine engine() {
    return host.verifiedStore().store().engine();
  }
}
