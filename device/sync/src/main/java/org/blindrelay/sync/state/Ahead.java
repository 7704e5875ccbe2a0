package org.blindrelay.sync.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Purge;
import org.blindrelay.sync.revocation.Restores;
import org.jspecify.annotations.Nullable;

/**
 * Documents that were fetched ahead of their space's log. Their bundles need others that are not
 * here, so they lie beside the log, which keeps its order, until that has them too. A quorum has
 * listed each, so all are saved until there is cause to doubt that. Call it inside a transaction.
 */
public final class Ahead {
  private static final int MAX_CACHED_DOCUMENTS = 256;
  private static final int MAX_WANTED = 64;

  /** What is known of the host's copies of a document's bundles. */
  public enum OnHost {
    /** A quorum had all at the last sync. */
    ALL,
    /** A quorum lacked some. */
    LOST,
    /** A quorum has said, unsigned, that it lacks some, and no sync has had them listed since. */
    IN_DOUBT,
    /** As far as is known it has all, but the last sync could not tell, or not get the news. */
    STALE
  }

  /** All of a document's bundles, as a quorum last listed them. Do not change the collections. */
  public record Listed(
      List<Hash> inOrder, Set<Hash> ids, OnHost onHost, Hash generation, Hash digest) {
    /** Whether syncs are to ask again, since they could not tell what the host has. */
    public boolean isUnsettled() {
      return onHost == OnHost.STALE || onHost == OnHost.IN_DOUBT;
    }

    private boolean hasQuorumsWord() {
      return onHost == OnHost.ALL || onHost == OnHost.STALE;
    }

    private static Listed decode(byte[] row) {
      Decoder in = new Decoder(row);
      List<Hash> ids = in.hashes();
      return new Listed(
          ids,
          new HashSet<>(ids),
          OnHost.valueOf(in.string()),
          in.hash(),
          new Encoder().raw(row).hash());
    }
  }

  /** What reading a document's bundles shows. The heads are those that no other of them needs. */
  private record Examined(List<Hash> heads, boolean isDamaged) {}

  private record Key(Hash space, Topic document) {
    byte[] row() {
      return PrivateRow.AHEAD_DOCUMENT.key(space, document);
    }
  }

  /** Each is run when a document is newly {@linkplain #want wanted}. The list is thread-safe. */
  public final List<Runnable> wantListeners = new CopyOnWriteArrayList<>();

  private final VerifiedStore verifiedStore;
  private final Engine engine;
  private final Supplier<@Nullable ClusterMap> cluster;
  private final Map<Key, Listed> cached = new LruMap<>(MAX_CACHED_DOCUMENTS);

  /** Only of documents that were found sound. */
  private final Map<Key, Examined> examined = new HashMap<>();

  /** Of the bundles that were examined last, since a large one is listed by many documents. */
  private final Map<Hash, List<Hash>> needs = new LruMap<>(MAX_CACHED_DOCUMENTS);

  private final Set<Key> wanted = new LinkedHashSet<>();
  private final Map<Key, Boolean> failures = new LruMap<>(MAX_WANTED);
  private @Nullable Map<Hash, Set<Topic>> index;

  Ahead(VerifiedStore verifiedStore, Supplier<@Nullable ClusterMap> cluster) {
    this.cluster = cluster;
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
  }

  private Map<Hash, Set<Topic>> index() {
    if (index == null) {
      Map<Hash, Set<Topic>> found = new LinkedHashMap<>();
      engine.scan(
          PRIVATE,
          PrivateRow.AHEAD_DOCUMENT.key(),
          (key, value) -> {
            Decoder in = PrivateRow.AHEAD_DOCUMENT.parse(key);
            found.computeIfAbsent(in.hash(), unused -> new TreeSet<>()).add(in.topic());
            return true;
          });
      index = found;
    }
    return index;
  }

  public List<Topic> documents(Hash space) {
    return new ArrayList<>(index().getOrDefault(space, Set.of()));
  }

  Set<Hash> spaces() {
    return index().keySet();
  }

  public boolean hasAny(Hash space) {
    return index().containsKey(space);
  }

  /** Null unless the document is among them. That costs no read, after the first call. */
  public @Nullable Listed find(Hash space, Topic document) {
    if (!index().getOrDefault(space, Set.of()).contains(document)) {
      return null;
    }
    return cached.computeIfAbsent(
        new Key(space, document),
        key -> {
          byte[] row = engine.get(PRIVATE, key.row());
          return row == null ? null : Listed.decode(row);
        });
  }

  /** For a document that is being created here, and of which the cluster had nothing. */
  public void putNew(Hash space, Topic document) {
    put(space, document, List.of(), OnHost.ALL, Restores.generationOf(cluster.get()));
  }

  /** Each of the bundles must be {@linkplain #keep kept}, or in the log. */
  public void put(
      Hash space, Topic document, Collection<Hash> inOrder, OnHost onHost, Hash generation) {
    Key key = new Key(space, document);
    byte[] row = new Encoder().ids(inOrder).string(onHost.name()).id(generation).toBytes();
    engine.write(new Batch().put(PRIVATE, key.row(), row));
    cached.remove(key);
    examined.remove(key);
    index().computeIfAbsent(space, unused -> new TreeSet<>()).add(document);
  }

  /** Has syncs list a document again from its start, until one succeeds. It stays saved. */
  public void markStale(Hash space, Topic document) {
    Listed listed = find(space, document);
    if (listed != null && listed.onHost == OnHost.ALL) {
      put(space, document, listed.inOrder, OnHost.STALE, listed.generation);
    }
  }

  /** The same for one that a quorum denies, which is not saved meanwhile. */
  public void doubt(Hash space, Topic document) {
    Listed listed = find(space, document);
    if (listed != null && listed.hasQuorumsWord()) {
      put(space, document, listed.inOrder, OnHost.IN_DOUBT, listed.generation);
    }
  }

  /** A quorum has given receipts for a document's {@link #heads}. */
  public void vouch(Hash space, Topic document, Hash generation) {
    Listed listed = find(space, document);
    if (listed != null && !isFresh(listed)) {
      put(space, document, listed.inOrder, OnHost.ALL, generation);
    }
  }

  /** Whether a sync is to get a document from its start, and not only its news. */
  public boolean needsListing(Hash space, Topic document) {
    Listed listed = find(space, document);
    return wanted.contains(new Key(space, document))
        || (listed != null && !isFresh(listed))
        || isDamaged(space, document);
  }

  /** Whether a document lacks one of its listed bundles. It reads them once in a process. */
  public boolean isDamaged(Hash space, Topic document) {
    return examine(space, document).isDamaged;
  }

  /** A reader has missed one of a document's listed bundles. */
  public void foundDamaged(Hash space, Topic document) {
    examined.remove(new Key(space, document));
    needs.clear();
    want(space, document);
  }

  private @Nullable List<Hash> readNeeds(Hash space, Hash bundle) {
    byte[] body = body(space, bundle);
    return body == null ? null : BundleHeader.ofStored(space, body).needs();
  }

  private Examined examine(Hash space, Topic document) {
    Key key = new Key(space, document);
    Examined found = examined.get(key);
    if (found == null) {
      List<Hash> ids = notInLog(space, document);
      Set<Hash> heads = new LinkedHashSet<>(ids);
      boolean isDamaged = false;
      for (Hash id : ids) {
        List<Hash> needed = needs.computeIfAbsent(id, unused -> readNeeds(space, id));
        if (needed == null) {
          isDamaged = true;
        } else {
          needed.forEach(heads::remove);
        }
      }
      found = new Examined(List.copyOf(heads), isDamaged);
      if (!isDamaged) {
        examined.put(key, found);
      }
    }
    return found;
  }

  /** Keeps a bundle that has been verified, less what the erasures here take from it. */
  public void keep(Bundle bundle) {
    Item redacted = verifiedStore.access(bundle.space()).erasures().redact(bundle);
    byte[] key = PrivateRow.AHEAD_BUNDLE.key(bundle.space(), bundle.id());
    byte[] body = (redacted == null ? bundle : redacted).encoded();
    byte[] earlier = body(bundle.space(), bundle.id());
    Batch batch = new Batch().put(PRIVATE, key, body);
    engine.write(
        earlier == null || Arrays.equals(earlier, body) ? batch : Purge.SOON.request(batch));
  }

  /** Whether a bundle is kept, and the host's copy can have lost no more to erasures. */
  public boolean hasCurrentCopy(Hash space, Hash bundle) {
    byte[] body = body(space, bundle);
    ErasureIndex erasures = verifiedStore.access(space).erasures();
    return body != null
        && (erasures.isEmpty()
            || Item.parseStored(space, body).topics().stream().noneMatch(erasures::isErased));
  }

  /** A bundle that is kept here, or null if there is none that can be read. */
  public byte @Nullable [] body(Hash space, Hash bundle) {
    return engine.getUnlessDamaged(PRIVATE, PrivateRow.AHEAD_BUNDLE.key(space, bundle));
  }

  /** The same with its signature checked again, as the log demands. */
  public @Nullable Verified verified(Hash space, Hash bundle) {
    byte[] body = hasAny(space) ? body(space, bundle) : null;
    return body == null ? null : verifiedStore.verifier().verify(space, body);
  }

  /** Has the next sync get this document before any other. A restart forgets that. */
  public void want(Hash space, Topic document) {
    Key key = new Key(space, document);
    // A reader that retries at every sync must not start one for what cannot be had.
    if (wanted.size() < MAX_WANTED && wanted.add(key) && !failures.containsKey(key)) {
      wantListeners.forEach(Runnable::run);
    }
  }

  public List<Topic> wanted(Hash space) {
    return wanted.stream()
        .filter(key -> key.space.equals(space))
        .map(Key::document)
        .collect(toList());
  }

  /** A sync has tried to get a wanted document. */
  public void tried(Hash space, Topic document, boolean succeeded) {
    Key key = new Key(space, document);
    wanted.remove(key);
    failures.compute(key, (same, earlier) -> succeeded ? null : true);
  }

  /** Whether a document is wanted that no sync has failed to get. */
  public boolean awaitsAny() {
    return !failures.keySet().containsAll(wanted);
  }

  /**
   * Takes erased documents' changes out of all that is kept, and returns whether any had some. A
   * bundle that no erasure lists goes whole, unless another document has need of it. Then it stays
   * as it would in the log, and the next sync takes the host's copy, which may have lost more.
   */
  public boolean erase(Hash space, Set<Topic> erased) {
    erased.forEach(document -> drop(space, document));
    List<Hash> concerned = new ArrayList<>();
    engine.scan(
        PRIVATE,
        PrivateRow.AHEAD_BUNDLE.key(space),
        (key, body) -> {
          Item item = Item.parseStored(space, body);
          return Collections.disjoint(erased, item.topics()) || concerned.add(item.id());
        });
    for (Hash id : concerned) {
      Item whole = Item.parseStored(space, requireNonNull(body(space, id)));
      Item left =
          Optional.ofNullable(verifiedStore.access(space).erasures().redact(whole)).orElse(whole);
      byte[] key = PrivateRow.AHEAD_BUNDLE.key(space, id);
      Batch batch = new Batch().delete(PRIVATE, key);
      List<Topic> users = new ArrayList<>(left.topics());
      users.removeIf(document -> !notInLog(space, document).contains(id));
      boolean isClean = Collections.disjoint(erased, left.topics());
      if (isClean || !users.isEmpty()) {
        batch.put(PRIVATE, key, left.encoded());
      }
      if (!isClean) {
        users.forEach(document -> markStale(space, document));
      }
      engine.write(Purge.SOON.request(batch));
    }
    return !concerned.isEmpty();
  }

  /** Forgets the documents of whole spaces whose bundles the log now has. */
  public void retire(Coverage coverage) {
    for (Hash space : List.copyOf(index().keySet())) {
      if (!coverage.isBehind(space)) {
        documents(space).stream()
            .filter(document -> notInLog(space, document).isEmpty())
            .forEach(document -> drop(space, document));
        if (!hasAny(space)) {
          Deletion.inPages(engine, PRIVATE, PrivateRow.AHEAD_BUNDLE.key(space));
        }
      }
    }
  }

  /** Stores those whose needs are here as a shipmate's work, so that it is passed on like that. */
  public void moveIntoLog(Hash space, Outbox outbox) {
    for (boolean again = true; again; ) {
      again = false;
      for (Topic document : documents(space)) {
        for (Hash id : notInLog(space, document)) {
          again |= offer(space, id, outbox);
        }
      }
    }
  }

  /** Whether some of a space's documents show more than its log has. */
  public boolean exceedsLog(Hash space) {
    return documents(space).stream().anyMatch(document -> !notInLog(space, document).isEmpty());
  }

  /**
   * Whether a quorum of the present generation has listed all of it, and nothing says otherwise.
   */
  boolean isVouchedFor(Listed listed) {
    return listed.hasQuorumsWord()
        && new Restores(engine).isPresent(listed.generation, cluster.get());
  }

  /** The same, and the last sync has found that again. */
  boolean isFresh(Listed listed) {
    return listed.onHost == OnHost.ALL && isVouchedFor(listed);
  }

  /** The generation of a listing that names an item and still stands, or null. */
  @Nullable Hash listedIn(Item item) {
    for (Topic document : hasAny(item.space()) ? item.topics() : List.<Topic>of()) {
      Listed listed = find(item.space(), document);
      if (listed != null && listed.ids.contains(item.id()) && isVouchedFor(listed)) {
        return listed.generation;
      }
    }
    return null;
  }

  /** Whether it has bundles that the log lacks, under a listing that fails a test. */
  boolean exceedsLogUnless(Predicate<Listed> test, Hash space, Topic document) {
    Listed listed = find(space, document);
    return listed != null && !test.test(listed) && !notInLog(space, document).isEmpty();
  }

  /** A replica that has these has all of a document's bundles that are not in the log. */
  public List<Hash> heads(Hash space, Topic document) {
    List<Hash> heads = new ArrayList<>(examine(space, document).heads);
    heads.removeIf(verifiedStore.store().space(space)::holds);
    return heads;
  }

  /** Those of all its documents. */
  public Set<Hash> heads(Hash space) {
    Set<Hash> heads = new LinkedHashSet<>();
    documents(space).forEach(document -> heads.addAll(heads(space, document)));
    return heads;
  }

  private boolean offer(Hash space, Hash id, Outbox outbox) {
    byte[] body = body(space, id);
    Item bundle = body == null ? null : Item.parseStored(space, body);
    boolean fits =
        bundle != null
            && verifiedStore.missingNeeds(bundle).isEmpty()
            && verifiedStore.missingParts(bundle).isEmpty();
    if (fits) {
      outbox.relay(verifiedStore.verifier().verify(requireNonNull(bundle)));
    }
    return fits;
  }

  private List<Hash> notInLog(Hash space, Topic document) {
    Listed listed = find(space, document);
    List<Hash> ids = new ArrayList<>(listed == null ? List.of() : listed.inOrder);
    ids.removeIf(verifiedStore.store().space(space)::holds);
    return ids;
  }

  private void drop(Hash space, Topic document) {
    if (index().getOrDefault(space, Set.of()).contains(document)) {
      Key key = new Key(space, document);
      engine.write(new Batch().delete(PRIVATE, key.row()));
      cached.remove(key);
      examined.remove(key);
      index()
          .computeIfPresent(
              space, (same, left) -> left.remove(document) && left.isEmpty() ? null : left);
    }
  }

  /** Forgets what it has read of the store. */
  public void reload() {
    index = null;
    cached.clear();
    examined.clear();
    needs.clear();
  }
}
